package io.pomelo.broker.growth;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.consumer.state.DetachedFenceMonitor;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.SubscriptionExporter;
import io.pomelo.broker.consumer.state.SubscriptionImporter;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.shard.MoveParticipant;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.broker.shard.StateParts;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a shard's subscriptions. Each assignment arrives in the target as a key lease, under which
 * its member reports its last progress there. A commit therefore need not wait for the move.
 */
public final class SubscriptionMover implements MoveParticipant, BrokerComponent {
  private static final List<FrameType> DEFERRED_TYPES =
      List.of(
          FrameType.JOIN_GROUP,
          FrameType.BEGIN_LEAVE,
          FrameType.LEAVE_GROUP,
          FrameType.UPDATE_KEY_LEASES,
          FrameType.END_KEY_LEASES,
          FrameType.LOCK_QUEUES,
          FrameType.COMMIT_OFFSETS,
          FrameType.RESOLVE_PULL,
          FrameType.CHANGE_PROGRESS,
          FrameType.RUN_PROGRESS_STEP,
          FrameType.DELETE_SUBSCRIPTION);

  private final BrokerContext context;
  private final ConsumerService consumers;
  private final GroupState state;
  private final QueueDrainer drainer;
  private final DetachedFenceMonitor fences;

  public SubscriptionMover(BrokerContext context, ConsumerService consumers) {
    this.context = context;
    this.consumers = consumers;
    state = consumers.getState();
    drainer = new QueueDrainer(context, state);
    fences = new DetachedFenceMonitor(context, state);
    DEFERRED_TYPES.forEach(context.dispatcher()::deferWhileFrozen);
  }

  @Override
  public void poll() {
    if (context.log().isLeader()) {
      drainer.poll();
      fences.poll();
    }
  }

  @Override
  public long getLiveStartOffset(int sourceQueueId) {
    long offset = consumers.getLowestUnacknowledgedOffset(sourceQueueId);
    return offset == QueueDescription.NO_SUBSCRIPTION ? Long.MAX_VALUE : offset;
  }

  @Override
  public @Nullable String prepareFreeze(MovingShard shard) {
    SubscriptionExporter subscriptions = new SubscriptionExporter(state, shard);
    String obstacle = subscriptions.findUnsettledState();
    return obstacle != null ? obstacle : drainer.drainShard(shard, subscriptions);
  }

  @Override
  public List<byte[]> exportState(MovingShard shard) {
    ByteBuf buffer = Unpooled.buffer();
    new SubscriptionExporter(state, shard).writeState(buffer);
    return StateParts.splitBytes(buffer);
  }

  @Override
  public void checkImport(MovingShard shard, List<byte[]> parts) {
    createImporter(shard, parts).checkImport();
  }

  @Override
  public void importState(MovingShard shard, List<byte[]> parts) {
    if (parts.isEmpty()) {
      // A restored target has no export. Its subscriptions start at offset 0.
      return;
    }
    long position = context.dispatcher().getCommandPosition();
    if (createImporter(shard, parts).importState(position)) {
      consumers.getSelfAssignments().startLockPeriod(position);
    }
    fences.onShardMoved();
  }

  /** The change of layout that follows removes the queues' state. */
  @Override
  public void discardState(MovingShard shard) {
    new SubscriptionExporter(state, shard).detachFences();
    fences.onShardMoved();
    drainer.onHandedOver();
  }

  private SubscriptionImporter createImporter(MovingShard shard, List<byte[]> parts) {
    return new SubscriptionImporter(state, shard, StateParts.joinBytes(parts));
  }
}
