package io.pomelo.grpc.consumer;

import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.consumer.MessageOrigin;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.message.MessageProperties;
import io.pomelo.rocketmq.message.RocketMqMessage;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies failed messages to their group's retry and dead-letter topics, in the Remoting adapter's
 * form.
 */
final class FailureCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureCopier.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Gateway gateway;
  private final Producer producer;
  private long nextLogNanos;

  FailureCopier(Gateway gateway, Producer producer) {
    this.gateway = gateway;
    this.producer = producer;
    nextLogNanos = gateway.getMonotonicNanos();
  }

  CompletableFuture<?> storeRetry(Offer offer, int failureCount, long delayMs) {
    return storeCopy(
        offer, TopicNames.getRetryTopic(offer.getName().group()), failureCount, delayMs);
  }

  CompletableFuture<?> storeDeadLetter(Offer offer) {
    return storeCopy(
        offer, TopicNames.getDeadLetterTopic(offer.getName().group()), offer.getAttempt(), 0);
  }

  private CompletableFuture<?> storeCopy(
      Offer offer, String targetTopic, int failureCount, long delayMs) {
    return gateway
        .createMissingTopic(targetTopic, 1)
        .thenCompose(_ -> producer.sendAsync(createCopy(offer, targetTopic, failureCount, delayMs)))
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

  private Message createCopy(Offer offer, String targetTopic, int failureCount, long delayMs) {
    RocketMqMessage copy =
        offer.getMessage().createRetryCopy(offer.getName().topic(), failureCount);
    Map<String, String> properties = copy.getProperties();
    // The message may itself be another group's dead letter, which names that group's topic.
    properties.keySet().retainAll(MessageOrigin.removeOriginProperties(properties).keySet());
    properties.put(MessageProperties.RETRY_TOPIC, offer.getName().topic());
    if (failureCount < offer.getAttempt()
        && properties.containsKey(MessageProperties.SHARDING_KEY)) {
      // No client here took the retry. With its key, it would return to the same queue and node.
      properties.put(
          EmbeddedMember.RETRY_KEY_PROPERTY, properties.remove(MessageProperties.SHARDING_KEY));
    }
    return copy.toBuilder(
            targetTopic,
            delayMs > 0 ? gateway.getWallTimeMs() + delayMs : MessageRecord.NOT_DELAYED)
        .build();
  }
}
