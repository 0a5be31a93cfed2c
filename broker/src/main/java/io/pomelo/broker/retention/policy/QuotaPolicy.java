package io.pomelo.broker.retention.policy;

import io.pomelo.broker.retention.measurement.MessageSizes;
import io.pomelo.broker.retention.measurement.PendingSizes;
import io.pomelo.broker.retention.measurement.TopicSizes;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.file.Blocks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides from the topics' sizes whose sends are refused, and which messages exceed a size limit. A
 * topic has at most one violation, which is that of its first matching row.
 *
 * <pre>
 * Messages  Above                               Policy refuse       Policy drop
 * retained  retention-size                      trim                trim
 * backlog   its quota, unless automatic and     refuse, beyond a    trim
 *           the backlog is young                replay's allowance
 * backlog   1.25 quotas, while it may wait for  -                   refuse
 *           a sealed queue's transaction
 * reserved  2/3 of the outage space             refuse              trim acknowledged ones; refuse
 *                                                                   if the backlog takes the space
 * younger   the automatic quota, or the explicit refuse             refuse
 * than min- one if that is larger
 * retention
 * pending   5/6 of what others leave of 80%     refuse pending      refuse pending
 * </pre>
 *
 * The automatic quota is 2/3 of what the other topics leave of 70% of the capacity. The largest
 * backlogs therefore stop first, and leave space for the other topics. What moves add to the disk
 * counts toward no topic's size. It lowers the automatic quotas, as pending messages do.
 */
public final class QuotaPolicy {
  /** The time that consumers get for a released key's messages before a size limit drops them. */
  public static final long RELEASE_GRACE_MS = 30_000;

  private static final double TOTAL_BACKLOG_SHARE = 0.70;
  private static final double AVAILABLE_SHARE_PER_TOPIC = 2.0 / 3;
  private static final double MIN_QUOTA_SHARE = 0.001;

  /** Above the backlogs' share, so that stalled topics stop no other topic's timers. */
  private static final double TOTAL_PENDING_SHARE = 0.80;

  /** Higher than for a backlog, since one topic of timeouts can rightly take most of the disk. */
  private static final double AVAILABLE_PENDING_SHARE_PER_TOPIC = 5.0 / 6;

  /**
   * Moves lower the backlogs' quotas only beyond this share. A source that has given up nearly all
   * of its history thus keeps space for its small backlogs.
   */
  private static final double TOLERATED_MOVE_SHARE = TOTAL_PENDING_SHARE - TOTAL_BACKLOG_SHARE;

  /**
   * A replay takes no new space, so it lowers no other limit while all backlogs and pending
   * messages are below this share. Beyond it, the disk needs the space that the replay keeps from
   * expiring.
   */
  private static final double TOTAL_REPLAY_SHARE = 0.73;

  /** A topic whose drops are suspended is refused only this far above its quota. */
  private static final double DROP_POLICY_REFUSAL_FACTOR = 1.25;

  /** A third of the space that a disk in its steady state has for an outage. */
  private static final double MIN_OUTAGE_SPACE_SHARE = 0.04;

  /**
   * The state of the whole group when a measurement began.
   *
   * @param moveBytes the disk space of the hidden and the given-up queues
   * @param inheritedViolations stay in force, because no pending size is known yet
   */
  public record GroupSizes(
      long budgetBytes,
      long capacityBytes,
      long retainedBytes,
      long moveBytes,
      PendingSizes pending,
      List<QuotaViolation> inheritedViolations) {}

  /** The limits of a topic's backlog and of its reserved messages. */
  private record Quotas(long backlogBytes, long reservedBytes) {}

  private final GroupSizes group;
  private final long pendingBytes;
  private final ReplayAllowances replays;
  private final DropAllowances drops;
  private final List<QuotaViolation> violations = new ArrayList<>();
  private final List<QuotaDecision.Trim> trims = new ArrayList<>();
  private long headroomBytes;
  private boolean isDropQuotaNear;

  private QuotaPolicy(GroupSizes group, ReplayAllowances replays, DropAllowances drops) {
    this.group = group;
    this.replays = replays;
    this.drops = drops;
    pendingBytes = group.pending().totalBytes();
    headroomBytes = group.capacityBytes();
  }

  /** Depends only on its arguments, and records the sizes in the two allowances. */
  public static QuotaDecision decideQuotas(
      GroupSizes group, List<TopicSizes> topics, ReplayAllowances replays, DropAllowances drops) {
    return new QuotaPolicy(group, replays, drops).evaluateTopics(topics);
  }

  /**
   * Returns a violation if {@code estimatedBytes} of pending messages exceed the limit of a topic
   * that is alone on the disk. It lowers no other limit, since the estimate can be far too high.
   */
  public static Optional<QuotaViolation> evaluatePendingEstimate(
      TopicMetadata topic, long estimatedBytes, long capacityBytes) {
    long quotaBytes = computePendingQuotaBytes(topic.config(), capacityBytes, 0);
    return estimatedBytes > quotaBytes
        ? Optional.of(
            new QuotaViolation(topic.topicId(), QuotaViolation.PENDING_MESSAGES, quotaBytes))
        : Optional.empty();
  }

  private QuotaDecision evaluateTopics(List<TopicSizes> topics) {
    long totalBacklogBytes = topics.stream().mapToLong(topic -> topic.backlog().diskBytes()).sum();
    long totalReplayedBytes = topics.stream().mapToLong(this::estimateReplayedBytes).sum();
    long guaranteedBytes =
        topics.stream().mapToLong(TopicSizes::estimateGuaranteedHistoryBytes).sum();
    long moveBytes =
        group.moveBytes()
            + topics.stream().mapToLong(topic -> topic.backlog().overheadBytes()).sum();
    long toleratedMoveBytes =
        Math.min(moveBytes, (long) (group.capacityBytes() * TOLERATED_MOVE_SHARE));
    long unexpirableBytes = totalBacklogBytes + pendingBytes + moveBytes;
    boolean areReplaysExempt =
        unexpirableBytes < (long) (group.capacityBytes() * TOTAL_REPLAY_SHARE);
    for (TopicSizes topic : topics) {
      int violationCount = violations.size();
      long otherReplayedBytes = totalReplayedBytes - estimateReplayedBytes(topic);
      long allBytes = unexpirableBytes + guaranteedBytes;
      long occupiedBytes =
          allBytes - toleratedMoveBytes - (areReplaysExempt ? otherReplayedBytes : 0);
      evaluateTopic(
          topic,
          occupiedBytes - topic.estimateGuaranteedHistoryBytes(),
          totalBacklogBytes - otherReplayedBytes);
      if (violations.size() == violationCount && topic.guaranteed() != null) {
        evaluateGuaranteedMessages(topic, topic.guaranteed(), occupiedBytes);
      }
      if (violations.size() == violationCount) {
        evaluatePendingMessages(topic, allBytes - (areReplaysExempt ? totalReplayedBytes : 0));
      }
    }
    return new QuotaDecision(violations, trims, headroomBytes, isDropQuotaNear);
  }

  private long estimateReplayedBytes(TopicSizes topic) {
    MessageSizes backlog = topic.backlog();
    double recordBytes = (double) replays.estimateReplayedBytes(topic.topicId(), backlog);
    return (long) (recordBytes / Math.max(1, backlog.recordBytes()) * backlog.diskBytes());
  }

  /** {@code occupiedBytes} is the disk space of all topics that counts toward automatic quotas. */
  private void evaluateTopic(TopicSizes topic, long occupiedBytes, long unreplayedBacklogBytes) {
    TopicConfig config = topic.config();
    if (topic.retained() != null) {
      headroomBytes =
          Math.min(headroomBytes, config.retentionBytes() - topic.retained().recordBytes());
      addTrim(topic, topic.retained(), config.retentionBytes(), /* isAcknowledgedOnly= */ false);
    }
    // Dropping cannot be undone. Other programs' files, replays and the pending sizes, which may be
    // out of date, therefore count only as far as the topic's new messages need their space.
    boolean isDropping = isDropping(topic);
    Quotas diskQuotas = computeQuotas(topic, group.capacityBytes(), occupiedBytes);
    Quotas quotas =
        isDropping ? computeQuotas(topic, group.budgetBytes(), unreplayedBacklogBytes) : diskQuotas;
    long quotaBytes = quotas.backlogBytes();
    if (isDropping && config.backlogQuotaBytes() == 0) {
      quotaBytes =
          drops.updateQuota(
              topic.topicId(), topic.backlog(), diskQuotas.backlogBytes(), quotaBytes);
      isDropQuotaNear |=
          pendingBytes > quotaBytes / 16 && topic.backlog().recordBytes() > quotaBytes / 4 * 3;
    }
    boolean isRefused =
        evaluateBacklog(topic, quotaBytes)
            || (isDropping && evaluateHeldBacklog(topic, occupiedBytes));
    if (!isRefused && topic.reserved() != null) {
      evaluateReservedMessages(topic, topic.reserved(), quotas.reservedBytes());
    }
  }

  /** Returns whether the backlog refuses the topic's sends. */
  private boolean evaluateBacklog(TopicSizes topic, long quotaBytes) {
    MessageSizes backlog = topic.backlog();
    headroomBytes = Math.min(headroomBytes, quotaBytes - backlog.recordBytes());
    boolean exceedsAllowance = replays.evaluateBacklog(topic.topicId(), backlog, quotaBytes);
    if (backlog.recordBytes() <= quotaBytes
        || (topic.config().backlogQuotaBytes() == 0 && topic.isBacklogYoung())) {
      return false;
    }
    if (isDropping(topic)) {
      addTrim(topic, backlog, quotaBytes, /* isAcknowledgedOnly= */ false);
    } else if (exceedsAllowance) {
      violations.add(new QuotaViolation(topic.topicId(), topic.slowestGroup(), quotaBytes));
      return true;
    }
    return false;
  }

  /**
   * A successor drops nothing while its keys may wait for a predecessor's transaction. Returns
   * whether the topic is refused instead, which keeps it from filling the disk.
   */
  private boolean evaluateHeldBacklog(TopicSizes topic, long occupiedBytes) {
    if (topic.releaseAgeMs() > RELEASE_GRACE_MS) {
      return false;
    }
    long defaultBytes =
        computeAutomaticQuotaBytes(topic.backlog(), group.capacityBytes(), occupiedBytes);
    long quotaBytes =
        Blocks.alignUp(
            (long)
                (Math.max(topic.config().backlogQuotaBytes(), defaultBytes)
                    * DROP_POLICY_REFUSAL_FACTOR));
    if (topic.backlog().recordBytes() <= quotaBytes) {
      return false;
    }
    violations.add(
        new QuotaViolation(topic.topicId(), QuotaViolation.SEALED_TRANSACTIONS, quotaBytes));
    return true;
  }

  private void evaluateReservedMessages(TopicSizes topic, MessageSizes reserved, long quotaBytes) {
    if (reserved.recordBytes() <= quotaBytes) {
      return;
    }
    if (isDropping(topic)) {
      addTrim(topic, reserved, quotaBytes, /* isAcknowledgedOnly= */ true);
    }
    // A backlog at its drop quota replaces its own messages, and takes no further space.
    long capacityBytes = group.capacityBytes();
    if (!isDropping(topic)
        || (getOutageSpaceBytes(capacityBytes) < capacityBytes * MIN_OUTAGE_SPACE_SHARE
            && reserved.computeOverlapBytes(topic.backlog()) > quotaBytes)) {
      violations.add(new QuotaViolation(topic.topicId(), QuotaViolation.UNKNOWN_GROUP, quotaBytes));
    }
  }

  /** They cannot expire, so they take the topic's part of the disk as a backlog does. */
  private void evaluateGuaranteedMessages(
      TopicSizes topic, MessageSizes guaranteed, long occupiedBytes) {
    long quotaBytes =
        Math.max(
            topic.config().backlogQuotaBytes(),
            computeAutomaticQuotaBytes(guaranteed, group.capacityBytes(), occupiedBytes));
    headroomBytes = Math.min(headroomBytes, quotaBytes - guaranteed.recordBytes());
    if (guaranteed.recordBytes() > quotaBytes) {
      violations.add(new QuotaViolation(topic.topicId(), QuotaViolation.MIN_RETENTION, quotaBytes));
    }
  }

  /** An explicit quota can only raise the limit, because a small one is meant for consumer lag. */
  private static long computePendingQuotaBytes(
      TopicConfig config, long capacityBytes, long otherBytes) {
    long defaultBytes =
        computeShareBytes(
            capacityBytes,
            (long) (capacityBytes * TOTAL_PENDING_SHARE) - otherBytes,
            AVAILABLE_PENDING_SHARE_PER_TOPIC);
    return Math.max(config.backlogQuotaBytes(), Blocks.alignUp(defaultBytes));
  }

  private void evaluatePendingMessages(TopicSizes topic, long occupiedBytes) {
    long topicBytes = group.pending().getTopicBytes(topic.topicId());
    long quotaBytes =
        computePendingQuotaBytes(topic.config(), group.capacityBytes(), occupiedBytes - topicBytes);
    if (topicBytes > quotaBytes) {
      violations.add(
          new QuotaViolation(topic.topicId(), QuotaViolation.PENDING_MESSAGES, quotaBytes));
    } else {
      group.inheritedViolations().stream()
          .filter(violation -> violation.topicId() == topic.topicId())
          .findFirst()
          .ifPresent(violations::add);
    }
  }

  private Quotas computeQuotas(TopicSizes topic, long capacityBytes, long occupiedBytes) {
    long explicitBytes = topic.config().backlogQuotaBytes();
    long defaultBytes = computeAutomaticQuotaBytes(topic.backlog(), capacityBytes, occupiedBytes);
    MessageSizes reserved = topic.reserved();
    long reservedBytes =
        reserved == null
            ? 0
            : computeRecordShareBytes(reserved, capacityBytes, getOutageSpaceBytes(capacityBytes));
    // A small explicit quota limits the consumers' lag, which reserved messages are no part of.
    return new Quotas(
        explicitBytes > 0 ? computeExplicitQuotaBytes(topic, defaultBytes) : defaultBytes,
        Math.max(explicitBytes, reservedBytes));
  }

  /**
   * In a successor queue, a message that waits for a sealed queue's transaction stops the watermark
   * of a consumer that keeps up. The acknowledged messages behind it are therefore added to the
   * quota. They still occupy the disk, so {@code defaultQuotaBytes} limits that.
   */
  private static long computeExplicitQuotaBytes(TopicSizes topic, long defaultQuotaBytes) {
    long quotaBytes = topic.config().backlogQuotaBytes();
    return quotaBytes >= defaultQuotaBytes
        ? quotaBytes
        : Math.min(
            defaultQuotaBytes, quotaBytes + Blocks.alignUp(topic.acknowledgedBacklogBytes()));
  }

  private static long computeAutomaticQuotaBytes(
      MessageSizes messages, long capacityBytes, long occupiedBytes) {
    return computeRecordShareBytes(
        messages, capacityBytes, (long) (capacityBytes * TOTAL_BACKLOG_SHARE) - occupiedBytes);
  }

  /** Returns a size of records like those in {@code messages}, without their index entries. */
  private static long computeRecordShareBytes(
      MessageSizes messages, long capacityBytes, long unusedDiskBytes) {
    long usedBytes = messages.diskBytes();
    double recordShare = usedBytes == 0 ? 1 : (double) messages.recordBytes() / (double) usedBytes;
    long diskBytes =
        computeShareBytes(capacityBytes, unusedDiskBytes + usedBytes, AVAILABLE_SHARE_PER_TOPIC);
    return Blocks.alignUp((long) ((double) diskBytes * recordShare));
  }

  private static long computeShareBytes(long capacityBytes, long availableBytes, double share) {
    return (long) Math.max(capacityBytes * MIN_QUOTA_SHARE, availableBytes * share);
  }

  private long getOutageSpaceBytes(long capacityBytes) {
    return DiskPolicy.computeOutageSpaceBytes(group.retainedBytes(), capacityBytes);
  }

  private static boolean isDropping(TopicSizes topic) {
    return topic.config().backlogPolicy() == BacklogPolicy.DROP;
  }

  private void addTrim(
      TopicSizes topic, MessageSizes messages, long limitBytes, boolean isAcknowledgedOnly) {
    if (messages.recordBytes() > limitBytes) {
      trims.add(new QuotaDecision.Trim(topic.topicId(), messages, limitBytes, isAcknowledgedOnly));
    }
  }
}
