package io.pomelo.broker.timer;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.storage.schedule.ClearCommand;
import io.pomelo.storage.schedule.OrphanSweep;
import io.pomelo.storage.schedule.PurgeStep;
import io.pomelo.storage.schedule.ScheduleStore;
import io.pomelo.storage.schedule.TimerCensus;

/** Runs the census and the sweep for one term of leadership, and proposes one step at a time. */
final class PurgeProposer {
  private static final long METADATA_CHECK_INTERVAL_MS = 100;

  private final BrokerContext context;
  private final QueueTable queues;
  private final TimerCensus census;
  private final OrphanSweep sweep;
  private final ShardOwnership ownership;
  private long countedVersion;
  private long countedOwnershipVersion;
  private long nextMetadataCheckMs = Long.MIN_VALUE;
  private boolean hasUnappliedStep;

  PurgeProposer(
      BrokerContext context, QueueTable queues, ScheduleStore store, ShardOwnership ownership) {
    this.ownership = ownership;
    countedOwnershipVersion = ownership.getVersion();
    this.context = context;
    this.queues = queues;
    census = store.startCensus();
    // The history of a timer that has fired here answers its cancellation after a move.
    sweep = store.startSweep(ownership::mayHaveMoved);
    sweep.schedulePass(context.clock().getMonotonicMs());
    countedVersion = queues.getMetadata().getVersion();
  }

  /** Returns whether the buckets' live counts may still include timers whose queue is gone. */
  boolean isFullCensusDue() {
    return countedOwnershipVersion != ownership.getVersion()
        || countedVersion != queues.getMetadata().getVersion()
        || !census.hasCountedAllBuckets();
  }

  /** While rewriting is paused, only the census of all buckets runs. */
  void proposeDueCommands(long monotonicMs, boolean isRewritingPaused) {
    if (isRewritingPaused && !isFullCensusDue()) {
      return;
    }
    if (countedOwnershipVersion != ownership.getVersion()) {
      requireCensus(monotonicMs);
      countedOwnershipVersion = ownership.getVersion();
    }
    if (monotonicMs >= nextMetadataCheckMs && countedVersion != queues.getMetadata().getVersion()) {
      nextMetadataCheckMs = monotonicMs + METADATA_CHECK_INTERVAL_MS;
      MetadataUpdate changes = queues.getMetadata().getUpdateSince(countedVersion);
      if (changes.isFullImage() || !changes.tombstones().isEmpty() || changes.shards() != null) {
        requireCensus(monotonicMs);
      }
      countedVersion = queues.getMetadata().getVersion();
    }
    if (hasUnappliedStep) {
      return;
    }
    long wallTimeMs = context.clock().getWallTimeMs();
    boolean mayPurge = context.log().getFormatVersion() >= FormatVersion.V2;
    ClearCommand clear =
        mayPurge && !isRewritingPaused ? sweep.advanceSweep(monotonicMs, wallTimeMs) : null;
    if (clear != null) {
      context.proposer().proposeCommand(CommandType.CLEAR_BUCKETS, clear);
      hasUnappliedStep = true;
      return;
    }
    census.advanceCensus(monotonicMs, wallTimeMs, mayPurge);
    PurgeStep step = isRewritingPaused ? null : census.takePurgeStep();
    if (step != null) {
      context.proposer().proposeCommand(CommandType.PURGE_TIMERS, step);
      hasUnappliedStep = true;
    }
  }

  /** A deletion, a handover or the end of an import may have left timers without their queue. */
  private void requireCensus(long monotonicMs) {
    census.countAllBuckets();
    sweep.schedulePass(monotonicMs);
  }

  void onStepApplied() {
    hasUnappliedStep = false;
  }
}
