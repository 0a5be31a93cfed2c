package io.pomelo.broker.queue;

import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.RestoreGeneration;
import java.util.concurrent.TimeUnit;

/**
 * Raises the offset bases after a restore that was applied below format version 3, which could not
 * record it. The queues' ends at that time are unknown, so a Remoting consumer with its own offsets
 * then reads all retained messages again.
 */
public final class UnrecordedRestore implements BrokerComponent {
  /** The consumers of an earlier restore have continued, and would only repeat messages. */
  private static final long MAX_AGE_MS = TimeUnit.DAYS.toMillis(1);

  private final BrokerContext context;
  private final QueueTable queues;

  public UnrecordedRestore(BrokerContext context, QueueTable queues) {
    this.context = context;
    this.queues = queues;
    context.dispatcher().registerCommandHandler(CommandType.RECORD_RESTORE, this::applyRecord);
  }

  @Override
  public void onFormatVersionRaised(int formatVersion) {
    if (formatVersion == FormatVersion.V4 && context.log().isLeader()) {
      onLeadershipGained();
    }
  }

  @Override
  public void onLeadershipGained() {
    long restoredAtMs =
        RestoreGeneration.getStartTimeMs(context.recordIds().getRestoreGeneration());
    if (context.log().getFormatVersion() >= FormatVersion.V4
        && restoredAtMs > 0
        && context.getGroupTimeMs() - restoredAtMs < MAX_AGE_MS
        && !queues.getEpochs().hasRecordedRestore()) {
      context.proposer().proposeCommand(CommandType.RECORD_RESTORE, Encodable.EMPTY);
    }
  }

  private boolean applyRecord(Command command) {
    if (!queues.getEpochs().hasRecordedRestore()) {
      queues
          .getEpochs()
          .recordPastRestore(
              RecordIds.computeClockId(context.dispatcher().getCommandTimestampMs()));
    }
    return true;
  }
}
