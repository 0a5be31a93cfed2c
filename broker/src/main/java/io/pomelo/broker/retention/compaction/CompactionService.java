package io.pomelo.broker.retention.compaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.retention.measurement.DiskMeter;
import io.pomelo.broker.retention.measurement.LiveRecords;
import io.pomelo.broker.retention.policy.DiskPolicy;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.compaction.CompactedStore;
import io.pomelo.storage.compaction.CompactionGoal;
import io.pomelo.storage.compaction.CompactionPass;
import io.pomelo.storage.compaction.CompactionPolicy;
import io.pomelo.storage.compaction.LinkOptions;
import io.pomelo.storage.log.SegmentSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this replica compacts, and at what cost. Compaction is local and changes no
 * replicated state.
 */
public final class CompactionService implements BrokerComponent {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionService.class);

  private static final double MIN_FREED_SHARE = 0.02;

  /** The receiver of a snapshot may store the links of one pass twice. */
  private static final double MAX_LINKED_SHARE = 0.10;

  private static final long CHECK_INTERVAL_MS = 20;
  private static final long DELETION_DELAY_MS = 3000;

  /**
   * A log whose start has advanced this recently is expected to advance again without compaction.
   */
  private static final long RECENT_RELEASE_MS = 2000;

  // After a pass that changed nothing, the next waits for a minimum and for a multiple of its
  // duration.
  private static final long MIN_RETRY_DELAY_MS = 250;
  private static final int RETRY_DELAY_FACTOR = 4;

  /** A pause of the process or a saturated CPU can make one pass arbitrarily long. */
  private static final long MAX_RETRY_DELAY_MS = 30_000;

  /** Replaces that bound while space is short, since sends may be refused until the next pass. */
  private static final long MAX_SHORTAGE_RETRY_DELAY_MS = 2000;

  // The compacted files can hold tens of millions of timers. While space is not short, the passes
  // after one that has counted them cover only the log, for a multiple of its scans' duration.
  private static final int FILE_COUNT_DELAY_FACTOR = 9;
  private static final long MAX_FILE_COUNT_DELAY_MS = 120_000;

  /**
   * Multiplies the retry delay when the only purpose of a pass is to shrink the compacted files.
   */
  private static final int MAINTENANCE_DELAY_FACTOR = 40;

  /**
   * Lets a deleted topic's transactions be rolled back, and one pass cover a series of deletions.
   */
  private static final long DELETION_PASS_DELAY_MS = 10_000;

  /**
   * Without a shortage, such a pass copies at most as much as it frees, or this multiple of it if
   * the deleted topics held {@link #MIN_FREED_SHARE} of the retained bytes. Only their size
   * justifies that cost, since a pass frees padding too.
   */
  private static final int LARGE_DELETION_COPY_FACTOR = 64;

  /** Local: the position of a deletion whose pass this replica has not finished. */
  private static final String DELETION_SECTION = "deletion-pass";

  private static final long NO_PASS = Long.MAX_VALUE;

  /** A live record that no replica can read fails each pass toward a required position. */
  private static final long MAX_REQUIRED_DELAY_MS = 20_000;

  /** A collected reference with its checksum, and their copies for sorting. */
  private static final int REFERENCE_BYTES = 32;

  private final BrokerContext context;
  private final CompactedStore store;
  private final LiveRecords liveRecords;
  private final DiskUsage diskUsage;
  private final DiskMeter meter;
  private final CompactionThrottle throttle;

  private @Nullable CompactionPass pass;

  /** The previous pass, if the next one may continue its prefix. */
  private @Nullable CompactionPass unfinishedPass;

  private long passStartMs;
  private long scanEndMs;
  private long passEndMs;
  private long retryDelayMs;
  private long nextFileCountMs = Long.MIN_VALUE;
  private long passEndLogPosition;

  /** The applied position of the latest maintenance pass. */
  private long maintainedPosition = -1;

  private long deletionPassMs = NO_PASS;

  /** A pass that starts before this time is too early for the latest deletion. */
  private long finalDeletionPassMs;

  private long deletionPosition;

  /** The records of the topics whose deletion awaits its pass. */
  private long deletedBytes;

  private boolean followsDeletion;
  private long nextCheckMs;
  private long releasedPosition;
  private long releaseTimeMs;
  private long requiredPosition;
  private long requiredDelayMs;
  private long nextRequiredPassMs;
  private long deletionResumeMs = Long.MIN_VALUE;

  public CompactionService(
      BrokerContext context,
      Checkpoint checkpoint,
      CompactedStore store,
      LiveRecords liveRecords,
      DiskUsage diskUsage) {
    this.context = context;
    this.store = store;
    this.liveRecords = liveRecords;
    this.diskUsage = diskUsage;
    meter = diskUsage.getMeter();
    throttle = new CompactionThrottle(context, diskUsage);
    nextCheckMs = readMonotonicMs();
    passEndMs = nextCheckMs;
    nextRequiredPassMs = nextCheckMs;
    liveRecords.addDeletionListener(
        byteCount -> {
          deletedBytes += byteCount;
          scheduleDeletionPass(context.dispatcher().getCommandPosition());
        });
    ByteBuf section = checkpoint.getSection(DELETION_SECTION);
    if (section != null) {
      scheduleDeletionPass(section.readLong());
    }
    releaseTimeMs = nextCheckMs - RECENT_RELEASE_MS;
  }

  private void scheduleDeletionPass(long position) {
    finalDeletionPassMs = readMonotonicMs() + DELETION_PASS_DELAY_MS;
    deletionPassMs = Math.min(deletionPassMs, finalDeletionPassMs);
    deletionPosition = position;
  }

  /** Compacts the log below {@code position}, even if that frees nothing. */
  public void requireBoundary(long position) {
    requiredPosition = Math.max(requiredPosition, position);
  }

  public boolean isCompacting() {
    return pass != null;
  }

  /** Returns whether a pass needs both checkpoints to be above the records of a deleted topic. */
  public boolean needsCheckpoint() {
    return store.getOlderCheckpointPosition() < deletionPosition;
  }

  /** Keeps replaced files for a few more seconds. */
  public void postponeDeletions() {
    deletionResumeMs = readMonotonicMs() + DELETION_DELAY_MS;
    store.setDeletionPaused(true);
    diskUsage.setQueueDeletionPaused(true);
  }

  @Override
  public void poll() {
    long nowMs = readMonotonicMs();
    diskUsage.setQueueDeletionPaused(nowMs < deletionResumeMs);
    if (pass == null && nowMs >= nextCheckMs) {
      store.setDeletionPaused(nowMs < deletionResumeMs);
      nextCheckMs = nowMs + CHECK_INTERVAL_MS;
      startPassIfDue(nowMs);
    }
    if (pass != null && pass.isScanning()) {
      scanEndMs = nowMs;
    }
    if (pass != null && pass.advancePass()) {
      finishPass(pass, nowMs);
    }
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    store.captureCheckpoint(builder, context.dispatcher().getCommandPosition());
    if (deletionPassMs != NO_PASS || (pass != null && followsDeletion)) {
      context.addSection(builder, DELETION_SECTION, target -> target.writeLong(deletionPosition));
    }
  }

  @Override
  public void close() {
    store.close();
  }

  private void startPassIfDue(long nowMs) {
    long startPosition = meter.getRetainedStartPosition();
    if (startPosition > Math.max(releasedPosition, store.getBoundary())) {
      releaseTimeMs = nowMs;
    }
    releasedPosition = startPosition;
    // Until the originals of the previous pass are deleted, there may be no space for more copies.
    if (store.needsCheckpoint() || isRetryDelayed(nowMs)) {
      return;
    }
    followsDeletion = false;
    DiskPolicy.CompactionLevel level =
        DiskPolicy.findCompactionLevel(
            diskUsage.getProjectedShare(), nowMs - releaseTimeMs < RECENT_RELEASE_MS);
    long appliedPosition = context.dispatcher().getCommandPosition();
    if (level == null) {
      unfinishedPass = null;
      diskUsage.endCopy();
    }
    if (level != null) {
      startPass(
          Math.max(requiredPosition, diskUsage.getCompactionEndPosition()),
          level.copyCost(),
          nowMs);
    } else if (requiredPosition > startPosition && nowMs >= nextRequiredPassMs) {
      nextRequiredPassMs = nowMs + requiredDelayMs;
      requiredDelayMs = Math.clamp(2 * requiredDelayMs, CHECK_INTERVAL_MS, MAX_REQUIRED_DELAY_MS);
      startPass(requiredPosition, DiskPolicy.BASE_COPY_COST, nowMs);
    } else if (store.hasDamagedFiles()) {
      startPass(startPosition, DiskPolicy.BASE_COPY_COST, nowMs);
    } else if (nowMs >= deletionPassMs && !needsCheckpoint()) {
      deletionPassMs = nowMs < finalDeletionPassMs ? nowMs + DELETION_PASS_DELAY_MS : NO_PASS;
      followsDeletion = true;
      boolean isDeletionLarge = deletedBytes > (long) (meter.getRetainedBytes() * MIN_FREED_SHARE);
      startPass(
          deletionPosition,
          isDeletionLarge ? 1.0 / LARGE_DELETION_COPY_FACTOR : DiskPolicy.BASE_COPY_COST,
          nowMs);
    } else if (store.getDiskBytes() > 0
        && appliedPosition != maintainedPosition
        && nowMs - passEndMs >= MAINTENANCE_DELAY_FACTOR * computeDelayMs()) {
      maintainedPosition = appliedPosition;
      startPass(startPosition, DiskPolicy.BASE_COPY_COST, nowMs);
    }
  }

  /** The delay also ends once the log has grown by as much as a pass must free. */
  private boolean isRetryDelayed(long nowMs) {
    long elapsedMs = nowMs - passEndMs;
    return elapsedMs < retryDelayMs
        && (elapsedMs < MAX_SHORTAGE_RETRY_DELAY_MS
            || (!diskUsage.isShortOfSpace()
                && context.logRetention().getEndPosition() - passEndLogPosition
                    < computeMinFreedBytes()));
  }

  private long computeMinFreedBytes() {
    return (long) (meter.getCapacityBytes() * MIN_FREED_SHARE);
  }

  private void startPass(long endPosition, double copyCost, long nowMs) {
    long segmentSize = context.logRetention().getSegmentSize();
    boolean includesFiles =
        nowMs >= nextFileCountMs
            || endPosition <= releasedPosition
            || followsDeletion
            || store.hasDamagedFiles()
            || diskUsage.isShortOfSpace();
    CompactionGoal goal =
        new CompactionGoal(
            releasedPosition,
            requiredPosition,
            Math.max(releasedPosition, Math.min(endPosition, store.getOlderCheckpointPosition())),
            copyCost,
            /* minFreedBytes= */ followsDeletion ? segmentSize : computeMinFreedBytes(),
            /* maxCopiedBytes= */ Math.max(
                segmentSize / 4,
                DiskPolicy.computeCompactionSpaceBytes(
                        meter.getUsedBytes(), meter.getCapacityBytes())
                    / 2),
            /* maxCopiedRecords= */ context.options().getCompactionMemoryBytes() / REFERENCE_BYTES,
            /* fileBytes= */ segmentSize,
            includesFiles,
            createLinkOptions(copyCost));
    // No later pass would repeat a postponed one that follows a deletion.
    throttle.setPostponingAllowed(!followsDeletion);
    // A peer waits for the required position.
    CompactionPolicy policy =
        requiredPosition > releasedPosition ? CompactionPolicy.IMMEDIATE : throttle;
    pass =
        new CompactionPass(
            store, goal, policy, liveRecords::scanReferences, context.executors(), unfinishedPass);
    passStartMs = nowMs;
  }

  private @Nullable LinkOptions createLinkOptions(double copyCost) {
    SegmentSource source = context.logRetention().getSegmentSource();
    // A snapshot carries the linked files to the peers.
    if (source == null || context.log().getFormatVersion() < FormatVersion.V5) {
      return null;
    }
    double retainedShare = meter.getRetainedShare();
    return new LinkOptions(
        source,
        followsDeletion ? copyCost : DiskPolicy.findMinSegmentCopyCost(retainedShare),
        (long) (meter.getCapacityBytes() * MAX_LINKED_SHARE),
        followsDeletion || DiskPolicy.computeCompactionSlack(retainedShare) <= 0
            ? 0
            : context.options().minLinkCount());
  }

  private void finishPass(CompactionPass finished, long nowMs) {
    if (finished.hasCoveredFiles()) {
      nextFileCountMs =
          nowMs
              + Math.min(
                  FILE_COUNT_DELAY_FACTOR * (scanEndMs - passStartMs), MAX_FILE_COUNT_DELAY_MS);
    }
    boolean hasChanged = store.needsCheckpoint();
    unfinishedPass = hasChanged ? finished : null;
    pass = null;
    passEndMs = nowMs;
    passEndLogPosition = context.logRetention().getEndPosition();
    retryDelayMs = hasChanged ? 0 : computeDelayMs();
    if (hasChanged) {
      // The limits of one pass may have left work for the next.
      maintainedPosition = -1;
      requiredDelayMs = 0;
      nextRequiredPassMs = nowMs;
      if (followsDeletion) {
        deletionPassMs = Math.min(deletionPassMs, nowMs);
      }
      if (finished.getLinkCount() > 0) {
        LOGGER.info(
            RecoveryEvent.SEGMENTS_LINKED.getMarker(),
            "Compaction keeps {} segments in place",
            finished.getLinkCount());
      }
      LOGGER.info(
          RecoveryEvent.LOG_COMPACTED.getMarker(),
          "Compaction took {} ms; the log below position {} is reduced to {} bytes",
          passEndMs - passStartMs,
          store.getBoundary(),
          store.getDiskBytes());
    } else {
      diskUsage.endCopy();
      if (deletionPassMs == NO_PASS) {
        deletedBytes = 0;
      }
    }
  }

  private long computeDelayMs() {
    // The copy of a damaged file mostly waits for peers.
    long durationMs = (store.hasDamagedFiles() ? scanEndMs : passEndMs) - passStartMs;
    return Math.clamp(RETRY_DELAY_FACTOR * durationMs, MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
  }

  private long readMonotonicMs() {
    return context.clock().getMonotonicMs();
  }
}
