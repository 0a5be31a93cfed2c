package io.pomelo.rocketmq.consumer;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.connector.cluster.ConcurrencyLimit;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.protocol.Clock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Applies pulls' filters. A costly SQL condition runs off the event loop, on one core, in time
 * slices that the connections take in turn.
 */
final class FilterEvaluator {
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final ClientRuntime runtime;
  private final ConcurrencyLimit slices = new ConcurrencyLimit(1);

  FilterEvaluator(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns the result of {@link Pull#takeMessages}, on the event loop. */
  CompletableFuture<List<byte[]>> takeMessages(
      Pull pull, List<EncodedMessage> candidates, long endOffset) {
    PullFilter filter = pull.getFilter();
    if (filter.isCheapFor(candidates)) {
      return CompletableFuture.completedFuture(
          pull.takeMessages(filter, candidates, endOffset, () -> false));
    }
    // The candidates may be a view of the cache. One more than can be examined tells where to
    // continue.
    List<EncodedMessage> copy =
        List.copyOf(
            candidates.subList(0, Math.min(candidates.size(), Pull.MAX_EXAMINED_COUNT + 1)));
    return slices.submitOperation(
        pull.getSession(),
        () ->
            CompletableFuture.supplyAsync(
                    () -> {
                      Clock clock = runtime.getClock();
                      long startNanos = clock.getMonotonicNanos();
                      return pull.takeMessages(
                          filter,
                          copy,
                          endOffset,
                          () -> clock.getMonotonicNanos() - startNanos > SLICE_NANOS);
                    },
                    runtime.getBlockingExecutor())
                .whenCompleteAsync((_, _) -> {}, runtime));
  }
}
