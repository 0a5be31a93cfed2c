package io.pomelo.broker.producer.attempt;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The most recently stored send calls that have an id. It is replicated state, and evicts by count,
 * so neither a clock nor a node's budget affects it.
 */
final class StoredCalls {
  static final int MAX_CALLS = 1 << 17;

  /** A row has both halves of the call id, and then the fields of an {@link Entry}. */
  private static final int ROW_LENGTH = 8;

  /** The first of the two columns that format version 3 lacks. */
  private static final int ROUTING_KEY_COLUMN = 6;

  private static final int ORIGIN_GROUP_COLUMN = 7;
  private static final int NO_ROW = -1;
  private static final int NOT_IMPORTED = -1;

  /**
   * {@code bornAtMs} is the client's time or 0, and {@code storedAtMs} the command's timestamp. The
   * {@code position} of an imported call is its record id in group {@code originGroupId}.
   */
  record Entry(
      long position,
      long deliverAtMs,
      long bornAtMs,
      long storedAtMs,
      long routingKey,
      int originGroupId) {
    Entry(long position, long deliverAtMs, long bornAtMs, long storedAtMs, long routingKey) {
      this(position, deliverAtMs, bornAtMs, storedAtMs, routingKey, NOT_IMPORTED);
    }

    boolean isImported() {
      return originGroupId != NOT_IMPORTED;
    }
  }

  /** The keys are the high halves of the call ids without their sign, so none is NO_ROW. */
  private final Long2LongHashMap rowOffsets = new Long2LongHashMap(NO_ROW);

  /** A ring buffer, which grows to its capacity. */
  private long[] rows = new long[ROW_LENGTH];

  private long addedCount;

  @Nullable Entry findCall(UUID callId) {
    int offset = (int) rowOffsets.get(callId.getMostSignificantBits() & Long.MAX_VALUE);
    return offset == NO_ROW || rows[offset + 1] != callId.getLeastSignificantBits()
        ? null
        : getEntry(offset);
  }

  /** Passes the last entry of each call to {@code visitor}, from the oldest to the newest. */
  void visitCalls(BiConsumer<UUID, Entry> visitor) {
    for (long number = Math.max(0, addedCount - MAX_CALLS); number < addedCount; number++) {
      int offset = (int) (number % MAX_CALLS) * ROW_LENGTH;
      if (rowOffsets.get(getRowKey(offset)) == offset) {
        visitor.accept(new UUID(rows[offset], rows[offset + 1]), getEntry(offset));
      }
    }
  }

  private Entry getEntry(int offset) {
    return new Entry(
        rows[offset + 2],
        rows[offset + 3],
        rows[offset + 4],
        rows[offset + 5],
        rows[offset + ROUTING_KEY_COLUMN],
        (int) rows[offset + ORIGIN_GROUP_COLUMN]);
  }

  void addCall(UUID callId, Entry entry) {
    int offset = (int) (addedCount % MAX_CALLS) * ROW_LENGTH;
    if (offset == rows.length) {
      rows = Arrays.copyOf(rows, 2 * rows.length);
    }
    if (addedCount++ >= MAX_CALLS && rowOffsets.get(getRowKey(offset)) == offset) {
      rowOffsets.remove(getRowKey(offset));
    }
    rows[offset] = callId.getMostSignificantBits();
    rows[offset + 1] = callId.getLeastSignificantBits();
    rows[offset + 2] = entry.position();
    rows[offset + 3] = entry.deliverAtMs();
    rows[offset + 4] = entry.bornAtMs();
    rows[offset + 5] = entry.storedAtMs();
    rows[offset + ROUTING_KEY_COLUMN] = entry.routingKey();
    rows[offset + ORIGIN_GROUP_COLUMN] = entry.originGroupId();
    rowOffsets.put(getRowKey(offset), offset);
  }

  /** Call this only for a call that {@link #findCall} has found. */
  void setBornAtMs(UUID callId, long bornAtMs) {
    rows[(int) rowOffsets.get(callId.getMostSignificantBits() & Long.MAX_VALUE) + 4] = bornAtMs;
  }

  private long getRowKey(int offset) {
    return rows[offset] & Long.MAX_VALUE;
  }

  boolean isEmpty() {
    return addedCount == 0;
  }

  void clear() {
    rowOffsets.clear();
    addedCount = 0;
  }

  /** Captures the columns of format version 3. */
  Encodable captureState() {
    return captureColumns(0, ROUTING_KEY_COLUMN);
  }

  Encodable captureRoutingKeys() {
    return captureColumns(ROUTING_KEY_COLUMN, ROW_LENGTH - ROUTING_KEY_COLUMN);
  }

  /** Returns a copy that any thread can encode, from the oldest call to the newest. */
  private Encodable captureColumns(int firstColumn, int columnCount) {
    int rowCount = (int) Math.min(addedCount, MAX_CALLS);
    long[] copy = new long[rowCount * columnCount];
    for (int i = 0; i < rowCount; i++) {
      int offset = (int) ((addedCount - rowCount + i) % MAX_CALLS) * ROW_LENGTH;
      System.arraycopy(rows, offset + firstColumn, copy, i * columnCount, columnCount);
    }
    return target -> {
      target.writeInt(rowCount);
      Arrays.stream(copy).forEach(target::writeLong);
    };
  }

  void restoreState(ByteBuf source) {
    for (int remainingCount = source.readInt(); remainingCount > 0; remainingCount--) {
      addCall(
          new UUID(source.readLong(), source.readLong()),
          new Entry(
              source.readLong(),
              source.readLong(),
              source.readLong(),
              source.readLong(),
              RoutingKey.UNKNOWN));
    }
  }

  /** Must directly follow {@link #restoreState}. */
  void restoreRoutingKeys(ByteBuf source) {
    int rowCount = source.readInt();
    for (int i = 0; i < rowCount; i++) {
      rows[i * ROW_LENGTH + ROUTING_KEY_COLUMN] = source.readLong();
      rows[i * ROW_LENGTH + ORIGIN_GROUP_COLUMN] = source.readLong();
    }
  }
}
