package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.consumer.state.TagFilter;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.StreamDelay;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One member's queues on this replica. A cursor is idle, ready, or with the {@link ColdReader}, and
 * only one of these at a time, which keeps each queue in order. Of the ready cursors, the one with
 * the oldest message goes first: equal shares would leave the whole backlog in the busiest queues.
 */
final class DeliveryStream {
  /** A stream's share of one round over all streams. */
  private static final int TURN_BYTES = 256 << 10;

  /**
   * Half of what a connection accepts, so that a stream that keeps up is not blocked by one turn.
   */
  private static final int NEW_RECORD_BYTES_PER_TURN = 1 << 20;

  /** How long the other queues are served before an unreadable one closes the stream. */
  private static final long FAILURE_DELAY_MS = 1000;

  private record ReadFailure(String message, long deadlineMs) {}

  private final long membershipId;
  private final StreamOutput output;
  private final StreamTable table;
  private final ColdReader coldReader;
  private final Int2ObjectHashMap<StreamCursor> cursorsByQueueId = new Int2ObjectHashMap<>();
  private final ReadScheduler readScheduler;
  private final ReadyCursors readyCursors = new ReadyCursors();
  private final StreamDelay delay = new StreamDelay();
  private final StreamDelay pathDelay = new StreamDelay();

  /**
   * The bytes of new records that may be written during apply, until the next turn. It is 0 while
   * the stream has a backlog, which new records must not overtake.
   */
  private int newRecordBytes;

  private int slot = StreamSlots.NO_SLOT;
  private boolean isTurnRequested;
  private int refusedRecordBytes;
  private boolean isClosed;
  private @Nullable ReadFailure readFailure;

  DeliveryStream(
      long membershipId,
      StreamOutput output,
      StreamTable table,
      QueueIndexStore indexStore,
      ReadScheduler readScheduler) {
    this.membershipId = membershipId;
    this.output = output;
    this.table = table;
    this.readScheduler = readScheduler;
    coldReader = new ColdReader(this, output, indexStore, readScheduler);
  }

  long getMembershipId() {
    return membershipId;
  }

  int getSlot() {
    return slot;
  }

  void setSlot(int slot) {
    this.slot = slot;
  }

  StreamOutput getOutput() {
    return output;
  }

  StreamDelay getDelay() {
    return delay;
  }

  /** Returns the delay that also counts a full connection, whichever end's network limits it. */
  StreamDelay getPathDelay() {
    return pathDelay;
  }

  /** Returns the oldest unsent message, or null if all cursors are idle. */
  @Nullable BacklogHead findHead() {
    return BacklogHead.selectOlder(readyCursors.findHead(), coldReader.findHead());
  }

  void addCredit(int bytes) {
    output.addCredit(bytes);
    requestTurn();
  }

  /** Starts or repositions a queue. The caller has checked the member's assignment. */
  void addQueue(int queueId, long offset, TagFilter tagFilter) {
    removeQueue(queueId);
    StreamCursor cursor = new StreamCursor(this, queueId, offset, tagFilter);
    cursorsByQueueId.put(queueId, cursor);
    table.getCursorIndex().addCursor(cursor);
    // The age of its backlog is unknown until its first turn, so it counts as the oldest.
    cursor.isScheduled = true;
    readyCursors.addByAge(cursor);
    requestTurn();
  }

  void removeQueue(int queueId) {
    StreamCursor cursor = cursorsByQueueId.remove(queueId);
    if (cursor == null) {
      return;
    }
    closeCursor(cursor);
    // A closed cursor is dropped at its next turn, which a stream without credit never gets.
    if (readyCursors.getCount() + coldReader.getWaitingCursorCount()
        > 2 * cursorsByQueueId.size()) {
      readyCursors.removeClosedCursors();
      coldReader.removeClosedCursors();
    }
  }

  boolean hasQueue(int queueId) {
    return cursorsByQueueId.containsKey(queueId);
  }

  /** Must be called periodically, because an unavailable source causes no event. */
  void retryRemoteReads() {
    coldReader.retryRemoteReads();
  }

  boolean acceptsNewRecord(int size) {
    return size <= Math.min(newRecordBytes, table.getNewRecordBytes())
        && output.getCreditBytes() > 0;
  }

  /** Asks for the turn that sends the record's frame, even if it has taken the last credit. */
  void recordNewRecord(int size) {
    newRecordBytes -= size;
    table.recordNewRecord(size);
    if (newRecordBytes < NEW_RECORD_BYTES_PER_TURN / 2) {
      table.getPacer().onFrameFull();
    }
    enqueueTurn();
  }

  void scheduleCursor(StreamCursor cursor) {
    if (!cursor.isScheduled) {
      cursor.isScheduled = true;
      cursor.nextVisiblePosition = readScheduler.getAppliedPosition();
      cursor.isNextDeferred = false;
      readyCursors.addNewest(cursor);
      requestTurn();
    }
  }

  /** Submits the next reads at once, since a backlog gains nothing from paced rounds. */
  void onReadCompleted() {
    coldReader.submitReads();
    requestTurn();
    reportReadFailureIfDue();
  }

  /**
   * Closes the cursors of a failed read, so that no later read skips its records. If it had
   * several, each queue is read again by itself, to find the unreadable one.
   */
  void onReadFailed(List<QueueCursor> cursors, String message) {
    for (QueueCursor cursor : cursors) {
      if (cursor.isClosed()) {
        continue;
      }
      if (cursors.size() > 1) {
        addQueue(cursor.getQueueId(), cursor.getOffset(), cursor.getTagFilter());
        Objects.requireNonNull(cursorsByQueueId.get(cursor.getQueueId())).isIsolated = true;
      } else {
        removeQueue(cursor.getQueueId());
        if (readFailure == null) {
          readFailure = new ReadFailure(message, readScheduler.getMonotonicMs() + FAILURE_DELAY_MS);
        }
      }
    }
  }

  /**
   * The client then moves all queues to another replica, which may have the same damage. Closing at
   * once would therefore let one record stall them all.
   */
  private void reportReadFailureIfDue() {
    if (readFailure != null
        && (readScheduler.getMonotonicMs() >= readFailure.deadlineMs()
            || cursorsByQueueId.values().stream().noneMatch(cursor -> cursor.isScheduled))) {
      fail(ErrorCode.STORAGE_FAILURE, readFailure.message());
    }
  }

  /** Asks for a call of {@link #serveReadyQueues}, which a stream without credit does not need. */
  private void requestTurn() {
    if (output.getCreditBytes() > 0) {
      enqueueTurn();
    }
  }

  private void enqueueTurn() {
    if (!isTurnRequested && !isClosed) {
      isTurnRequested = true;
      table.enqueueStream(this);
    }
  }

  /**
   * Returns whether the turn must wait for the client to read from its connection, or for memory.
   */
  boolean isBlocked() {
    ClientConnection connection = output.getConnection();
    return !isClosed
        && (!connection.isWritable()
            || (refusedRecordBytes > 0 && refusedRecordBytes > connection.getMaxRecordBytes()));
  }

  /**
   * Sends the open frame of a blocked stream, which would otherwise keep the log's memory retained.
   */
  void skipTurn() {
    output.flushFrame();
    newRecordBytes = 0;
  }

  void serveReadyQueues(CachedReader cachedReader) {
    isTurnRequested = false;
    // Cold cursors go first too, or ready ones could take all credit from them at every turn.
    coldReader.submitReads();
    int maxRecordBytes = output.getConnection().getMaxRecordBytes();
    long turnEnd =
        cachedReader.getProcessedBytes()
            + ClientConnection.limitFrameBytes(TURN_BYTES, maxRecordBytes);
    refusedRecordBytes = 0;
    while (!readyCursors.isEmpty()
        && refusedRecordBytes == 0
        && output.getCreditBytes() > 0
        && cachedReader.getProcessedBytes() < turnEnd) {
      StreamCursor cursor = readyCursors.takeOldest();
      if (!cursor.isClosed()) {
        switch (cachedReader.copyRecords(cursor, output, maxRecordBytes)) {
          case END_OF_QUEUE -> cursor.isScheduled = false;
          case LIMIT_REACHED -> readyCursors.addByAge(cursor);
          case RECORD_TOO_LARGE -> {
            readyCursors.addByAge(cursor);
            refusedRecordBytes = cachedReader.getRefusedRecordBytes();
          }
          case CACHE_MISS -> coldReader.addCursor(cursor);
        }
      }
    }
    output.flushFrame();
    coldReader.submitReads();
    newRecordBytes =
        findHead() == null
            ? ClientConnection.limitFrameBytes(NEW_RECORD_BYTES_PER_TURN, maxRecordBytes)
            : 0;
    if (!readyCursors.isEmpty()) {
      requestTurn();
    }
    reportReadFailureIfDue();
  }

  /** Closes the stream and tells the client why. */
  void fail(ErrorCode errorCode, String message) {
    if (!isClosed) {
      close();
      output.sendClosed(errorCode, message);
    }
  }

  void close() {
    isClosed = true;
    output.flushFrame();
    cursorsByQueueId.values().forEach(this::closeCursor);
    coldReader.removeClosedCursors();
    table.removeStream(this);
  }

  private void closeCursor(StreamCursor cursor) {
    cursor.close();
    table.getCursorIndex().removeCursor(cursor);
  }
}
