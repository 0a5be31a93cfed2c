package io.pomelo.grpc.consumer;

import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.client.consumer.origin.RocketMqCopies;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.DeliveryOrigin;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.FailureCopies;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.record.MessageRecord;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies failed messages to their group's retry and dead-letter topics, in the Remoting adapter's
 * form. A retry also records its origin as a native consumer's does.
 */
final class FailureCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureCopier.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** How often a retry has been passed on since its last delivery. */
  static final String PASS_COUNT_PROPERTY = "rocketmq.pass_count";

  /** The delay grows with each pass, because the topic may have no consumer on any node. */
  private static final long MIN_PASS_DELAY_MS = 50;

  private static final double PASS_DELAY_FACTOR = 1.2;
  private static final long MAX_PASS_DELAY_MS = TimeUnit.MINUTES.toMillis(1);

  private final RetryQueues retryQueues;
  private final Gateway gateway;
  private final Producer producer;
  private long nextLogNanos;

  FailureCopier(Gateway gateway, Producer producer) {
    retryQueues = new RetryQueues(gateway);
    this.gateway = gateway;
    this.producer = producer;
    nextLogNanos = gateway.getMonotonicNanos();
  }

  CompletableFuture<?> storeRetry(Offer offer, long delayMs) {
    String topic = TopicNames.getRetryTopic(offer.getName().group());
    return storeCopy(
        offer,
        topic,
        received ->
            buildRetry(offer, createCopy(offer, received, offer.getAttempt()), received, delayMs));
  }

  /** Moves a retry that no client of this node reads to another queue. That is no attempt. */
  CompletableFuture<?> passRetry(Offer offer) {
    String topic = TopicNames.getRetryTopic(offer.getName().group());
    retryQueues.checkQueueCount(offer.getName().group());
    return storeCopy(
        offer,
        topic,
        received -> {
          RocketMqMessage copy = createCopy(offer, received, offer.getAttempt() - 1);
          Map<String, String> properties = copy.getProperties();
          // With its key, the copy would return to the same queue and node.
          String key = properties.remove(MessageProperties.SHARDING_KEY);
          if (key != null) {
            properties.put(RocketMqCopies.KEY, key);
          }
          String count = received.getProperties().getOrDefault(PASS_COUNT_PROPERTY, "");
          int passCount = count.matches("\\d{1,9}") ? Integer.parseInt(count) : 0;
          properties.put(PASS_COUNT_PROPERTY, Integer.toString(passCount + 1));
          long delayMs = (long) (MIN_PASS_DELAY_MS * Math.pow(PASS_DELAY_FACTOR, passCount));
          return buildRetry(offer, copy, received, Math.min(delayMs, MAX_PASS_DELAY_MS));
        });
  }

  CompletableFuture<?> storeDeadLetter(Offer offer) {
    String topic = TopicNames.getDeadLetterTopic(offer.getName().group());
    return storeCopy(
        offer,
        topic,
        received ->
            FailureCopies.buildDeadLetter(
                offer.getName().group(), createCopy(offer, received, offer.getAttempt())));
  }

  private CompletableFuture<?> storeCopy(
      Offer offer, String targetTopic, Function<ReceivedMessage, Message> copyFactory) {
    long deadlineNanos =
        gateway.getMonotonicNanos() + gateway.getCluster().getRequestTimeout().toNanos();
    return FailureCopies.storeCopy(
            gateway,
            targetTopic,
            () ->
                gateway
                    .awaitGroupTime(deadlineNanos)
                    .thenCompose(
                        _ ->
                            offer.copyMessage(
                                received -> producer.sendAsync(copyFactory.apply(received)))))
        .thenCompose(
            stored ->
                gateway
                    .getCluster()
                    .getStandbyConfirmer()
                    .awaitRecord(((StoredMessage) stored).id()))
        .whenComplete(
            (_, failure) -> {
              if (failure != null && gateway.getMonotonicNanos() - nextLogNanos >= 0) {
                nextLogNanos = gateway.getMonotonicNanos() + LOG_INTERVAL_NANOS;
                LOGGER.warn(
                    "Cannot copy message {} to {}, so it is retried in place: {}",
                    offer.getNativeId(),
                    targetTopic,
                    failure.getMessage());
              }
            });
  }

  private static RocketMqMessage createCopy(
      Offer offer, ReceivedMessage received, int failureCount) {
    return new DeliveryOrigin(
            offer.getName().topic(),
            DeliveryOrigin.UNKNOWN,
            received.getQueueIndex(),
            received.getMessageId())
        .createCopy(Offer.convertMessage(received, true), failureCount);
  }

  private Message buildRetry(
      Offer offer, RocketMqMessage copy, ReceivedMessage received, long delayMs) {
    Map<String, String> properties = copy.getProperties();

    properties.putAll(
        new MessageOrigin(
                copy.getProperty(MessageProperties.RETRY_TOPIC),
                received.getMessageId(),
                received.getCreatedAtMs(),
                received.getDeliverAtMs(),
                copy.getEnvelope().reconsumeCount(),
                "")
            .addToProperties(Map.of()));
    if (properties.containsKey(RocketMqCopies.KEY)) {
      properties.put(MessageOrigin.KEY, properties.remove(RocketMqCopies.KEY));
    }
    return FailureCopies.buildRetry(
        offer.getName().group(),
        copy,
        offer.getHandlerCall().findOriginTopic(),
        delayMs > 0 ? gateway.getWallTimeMs() + delayMs : MessageRecord.NOT_DELAYED);
  }
}
