package io.pomelo.broker.retention;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.consumer.state.SubscriptionSummary;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueLimits;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass of the leader over all topics, which spans many polls. It measures them, and then finds
 * those whose sends must be refused and the messages that exceed a size limit. No expiry may be
 * applied meanwhile, or the same excess would be removed twice.
 *
 * <p>A queue's <i>backlog</i> is its unexpired messages from the first one that a subscription has
 * not acknowledged, or all of them if it has no subscription. Its <i>reserved</i> messages are
 * those since another broker group's outage stopped the topic's expiry.
 */
final class TopicSizeScan {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopicSizeScan.class);

  private static final int STEPS_PER_POLL = 128;

  // The default quota is a part of what the other topics' backlogs leave of a share of the
  // capacity.
  // The largest backlogs therefore stop first, and leave space for the other topics.
  private static final double TOTAL_BACKLOG_SHARE = 0.70;
  private static final double AVAILABLE_SHARE_PER_TOPIC = 2.0 / 3;
  private static final double MIN_QUOTA_SHARE = 0.001;

  /** Above the backlogs' share, so that stalled topics stop no other topic's timers. */
  private static final double TOTAL_PENDING_SHARE = 0.80;

  /**
   * A replay takes no new space, so it lowers no other limit while all backlogs and pending
   * messages are below this share. Beyond it, the disk needs the space that the replay keeps from
   * expiring.
   */
  private static final double TOTAL_REPLAY_SHARE = 0.73;

  /**
   * The default quota ignores a backlog this young while consumers read it. On a small disk, the
   * messages between two offset commits can exceed the quota, and should cause only backpressure.
   */
  private static final long YOUNG_BACKLOG_MS = 5000;

  /** A topic whose drops are suspended is refused only this far above its quota. */
  private static final double DROP_POLICY_REFUSAL_FACTOR = 1.25;

  /** A third of the space that a disk in its steady state has for an outage. */
  private static final double MIN_OUTAGE_SPACE_SHARE = 0.04;

  /** A capacity, and the part of it that remains for reserved messages. */
  record Space(long capacityBytes, long outageBytes) {}

  /** The limits of a topic's backlog and of its reserved messages. */
  private record Quotas(long backlogBytes, long reservedBytes) {}

  /** The meters of one term of leadership. */
  record Meters(
      QueueMeter backlog,
      QueueMeter retained,
      QueueMeter reserved,
      ReplayAllowances replays,
      DropAllowances drops) {
    Meters(QueueTable queues) {
      this(
          new QueueMeter(queues),
          new QueueMeter(queues),
          new QueueMeter(queues),
          new ReplayAllowances(),
          new DropAllowances());
    }
  }

  private record MeasuredTopic(
      TopicMetadata topic,
      TopicMeasurement backlog,
      @Nullable TopicMeasurement retained,
      @Nullable TopicMeasurement reserved) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final ConsumerService consumers;
  private final ReplayAllowances replays;
  private final DropAllowances drops;

  /** The part of {@link #totalPendingWeight} that counts toward each topic's limit. */
  private final Long2LongHashMap pendingWeightsByTopicId = new Long2LongHashMap(0);

  private final long totalPendingWeight;

  /** Omits what has become visible since, and adds what belongs to no single topic. */
  private final long totalPendingBytes;

  /** A message that became visible below it is not young. */
  private final long oldPosition;

  private final List<QuotaViolation> inheritedViolations;
  private final Space diskSpace;
  private final Space budgetSpace;
  private final Deque<IndexWalk> walks = new ArrayDeque<>();
  private final List<MeasuredTopic> unevaluatedTopics = new ArrayList<>();
  private final List<QuotaViolation> violations = new ArrayList<>();
  private final ExpiryScan.SizeCutoffs cutoffs = new ExpiryScan.SizeCutoffs();
  private long headroomBytes;
  private boolean isDropQuotaNear;

  /** {@code inheritedViolations} stay in force, because no pending size is known yet. */
  TopicSizeScan(
      BrokerContext context,
      QueueTable queues,
      ConsumerService consumers,
      Meters meters,
      PendingSizeMeter pendingSizes,
      List<QuotaViolation> inheritedViolations,
      Space diskSpace,
      Space budgetSpace) {
    this.inheritedViolations = inheritedViolations;
    List<TopicMetadata> topics = queues.getMetadata().listTopics();
    LongSummaryStatistics history =
        topics.stream()
            .mapToLong(topic -> pendingSizes.estimateHistoryBytes(topic.topicId()))
            .filter(bytes -> bytes > 0)
            .summaryStatistics();
    long measuredPendingBytes = 0;
    for (TopicMetadata topic : topics) {
      long topicBytes = pendingSizes.getBytesByTopicId().get(topic.topicId());
      measuredPendingBytes += topicBytes;
      // The busy topics share one limit on history. Separate ones would add up to a full disk.
      long historyBytes = pendingSizes.estimateHistoryBytes(topic.topicId());
      boolean isBusy = (double) historyBytes >= history.getAverage() / 2;
      long weight = topicBytes + (isBusy ? history.getSum() : historyBytes);
      if (weight > 0) {
        pendingWeightsByTopicId.put(topic.topicId(), weight);
      }
    }
    totalPendingWeight = measuredPendingBytes + history.getSum();
    totalPendingBytes =
        Math.max(0, measuredPendingBytes - pendingSizes.getReleasedBytes())
            + pendingSizes.getSharedBytes();
    this.diskSpace = diskSpace;
    this.budgetSpace = budgetSpace;
    this.context = context;
    this.queues = queues;
    this.consumers = consumers;
    headroomBytes = diskSpace.capacityBytes();
    oldPosition =
        queues
            .getTimeline()
            .findPositionByTime(context.dispatcher().getCommandTimestampMs() - YOUNG_BACKLOG_MS);
    replays = meters.replays();
    replays.removeDeletedTopics(queues);
    drops = meters.drops();
    drops.removeDeletedTopics(queues);
    meters.backlog().removeDeletedQueues();
    meters.retained().removeDeletedQueues();
    meters.reserved().removeDeletedQueues();
    for (TopicMetadata topic : queues.getMetadata().listTopics()) {
      TopicMeasurement backlog =
          new TopicMeasurement(
              topic,
              context.groupId(),
              meters.backlog(),
              queueId -> Math.max(0, consumers.getLowestUnacknowledgedOffset(queueId)),
              0,
              oldPosition);
      walks.add(backlog);
      TopicMeasurement retained = null;
      if (topic.config().retentionBytes() > 0) {
        retained =
            new TopicMeasurement(
                topic, context.groupId(), meters.retained(), _ -> 0, 0, oldPosition);
        walks.add(retained);
      }
      TopicMeasurement reserved = null;
      long unconfirmedMs = consumers.getSynchronizer().getHorizon().getUnconfirmedMs(topic);
      if (unconfirmedMs > YOUNG_BACKLOG_MS) {
        long startMs = context.dispatcher().getCommandTimestampMs() - unconfirmedMs;
        reserved =
            new TopicMeasurement(
                topic,
                context.groupId(),
                meters.reserved(),
                _ -> 0,
                queues.getTimeline().findPositionByTime(startMs),
                oldPosition);
        walks.add(reserved);
      }
      unevaluatedTopics.add(new MeasuredTopic(topic, backlog, retained, reserved));
    }
  }

  /** Does a bounded amount of work, and returns whether the pass is complete. */
  boolean advanceScan() {
    for (int step = 0; step < STEPS_PER_POLL; step++) {
      if (walks.isEmpty()) {
        evaluateTopics();
      }
      if (walks.isEmpty()) {
        return true;
      }
      ScanStatus status = runStep(walks.getFirst());
      if (status == ScanStatus.READING) {
        return false;
      }
      if (status == ScanStatus.COMPLETE) {
        walks.removeFirst();
      }
    }
    context.requestPoll();
    return false;
  }

  List<QuotaViolation> getViolations() {
    return violations;
  }

  ExpiryScan.SizeCutoffs getCutoffs() {
    return cutoffs;
  }

  /**
   * Returns how many bytes may be published before a topic can exceed a limit; it may be negative.
   */
  long getHeadroomBytes() {
    return headroomBytes;
  }

  /** Returns whether the pending sizes decide, or soon will, what a topic drops. */
  boolean isDropQuotaNear() {
    return isDropQuotaNear;
  }

  private static ScanStatus runStep(IndexWalk walk) {
    try {
      return walk.runStep();
    } catch (IOException e) {
      LOGGER.warn(
          "A topic may exceed its size limits, because its index is unreadable: {}",
          e.getMessage());
      return ScanStatus.COMPLETE;
    }
  }

  private void evaluateTopics() {
    long totalBacklogBytes =
        unevaluatedTopics.stream()
            .mapToLong(measured -> estimateDiskBytes(measured.backlog()))
            .sum();
    long totalReplayedBytes =
        unevaluatedTopics.stream().mapToLong(this::estimateReplayedBytes).sum();
    boolean areReplaysExempt =
        totalBacklogBytes + totalPendingBytes
            < (long) (diskSpace.capacityBytes() * TOTAL_REPLAY_SHARE);
    for (MeasuredTopic measured : unevaluatedTopics) {
      int violationCount = violations.size();
      long otherReplayedBytes = totalReplayedBytes - estimateReplayedBytes(measured);
      evaluateTopic(
          measured,
          totalBacklogBytes - (areReplaysExempt ? otherReplayedBytes : 0),
          totalBacklogBytes - otherReplayedBytes);
      if (violations.size() == violationCount) {
        evaluatePendingMessages(
            measured.topic(), totalBacklogBytes - (areReplaysExempt ? totalReplayedBytes : 0));
      }
    }
    unevaluatedTopics.clear();
  }

  private long estimateReplayedBytes(MeasuredTopic measured) {
    TopicMeasurement backlog = measured.backlog();
    double recordBytes =
        (double) replays.estimateReplayedBytes(measured.topic().topicId(), backlog);
    return (long) (recordBytes / Math.max(1, backlog.getTotalBytes()) * estimateDiskBytes(backlog));
  }

  /** An explicit quota can only raise the limit, because a small one is meant for consumer lag. */
  private void evaluatePendingMessages(TopicMetadata topic, long totalBacklogBytes) {
    // The topic of history from before this replica's start is unknown.
    double topicShare =
        totalPendingWeight == 0
            ? 1
            : (double) pendingWeightsByTopicId.get(topic.topicId()) / totalPendingWeight;
    long pendingBytes = (long) (topicShare * totalPendingBytes);
    long capacityBytes = diskSpace.capacityBytes();
    long otherBytes = totalBacklogBytes + totalPendingBytes - pendingBytes;
    long defaultBytes =
        computeShareBytes(capacityBytes, (long) (capacityBytes * TOTAL_PENDING_SHARE) - otherBytes);
    long quotaBytes = Math.max(topic.config().backlogQuotaBytes(), Blocks.alignUp(defaultBytes));
    if (pendingBytes > quotaBytes) {
      violations.add(
          new QuotaViolation(topic.topicId(), QuotaViolation.PENDING_MESSAGES, quotaBytes));
    } else {
      inheritedViolations.stream()
          .filter(violation -> violation.topicId() == topic.topicId())
          .forEach(violations::add);
    }
  }

  private static long computeShareBytes(long capacityBytes, long availableBytes) {
    return (long)
        Math.max(capacityBytes * MIN_QUOTA_SHARE, availableBytes * AVAILABLE_SHARE_PER_TOPIC);
  }

  /** Returns a size of records like those in {@code measurement}, without their index entries. */
  private long computeDefaultQuotaBytes(
      TopicMeasurement measurement, long capacityBytes, long unusedDiskBytes) {
    long usedBytes = estimateDiskBytes(measurement);
    double recordShare =
        usedBytes == 0 ? 1 : (double) measurement.getTotalBytes() / (double) usedBytes;
    long diskBytes = computeShareBytes(capacityBytes, unusedDiskBytes + usedBytes);
    return Blocks.alignUp((long) ((double) diskBytes * recordShare));
  }

  /** Includes each message's index entry, and its copy in the journal, whose size is bounded. */
  private long estimateDiskBytes(TopicMeasurement measurement) {
    long entryBytes = measurement.getMessageCount() * EntryBatch.ENTRY_BYTES;
    long maxJournalBytes =
        QueueLimits.computeMaxJournalBytes(context.options().getIndexMemoryBytes());
    return measurement.getTotalBytes()
        + measurement.getIndexBytes()
        + Math.min(entryBytes, maxJournalBytes);
  }

  private void evaluateTopic(
      MeasuredTopic measured, long totalBacklogBytes, long unreplayedBacklogBytes) {
    int topicId = measured.topic().topicId();
    TopicConfig config = measured.topic().config();
    if (measured.retained() != null) {
      headroomBytes =
          Math.min(headroomBytes, config.retentionBytes() - measured.retained().getTotalBytes());
      searchCutoff(cutoffs.all(), topicId, measured.retained(), config.retentionBytes());
    }
    // Dropping cannot be undone. Other programs' files, replays and the pending sizes, which may be
    // out of date, therefore count only as far as the topic's new messages need their space.
    boolean isDropping = config.backlogPolicy() == BacklogPolicy.DROP;
    Quotas diskQuotas = computeQuotas(measured, diskSpace, totalBacklogBytes + totalPendingBytes);
    Quotas quotas =
        isDropping ? computeQuotas(measured, budgetSpace, unreplayedBacklogBytes) : diskQuotas;
    long quotaBytes = quotas.backlogBytes();
    if (isDropping && config.backlogQuotaBytes() == 0) {
      quotaBytes =
          drops.updateQuota(topicId, measured.backlog(), diskQuotas.backlogBytes(), quotaBytes);
      isDropQuotaNear |=
          totalPendingBytes > quotaBytes / 16
              && measured.backlog().getTotalBytes() > quotaBytes / 4 * 3;
    }
    boolean isRefused = evaluateBacklog(measured.topic(), measured.backlog(), quotaBytes);
    TopicMeasurement reserved = measured.reserved();
    if (isRefused
        || (isDropping && evaluateHeldBacklog(measured, totalBacklogBytes + totalPendingBytes))
        || reserved == null) {
      return;
    }
    long reserveQuotaBytes = quotas.reservedBytes();
    if (reserved.getTotalBytes() <= reserveQuotaBytes) {
      return;
    }
    if (isDropping) {
      searchCutoff(cutoffs.acknowledged(), topicId, reserved, reserveQuotaBytes);
    }
    // A backlog at its drop quota replaces its own messages, and takes no further space.
    if (!isDropping
        || (diskSpace.outageBytes() < diskSpace.capacityBytes() * MIN_OUTAGE_SPACE_SHARE
            && computeOverlapBytes(reserved, measured.backlog()) > reserveQuotaBytes)) {
      violations.add(new QuotaViolation(topicId, QuotaViolation.UNKNOWN_GROUP, reserveQuotaBytes));
    }
  }

  /** Both measurements extend to the end of each queue, so the shorter part is in both. */
  private static long computeOverlapBytes(TopicMeasurement first, TopicMeasurement second) {
    Long2LongHashMap bytesByQueueId = new Long2LongHashMap(0);
    first.getParts().stream()
        .filter(part -> part.byteCount() > 0)
        .forEach(part -> bytesByQueueId.put(part.queueId(), part.byteCount()));
    return second.getParts().stream()
        .mapToLong(part -> Math.min(part.byteCount(), bytesByQueueId.get(part.queueId())))
        .sum();
  }

  /**
   * A successor drops nothing while its keys may wait for a predecessor's transaction. Returns
   * whether the topic is refused instead, which keeps it from filling the disk.
   */
  private boolean evaluateHeldBacklog(MeasuredTopic measured, long totalBacklogBytes) {
    int topicId = measured.topic().topicId();
    if (consumers.getHoldMonitor().getReleaseAgeMs(topicId) > ExpiryScan.RELEASE_GRACE_MS) {
      return false;
    }
    long defaultBytes = computeBacklogQuotaBytes(measured, diskSpace, totalBacklogBytes);
    long quotaBytes =
        Blocks.alignUp(
            (long)
                (Math.max(measured.topic().config().backlogQuotaBytes(), defaultBytes)
                    * DROP_POLICY_REFUSAL_FACTOR));
    if (measured.backlog().getTotalBytes() <= quotaBytes) {
      return false;
    }
    violations.add(new QuotaViolation(topicId, QuotaViolation.SEALED_TRANSACTIONS, quotaBytes));
    return true;
  }

  private long computeBacklogQuotaBytes(
      MeasuredTopic measured, Space space, long totalBacklogBytes) {
    return computeDefaultQuotaBytes(
        measured.backlog(),
        space.capacityBytes(),
        (long) (space.capacityBytes() * TOTAL_BACKLOG_SHARE) - totalBacklogBytes);
  }

  private Quotas computeQuotas(MeasuredTopic measured, Space space, long totalBacklogBytes) {
    long capacityBytes = space.capacityBytes();
    long explicitBytes = measured.topic().config().backlogQuotaBytes();
    long defaultBytes = computeBacklogQuotaBytes(measured, space, totalBacklogBytes);
    TopicMeasurement reserved = measured.reserved();
    long reservedBytes =
        reserved == null
            ? 0
            : computeDefaultQuotaBytes(reserved, capacityBytes, space.outageBytes());
    // A small explicit quota limits the consumers' lag, which reserved messages are no part of.
    return new Quotas(
        explicitBytes > 0 ? computeExplicitQuotaBytes(measured, defaultBytes) : defaultBytes,
        Math.max(explicitBytes, reservedBytes));
  }

  /**
   * In a successor queue, a message that waits for a sealed queue's transaction stops the watermark
   * of a consumer that keeps up. The acknowledged messages behind it are therefore added to the
   * quota. They still occupy the disk, so {@code defaultQuotaBytes} limits that.
   */
  private long computeExplicitQuotaBytes(MeasuredTopic measured, long defaultQuotaBytes) {
    long quotaBytes = measured.topic().config().backlogQuotaBytes();
    if (measured.topic().sealedRanges().isEmpty() || quotaBytes >= defaultQuotaBytes) {
      return quotaBytes;
    }
    double acknowledgedBytes =
        measured.backlog().getParts().stream()
            .mapToDouble(
                part ->
                    (double) part.byteCount()
                        * consumers.getAcknowledgedShare(part.queueId(), part.firstOffset()))
            .sum();
    return Math.min(defaultQuotaBytes, quotaBytes + Blocks.alignUp((long) acknowledgedBytes));
  }

  /** Returns whether the backlog refuses the topic's sends. */
  private boolean evaluateBacklog(TopicMetadata topic, TopicMeasurement backlog, long quotaBytes) {
    int topicId = topic.topicId();
    TopicConfig config = topic.config();
    headroomBytes = Math.min(headroomBytes, quotaBytes - backlog.getTotalBytes());
    boolean exceedsAllowance = replays.evaluateBacklog(topicId, backlog, quotaBytes);
    if (backlog.getTotalBytes() <= quotaBytes) {
      return false;
    }
    TopicMeasurement.QueuePart largest =
        Collections.max(
            backlog.getParts(), Comparator.comparingLong(TopicMeasurement.QueuePart::byteCount));
    SubscriptionSummary slowest =
        consumers
            .findSlowestSubscription(largest.queueId())
            .orElse(new SubscriptionSummary("", /* hasMembers= */ false));
    if (config.backlogQuotaBytes() == 0 && slowest.hasMembers() && isYoung(largest)) {
      return false;
    }
    if (config.backlogPolicy() == BacklogPolicy.DROP) {
      searchCutoff(cutoffs.all(), topicId, backlog, quotaBytes);
    } else if (exceedsAllowance) {
      violations.add(new QuotaViolation(topicId, slowest.consumerGroup(), quotaBytes));
      return true;
    }
    return false;
  }

  private boolean isYoung(TopicMeasurement.QueuePart part) {
    return part.firstVisiblePosition() >= oldPosition;
  }

  private void searchCutoff(
      Long2LongHashMap cutoffsByTopicId,
      int topicId,
      TopicMeasurement measurement,
      long limitBytes) {
    if (measurement.getTotalBytes() > limitBytes) {
      walks.add(
          new CutoffSearch(
              queues.getIndexStore(),
              measurement,
              limitBytes,
              cutoff -> {
                if (cutoff > cutoffsByTopicId.get(topicId)) {
                  cutoffsByTopicId.put(topicId, cutoff);
                }
              }));
    }
  }
}
