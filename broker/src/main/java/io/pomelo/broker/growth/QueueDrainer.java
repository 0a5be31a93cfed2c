package io.pomelo.broker.growth;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.SubscriptionExporter;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * Has the clients of release 0.3 release a shard's queues before it freezes. Their keys pause
 * meanwhile, so an attempt has a timeout, and the next waits for the calls that outlasted it.
 */
final class QueueDrainer {
  private static final long INITIAL_TIMEOUT_MS = 1000;
  private static final long MAX_TIMEOUT_MS = 32_000;

  private final BrokerContext context;
  private final GroupState state;
  private long timeoutMs = INITIAL_TIMEOUT_MS;

  /** The end of the running attempt, or else the earliest start of the next. */
  private long deadlineMs;

  QueueDrainer(BrokerContext context, GroupState state) {
    this.context = context;
    this.state = state;
    deadlineMs = context.clock().getMonotonicMs();
    context.dispatcher().registerCommandHandler(CommandType.DRAIN_QUEUES, this::applyDrain);
  }

  /**
   * Returns, on the leader, whether no such client owns a queue of {@code shard} or can get one.
   */
  boolean drainShard(MovingShard shard, SubscriptionExporter subscriptions) {
    if (!subscriptions.hasOldMembers()) {
      return true;
    }
    List<Integer> queueIds = shard.queues().stream().map(MovingShard.Queue::sourceQueueId).toList();
    if (state.getDirectory().getDrainingQueueIds().containsAll(queueIds)) {
      return !subscriptions.hasOldOwner(/* onlyRevoked= */ false);
    }
    if (isDue() && !subscriptions.hasOldOwner(/* onlyRevoked= */ true)) {
      proposeDrain(queueIds);
    }
    return false;
  }

  /** Ends an attempt at its timeout, on the leader. */
  void poll() {
    if (!state.getDirectory().getDrainingQueueIds().isEmpty()
        && isDue()
        && !context.dispatcher().getFreeze().isActive()) {
      timeoutMs = Math.min(2 * timeoutMs, MAX_TIMEOUT_MS);
      proposeDrain(List.of());
    }
  }

  /** Runs during apply. */
  void onHandedOver() {
    timeoutMs = INITIAL_TIMEOUT_MS;
    state.getDirectory().getDrainingQueueIds().clear();
  }

  private boolean isDue() {
    return context.clock().getMonotonicMs() >= deadlineMs;
  }

  private void proposeDrain(List<Integer> queueIds) {
    deadlineMs = context.clock().getMonotonicMs() + timeoutMs;
    context
        .proposer()
        .proposeCommand(
            CommandType.DRAIN_QUEUES, body -> Wire.writeList(body, queueIds, Wire::writeVarInt));
  }

  private boolean applyDrain(Command command) {
    state.getKeyLeases().drainQueues(Wire.readList(command.body(), Wire::readVarInt));
    return true;
  }
}
