package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.history.PageReader;
import io.pomelo.broker.move.ImportThrottle;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.transaction.FifoMerger;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the merge of sealed queues to the broker. */
final class MergeService implements BrokerComponent {
  private final BrokerContext context;
  private final QueueTable queues;
  private final SealedQueueMerger merger;
  private final Supplier<MergeDriver> driverFactory;

  /** Present while this replica leads a group that has sealed queues to merge. */
  private @Nullable MergeDriver driver;

  MergeService(
      BrokerContext context,
      Checkpoint checkpoint,
      FifoMerger fifos,
      GroupState state,
      OldMemberGuard oldMembers,
      PageReader history,
      ImportThrottle throttle) {
    this.context = context;
    queues = state.getQueueTable();
    merger =
        new SealedQueueMerger(
            context, checkpoint, fifos, state, oldMembers, this::onCommandApplied);
    driverFactory = () -> new MergeDriver(context, merger, fifos, state, history, throttle);
  }

  /** Returns the first queue id of the sealed ranges that the controller may remove. */
  List<Integer> listFinishedQueueIds() {
    return driver == null ? List.of() : driver.listFinishedQueueIds();
  }

  List<GrowthWait> listWaits() {
    return driver == null ? List.of() : driver.listWaits();
  }

  /** The metadata has shards once the whole cluster has format version 4. */
  @Override
  public void poll() {
    if (!context.log().isLeader()
        || !queues.getSeals().hasSealedQueues()
        || !queues.getMetadata().getShards().isEnabled()
        || context.log().getFormatVersion() < FormatVersion.V4
        || queues.getExclusion().isExcluded()) {
      closeDriver();
      return;
    }
    if (driver == null) {
      driver = driverFactory.get();
    }
    driver.poll();
  }

  @Override
  public void onLeadershipLost() {
    closeDriver();
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    merger.captureCheckpoint(builder);
  }

  private void onCommandApplied() {
    if (driver != null) {
      driver.onCommandApplied();
    }
  }

  private void closeDriver() {
    if (driver != null) {
      driver.close();
      driver = null;
    }
  }
}
