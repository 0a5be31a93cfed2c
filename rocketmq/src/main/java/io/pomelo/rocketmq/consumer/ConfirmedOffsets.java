package io.pomelo.rocketmq.consumer;

import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the leader for a queue's offsets, and reuses the answer for the pulls of a backlog. A
 * confirmation takes as long as a commit, so one for each pull would slow a consumer most when the
 * group is busiest.
 */
final class ConfirmedOffsets {
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  private final Gateway gateway;
  private final Map<Long, GetOffsetsResponse> offsetsByStableId = new HashMap<>();
  private final PeriodicTask expiry;

  ConfirmedOffsets(Gateway gateway) {
    this.gateway = gateway;
    expiry =
        new PeriodicTask(
            gateway.getRuntime(),
            MAX_AGE,
            () -> {
              offsetsByStableId.clear();
              return false;
            });
  }

  /**
   * An earlier answer is returned only if more messages follow the pull's offset in it than the
   * pull can take.
   */
  CompletableFuture<GetOffsetsResponse> loadOffsets(Pull pull, boolean allowsReuse) {
    GetOffsetsResponse known = offsetsByStableId.get(pull.getQueue().getStableId());
    if (allowsReuse
        && known != null
        && pull.isLongPoll()
        && known.offsets().endOffset() - pull.getOffset() > pull.getMaxCount()) {
      return CompletableFuture.completedFuture(known);
    }
    return gateway
        .readOffsets(pull.getQueue(), pull.getGroup())
        .thenApply(
            response -> {
              offsetsByStableId.put(pull.getQueue().getStableId(), response);
              expiry.ensureScheduled();
              return response;
            });
  }
}
