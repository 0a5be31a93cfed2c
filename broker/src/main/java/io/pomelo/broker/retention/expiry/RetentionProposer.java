package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.archive.ArchiveService;
import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.core.AgeCorrection;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.DiskMeter;
import io.pomelo.broker.retention.measurement.HistoryMeter;
import io.pomelo.broker.retention.measurement.LiveRecords;
import io.pomelo.broker.retention.measurement.MoveSizeMeter;
import io.pomelo.broker.retention.measurement.PendingSizeMeter;
import io.pomelo.broker.retention.measurement.TopicSizeScan;
import io.pomelo.broker.retention.policy.DropAllowances;
import io.pomelo.broker.retention.policy.QuotaDecision;
import io.pomelo.broker.retention.policy.QuotaPolicy;
import io.pomelo.broker.retention.policy.QuotaViolation;
import io.pomelo.broker.retention.policy.ReplayAllowances;
import io.pomelo.broker.retention.policy.ReplaySize;
import io.pomelo.broker.retention.space.BacklogQuotas;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules the scans of one term of leadership, and proposes their results. One scan runs at a
 * time, and a topic size scan starts only after all earlier proposals are applied.
 */
final class RetentionProposer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetentionProposer.class);

  private static final long AGE_SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RECLAIM_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long SIZE_SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Applies while no topic can be near a limit. */
  private static final long MAX_SIZE_SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Topics are also measured this often while one disk budget of log is written. */
  private static final int SIZE_SCANS_PER_BUDGET = 32;

  private static final int REPLAY_UNITS_PER_BUDGET = 4096;

  private final BrokerContext context;
  private final AgeCorrection ageCorrection;
  private final QueueTable queues;
  private final ConsumerService consumers;
  private final DiskUsage diskUsage;
  private final BacklogQuotas quotas;
  private final TopicSizeScan.Meters meters;
  private final ReplayAllowances replays = new ReplayAllowances();
  private final DropAllowances drops = new DropAllowances();
  private final MovedMessageLimits movedLimits;
  private final ReclaimPlanner reclaimPlanner;
  private final PendingSizeMeter pendingSizes;
  private final MoveSizeMeter moveSizes;
  private final HistoryMeter historyMeter;
  private final EarlyExpiryReport report;
  private final ArchiveService archive;

  /**
   * Whether {@link #pendingSizes} or {@link #moveSizes} has changed since the last size scan began.
   */
  private boolean havePendingSizesChanged;

  private @Nullable SizeLimitPass sizeScan;
  private @Nullable ExpiryScan expiryScan;

  /** Whether the result of an expiry scan waits for the confirmation of the subscriptions. */
  private boolean isAwaitingRound;

  /** The {@link RetentionService#computePolicyVersion} at the start of the running scan. */
  private long policyVersion;

  private long metadataVersion;
  private int formatVersion;
  private long proposedPosition;
  private long sizeScanPosition = -1;
  private long sizeScanEndNanos;

  /** What earlier expiry scans have found. It is valid while the policy version is unchanged. */
  private long[] acknowledgedPositions = {};

  private long acknowledgedPolicyVersion = -1;

  // What the last size scan began with, and its result.
  private long sizeScanPolicyVersion;
  private long sizeScanPublishedBytes;
  private long sizeScanCapacityBytes;
  private long headroomBytes;
  private boolean isDropQuotaNear;

  private long expiryScanEndNanos;

  RetentionProposer(
      BrokerContext context,
      QueueTable queues,
      ConsumerService consumers,
      DiskUsage diskUsage,
      LiveRecords liveRecords,
      BacklogQuotas quotas,
      PendingSizeMeter pendingSizes,
      HistoryMeter historyMeter,
      EarlyExpiryReport report,
      AgeCorrection ageCorrection,
      ArchiveService archive) {
    this.archive = archive;
    this.historyMeter = historyMeter;
    this.report = report;
    this.context = context;
    this.ageCorrection = ageCorrection;
    this.queues = queues;
    this.consumers = consumers;
    this.diskUsage = diskUsage;
    this.quotas = quotas;
    this.pendingSizes = pendingSizes;
    moveSizes = new MoveSizeMeter(context, queues.getMoves());
    movedLimits = new MovedMessageLimits(context, queues);
    meters = new TopicSizeScan.Meters(queues);
    for (TopicMetadata topic : queues.getMetadata().listTopics()) {
      if (!quotas.refusesAllSends(topic.topicId())) {
        replays.inheritTopic(topic.topicId());
      }
    }
    quotas.getReplaySizes().forEach(replays::inheritReplay);
    reclaimPlanner =
        new ReclaimPlanner(
            context,
            queues,
            consumers,
            diskUsage,
            liveRecords,
            historyMeter,
            pendingSizes,
            moveSizes,
            ageCorrection);
    sizeScanCapacityBytes = getQuotaCapacityBytes();
    expiryScanEndNanos = context.clock().getMonotonicNanos();
    sizeScanEndNanos = expiryScanEndNanos;
  }

  void poll() {
    if (!archive.isInUse()) {
      havePendingSizesChanged |=
          moveSizes.advanceMeasurement(getQuotaCapacityBytes(), diskUsage.getRetainedBytes());
      reclaimPlanner.poll();
    }
    if (context.log().getFormatVersion() >= FormatVersion.V3) {
      havePendingSizesChanged |=
          pendingSizes.advanceMeasurement(
              getQuotaCapacityBytes(),
              diskUsage.getMeter().getRetainedBytes(),
              quotas.hasViolations() || isDropQuotaNear);
    }
    long nowNanos = context.clock().getMonotonicNanos();
    if (sizeScan == null && expiryScan == null && !isAwaitingRound) {
      startScanIfDue(nowNanos);
    }
    QuotaDecision decision = sizeScan == null ? null : sizeScan.advancePass();
    if (sizeScan != null && decision != null) {
      finishSizeScan(decision, sizeScan.getCutoffs(), nowNanos);
      sizeScan = null;
      sizeScanEndNanos = nowNanos;
    }
    if (expiryScan != null && expiryScan.advance(context::requestPoll)) {
      finishExpiryScan(expiryScan);
      expiryScan = null;
      expiryScanEndNanos = nowNanos;
    }
  }

  /**
   * A subscription on which a consumer relies by now is applied before the proposal, and apply then
   * skips its topic. A later subscription begins after these messages were due for expiry.
   */
  private void finishExpiryScan(ExpiryScan scan) {
    if (!scan.hasResult()) {
      return;
    }
    isAwaitingRound = true;
    consumers
        .getHorizon()
        .runAfterRound(
            isConfirmed -> {
              isAwaitingRound = false;
              scan.excludeTopics(isConfirmed.negate());
              if (scan.hasResult() && context.log().isLeader()) {
                proposeExpiry(scan);
              }
            });
  }

  private void proposeExpiry(ExpiryScan scan) {
    if (!isDraining()) {
      report.recordExpiry(scan.getEarlyBytesByTopicId());
    }
    ExpireCommand expiry = new ExpireCommand(policyVersion, scan.getPositions());
    proposedPosition =
        formatVersion < FormatVersion.V2
            ? context.proposer().proposeCommand(CommandType.EXPIRE_MESSAGES, expiry)
            : context
                .proposer()
                .proposeCommand(
                    CommandType.EXPIRE_UNCHANGED_TOPICS,
                    body -> expiry.encode(body.writeLong(metadataVersion)));
  }

  private void startScanIfDue(long nowNanos) {
    metadataVersion = queues.getMetadata().getVersion();
    formatVersion = context.log().getFormatVersion();
    policyVersion = RetentionService.computePolicyVersion(queues, consumers);
    long appliedPosition = context.dispatcher().getCommandPosition();
    long minAppliedBytes =
        nowNanos - sizeScanEndNanos >= SIZE_SCAN_INTERVAL_NANOS
            ? 1
            : sizeScanCapacityBytes / SIZE_SCANS_PER_BUDGET;
    boolean hasCapacityChanged =
        Math.abs(getQuotaCapacityBytes() - sizeScanCapacityBytes)
            > sizeScanCapacityBytes / SIZE_SCANS_PER_BUDGET;
    // Messages reach their min-retention in an idle group too.
    boolean awaitsMinRetention =
        nowNanos - sizeScanEndNanos >= SIZE_SCAN_INTERVAL_NANOS
            && quotas.hasMinRetentionViolation();
    if (!hasCapacityChanged
        && !awaitsMinRetention
        && !havePendingSizesChanged
        && (appliedPosition - sizeScanPosition < minAppliedBytes
            || areTopicsWithinLimits(nowNanos))) {
      if (isExpiryScanDue(nowNanos)) {
        startExpiryScan(new ExpiryScan.SizeCutoffs());
      }
    } else if (appliedPosition >= proposedPosition) {
      havePendingSizesChanged = false;
      sizeScanPosition = appliedPosition;
      sizeScanPolicyVersion = policyVersion;
      sizeScanPublishedBytes = queues.getTotalPublishedBytes();
      sizeScanCapacityBytes = getQuotaCapacityBytes();
      sizeScan = createSizePass();
    }
  }

  private SizeLimitPass createSizePass() {
    DiskMeter meter = diskUsage.getMeter();
    long nowMs =
        Math.max(
            context.dispatcher().getCommandTimestampMs(), context.log().getMajorityWallTimeMs());
    return new SizeLimitPass(
        context,
        queues,
        new TopicSizeScan(
            context,
            queues,
            consumers,
            meters,
            new AgeCutoffs(queues, ageCorrection, nowMs)::estimateMinRetentionPosition),
        new QuotaPolicy.GroupSizes(
            meter.getBudgetBytes(),
            sizeScanCapacityBytes,
            meter.getRetainedBytes(),
            archive.isInUse() ? 0 : moveSizes.getDiskBytes(),
            pendingSizes.getSizes(),
            pendingSizes.hasResult() ? List.of() : listUnmeasuredViolations()),
        replays,
        drops,
        movedLimits,
        archive);
  }

  /** Returns the refusals of pending messages that hold until their sizes are first measured. */
  private List<QuotaViolation> listUnmeasuredViolations() {
    List<QuotaViolation> violations = new ArrayList<>(quotas.listPendingViolations());
    if (formatVersion >= FormatVersion.V3) {
      long retainedBytes = diskUsage.getMeter().getRetainedBytes();
      for (TopicMetadata topic : queues.getMetadata().listTopics()) {
        long estimatedBytes =
            Math.min(retainedBytes, pendingSizes.estimateUnmeasuredBytes(topic.topicId()));
        QuotaPolicy.evaluatePendingEstimate(topic, estimatedBytes, sizeScanCapacityBytes)
            .ifPresent(violations::add);
      }
    }
    return violations;
  }

  private boolean isDraining() {
    return queues.getGroupStatus() == GroupStatus.DRAINING;
  }

  private long getQuotaCapacityBytes() {
    return diskUsage.getGroupCapacity().getQuotaCapacityBytes();
  }

  /** Unless a topic or a subscription changes, no backlog grows by more than what is published. */
  private boolean areTopicsWithinLimits(long nowNanos) {
    return policyVersion == sizeScanPolicyVersion
        && queues.getTotalPublishedBytes() - sizeScanPublishedBytes < headroomBytes / 2
        && nowNanos - sizeScanEndNanos < MAX_SIZE_SCAN_INTERVAL_NANOS
        && consumers.getHorizon().areAllGroupsConfirmed();
  }

  private boolean isExpiryScanDue(long nowNanos) {
    long elapsedNanos = nowNanos - expiryScanEndNanos;
    return elapsedNanos >= AGE_SCAN_INTERVAL_NANOS
        || (elapsedNanos >= RECLAIM_SCAN_INTERVAL_NANOS
            && diskUsage.getExcessBytes() > 0
            && !archive.isInUse());
  }

  private void finishSizeScan(
      QuotaDecision decision, ExpiryScan.SizeCutoffs cutoffs, long nowNanos) {
    headroomBytes = decision.headroomBytes();
    isDropQuotaNear = decision.isDropQuotaNear();
    List<QuotaViolation> violations = decision.violations();
    if (!quotas.isEquivalentTo(violations)) {
      violations.forEach(this::logIfNew);
      proposedPosition = quotas.proposeViolations(violations);
    }
    List<ReplaySize> replaySizes =
        replays.listReplaySizes(context.options().diskBudgetBytes() / REPLAY_UNITS_PER_BUDGET);
    if (formatVersion >= FormatVersion.V3 && !replaySizes.equals(quotas.getReplaySizes())) {
      proposedPosition = quotas.proposeReplaySizes(replaySizes);
    }
    if (!cutoffs.isEmpty() || isExpiryScanDue(nowNanos)) {
      startExpiryScan(cutoffs);
    }
  }

  private void logIfNew(QuotaViolation violation) {
    TopicMetadata topic = queues.findTopicById(violation.topicId());
    if (topic != null && quotas.findRefusalMessage(topic.topicId()) == null) {
      LOGGER.warn("Refusing sends to topic {}: {}", topic.name(), violation.formatMessage());
    }
  }

  private ReclaimCutoffs takeReclaimCutoffs() {
    if (isDraining()) {
      return reclaimPlanner.createDrainingCutoffs();
    }
    return archive.isInUse()
        ? new ReclaimCutoffs(0, new Long2LongHashMap(0))
        : reclaimPlanner.takeCutoffs();
  }

  private void startExpiryScan(ExpiryScan.SizeCutoffs sizeCutoffs) {
    long nowMs = context.log().getMajorityWallTimeMs();
    if (nowMs != Long.MIN_VALUE) {
      ReclaimCutoffs reclaimCutoffs = takeReclaimCutoffs();
      archive.visitSizeCutoffs(
          (topicId, position) -> {
            if (movedLimits.isArchiveCutoffValid(topicId, position)) {
              SizeLimitPass.raiseCutoff(sizeCutoffs.all(), topicId, position);
            }
          });
      // policyVersion precedes the size scan, during which a topic may have been created.
      if (acknowledgedPolicyVersion != policyVersion
          || acknowledgedPositions.length != queues.getRowLimit()) {
        acknowledgedPolicyVersion = policyVersion;
        acknowledgedPositions = new long[queues.getRowLimit()];
      }
      expiryScan =
          new ExpiryScan(
              queues,
              consumers,
              historyMeter,
              new AgeCutoffs(queues, ageCorrection, nowMs),
              reclaimCutoffs,
              sizeCutoffs,
              acknowledgedPositions);
    }
  }
}
