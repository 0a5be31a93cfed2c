package io.pomelo.broker.transaction;

import static io.pomelo.broker.transaction.RowPool.NO_ROW;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.transaction.DecideTransactionsRequest.Decision;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for one term of leadership, the open transactions that have exceeded the transaction
 * timeout of every topic that they write to. It examines none while no topic has a timeout.
 */
final class TimeoutScan {
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int TRANSACTIONS_PER_POLL = 1024;
  private static final long NO_TIMEOUT = Long.MAX_VALUE;

  private final BrokerContext context;
  private final QueueTable queues;
  private final OpenTransactions transactions;
  private final HeldMessages messages;
  private long nextScanNanos;
  private long metadataVersion = -1;
  private long minTimeoutMs = NO_TIMEOUT;

  /** The position of the last transaction that the running scan has examined, or -1. */
  private long scannedPosition = -1;

  TimeoutScan(
      BrokerContext context,
      QueueTable queues,
      OpenTransactions transactions,
      HeldMessages messages) {
    this.context = context;
    this.queues = queues;
    this.transactions = transactions;
    this.messages = messages;
    nextScanNanos = context.clock().getMonotonicNanos() + SCAN_INTERVAL_NANOS;
  }

  /**
   * Examines a bounded number of transactions, oldest first, and returns the rollbacks to propose.
   */
  List<Decision> findRollbacks() {
    long nowNanos = context.clock().getMonotonicNanos();
    if (nowNanos - nextScanNanos < 0) {
      return List.of();
    }
    long nowMs = context.log().getMajorityWallTimeMs();
    if (nowMs == Long.MIN_VALUE) {
      return List.of();
    }
    updateMinTimeout();
    List<Decision> rollbacks = new ArrayList<>();
    int transaction = transactions.findTransactionAfter(scannedPosition);
    for (int count = 0; count < TRANSACTIONS_PER_POLL; count++) {
      if (transaction == NO_ROW
          || nowMs - transactions.getPreparedAtMs(transaction) < minTimeoutMs) {
        scannedPosition = -1;
        nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
        break;
      }
      scannedPosition = transactions.getPosition(transaction);
      if (nowMs - transactions.getPreparedAtMs(transaction) >= computeTimeoutMs(transaction)) {
        rollbacks.add(new Decision(scannedPosition, /* commit= */ false));
      }
      transaction = transactions.getNext(transaction);
    }
    return rollbacks;
  }

  private void updateMinTimeout() {
    ClusterMetadata metadata = queues.getMetadata();
    if (metadata.getVersion() != metadataVersion) {
      metadataVersion = metadata.getVersion();
      minTimeoutMs =
          metadata.listTopics().stream()
              .mapToLong(TimeoutScan::getTimeoutMs)
              .min()
              .orElse(NO_TIMEOUT);
    }
  }

  private long computeTimeoutMs(int transaction) {
    long timeoutMs = 0;
    for (int message = transactions.getFirstMessage(transaction);
        message != NO_ROW;
        message = messages.getNextInTransaction(message)) {
      timeoutMs = Math.max(timeoutMs, getTimeoutMs(queues.findTopic(messages.getQueueId(message))));
    }
    return timeoutMs;
  }

  private static long getTimeoutMs(@Nullable TopicMetadata topic) {
    return topic == null || topic.config().transactionTimeoutMs() == 0
        ? NO_TIMEOUT
        : topic.config().transactionTimeoutMs();
  }
}
