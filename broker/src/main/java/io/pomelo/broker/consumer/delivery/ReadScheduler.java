package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.log.RecordReader;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;

/** Starts batch reads, round-robin over connections, and limits how many hold memory at once. */
public final class ReadScheduler {
  private static final int MAX_READ_BYTES = BatchRead.MAX_BYTES + MessageRecord.MAX_SIZE;
  private static final int MIN_CONCURRENT_READS = 2;

  /** Keeps the results that one connection can receive at once below its 64 MiB outbound limit. */
  private static final int MAX_CONCURRENT_READS = 12;

  private final QueueTable queueTable;
  private final RecordReader recordReader;
  private final LogReadAhead readAhead;
  private final int maxRunningCount;
  private final LinkedHashMap<ClientConnection, ArrayDeque<BatchRead>> waitingReads =
      new LinkedHashMap<>();
  private int runningCount;

  public ReadScheduler(BrokerContext context, QueueTable queueTable) {
    this.queueTable = queueTable;
    recordReader = context.recordReader();
    readAhead = new LogReadAhead(recordReader);
    maxRunningCount =
        Math.clamp(
            context.options().getDeliveryMemoryBytes() / MAX_READ_BYTES,
            MIN_CONCURRENT_READS,
            MAX_CONCURRENT_READS);
  }

  /** Starts the reads of writable connections. A poll follows every completion. */
  public void poll() {
    readAhead.poll();
    int consecutiveBlockedCount = 0;
    while (runningCount < maxRunningCount && consecutiveBlockedCount < waitingReads.size()) {
      ClientConnection connection = waitingReads.firstEntry().getKey();
      ArrayDeque<BatchRead> reads = waitingReads.pollFirstEntry().getValue();
      if (connection.isWritable()) {
        runningCount++;
        reads.remove().start();
        consecutiveBlockedCount = 0;
      } else {
        consecutiveBlockedCount++;
      }
      if (!reads.isEmpty()) {
        waitingReads.putLast(connection, reads);
      }
    }
  }

  /** Drops the connection's reads that have not started, without calling their listeners. */
  public void onConnectionClosed(ClientConnection connection) {
    waitingReads.remove(connection);
  }

  /** Returns a new read, to which the caller adds at least one cursor before the next poll. */
  BatchRead submitRead(ClientConnection connection, int maxBytes, BatchRead.Listener listener) {
    RecordSelection selection =
        new RecordSelection(Math.clamp(maxBytes, 1, BatchRead.MAX_BYTES), readAhead);
    BatchRead read =
        new BatchRead(queueTable, recordReader, selection, listener, () -> runningCount--);
    waitingReads.computeIfAbsent(connection, _ -> new ArrayDeque<>()).add(read);
    return read;
  }
}
