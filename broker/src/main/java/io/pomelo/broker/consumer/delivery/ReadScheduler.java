package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.log.RecordReader;
import java.util.ArrayDeque;

/** Starts batch reads in order of submission, and limits how many hold memory at once. */
public final class ReadScheduler {
  private static final int MAX_READ_BYTES = BatchRead.MAX_BYTES + MessageRecord.MAX_SIZE;
  private static final int MIN_CONCURRENT_READS = 2;
  private static final int MAX_CONCURRENT_READS = 16;

  private record WaitingRead(BatchRead read, ClientConnection connection) {}

  private final QueueTable queueTable;
  private final RecordReader recordReader;
  private final int maxRunningCount;
  private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();
  private int runningCount;

  public ReadScheduler(BrokerContext context, QueueTable queueTable) {
    this.queueTable = queueTable;
    recordReader = context.recordReader();
    maxRunningCount =
        Math.clamp(
            context.options().getDeliveryMemoryBytes() / MAX_READ_BYTES,
            MIN_CONCURRENT_READS,
            MAX_CONCURRENT_READS);
  }

  /** Starts waiting reads. Every completion is followed by a poll, so none is left waiting. */
  public void poll() {
    while (runningCount < maxRunningCount && !waitingReads.isEmpty()) {
      WaitingRead next = waitingReads.remove();
      runningCount++;
      if (next.connection().isWritable()) {
        next.read().start();
      } else {
        next.read().fail(ErrorCode.OVERLOADED, "the connection's outbound buffer is full");
      }
    }
  }

  /** Returns a new read, to which the caller adds at least one cursor before the next poll. */
  BatchRead submitRead(ClientConnection connection, int maxBytes, BatchRead.Listener listener) {
    BatchRead read =
        new BatchRead(queueTable, recordReader, maxBytes, listener, () -> runningCount--);
    waitingReads.add(new WaitingRead(read, connection));
    return read;
  }
}
