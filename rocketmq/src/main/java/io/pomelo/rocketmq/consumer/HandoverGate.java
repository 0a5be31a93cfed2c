package io.pomelo.rocketmq.consumer;

import io.pomelo.client.consumer.source.HandoverQuery;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.rocketmq.consumer.ClientPositions.Position;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each key in order in a queue that was locked while transactions held keys of its
 * predecessors. Until those keys are finished, pulls stop before their messages. Any node may serve
 * a pull, so each asks the leader at a connection's first.
 */
final class HandoverGate {
  static final IntPredicate NO_KEYS = _ -> false;

  private HandoverGate() {}

  static boolean hasPredecessors(LocalQueue queue) {
    return !queue.topic().sealedRanges().isEmpty()
        && !queue.topic().listPredecessors(queue.metadata()).isEmpty();
  }

  /**
   * Returns null if no key has to wait, or else a future that succeeds once the pull has the keys.
   */
  static @Nullable CompletableFuture<Void> loadPendingKeys(
      Gateway gateway, Pull pull, Position position) {
    LocalQueue queue = pull.getQueue();
    long openedVersion = queue.metadata().openedVersion();
    if (!pull.isFromPushConsumer()
        || position.handedOverVersion == openedVersion
        || !hasPredecessors(queue)) {
      return null;
    }
    return gateway
        .readOffsets(queue, pull.getGroup())
        .thenCompose(
            response ->
                response.awaitsHandover()
                    ? HandoverQuery.readStates(
                        gateway.getCluster(), queue.topic(), queue.metadata(), pull.getGroup())
                    : CompletableFuture.completedFuture(List.<HandoverState>of()))
        .thenAccept(
            states -> {
              if (applyStates(pull, states)) {
                position.handedOverVersion = openedVersion;
              }
            });
  }

  /**
   * Gives {@code pull} the pending keys of its predecessors, and returns whether there are none.
   */
  static boolean applyStates(Pull pull, List<HandoverState> states) {
    if (states.stream().allMatch(HandoverState::isComplete)) {
      return true;
    }
    if (states.stream().anyMatch(HandoverState::hasBacklog)) {
      pull.setPendingKeys(_ -> true);
    } else {
      Set<Integer> keys = new HashSet<>();
      states.forEach(state -> keys.addAll(state.listPendingKeys()));
      pull.setPendingKeys(keys::contains);
    }
    return false;
  }
}
