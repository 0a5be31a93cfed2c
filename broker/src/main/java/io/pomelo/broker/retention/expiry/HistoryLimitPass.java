package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.HistoryMeter;
import io.pomelo.broker.retention.measurement.HistorySize;
import io.pomelo.broker.retention.measurement.MoveSizeMeter;
import io.pomelo.broker.retention.measurement.PendingSizeMeter;
import io.pomelo.broker.retention.measurement.TopicHistory;
import io.pomelo.broker.retention.measurement.TopicSizeScan;
import io.pomelo.broker.retention.policy.HistoryPolicy;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Long2LongHashMap;

/**
 * One pass of the leader over all topics, which spans many polls. It estimates their histories,
 * applies the {@link HistoryPolicy}, and converts its floor to a visible position for each topic.
 * Those limits stay safe as they age, because new messages only add to what remains above them.
 */
final class HistoryLimitPass {
  private static final int STEPS_PER_POLL = 512;

  /** Up to this multiple of the normal excess, expiry waits for the measurement of a move. */
  private static final int MAX_UNMEASURED_EXCESS_FACTOR = 8;

  private final BrokerContext context;
  private final DiskUsage diskUsage;
  private final PendingSizeMeter pendingSizes;
  private final MoveSizeMeter moveSizes;
  private final AgeCutoffs ages;
  private final List<TopicHistory> topics = new ArrayList<>();
  private final Long2LongHashMap limitsByTopicId = new Long2LongHashMap(0);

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
      MoveSizeMeter moveSizes,
      AgeCutoffs ages) {
    this.context = context;
    this.diskUsage = diskUsage;
    this.pendingSizes = pendingSizes;
    this.moveSizes = moveSizes;
    this.ages = ages;
    long oldPosition = ages.getCutoff(TopicSizeScan.YOUNG_BACKLOG_MS);
    for (TopicMetadata topic : queues.getMetadata().listTopics()) {
      boolean isExpiryStopped =
          queues.isExpiryPaused(topic.topicId())
              || consumers.getHorizon().getUnconfirmedMs(topic) > TopicSizeScan.YOUNG_BACKLOG_MS;
      IntToLongFunction maxPositions =
          queueId -> isExpiryStopped ? 0 : ages.getMinRetentionPosition(queueId, topic.config());
      topics.add(
          new TopicHistory(
              meter, queues, consumers, topic, context.groupId(), oldPosition, maxPositions));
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

  AgeCutoffs getAges() {
    return ages;
  }

  private long computeFloorBytes() {
    List<HistorySize> sizes = topics.stream().map(TopicHistory::getSize).toList();
    long otherLiveBytes =
        diskUsage.getMeter().getNonRecordBytes()
            + pendingSizes.getRecordBytes()
            + moveSizes.getRecordBytes();
    if (moveSizes.hasUnmeasuredQueues()
        && diskUsage.getExcessBytes()
            > MAX_UNMEASURED_EXCESS_FACTOR * diskUsage.getNormalExcessBytes()) {
      // All that belongs to no topic then counts as live.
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
