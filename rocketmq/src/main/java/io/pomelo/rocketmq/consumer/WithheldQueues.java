package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.protocol.growth.UnconvertedQueues;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the leader's decision to withhold a queue until {@link UnconvertedQueues} are finished.
 * A lock from a node of release 0.3 may have allowed part of the queue, so pulls ask too.
 */
final class WithheldQueues {
  private WithheldQueues() {}

  static boolean mayBeWithheld(LocalQueue queue) {
    return UnconvertedQueues.precedeQueue(queue.topic(), queue.metadata());
  }

  /** Returns null if {@code pull} needs no check, or else a future of the check. */
  static @Nullable CompletableFuture<Void> checkPull(Gateway gateway, Pull pull) {
    if (!pull.isFromPushConsumer() || !mayBeWithheld(pull.getQueue())) {
      return null;
    }
    return gateway
        .readOffsets(pull.getQueue(), pull.getGroup())
        .thenAccept(state -> pull.setWithheld(state.awaitsHandover()));
  }
}
