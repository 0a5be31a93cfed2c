package io.pomelo.broker.archive;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import java.io.IOException;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the uploads and sweeps of one term of leadership, one {@link Operation} at a time. */
final class ArchiveLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveLeader.class);
  private static final long CHECK_INTERVAL_MS = 20;
  private static final long RETRY_INTERVAL_MS = 1000;

  // The pause after a sweep, and its growth with each segment that stays.
  private static final long MIN_SWEEP_PAUSE_MS = 5000;
  private static final long SWEEP_PAUSE_PER_SEGMENT_MS = 250;

  private static final long NO_POSITION = -1;

  private final BrokerContext context;
  private final QueueTable queues;
  private final ArchiveState state;
  private final StoreClient client;
  private final Supplier<UploadPolicy.DiskSample> disk;
  private final GarbageCollector collector;
  private boolean hasOpened;
  private long proposedPosition = NO_POSITION;
  private long nextCheckMs = Long.MIN_VALUE;

  /** Present until its outcome is applied. */
  private @Nullable Operation operation;

  private long finishedNumber;
  private boolean isSweeping;
  private @Nullable ArchiveSweep sweep;
  private long sweptChangeCount = -1;
  private long nextSweepMs = Long.MIN_VALUE;
  private @Nullable String uploadFailure;
  private @Nullable String sweepFailure;

  ArchiveLeader(
      BrokerContext context,
      QueueTable queues,
      ArchiveState state,
      StoreClient client,
      Supplier<UploadPolicy.DiskSample> disk) {
    this.context = context;
    this.queues = queues;
    this.state = state;
    this.client = client;
    this.disk = disk;
    collector = new GarbageCollector(context, queues, state, client);
  }

  void poll() {
    if (context.dispatcher().getCommandPosition() < proposedPosition) {
      return;
    }
    if (operation != null && operation.hasEnded()) {
      finishOperation(operation);
      return;
    }
    long nowMs = context.clock().getMonotonicMs();
    UUID storeId = client.getVerifiedStoreId();
    if (storeId == null || nowMs < nextCheckMs) {
      return;
    }
    nextCheckMs = nowMs + CHECK_INTERVAL_MS;
    long wallTimeMs = context.log().getMajorityWallTimeMs();
    if (operation == null
        && (!hasOpened
            || state.hasExpiredPin(wallTimeMs)
            || !state.isOpenIn(storeId, client.getLocation()))) {
      openArchive(storeId, wallTimeMs);
      return;
    }
    collector.poll(finishedNumber);
    // Each kind has a turn after the other, so that neither starves.
    if (operation == null
        && (isSweeping || !tryStartSweep(nowMs, wallTimeMs))
        && !tryStartUpload()) {
      tryStartSweep(nowMs, wallTimeMs);
    }
  }

  /** Makes the next sweep begin soon, however many segments the last one has kept. */
  void hastenSweep() {
    nextSweepMs = Math.min(nextSweepMs, context.clock().getMonotonicMs() + MIN_SWEEP_PAUSE_MS);
  }

  @Nullable String getUploadFailure() {
    return uploadFailure;
  }

  @Nullable String findDeletionFailure() {
    String failure = collector.findFailure();
    return failure == null ? sweepFailure : failure;
  }

  boolean isDeletionPending() {
    return operation != null || (state.getStoreId() != null && collector.hasPendingWork());
  }

  /** Returns the length of log that should have been uploaded. */
  long computeLagBytes() {
    return Math.max(0, findLimitPosition(disk.get()) - findStartPosition());
  }

  void close() {
    if (operation != null) {
      operation.finishWith(null);
    }
  }

  private void openArchive(UUID storeId, long wallTimeMs) {
    UUID requiredStoreId = state.findRequiredStoreId(client.getLocation(), wallTimeMs);
    if (requiredStoreId != null && !storeId.equals(requiredStoreId)) {
      // The check has preceded another leader's opening.
      client.requestCheck();
      return;
    }
    hasOpened = true;
    proposedPosition = state.proposeOpening(storeId, client.getLocation(), wallTimeMs);
    collector.scheduleScans();
  }

  private long findStartPosition() {
    return Math.max(getArchivedPosition(), queues.getLowestRecordPosition());
  }

  private long getArchivedPosition() {
    return queues.getIndexStore().getArchivedRows().getEndPosition();
  }

  private long findLimitPosition(UploadPolicy.DiskSample sample) {
    return UploadPolicy.findLimitPosition(sample, context.dispatcher().getCommandPosition());
  }

  private boolean tryStartUpload() {
    UploadPolicy.DiskSample sample = disk.get();
    long segmentBytes = client.getLimits().segmentBytes();
    long startPosition = findStartPosition();
    long availableBytes = Math.max(0, findLimitPosition(sample)) - startPosition;
    // An upload's own command must not cause the next one.
    if (availableBytes < UploadPolicy.computeMinSegmentBytes(sample, segmentBytes)
        || (availableBytes < segmentBytes
            && queues.getTimeline().getEndPosition() <= getArchivedPosition()
            && !queues.getIndexStore().getStoredRows().hasUnarchivedImports())) {
      uploadFailure = null;
      return false;
    }
    Operation upload = beginOperation(/* isSweep= */ false);
    long limitPosition = startPosition + Math.min(availableBytes, segmentBytes);
    client.submitCheck(upload, () -> startUpload(upload, limitPosition));
    return true;
  }

  private void startUpload(Operation upload, long limitPosition) {
    if (upload.hasEnded()) {
      return;
    }
    new LogTimeWalk(
            context,
            queues.getTimeline(),
            getArchivedPosition(),
            limitPosition,
            upload::hasEnded,
            (times, endPosition) ->
                new SegmentUpload(context, queues, state, client, upload, times, endPosition)
                    .advanceUpload())
        .advanceWalk();
  }

  private boolean tryStartSweep(long nowMs, long wallTimeMs) {
    if (state.areRemovalsPaused(wallTimeMs)) {
      return false;
    }
    if (sweep == null) {
      if (nowMs < nextSweepMs
          || sweptChangeCount == queues.getHistoryChangeCount()
          || state.getManifest().entries().isEmpty()) {
        return false;
      }
      sweptChangeCount = queues.getHistoryChangeCount();
      nextSweepMs = Long.MAX_VALUE;
      sweep = new ArchiveSweep(context, queues, state, client);
    }
    sweep.startStep(beginOperation(/* isSweep= */ true));
    return true;
  }

  private Operation beginOperation(boolean isSweep) {
    isSweeping = isSweep;
    proposedPosition = NO_POSITION;
    operation =
        new Operation(state.getMarker(), state.getOwnerId(), state.getEpoch(), finishedNumber + 1);
    return operation;
  }

  private void finishOperation(Operation ended) {
    ArchiveUpdate update = ended.getUpdate();
    if (update != null && proposedPosition == NO_POSITION) {
      proposedPosition = state.proposeUpdate(update);
      return;
    }
    operation = null;
    finishedNumber++;
    long nowMs = context.clock().getMonotonicMs();
    IOException failure = ended.getFailure();
    String message = failure == null ? null : String.valueOf(failure.getMessage());
    if (message != null && (isSweeping ? sweepFailure : uploadFailure) == null) {
      LOGGER.warn(
          "The {} has failed, and is repeated: {}",
          isSweeping ? "removal of objects" : "upload",
          message);
    }
    if (isSweeping) {
      sweepFailure = message;
      ended.listTouchedFiles().forEach(collector::addCandidate);
      boolean isRefused = update != null && !update.manifest().equals(state.getManifest());
      finishSweepStep(Objects.requireNonNull(sweep), failure != null || isRefused, nowMs);
    } else {
      uploadFailure = message;
    }
    nextCheckMs = failure == null ? nowMs : nowMs + RETRY_INTERVAL_MS;
    if (failure != null) {
      collector.scheduleScans();
      client.requestCheck();
    }
    context.requestPoll();
  }

  private void finishSweepStep(ArchiveSweep current, boolean hasFailed, long nowMs) {
    if (hasFailed) {
      sweptChangeCount = -1;
    }
    if (hasFailed || current.isComplete()) {
      long pauseMs =
          Math.max(MIN_SWEEP_PAUSE_MS, current.getLiveSegmentCount() * SWEEP_PAUSE_PER_SEGMENT_MS);
      nextSweepMs = Math.min(nextSweepMs, nowMs + pauseMs);
      sweep = null;
    }
  }
}
