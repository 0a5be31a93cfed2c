package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.log.RecordReader;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts batch reads, round-robin over connections, and limits how many hold memory at once. */
public final class ReadScheduler {
  private static final int MAX_READ_BYTES = BatchRead.MAX_BYTES + MessageRecord.MAX_SIZE;
  private static final int MIN_CONCURRENT_READS = 2;

  /** Keeps the results that one connection can receive at once below its 64 MiB outbound limit. */
  private static final int MAX_CONCURRENT_READS = 12;

  // Apply gets a fixed slice of each poll, so reads that lengthen the polls would make live
  // messages fall behind. Above this lag, reads start only at this interval.
  private static final long MAX_APPLY_LAG_BYTES = 1 << 20;
  private static final long LAGGING_READ_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final int MIN_ENTRIES_PER_CURSOR = 4;
  private static final int MAX_ENTRIES_PER_CURSOR = 1024;

  /**
   * Cursors that arrive one by one get the shares of a harmonic series, so the count that is
   * divided among them is this much below the memory limit.
   */
  private static final int ENTRY_BUDGET_DIVISOR = 8;

  private record WaitingRead(
      int maxBytes, int firstRecordBytes, boolean isRemote, Consumer<BatchRead> onStart) {}

  private final QueueTable queueTable;
  private final BrokerContext context;
  private final long entryBudget;
  private final RecordReader recordReader;
  private final LogReadAhead readAhead;
  private final int maxRunningCount;
  private final LinkedHashMap<ClientConnection, ArrayDeque<WaitingRead>> waitingReads =
      new LinkedHashMap<>();
  private int runningCount;
  private int runningRemoteCount;
  private long writtenRecordCount;
  private long mergedCursorCount;
  private long lastStartNanos;

  public ReadScheduler(BrokerContext context, QueueTable queueTable) {
    this.queueTable = queueTable;
    recordReader = context.recordReader();
    this.context = context;
    lastStartNanos = context.clock().getMonotonicNanos() - LAGGING_READ_INTERVAL_NANOS;
    entryBudget =
        context.options().getDeliveryMemoryBytes()
            / IndexEntries.ENTRY_BYTES
            / ENTRY_BUDGET_DIVISOR;
    readAhead = new LogReadAhead(recordReader);
    maxRunningCount =
        Math.clamp(
            context.options().getDeliveryMemoryBytes() / MAX_READ_BYTES,
            MIN_CONCURRENT_READS,
            MAX_CONCURRENT_READS);
  }

  /** Starts one read of a writable connection, and asks for another poll if it has. */
  public void poll() {
    long nowNanos = context.clock().getMonotonicNanos();
    readAhead.poll(TimeUnit.NANOSECONDS.toMillis(nowNanos), getAppliedPosition());
    if (waitingReads.isEmpty()) {
      return;
    }
    if (context.log().getApplyLagBytes() > MAX_APPLY_LAG_BYTES
        && nowNanos - lastStartNanos < LAGGING_READ_INTERVAL_NANOS) {
      return;
    }
    int consecutiveBlockedCount = 0;
    while (runningCount < maxRunningCount && consecutiveBlockedCount < waitingReads.size()) {
      ClientConnection connection = waitingReads.firstEntry().getKey();
      ArrayDeque<WaitingRead> reads = waitingReads.pollFirstEntry().getValue();
      int maxRecordBytes = connection.getMaxRecordBytes();
      WaitingRead read = connection.isWritable() ? takeRead(reads, maxRecordBytes) : null;
      // This precedes the start, which may submit another read.
      if (!reads.isEmpty()) {
        waitingReads.putLast(connection, reads);
      }
      if (read != null) {
        runningCount++;
        runningRemoteCount += read.isRemote() ? 1 : 0;
        lastStartNanos = nowNanos;
        int maxBytes = ClientConnection.limitFrameBytes(read.maxBytes(), maxRecordBytes);
        read.onStart()
            .accept(
                new BatchRead(
                    recordReader,
                    queueTable.getRemoteHistory(),
                    context.recordIds(),
                    readAhead,
                    maxBytes,
                    maxRecordBytes,
                    recordCount -> onReadReleased(read, recordCount)));
        context.requestPoll();
        return;
      }
      consecutiveBlockedCount++;
    }
  }

  /** A read from another group can wait for seconds, so those leave half of the slots free. */
  private @Nullable WaitingRead takeRead(ArrayDeque<WaitingRead> reads, int maxRecordBytes) {
    for (Iterator<WaitingRead> iterator = reads.iterator(); iterator.hasNext(); ) {
      WaitingRead read = iterator.next();
      if (read.firstRecordBytes() <= maxRecordBytes
          && (!read.isRemote() || runningRemoteCount < maxRunningCount / 2)) {
        iterator.remove();
        return read;
      }
    }
    return null;
  }

  /** Drops the connection's reads that have not started, without calling their listeners. */
  public void onConnectionClosed(ClientConnection connection) {
    waitingReads.remove(connection);
  }

  /**
   * Passes an empty read to {@code onStart} in a later poll. The receiver must release it. It waits
   * for the memory of {@code firstRecordBytes}, which is 0 if unknown.
   */
  void submitRead(
      ClientConnection connection,
      int maxBytes,
      int firstRecordBytes,
      boolean isRemote,
      Consumer<BatchRead> onStart) {
    waitingReads
        .computeIfAbsent(connection, _ -> new ArrayDeque<>())
        .add(new WaitingRead(maxBytes, firstRecordBytes, isRemote, onStart));
  }

  private void onReadReleased(WaitingRead read, int recordCount) {
    runningCount--;
    runningRemoteCount -= read.isRemote() ? 1 : 0;
    writtenRecordCount += recordCount;
  }

  /** Returns the number of records that all finished reads have written to frames. */
  public long getWrittenRecordCount() {
    return writtenRecordCount;
  }

  long getMonotonicMs() {
    return context.clock().getMonotonicMs();
  }

  QueueTable getQueueTable() {
    return queueTable;
  }

  long getAppliedPosition() {
    return context.dispatcher().getCommandPosition();
  }

  /** Counts cursors that enter an {@link IndexMerge}, or leave one if {@code count} is negative. */
  void addMergedCursors(int count) {
    mergedCursorCount += count;
  }

  /** Returns how many index entries such a cursor may load. */
  int getEntriesPerCursor() {
    return Math.clamp(
        entryBudget / Math.max(1, mergedCursorCount),
        MIN_ENTRIES_PER_CURSOR,
        MAX_ENTRIES_PER_CURSOR);
  }
}
