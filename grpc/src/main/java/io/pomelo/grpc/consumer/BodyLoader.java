package io.pomelo.grpc.consumer;

import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.consumer.pool.DeferredCall;
import io.pomelo.client.runtime.ClientRuntime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Reads the messages whose bodies no member buffers, in order and within one budget of the node.
 */
final class BodyLoader {
  private static final int MAX_FETCHES_IN_FLIGHT = 16;
  private static final int MAX_ATTEMPTS = 3;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private record Load(
      DeferredCall call,
      int byteCount,
      BooleanSupplier isNeeded,
      int attempt,
      CompletableFuture<ReceivedMessage> result) {
    Load createNextAttempt() {
      return new Load(call, byteCount, isNeeded, attempt + 1, result);
    }
  }

  private final ClientRuntime runtime;
  private final Queue<Load> waitingLoads = new ArrayDeque<>();
  private long freeBytes;
  private int fetchCount;

  BodyLoader(ClientRuntime runtime, long bufferBytes) {
    this.runtime = runtime;
    // A body exists twice while it is converted.
    freeBytes = bufferBytes / 2;
  }

  /**
   * After a success, the caller must pass {@code byteCount} to {@link #releaseBytes}. The result is
   * cancelled if {@code isNeeded} returns false at its turn.
   */
  CompletableFuture<ReceivedMessage> loadMessage(
      DeferredCall call, int byteCount, BooleanSupplier isNeeded) {
    Load load = new Load(call, byteCount, isNeeded, 1, new CompletableFuture<>());
    enqueueLoad(load);
    return load.result();
  }

  void releaseBytes(int byteCount) {
    freeBytes += byteCount;
    runtime.execute(this::startLoads);
  }

  boolean hasWaitingLoads() {
    return !waitingLoads.isEmpty();
  }

  private void enqueueLoad(Load load) {
    waitingLoads.add(load);
    runtime.execute(this::startLoads);
  }

  private void startLoads() {
    while (hasWaitingLoads() && freeBytes > 0 && fetchCount < MAX_FETCHES_IN_FLIGHT) {
      Load load = waitingLoads.remove();
      if (load.isNeeded().getAsBoolean()) {
        startFetch(load);
      } else {
        load.result().cancel(false);
      }
    }
  }

  private void startFetch(Load load) {
    freeBytes -= load.byteCount();
    fetchCount++;
    var _ =
        load.call()
            .loadMessage()
            .whenCompleteAsync(
                (message, failure) -> {
                  fetchCount--;
                  releaseBytes(failure == null ? 0 : load.byteCount());
                  if (failure == null) {
                    load.result().complete(message);
                  } else if (load.attempt() < MAX_ATTEMPTS) {
                    runtime.schedule(RETRY_DELAY, () -> enqueueLoad(load.createNextAttempt()));
                  } else {
                    load.result().completeExceptionally(failure);
                  }
                },
                runtime);
  }
}
