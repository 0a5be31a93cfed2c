package io.pomelo.micrometer;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.SendOutcomeUnknownException;
import io.pomelo.client.SendResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Times the sends of another producer. */
class MonitoredProducer implements Producer {
  private final Producer producer;
  private final TopicTimers sends;

  MonitoredProducer(Producer producer, MeterRegistry registry) {
    this.producer = producer;
    sends = new TopicTimers(registry, "pomelo.send", Tags.empty(), "outcome");
  }

  @Override
  public SendResult send(Message message) {
    return timeCall(sends, List.of(message), () -> producer.send(message));
  }

  @Override
  public CompletableFuture<SendResult> sendAsync(Message message) {
    return timeAsyncCall(sends, List.of(message), () -> producer.sendAsync(message));
  }

  @Override
  public CancelResult cancelTimer(String timerHandle) {
    return producer.cancelTimer(timerHandle);
  }

  @Override
  public CompletableFuture<CancelResult> cancelTimerAsync(String timerHandle) {
    return producer.cancelTimerAsync(timerHandle);
  }

  @Override
  public void flush() {
    producer.flush();
  }

  @Override
  public CompletableFuture<Void> flushAsync() {
    return producer.flushAsync();
  }

  @Override
  public void close() {
    producer.close();
  }

  @Override
  public CompletableFuture<Void> closeAsync() {
    return producer.closeAsync();
  }

  static <T> T timeCall(TopicTimers timers, List<Message> messages, Supplier<T> call) {
    long startNanos = timers.getMonotonicNanos();
    T result;
    try {
      result = call.get();
    } catch (RuntimeException e) {
      recordOutcome(timers, messages, startNanos, e);
      throw e;
    }
    recordOutcome(timers, messages, startNanos, null);
    return result;
  }

  /** Returns a future of its own, so that cancelling it does not change the recorded outcome. */
  static <T> CompletableFuture<T> timeAsyncCall(
      TopicTimers timers, List<Message> messages, Supplier<CompletableFuture<T>> call) {
    long startNanos = timers.getMonotonicNanos();
    CompletableFuture<T> outcome = call.get();
    CompletableFuture<T> result = outcome.newIncompleteFuture();
    var unused =
        outcome.whenComplete(
            (value, failure) -> {
              try {
                recordOutcome(timers, messages, startNanos, failure);
              } finally {
                if (failure == null) {
                  result.complete(value);
                } else {
                  result.completeExceptionally(failure);
                }
              }
            });
    return result;
  }

  private static void recordOutcome(
      TopicTimers timers, List<Message> messages, long startNanos, @Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    String failureOutcome = cause instanceof SendOutcomeUnknownException ? "unknown" : "refused";
    for (Message message : messages) {
      timers.recordSince(
          startNanos, message.getTopic(), failure == null ? "stored" : failureOutcome);
    }
  }
}
