package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.rocketmq.consumer.ClientPositions.Position;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the responses that have passed a merge of sealed queues. A merge puts the whole history
 * above a queue's old end, so a pull that continues there would replay part of it, until a refused
 * commit moves the client.
 */
final class MergedOffsets {
  private final Gateway gateway;
  private final OffsetTracker tracker;

  MergedOffsets(Gateway gateway, OffsetTracker tracker) {
    this.gateway = gateway;
    this.tracker = tracker;
  }

  void recordArrival(Pull pull) {
    if (!pull.getQueue().topic().sealedRanges().isEmpty()) {
      tracker.getPosition(pull).mayPassMerge = true;
    }
  }

  /**
   * Returns null if the {@code messageCount} messages that {@code pull} has taken can be sent at
   * once, or else a future of whether they can. If not, the client's next pull is moved to the
   * merged progress.
   */
  @Nullable CompletableFuture<Boolean> checkResponse(Pull pull, int messageCount) {
    Position position = tracker.getPosition(pull);
    long firstOffset = pull.getFirstOffset();
    // A merge reuses no offset, so a response without a gap has not passed one.
    if (!position.mayPassMerge
        || pull.getOffset() - firstOffset <= messageCount
        || firstOffset == position.repeatedOffset
        || !(pull.isSequential() || pull.isLitePull())) {
      return null;
    }
    boolean isConverted = pull.getQueue().topic().sealedRanges().isEmpty();
    return gateway
        .readOffsets(pull.getQueue(), pull.getGroup())
        .thenApply(
            state -> {
              if (firstOffset >= state.offsets().startOffset()
                  || !(state.isReset() || state.requiresConfirmation())) {
                position.mayPassMerge = !isConverted;
                return true;
              }
              // An expiry after a reset looks the same, so the repeated pull is not checked.
              position.repeatedOffset = firstOffset;
              tracker.markRefused(pull.getSession(), pull.getGroup(), pull.getQueue());
              return false;
            });
  }
}
