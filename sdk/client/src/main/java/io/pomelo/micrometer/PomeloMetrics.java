package io.pomelo.micrometer;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.pomelo.client.BatchHandler;
import io.pomelo.client.MessageHandler;
import io.pomelo.client.Producer;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.TransactionProducer;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Wraps producers and handlers so that they report to a registry. Thread-safe. */
public final class PomeloMetrics {
  private final MeterRegistry registry;

  public PomeloMetrics(MeterRegistry registry) {
    this.registry = registry;
  }

  /** Records {@code pomelo.send}. */
  public Producer monitorProducer(Producer producer) {
    return new MonitoredProducer(producer, registry);
  }

  /** Records {@code pomelo.send} and {@code pomelo.prepare}. */
  public TransactionProducer monitorProducer(TransactionProducer producer) {
    return new MonitoredTransactionProducer(producer, registry);
  }

  /** Records {@code pomelo.delivery} and {@code pomelo.handle}. */
  public MessageHandler monitorHandler(String consumerGroup, MessageHandler handler) {
    BatchHandler monitored =
        monitorBatchHandler(consumerGroup, messages -> handler.handleMessage(messages.get(0)));
    return message -> monitored.handleBatch(List.of(message));
  }

  /** Like {@link #monitorHandler}. Each message counts with the duration of its batch. */
  public BatchHandler monitorBatchHandler(String consumerGroup, BatchHandler handler) {
    Tags tags = Tags.of("group", consumerGroup);
    TopicTimers deliveries = new TopicTimers(registry, "pomelo.delivery", tags, "attempt");
    TopicTimers calls = new TopicTimers(registry, "pomelo.handle", tags, "outcome");
    return messages -> {
      long nowMs = registry.config().clock().wallTime();
      for (ReceivedMessage message : messages) {
        long ageMs = nowMs - Math.max(message.getCreatedAtMs(), message.getDeliverAtMs());
        deliveries
            .getTimer(message.getTopic(), message.getAttempt() > 1 ? "retry" : "first")
            .record(Math.max(0, ageMs), TimeUnit.MILLISECONDS);
      }
      long startNanos = calls.getMonotonicNanos();
      String outcome = "failed";
      try {
        handler.handleBatch(messages);
        outcome = "handled";
      } finally {
        for (ReceivedMessage message : messages) {
          calls.recordSince(startNanos, message.getTopic(), outcome);
        }
      }
    };
  }
}
