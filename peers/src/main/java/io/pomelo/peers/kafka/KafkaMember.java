package io.pomelo.peers.kafka;

import io.pomelo.bench.checker.Delivery;
import io.pomelo.bench.driver.BrokerDriver.DeliveryHandler;
import io.pomelo.bench.driver.BrokerDriver.GroupMember;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Kafka consumer that calls the handler on its polling thread. */
final class KafkaMember implements GroupMember {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaMember.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final DeliveryHandler handler;
  private final CompletableFuture<Void> termination;
  private volatile int assignedQueueCount;
  private volatile boolean closed;

  KafkaMember(Map<String, Object> properties, List<String> topics, DeliveryHandler handler) {
    this.handler = handler;
    KafkaConsumer<String, byte[]> consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new ByteArrayDeserializer());
    consumer.subscribe(topics);
    termination =
        CompletableFuture.runAsync(
            () -> pollRecords(consumer), Thread.ofPlatform().name("kafka-member").daemon()::start);
  }

  @Override
  public int getAssignedQueueCount() {
    return assignedQueueCount;
  }

  @Override
  public void throwIfFailed() {
    if (termination.isDone()) {
      termination.join();
    }
  }

  @Override
  public void close() {
    closed = true;
    // throwIfFailed reports a failure.
    termination.handle((_, _) -> true).join();
  }

  private void pollRecords(KafkaConsumer<String, byte[]> consumer) {
    try (consumer) {
      while (!closed) {
        for (ConsumerRecord<String, byte[]> record : consumer.poll(POLL_TIMEOUT)) {
          deliverWithRetries(
              new Delivery(
                  record.topic(),
                  record.key(),
                  record.partition(),
                  record.offset(),
                  record.value()));
        }
        assignedQueueCount = consumer.assignment().size();
      }
    } catch (InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  private void deliverWithRetries(Delivery delivery) throws InterruptedException {
    while (true) {
      try {
        handler.handleDelivery(delivery);
        return;
      } catch (RuntimeException e) {
        if (closed) {
          throw e;
        }
        LOG.debug("Retrying the handler for {}", delivery, e);
      }
    }
  }
}
