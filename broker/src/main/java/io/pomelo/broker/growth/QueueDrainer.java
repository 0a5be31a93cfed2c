package io.pomelo.broker.growth;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.SubscriptionExporter;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.protocol.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has the clients of release 0.3 release a shard's queues before it freezes. Their keys pause
 * meanwhile, in all consumer groups, so an attempt has a short timeout. The next one waits for the
 * calls that outlasted it, and for a delay that doubles.
 */
final class QueueDrainer {
  /** With a freeze and the next assignment, it stays within the 5 s that a timer may be late. */
  private static final long TIMEOUT_MS = 2000;

  private static final long INITIAL_RETRY_DELAY_MS = 1000;
  private static final long MAX_RETRY_DELAY_MS = 16_000;

  private final BrokerContext context;
  private final GroupState state;
  private long retryDelayMs = INITIAL_RETRY_DELAY_MS;

  /** Names the consumer that has last kept a revoked queue beyond an attempt. */
  private @Nullable String slowConsumer;

  /** The end of the running attempt, or else the earliest start of the next. */
  private long deadlineMs;

  QueueDrainer(BrokerContext context, GroupState state) {
    this.context = context;
    this.state = state;
    deadlineMs = context.clock().getMonotonicMs();
    context.dispatcher().registerCommandHandler(CommandType.DRAIN_QUEUES, this::applyDrain);
  }

  /**
   * Returns, on the leader, null if no such client owns a queue of {@code shard} or can get one,
   * and otherwise the cause of the wait.
   */
  @Nullable String drainShard(MovingShard shard, SubscriptionExporter subscriptions) {
    if (!subscriptions.hasOldMembers()) {
      return null;
    }
    List<Integer> queueIds = shard.queues().stream().map(MovingShard.Queue::sourceQueueId).toList();
    if (state.getDirectory().getDrainingQueueIds().containsAll(queueIds)) {
      if (subscriptions.findOldOwner(/* onlyRevoked= */ false) == null) {
        return null;
      }
    } else {
      Subscription unreleased = subscriptions.findOldOwner(/* onlyRevoked= */ true);
      if (unreleased != null) {
        slowConsumer = subscriptions.describeSubscription(unreleased);
      } else if (isDue()) {
        proposeDrain(queueIds, TIMEOUT_MS);
      }
    }
    return slowConsumer == null
        ? "the consumers of release 0.3 have yet to release their queues"
        : "a release 0.3 client in %s must end its handler calls within %d s; upgrade or stop it"
            .formatted(slowConsumer, TIMEOUT_MS / 1000);
  }

  /** Ends an attempt at its timeout, on the leader. */
  void poll() {
    if (!state.getDirectory().getDrainingQueueIds().isEmpty()
        && isDue()
        && !context.dispatcher().getFreeze().isActive()) {
      proposeDrain(List.of(), retryDelayMs);
      retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
    }
  }

  /** Runs during apply. */
  void onHandedOver() {
    retryDelayMs = INITIAL_RETRY_DELAY_MS;
    slowConsumer = null;
    state.getDirectory().getDrainingQueueIds().clear();
  }

  private boolean isDue() {
    return context.clock().getMonotonicMs() >= deadlineMs;
  }

  private void proposeDrain(List<Integer> queueIds, long durationMs) {
    deadlineMs = context.clock().getMonotonicMs() + durationMs;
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
