package io.pomelo.peers.kafka;

import io.pomelo.bench.checker.SendOutcome;
import io.pomelo.bench.driver.DriverProducer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A Kafka producer, which selects the partition by the key's hash. */
final class KafkaDriverProducer implements DriverProducer {
  private final KafkaProducer<String, byte[]> producer;

  KafkaDriverProducer(Map<String, Object> properties, Collection<String> topics) {
    producer = new KafkaProducer<>(properties, new StringSerializer(), new ByteArraySerializer());
    // Otherwise the first send to each topic blocks for its metadata.
    topics.forEach(producer::partitionsFor);
  }

  @Override
  public SendReceipt sendMessage(OutgoingMessage message) {
    return sendMessageAsync(message).join();
  }

  @Override
  public CompletableFuture<SendReceipt> sendMessageAsync(OutgoingMessage message) {
    if (message.dueAtMs() != 0) {
      throw new UnsupportedOperationException(
          "Kafka has no timers, so the workload cannot have delayed steps");
    }
    CompletableFuture<SendReceipt> receipt = new CompletableFuture<>();
    var _ =
        producer.send(
            new ProducerRecord<>(message.topic(), message.key(), message.body()),
            (_, failure) ->
                receipt.complete(
                    failure == null
                        ? SendReceipt.ACKNOWLEDGED
                        : new SendReceipt(SendOutcome.UNKNOWN, null, null, failure.toString())));
    return receipt;
  }

  @Override
  public SendReceipt prepareTransaction(List<OutgoingMessage> messages) {
    throw new UnsupportedOperationException(
        "a producer without a check handler cannot prepare a transaction");
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
