package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.consumer.state.SubscriptionSummary;
import io.pomelo.protocol.Units;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.growth.GrowthWait.Cause;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Sums up what one topic's sealed queues still hold, for the operator. */
final class SealedQueueTotals {
  private final TopicMetadata topic;
  private long heldCount;
  private long timerCount;
  private long lastDueMs;
  private long unacknowledgedCount;
  private long largestBacklog;
  private int slowestQueueId;
  private int retainingQueueCount;
  private boolean hasSubscription;

  SealedQueueTotals(TopicMetadata topic) {
    this.topic = topic;
  }

  void addHeldMessages(int count) {
    heldCount += count;
  }

  void addTimer(long dueMs) {
    timerCount++;
    lastDueMs = Math.max(lastDueMs, dueMs);
  }

  /** Adds a queue with unexpired messages; {@code watermark} is the lowest of its subscriptions. */
  void addRetainingQueue(int queueId, long watermark, long endOffset) {
    retainingQueueCount++;
    hasSubscription = watermark != QueueDescription.NO_SUBSCRIPTION;
    long backlog = hasSubscription ? endOffset - watermark : 0;
    unacknowledgedCount += backlog;
    if (backlog > largestBacklog) {
      largestBacklog = backlog;
      slowestQueueId = queueId;
    }
  }

  /**
   * Lists what keeps the queues. With {@code expiresAcknowledged}, retention keeps no acknowledged
   * message.
   */
  List<GrowthWait> listWaits(int groupId, ConsumerService consumers, boolean expiresAcknowledged) {
    Map<Cause, String> descriptions = new EnumMap<>(Cause.class);
    if (heldCount > 0) {
      descriptions.put(
          Cause.OPEN_TRANSACTIONS,
          heldCount + " messages await a decision; see 'pomelo transaction list'");
    }
    if (timerCount > 0) {
      descriptions.put(
          Cause.PENDING_TIMERS,
          timerCount
              + " timers, the last due at "
              + Instant.ofEpochMilli(lastDueMs)
              + "; see 'pomelo timer list'");
    }
    if (unacknowledgedCount > 0) {
      String slowest =
          consumers
              .findSlowestSubscription(slowestQueueId)
              .map(SubscriptionSummary::consumerGroup)
              .orElse("");
      descriptions.put(
          Cause.UNACKNOWLEDGED_MESSAGES,
          slowest.equals(SubscriptionId.RESOLVING_GROUP)
              ? "up to "
                  + unacknowledgedCount
                  + " dead letters are unresolved; see 'pomelo dead-letter list'"
              : "consumer group '"
                  + slowest
                  + "' is up to "
                  + unacknowledgedCount
                  + " messages behind");
    } else if (retainingQueueCount > 0 && !(hasSubscription && expiresAcknowledged)) {
      descriptions.put(
          Cause.RETENTION,
          retainingQueueCount
              + " queues keep "
              + (hasSubscription ? "acknowledged messages" : "messages that have no subscription")
              + " for the topic's retention of "
              + Units.formatDuration(Duration.ofMillis(topic.config().retentionMs())));
    }
    return descriptions.entrySet().stream()
        .map(entry -> new GrowthWait(groupId, entry.getKey(), topic.name(), entry.getValue()))
        .toList();
  }
}
