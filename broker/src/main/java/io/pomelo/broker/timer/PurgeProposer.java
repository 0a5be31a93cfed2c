package io.pomelo.broker.timer;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.storage.schedule.PurgeStep;
import io.pomelo.storage.schedule.TimerCensus;

/** Runs the census for one term of leadership, and proposes its purges one step at a time. */
final class PurgeProposer {
  private static final long METADATA_CHECK_INTERVAL_MS = 100;

  private final BrokerContext context;
  private final QueueTable queues;
  private final TimerCensus census;
  private long countedVersion;
  private long nextMetadataCheckMs = Long.MIN_VALUE;
  private boolean hasUnappliedStep;

  PurgeProposer(BrokerContext context, QueueTable queues, TimerCensus census) {
    this.context = context;
    this.queues = queues;
    this.census = census;
    countedVersion = queues.getMetadata().getVersion();
  }

  void proposeDueCommands(long monotonicMs) {
    if (monotonicMs >= nextMetadataCheckMs && countedVersion != queues.getMetadata().getVersion()) {
      nextMetadataCheckMs = monotonicMs + METADATA_CHECK_INTERVAL_MS;
      MetadataUpdate changes = queues.getMetadata().getUpdateSince(countedVersion);
      if (changes.isFullImage() || !changes.tombstones().isEmpty()) {
        census.countAllBuckets();
      }
      countedVersion = queues.getMetadata().getVersion();
    }
    if (hasUnappliedStep) {
      return;
    }
    census.advanceCensus(
        monotonicMs,
        context.clock().getWallTimeMs(),
        /* mayPurge= */ context.log().getFormatVersion() >= FormatVersion.V2);
    PurgeStep step = census.takePurgeStep();
    if (step != null) {
      context.proposer().proposeCommand(CommandType.PURGE_TIMERS, step);
      hasUnappliedStep = true;
    }
  }

  void onStepApplied() {
    hasUnappliedStep = false;
  }
}
