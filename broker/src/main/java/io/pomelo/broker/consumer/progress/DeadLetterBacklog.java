package io.pomelo.broker.consumer.progress;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.SubscriptionSummary;
import io.pomelo.broker.consumer.state.TopicQueues;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The dead letters that {@link SubscriptionId#RESOLVING_GROUP} has not acknowledged. That group
 * counts as subscribed to every dead-letter topic, so retention keeps them before the first
 * resolution too, and after its subscription is deleted.
 */
public final class DeadLetterBacklog {
  private static final QueueProgress NO_PROGRESS = new QueueProgress(0, List.of());
  private static final long RETRY_INTERVAL_MS = 1000;

  private final QueueTable queueTable;
  private final BrokerContext context;
  private final GroupState state;

  /**
   * No consumer skips the letters that a {@code drop} policy or an earlier version has expired, so
   * they must count as resolved.
   */
  private final ExpiredOffsets expiredOffsets;

  // Leader state: the queues that may have offsets without a letter.
  private @Nullable List<Integer> sparseQueueIds;
  private final Map<Integer, QueueProgress> examinedProgressByQueueId = new HashMap<>();
  private long nextRetryMs = Long.MIN_VALUE;

  public DeadLetterBacklog(
      BrokerContext context,
      QueueTable queueTable,
      GroupState state,
      ExpiredOffsets expiredOffsets) {
    this.context = context;
    this.expiredOffsets = expiredOffsets;
    this.queueTable = queueTable;
    this.state = state;
    context
        .dispatcher()
        .registerCommandHandler(CommandType.RESOLVE_ABSENT_OFFSETS, this::applyAbsentOffsets);
    queueTable.getListeners().addUpdateListener(() -> sparseQueueIds = null);
  }

  /**
   * Joins, on the leader, the resolved ranges between which a queue has no letter. Each inherited
   * letter would otherwise keep a range of its own, and their number is limited.
   */
  public void poll() {
    if (!context.log().isLeader() || !queueTable.getMetadata().getShards().isEnabled()) {
      return;
    }
    long nowMs = context.clock().getMonotonicMs();
    if (nowMs >= nextRetryMs) {
      nextRetryMs = nowMs + RETRY_INTERVAL_MS;
      examinedProgressByQueueId.clear();
    }
    if (sparseQueueIds == null) {

      sparseQueueIds =
          queueTable
              .getMetadata()
              .streamTopics()
              .filter(topic -> TopicNames.isDeadLetterTopic(topic.name()))
              .flatMap(topic -> topic.listQueues(context.groupId()).stream())
              .map(QueueMetadata::queueId)
              .filter(queueId -> !queueTable.getIndexStore().getLayout(queueId).parts().isEmpty())
              .toList();
    }
    sparseQueueIds.forEach(this::examineProgress);
  }

  public boolean isDeadLetterQueue(int queueId) {
    TopicMetadata topic = queueTable.findTopic(queueId);
    return topic != null && TopicNames.isDeadLetterTopic(topic.name());
  }

  /**
   * Returns the lowest offset of a dead-letter queue that is unresolved, or that another
   * subscription needs.
   */
  public long getLowestNeededOffset(int queueId) {
    long offset = getResolvedOffsets(queueId).watermark();
    Subscription slowest = findSlowestReader(queueId);
    return slowest == null ? offset : Math.min(offset, getWatermark(slowest, queueId));
  }

  /** Returns the subscription that determines {@link #getLowestNeededOffset}. */
  public SubscriptionSummary getSlowestSubscription(int queueId) {
    Subscription slowest = findSlowestReader(queueId);
    return slowest != null
            && getWatermark(slowest, queueId) < getResolvedOffsets(queueId).watermark()
        ? new SubscriptionSummary(slowest.getGroup().getName(), !slowest.getMembers().isEmpty())
        : new SubscriptionSummary(SubscriptionId.RESOLVING_GROUP, /* hasMembers= */ false);
  }

  /** Returns the number of unresolved dead letters of each consumer group that has such a topic. */
  public Map<String, Long> countUnresolved() {
    Map<String, Long> countsByConsumerGroup = new TreeMap<>();
    for (TopicMetadata topic : queueTable.getMetadata().listTopics()) {
      if (TopicNames.isDeadLetterTopic(topic.name())) {
        countsByConsumerGroup.put(
            Objects.requireNonNull(TopicNames.findConsumerGroup(topic.name())),
            topic.listQueues(context.groupId()).stream()
                .mapToLong(queue -> countUnresolved(queue.queueId()))
                .sum());
      }
    }
    return countsByConsumerGroup;
  }

  private long countUnresolved(int queueId) {
    return expiredOffsets.countUnacknowledged(queueId, getResolvedOffsets(queueId));
  }

  private @Nullable Subscription findSlowestReader(int queueId) {
    TopicQueues topic = state.getDirectory().findTopicOfQueue(queueId);
    return topic == null
        ? null
        : topic.getSubscriptions().stream()
            .filter(
                subscription ->
                    !subscription.getGroup().getName().equals(SubscriptionId.RESOLVING_GROUP))
            .min(Comparator.comparingLong(subscription -> getWatermark(subscription, queueId)))
            .orElse(null);
  }

  private long getWatermark(Subscription subscription, int queueId) {
    return subscription.getProgress().getWatermark(state.getDirectory().getSlot(queueId));
  }

  private QueueProgress getResolvedOffsets(int queueId) {
    QueueProgress progress =
        Objects.requireNonNullElse(
            state.findProgress(SubscriptionId.RESOLVING_GROUP, queueId), NO_PROGRESS);
    return addAbsentOffsets(
        queueId,
        progress.mergeWith(
            new QueueProgress(
                expiredOffsets.skipExpiredOffsets(queueId, progress.watermark()), List.of())));
  }

  /**
   * Extends the watermark and each range over the offsets behind it that hold no letter. After a
   * split, they are a sibling's, and no operator resolves them in this queue.
   */
  private QueueProgress addAbsentOffsets(int queueId, QueueProgress progress) {
    long endOffset = queueTable.getIndexStore().getLayout(queueId).denseStartOffset();
    if (progress.watermark() >= endOffset) {
      return progress;
    }
    List<OffsetRange> absentRanges = new ArrayList<>();
    long offset = progress.watermark();
    for (int index = 0; index <= progress.ranges().size(); index++) {
      OffsetRange next =
          index < progress.ranges().size()
              ? progress.ranges().get(index)
              : new OffsetRange(endOffset, endOffset);
      long letterOffset =
          offset < next.startOffset()
              ? queueTable
                  .getCounter()
                  .skipAbsentOffsets(queueId, new OffsetRange(offset, next.startOffset()))
              : offset;
      if (letterOffset > offset) {
        absentRanges.add(new OffsetRange(offset, letterOffset));
      }
      offset = next.endOffset();
    }
    return progress.mergeWith(new QueueProgress(0, absentRanges));
  }

  private void examineProgress(int queueId) {
    QueueProgress stored = findStoredProgress(queueId);
    if (stored == null
        || stored.ranges().isEmpty()
        || stored.equals(examinedProgressByQueueId.get(queueId))) {
      return;
    }
    List<OffsetRange> span = List.of(new OffsetRange(stored.watermark(), stored.getEndOffset()));
    examinedProgressByQueueId.put(queueId, stored);
    queueTable.getCounter().loadRanges(queueId, span, () -> proposeJoinedRanges(queueId));
  }

  private void proposeJoinedRanges(int queueId) {
    QueueProgress stored = findStoredProgress(queueId);
    if (stored == null || !context.log().isLeader()) {
      return;
    }
    QueueProgress resolved = getResolvedOffsets(queueId);
    if (resolved.ranges().size() < stored.ranges().size()) {
      int topicId = Objects.requireNonNull(queueTable.findTopic(queueId)).topicId();
      context
          .proposer()
          .proposeCommand(
              CommandType.RESOLVE_ABSENT_OFFSETS,
              target -> resolved.encode(target.writeInt(topicId).writeInt(queueId)));
    }
  }

  private @Nullable QueueProgress findStoredProgress(int queueId) {
    return isDeadLetterQueue(queueId)
        ? state.findProgress(SubscriptionId.RESOLVING_GROUP, queueId)
        : null;
  }

  private boolean applyAbsentOffsets(Command command) {
    Subscription subscription =
        state
            .getDirectory()
            .findSubscription(
                new SubscriptionId(SubscriptionId.RESOLVING_GROUP, command.body().readInt()));
    int queueId = command.body().readInt();
    QueueProgress resolved = QueueProgress.decode(command.body());
    if (subscription != null
        && subscription.getQueues().equals(state.getDirectory().findTopicOfQueue(queueId))
        && !context.dispatcher().getFreeze().isFrozen(queueId)) {
      subscription.mergeProgress(
          state.getDirectory().getSlot(queueId),
          resolved.watermark(),
          resolved.ranges(),
          state.getFormatVersion());
    }
    return true;
  }
}
