package io.pomelo.micrometer;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.pomelo.client.Message;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Also times the preparation of transactions. */
final class MonitoredTransactionProducer extends MonitoredProducer implements TransactionProducer {
  private final TransactionProducer producer;
  private final TopicTimers preparations;

  MonitoredTransactionProducer(TransactionProducer producer, MeterRegistry registry) {
    super(producer, registry);
    this.producer = producer;
    preparations = new TopicTimers(registry, "pomelo.prepare", Tags.empty(), "outcome");
  }

  @Override
  public Transaction prepare(List<Message> messages) {
    return timeCall(preparations, messages, () -> producer.prepare(messages));
  }

  @Override
  public CompletableFuture<Transaction> prepareAsync(List<Message> messages) {
    return timeAsyncCall(
        preparations, List.copyOf(messages), () -> producer.prepareAsync(messages));
  }
}
