package io.pomelo.connector.producer;

import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.producer.SendAttempt.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Keeps the sends of one connection and order scope in arrival order, although an overtaken one is
 * stored only after a probe. The broker group also refuses those that are in flight behind it, and
 * those that arrive after its refusal wait here.
 */
final class SendPipelines {
  private record PipelineKey(StockConnection connection, long orderScopeId) {}

  /** The sends of one connection and order scope whose position in the log is undecided. */
  final class Pipeline {
    private final PipelineKey key;
    private final List<CompletableFuture<Boolean>> waitingSends = new ArrayList<>();
    private int undecidedCount;
    private boolean isOvertaken;

    private Pipeline(PipelineKey key) {
      this.key = key;
    }

    void markOvertaken() {
      isOvertaken = true;
    }

    /** Call this once for each send, when it has a result or is in a producer for the last time. */
    void removeSend() {
      if (--undecidedCount == 0) {
        pipelines.remove(key, this);
        waitingSends.forEach(send -> send.complete(true));
      }
    }
  }

  private final Map<PipelineKey, Pipeline> pipelines = new HashMap<>();

  /** Runs {@code store} with the attempt to transmit, once no overtaken send must precede it. */
  <T> CompletableFuture<T> submitSend(
      StockConnection connection,
      SendAttempt attempt,
      BiFunction<SendAttempt, Pipeline, CompletableFuture<T>> store) {
    PipelineKey key = new PipelineKey(connection, attempt.getOrderScopeId());
    Pipeline pipeline =
        key.orderScopeId() == Timing.NO_ORDER_SCOPE
            ? new Pipeline(key)
            : pipelines.computeIfAbsent(key, Pipeline::new);
    if (pipeline.isOvertaken) {
      CompletableFuture<Boolean> admission = new CompletableFuture<>();
      pipeline.waitingSends.add(admission);
      return admission.thenCompose(_ -> submitSend(connection, attempt, store));
    }
    try {
      return store.apply(pipeline.undecidedCount++ > 0 ? attempt.toPipelined() : attempt, pipeline);
    } catch (RuntimeException e) {
      pipeline.removeSend();
      throw e;
    }
  }
}
