package io.pomelo.broker.retention.measurement;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.consumer.state.SubscriptionSummary;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.queue.QueueLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** One measurement of all topics' {@link TopicSizes} on the leader, which spans many polls. */
public final class TopicSizeScan {
  /**
   * The age up to which a backlog that is being read counts as young. On a small disk, the messages
   * between two offset commits can exceed the automatic quota, and should cause only backpressure.
   */
  public static final long YOUNG_BACKLOG_MS = 5000;

  /** The meters of one term of leadership. */
  public record Meters(
      QueueMeter backlog,
      QueueMeter retained,
      QueueMeter reserved,
      QueueMeter guaranteed,
      QueueMeter backlogSinceMove,
      QueueMeter retainedSinceMove) {
    public Meters(QueueTable queues) {
      this(
          new QueueMeter(queues),
          new QueueMeter(queues),
          new QueueMeter(queues),
          new QueueMeter(queues),
          new QueueMeter(queues),
          new QueueMeter(queues));
    }
  }

  private record MeasuredTopic(
      TopicMetadata topic,
      TopicMeasurement backlog,
      @Nullable TopicMeasurement retained,
      @Nullable TopicMeasurement reserved,
      @Nullable TopicMeasurement guaranteed) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final ConsumerService consumers;
  private final WalkQueue walks = new WalkQueue();
  private final List<MeasuredTopic> topics = new ArrayList<>();

  /** A message that became visible below it is not young. */
  private final long oldPosition;

  public TopicSizeScan(
      BrokerContext context,
      QueueTable queues,
      ConsumerService consumers,
      Meters meters,
      ToLongBiFunction<Integer, TopicConfig> minRetentionPositions) {
    this.context = context;
    this.queues = queues;
    this.consumers = consumers;
    oldPosition = findPositionByAge(YOUNG_BACKLOG_MS);
    meters.backlog().removeDeletedQueues();
    meters.retained().removeDeletedQueues();
    meters.reserved().removeDeletedQueues();
    meters.guaranteed().removeDeletedQueues();
    meters.backlogSinceMove().removeDeletedQueues();
    meters.retainedSinceMove().removeDeletedQueues();
    for (TopicMetadata topic : queues.getMetadata().listTopics()) {
      long unconfirmedMs = consumers.getHorizon().getUnconfirmedMs(topic);
      long reservedPosition =
          unconfirmedMs > YOUNG_BACKLOG_MS ? findPositionByAge(unconfirmedMs) : 0;
      topics.add(
          new MeasuredTopic(
              topic,
              addMeasurement(topic, meters.backlog(), this::getBacklogOffset, _ -> 0),
              topic.config().retentionBytes() > 0
                  ? addMeasurement(topic, meters.retained(), _ -> 0, _ -> 0)
                  : null,
              unconfirmedMs > YOUNG_BACKLOG_MS
                  ? addMeasurement(topic, meters.reserved(), _ -> 0, _ -> reservedPosition)
                  : null,
              topic.config().minRetentionMs() > 0
                  ? addMeasurement(
                      topic,
                      meters.guaranteed(),
                      _ -> 0,
                      queueId -> minRetentionPositions.applyAsLong(queueId, topic.config()))
                  : null));
      addMeasurementsSinceMove(topics.getLast(), meters);
    }
  }

  /** Only the limits that delete messages need these. */
  private void addMeasurementsSinceMove(MeasuredTopic measured, Meters meters) {
    TopicMetadata topic = measured.topic();
    boolean hasDropQuota =
        topic.config().backlogPolicy() == BacklogPolicy.DROP
            && topic.config().backlogQuotaBytes() > 0;
    long position = hasDropQuota || measured.retained() != null ? findJoinPosition(topic) : 0;
    if (position > 0 && hasDropQuota) {
      walks.addWalk(
          measured
              .backlog()
              .measureSinceMove(topic, context.groupId(), meters.backlogSinceMove(), position));
    }
    if (position > 0 && measured.retained() != null) {
      walks.addWalk(
          measured
              .retained()
              .measureSinceMove(topic, context.groupId(), meters.retainedSinceMove(), position));
    }
  }

  /**
   * Returns the position of the topic's last move into this group, or 0 if all its queues arrived
   * together or all earlier messages have expired.
   */
  private long findJoinPosition(TopicMetadata topic) {
    int[] queueIds = TopicMeasurement.listQueueIds(topic, context.groupId());
    LongSummaryStatistics activations =
        Arrays.stream(queueIds)
            .mapToLong(id -> queues.getIndexStore().getLayout(id).getActivationPosition())
            .summaryStatistics();
    return activations.getMin() < activations.getMax()
            && Arrays.stream(queueIds)
                .filter(queues::hasRetainedMessages)
                .anyMatch(id -> queues.getExpiredPosition(id) < activations.getMax())
        ? activations.getMax()
        : 0;
  }

  /** Does a bounded amount of work, and returns whether the measurement is complete. */
  public boolean advanceScan() {
    return walks.advanceWalks(context::requestPoll);
  }

  /** Returns the result of the completed measurement, by topic name. */
  public List<TopicSizes> listSizes() {
    return topics.stream().map(this::createSizes).toList();
  }

  private long findPositionByAge(long ageMs) {
    return queues
        .getTimeline()
        .findPositionByTime(context.dispatcher().getCommandTimestampMs() - ageMs);
  }

  private long getBacklogOffset(int queueId) {
    return Math.max(0, consumers.getLowestUnacknowledgedOffset(queueId));
  }

  private TopicMeasurement addMeasurement(
      TopicMetadata topic,
      QueueMeter meter,
      IntToLongFunction minOffsets,
      IntToLongFunction minPositions) {
    TopicMeasurement measurement =
        new TopicMeasurement(
            topic, context.groupId(), meter, minOffsets, minPositions, oldPosition);
    walks.addWalk(measurement);
    return measurement;
  }

  private TopicSizes createSizes(MeasuredTopic measured) {
    TopicMetadata topic = measured.topic();
    long maxJournalBytes =
        QueueLimits.computeMaxJournalBytes(context.options().getIndexMemoryBytes());
    MessageSizes backlog = measured.backlog().createSizes(maxJournalBytes);
    Optional<MessageSizes.QueuePart> largest =
        backlog.parts().stream().max(Comparator.comparingLong(MessageSizes.QueuePart::byteCount));
    Optional<SubscriptionSummary> slowest =
        largest.flatMap(part -> consumers.findSlowestSubscription(part.queueId()));
    return new TopicSizes(
        topic.topicId(),
        topic.config(),
        backlog,
        measured.retained() == null ? null : measured.retained().createSizes(maxJournalBytes),
        measured.reserved() == null ? null : measured.reserved().createSizes(maxJournalBytes),
        measured.guaranteed() == null ? null : measured.guaranteed().createSizes(maxJournalBytes),
        slowest.map(SubscriptionSummary::consumerGroup).orElse(""),
        slowest.filter(SubscriptionSummary::hasMembers).isPresent()
            && largest.orElseThrow().firstVisiblePosition() >= oldPosition,
        topic.sealedRanges().isEmpty() ? 0 : estimateAcknowledgedBytes(backlog),
        consumers.getHoldMonitor().getReleaseAgeMs(topic.topicId()));
  }

  private long estimateAcknowledgedBytes(MessageSizes backlog) {
    return (long)
        backlog.parts().stream()
            .mapToDouble(
                part ->
                    (double) part.byteCount()
                        * consumers.getAcknowledgedShare(part.queueId(), part.firstOffset()))
            .sum();
  }
}
