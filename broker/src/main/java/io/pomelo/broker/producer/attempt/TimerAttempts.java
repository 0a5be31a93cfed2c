package io.pomelo.broker.producer.attempt;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.MemoryAccounting;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.producer.AttemptIdentity;
import io.pomelo.protocol.producer.AttemptRecall;
import io.pomelo.protocol.producer.RecallResult;
import io.pomelo.protocol.producer.RecallResult.RelatedTimer;
import io.pomelo.protocol.record.GlobalRecordId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;

/**
 * The timers that can be a copy: their client is not known to have received their acknowledgement.
 * A row normally lives for a fraction of a second, so the table's size follows from the faults, and
 * not from the pending timers.
 *
 * <pre>
 *                 report ACKNOWLEDGING   recall of a later attempt   report SETTLED
 * STORED          ACKNOWLEDGING          WITHDRAWN                   removed
 * ACKNOWLEDGING   unchanged              unchanged; recall fails     removed
 * WITHDRAWN       report fails           unchanged                   removed
 * no row          report fails           none                        none
 * </pre>
 */
final class TimerAttempts {
  /** A row with its entries in both collections, and in a checkpoint's copy. */
  private static final int ROW_BYTES = 256;

  private static final int MAX_ROWS = 1 << 18;

  /** An eviction frees this fraction of the table, since it visits every row. */
  private static final int EVICTION_DIVISOR = 16;

  /** Bounds the frozen part of a move. Older rows move as eviction marks. */
  private static final int MAX_EXPORTED_ROWS = 16_384;

  /** Bounds the work of one recall, if an application sends one message object very often. */
  private static final int MAX_VISITED_ROWS = 256;

  /**
   * The attempts of one call are assumed to lie within this time. The clients' default timeout is 3
   * s.
   */
  static final long MAX_CALL_DURATION_MS = TimeUnit.MINUTES.toMillis(10);

  private static final long MAX_CLOCK_LAG_MS = TimeUnit.DAYS.toMillis(7);

  /** The ordinals are stored in checkpoints. */
  private enum State {
    STORED,
    ACKNOWLEDGING,
    WITHDRAWN
  }

  private static final List<State> STATES = List.of(State.values());

  private record Row(
      long routingKey,
      int groupId,
      long recordId,
      long deliverAtMs,
      long bornAtMs,
      long storedAtMs,
      AttemptIdentity identity,
      State state)
      implements Encodable {
    static Row decode(ByteBuf source) {
      return new Row(
          source.readLong(),
          source.readInt(),
          source.readLong(),
          source.readLong(),
          source.readLong(),
          source.readLong(),
          AttemptIdentity.decode(source),
          Wire.readEnum(source, STATES));
    }

    /** Only the clocks of the brokers and of the client together can show that a row is too old. */
    boolean mayBeCopyOf(AttemptRecall recall) {
      return identity.mayPrecede(recall.attempt().identity())
          && (deliverAtMs >= recall.deliverAtMs() - MAX_CALL_DURATION_MS
              || bornAtMs >= recall.attempt().bornAtMs() - MAX_CALL_DURATION_MS);
    }

    Row withState(State newState) {
      return new Row(
          routingKey, groupId, recordId, deliverAtMs, bornAtMs, storedAtMs, identity, newState);
    }

    @Override
    public void encode(ByteBuf target) {
      target
          .writeLong(routingKey)
          .writeInt(groupId)
          .writeLong(recordId)
          .writeLong(deliverAtMs)
          .writeLong(bornAtMs)
          .writeLong(storedAtMs);
      identity.encode(target);
      target.writeByte(STATES.indexOf(state));
    }
  }

  private record IndexKey(UUID fingerprint, long recordId) {
    static final Comparator<IndexKey> ORDER =
        Comparator.comparing(IndexKey::fingerprint).thenComparingLong(IndexKey::recordId);
  }

  private final MemoryAccounting memory;

  /** The oldest row is the first. */
  private final SequencedMap<Long, Row> rowsByRecordId = new LinkedHashMap<>();

  private final NavigableSet<IndexKey> fingerprintIndex = new TreeSet<>(IndexKey.ORDER);

  /** The store times of evicted rows. */
  private final SenderMarks evictions = new SenderMarks();

  TimerAttempts(MemoryAccounting memory) {
    this.memory = memory;
  }

  /** Evicts rows if the table is full. {@code nowMs} must not be later than the true time. */
  void reserveRow(long nowMs) {
    long maxRowCount =
        Math.clamp(memory.getLimitBytes(MemoryUse.SEND_ATTEMPTS) / 2 / ROW_BYTES, 1, MAX_ROWS);
    if (rowsByRecordId.size() >= maxRowCount) {
      evictRows(maxRowCount - 1 - maxRowCount / EVICTION_DIVISOR, nowMs);
    }
  }

  void addTimer(
      long routingKey,
      int groupId,
      long recordId,
      long deliverAtMs,
      long bornAtMs,
      long storedAtMs,
      AttemptIdentity identity) {
    insertRow(
        new Row(
            routingKey,
            groupId,
            recordId,
            deliverAtMs,
            bornAtMs,
            storedAtMs,
            identity,
            State.STORED));
  }

  boolean containsTimer(GlobalRecordId id) {
    Row row = rowsByRecordId.get(id.recordId());
    return row != null && row.groupId() == id.groupId();
  }

  /** Returns whether the timer may be acknowledged. */
  boolean tryAcknowledge(long recordId) {
    Row row = rowsByRecordId.get(recordId);
    if (row == null || row.state() == State.WITHDRAWN) {
      return false;
    }
    rowsByRecordId.put(recordId, row.withState(State.ACKNOWLEDGING));
    return true;
  }

  /** A history that was lost may have acknowledged any of the timers. */
  void acknowledgeAll() {
    rowsByRecordId.replaceAll((_, row) -> row.withState(State.ACKNOWLEDGING));
  }

  void removeTimer(long recordId) {
    Row row = rowsByRecordId.remove(recordId);
    if (row != null) {
      fingerprintIndex.remove(new IndexKey(row.identity().fingerprint(), recordId));
      memory.addBytes(MemoryUse.SEND_ATTEMPTS, -ROW_BYTES);
    }
  }

  /**
   * Withdraws the unacknowledged timers that the recalled call may have stored, and returns all
   * that it may have.
   */
  RecallResult withdrawTimers(AttemptRecall recall) {
    AttemptIdentity recalled = recall.attempt().identity();
    List<RelatedTimer> timers = new ArrayList<>();
    Iterator<IndexKey> keys =
        fingerprintIndex
            .subSet(
                new IndexKey(recalled.fingerprint(), Long.MIN_VALUE),
                new IndexKey(recalled.fingerprint(), Long.MAX_VALUE))
            .iterator();
    for (int count = 0; count < MAX_VISITED_ROWS && keys.hasNext(); count++) {
      Row row = Objects.requireNonNull(rowsByRecordId.get(keys.next().recordId()));
      if (row.mayBeCopyOf(recall)) {
        if (row.state() == State.STORED) {
          rowsByRecordId.put(row.recordId(), row.withState(State.WITHDRAWN));
        }
        timers.add(
            new RelatedTimer(
                row.groupId(),
                row.recordId(),
                row.deliverAtMs(),
                row.state() == State.ACKNOWLEDGING));
      }
    }
    boolean mayHaveEvictedCopy =
        evictions.getMarkMs(recalled.senderId())
            >= Math.min(recall.attempt().acknowledgedAtMs(), recall.attempt().bornAtMs())
                - MAX_CALL_DURATION_MS;
    return new RecallResult(timers, !keys.hasNext() && !mayHaveEvictedCopy, List.of());
  }

  long computeBytes() {
    return (long) ROW_BYTES * rowsByRecordId.size();
  }

  Encodable captureState() {
    List<Row> rows = List.copyOf(rowsByRecordId.values());
    Encodable marks = evictions.captureState();
    return target -> {
      Wire.writeList(target, rows);
      marks.encode(target);
    };
  }

  void restoreState(ByteBuf source) {
    Wire.readList(source, Row::decode).forEach(this::insertRow);
    evictions.restoreState(source);
  }

  void exportState(ByteBuf target, LongPredicate isMoving) {
    List<Row> rows = listRows(isMoving);
    int omittedCount = Math.max(0, rows.size() - MAX_EXPORTED_ROWS);
    SenderMarks marks = new SenderMarks();
    marks.raiseMarks(evictions);
    rows.subList(0, omittedCount).forEach(row -> markEvicted(marks, row));
    Wire.writeList(target, rows.subList(omittedCount, rows.size()));
    marks.captureState().encode(target);
  }

  void importState(ByteBuf source) {
    for (Row row : Wire.readList(source, Row::decode)) {
      removeTimer(row.recordId());
      reserveRow(Math.min(row.storedAtMs(), row.bornAtMs()));
      insertRow(row);
    }
    evictions.importState(source);
  }

  void removeTimers(LongPredicate isMoving) {
    listRows(isMoving).forEach(row -> removeTimer(row.recordId()));
  }

  private List<Row> listRows(LongPredicate routingKeyFilter) {
    return rowsByRecordId.values().stream()
        .filter(row -> routingKeyFilter.test(row.routingKey()))
        .toList();
  }

  private void insertRow(Row row) {
    rowsByRecordId.put(row.recordId(), row);
    fingerprintIndex.add(new IndexKey(row.identity().fingerprint(), row.recordId()));
    memory.addBytes(MemoryUse.SEND_ATTEMPTS, ROW_BYTES);
  }

  /**
   * Removes the rows whose calls have no pending timer any more, and then those of the senders with
   * the most rows, so that a client that answers no probe does not make the recalls of the others
   * uncertain.
   */
  private void evictRows(long targetCount, long nowMs) {
    Long2LongHashMap countsBySenderId = new Long2LongHashMap(0);
    long maxCount = 0;
    for (Row row : List.copyOf(rowsByRecordId.values())) {
      if (row.deliverAtMs() < nowMs - MAX_CALL_DURATION_MS) {
        removeTimer(row.recordId());
      } else {
        long count = countsBySenderId.get(row.identity().senderId()) + 1;
        countsBySenderId.put(row.identity().senderId(), count);
        maxCount = Math.max(maxCount, count);
      }
    }
    long heavyCount = maxCount / 2;
    evictOldestRows(
        targetCount, row -> countsBySenderId.get(row.identity().senderId()) > heavyCount);
    evictOldestRows(targetCount, _ -> true);
  }

  private void evictOldestRows(long targetCount, Predicate<Row> condition) {
    List<Row> evicted =
        rowsByRecordId.values().stream()
            .filter(condition)
            .limit(Math.max(0, rowsByRecordId.size() - targetCount))
            .toList();
    for (Row row : evicted) {
      removeTimer(row.recordId());
      markEvicted(evictions, row);
    }
  }

  /** One clock that is behind must not make the row seem older than a recall. */
  private static void markEvicted(SenderMarks marks, Row row) {
    marks.raiseMark(
        row.identity().senderId(),
        Math.clamp(row.bornAtMs(), row.storedAtMs(), row.storedAtMs() + MAX_CLOCK_LAG_MS));
  }
}
