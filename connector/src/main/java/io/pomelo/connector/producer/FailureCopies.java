package io.pomelo.connector.producer;

import io.pomelo.client.Message;
import io.pomelo.client.consumer.origin.OriginTopic;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.record.MessageRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds and stores the copies of messages that a consumer group has failed to handle. */
public final class FailureCopies {
  private FailureCopies() {}

  /**
   * Returns {@code copy} as a message of the group's retry topic.
   *
   * @param originTopic lets consumers drop the retry if its topic has been deleted; null if unknown
   */
  public static Message buildRetry(
      String group, RocketMqMessage copy, @Nullable OriginTopic originTopic, long dueTimeMs) {
    if (originTopic != null) {
      copy.getProperties().put(OriginTopic.PROPERTY, originTopic.formatProperty());
    }
    return copy.toBuilder(TopicNames.getRetryTopic(group), dueTimeMs).build();
  }

  public static Message buildDeadLetter(String group, RocketMqMessage copy) {
    return copy.toBuilder(TopicNames.getDeadLetterTopic(group), MessageRecord.NOT_DELAYED).build();
  }

  /**
   * Runs {@code store} once the retry or dead-letter topic exists, with one queue in each broker
   * group if it is new.
   */
  public static <T> CompletableFuture<T> storeCopy(
      Gateway gateway, String topic, Supplier<CompletableFuture<T>> store) {
    return gateway.createMissingTopic(topic, 1).thenCompose(_ -> store.get());
  }
}
