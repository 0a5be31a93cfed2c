package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.HistoryMeter;
import io.pomelo.broker.retention.measurement.HistorySize;
import io.pomelo.broker.retention.measurement.PendingSizeMeter;
import io.pomelo.broker.retention.measurement.TopicHistory;
import io.pomelo.broker.retention.measurement.TopicSizeScan;
import io.pomelo.broker.retention.policy.HistoryPolicy;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * One pass of the leader over all topics, which spans many polls. It estimates their histories,
 * applies the {@link HistoryPolicy}, and converts its floor to a visible position for each topic.
 * Those limits stay safe as they age, because new messages only add to what remains above them.
 */
final class HistoryLimitPass {
  private static final int STEPS_PER_POLL = 512;

  private final BrokerContext context;
  private final DiskUsage diskUsage;
  private final PendingSizeMeter pendingSizes;
  private final List<TopicHistory> topics = new ArrayList<>();
  private final Long2LongHashMap limitsByTopicId = new Long2LongHashMap(0);

  /**
   * Whether a move keeps messages here that belong to no topic's size. All else then counts as
   * live.
   */
  private final boolean hasUnmeasuredQueues;

  private int measuredCount;
  private int searchedCount;
  private long floorBytes = -1;

  HistoryLimitPass(
      BrokerContext context,
      QueueTable queues,
      ConsumerService consumers,
      DiskUsage diskUsage,
      HistoryMeter meter,
      PendingSizeMeter pendingSizes,
      AgeCutoffs ages) {
    this.context = context;
    this.diskUsage = diskUsage;
    this.pendingSizes = pendingSizes;
    hasUnmeasuredQueues = queues.getMoves().hasUnexpirableQueues();
    long oldPosition = ages.getCutoff(TopicSizeScan.YOUNG_BACKLOG_MS);
    for (TopicMetadata topic : queues.getMetadata().listTopics()) {
      boolean isExpiryStopped =
          queues.isExpiryPaused(topic.topicId())
              || consumers.getHorizon().getUnconfirmedMs(topic) > TopicSizeScan.YOUNG_BACKLOG_MS;
      long maxPosition = isExpiryStopped ? 0 : ages.getMinRetentionPosition(topic.config());
      topics.add(
          new TopicHistory(
              meter, queues, consumers, topic, context.groupId(), oldPosition, maxPosition));
    }
  }

  /** Does a bounded amount of work, and returns whether the pass is complete. */
  boolean advancePass() {
    for (int step = 0; step < STEPS_PER_POLL; step++) {
      if (measuredCount < topics.size()) {
        measuredCount += topics.get(measuredCount).measureNextQueue() ? 1 : 0;
      } else if (floorBytes < 0) {
        floorBytes = computeFloorBytes();
      } else if (searchedCount == topics.size()) {
        return true;
      } else if (topics.get(searchedCount).advanceSearch(floorBytes)) {
        TopicHistory topic = topics.get(searchedCount++);
        if (topic.getLimitPosition() > 0) {
          limitsByTopicId.put(topic.getTopicId(), topic.getLimitPosition());
        }
      }
    }
    context.requestPoll();
    return false;
  }

  /** Returns the positions below which history may expire early; the missing value is 0. */
  Long2LongHashMap getLimitsByTopicId() {
    return limitsByTopicId;
  }

  private long computeFloorBytes() {
    List<HistorySize> sizes = topics.stream().map(TopicHistory::getSize).toList();
    long otherLiveBytes = diskUsage.getMeter().getNonRecordBytes() + pendingSizes.getRecordBytes();
    if (hasUnmeasuredQueues) {
      otherLiveBytes =
          Math.max(
              otherLiveBytes,
              diskUsage.getRetainedBytes()
                  - sizes.stream().mapToLong(HistorySize::retainedBytes).sum());
    }
    return HistoryPolicy.computeFloorBytes(
        sizes, otherLiveBytes, diskUsage.getGroupCapacity().getCapacityBytes());
  }
}
