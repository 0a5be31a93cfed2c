package io.pomelo.client.inspection;

import io.pomelo.client.DeadLetter;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.AddresseeState;
import io.pomelo.protocol.inspection.GroupDelivery;
import io.pomelo.protocol.inspection.HandlerFailure;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.AddressedCopy;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Converts between dead letters, their originals and the copies that deliver them again. */
final class DeadLetters {
  private DeadLetters() {}

  static Message createDeadLetter(String consumerGroup, MessageDetails original) {
    checkVisible(original);
    GroupDelivery delivery =
        findDelivery(original, consumerGroup)
            .orElseThrow(
                () ->
                    ClusterConsumerGroupAdmin.newNoSubscriptionException(
                        consumerGroup, original.topic()));
    if (delivery.acknowledged()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "consumer group '%s' has already acknowledged message %s"
              .formatted(consumerGroup, original.messageId()));
    }
    HandlerFailure failure =
        Objects.requireNonNullElse(
            delivery.failure(), new HandlerFailure(0, 0, "dead-lettered by an operator"));
    // A dead letter that named the retry topic would reach no member's handler again.
    MessageOrigin retryOrigin =
        original.topic().equals(TopicNames.getRetryTopic(consumerGroup))
                || AddressedCopy.findAddressee(original.tag(), original.properties()) != null
            ? MessageOrigin.fromRetry(
                original.properties(), original.messageId(), original.createdAtMs())
            : null;
    if (retryOrigin != null) {
      int failureCount = Math.max(retryOrigin.failureCount(), failure.attemptCount());
      String key = MessageOrigin.getOriginalKey(original.key(), original.properties());
      Map<String, String> properties =
          retryOrigin
              .withFailure(failureCount, failure.error())
              .addToProperties(MessageOrigin.removeOriginProperties(original.properties()));
      MessageOrigin.addQueueIndex(
          properties,
          key,
          TopicNames.isRetryTopic(original.topic())
              ? MessageOrigin.findQueueIndex(original.properties())
              : original.queue());
      return copyMessage(original, TopicNames.getDeadLetterTopic(consumerGroup), key, properties);
    }
    MessageOrigin origin =
        new MessageOrigin(
            original.topic(),
            original.messageId(),
            original.createdAtMs(),
            original.deliverAtMs(),
            failure.attemptCount(),
            failure.error());
    Map<String, String> properties = origin.addToProperties(original.properties());
    MessageOrigin.addQueueIndex(properties, original.key(), original.queue());
    return copyMessage(original, TopicNames.getDeadLetterTopic(consumerGroup), properties);
  }

  static Message copyMessage(MessageDetails message, String topic, Map<String, String> properties) {
    return copyMessage(message, topic, message.key(), properties);
  }

  private static Message copyMessage(
      MessageDetails message, String topic, String key, Map<String, String> properties) {
    return Message.builder(topic)
        .key(key)
        .tag(AddressedCopy.getOriginalTag(message.tag(), message.properties()))
        .properties(properties)
        .body(message.body())
        .build();
  }

  /** A message that an application sent to the topic itself has empty origin fields. */
  static DeadLetter toDeadLetter(MessageDetails copy) {
    MessageOrigin origin = MessageOrigin.fromProperties(copy.properties());
    return origin == null
        ? RocketMqDeadLetters.toDeadLetter(copy)
        : new DeadLetter(
            copy, origin.topic(), origin.messageId(), origin.failureCount(), origin.failure());
  }

  static Optional<GroupDelivery> findDelivery(MessageDetails message, String consumerGroup) {
    return message.deliveries().stream()
        .filter(delivery -> delivery.consumerGroup().equals(consumerGroup))
        .findFirst();
  }

  static void checkVisible(MessageDetails message) {
    if (message.state() != MessageState.VISIBLE) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "message %s is %s, not visible"
              .formatted(message.messageId(), message.state().name().toLowerCase(Locale.ROOT)));
    }
  }

  static void checkDeadLetter(String consumerGroup, MessageDetails message) {
    if (!message.topic().equals(TopicNames.getDeadLetterTopic(consumerGroup))) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "message %s is in topic '%s', so it is not a dead letter of consumer group '%s'"
              .formatted(message.messageId(), message.topic(), consumerGroup));
    }
  }

  static Message createRepublishedCopy(DeadLetter deadLetter) {
    return copyMessage(
        deadLetter.copy(),
        checkOrigin(deadLetter, deadLetter.topic()),
        RocketMqDeadLetters.resetAttempts(
            MessageOrigin.removeOriginProperties(deadLetter.copy().properties())));
  }

  /** The handler sees the original's topic and id, and has all its attempts again. */
  static Message createRetryCopy(String consumerGroup, DeadLetter deadLetter) {
    Map<String, String> properties =
        RocketMqDeadLetters.resetAttempts(deadLetter.copy().properties());
    MessageOrigin origin = MessageOrigin.fromProperties(properties);
    return copyMessage(
        deadLetter.copy(),
        TopicNames.getRetryTopic(consumerGroup),
        origin == null
            ? properties
            : origin
                .withFailure(0, "")
                .addToProperties(MessageOrigin.removeOriginProperties(properties)));
  }

  /**
   * Like {@link #createRetryCopy}, but the copy passes through the queue of its key. A copy without
   * a key passes through its original's queue.
   */
  static Message createAddressedCopy(
      String consumerGroup, DeadLetter deadLetter, TopicMetadata topic) {
    MessageDetails copy = deadLetter.copy();
    Map<String, String> stored = RocketMqDeadLetters.resetAttempts(copy.properties());
    MessageOrigin origin =
        Objects.requireNonNull(
            MessageOrigin.fromRetry(stored, copy.messageId(), copy.createdAtMs()));
    Message.Builder builder = Message.builder(topic.name());
    int queueIndex = MessageOrigin.findQueueIndex(stored);
    if (queueIndex >= 0) {
      topic.listQueues().stream()
          .filter(queue -> queue.index() == queueIndex)
          .forEach(builder::queue);
    }
    return builder
        .key(MessageOrigin.getOriginalKey(copy.key(), stored))
        .tag(AddressedCopy.TAG)
        .properties(
            origin.withFailure(0, "").addToProperties(MessageOrigin.removeOriginProperties(stored)))
        .property(AddressedCopy.ADDRESSEE, consumerGroup)
        .property(AddressedCopy.ORIGINAL_TAG, copy.tag())
        .body(copy.body())
        .build();
  }

  static boolean hasKey(DeadLetter deadLetter) {
    return !MessageOrigin.getOriginalKey(deadLetter.copy().key(), deadLetter.copy().properties())
        .isEmpty();
  }

  /** Returns false for the dead letter of a RocketMQ consumer. */
  static boolean isNative(DeadLetter deadLetter) {
    return MessageOrigin.fromProperties(deadLetter.copy().properties()) != null;
  }

  /**
   * Returns whether a group in {@code state} can get the letter through {@link
   * #createAddressedCopy}.
   */
  static boolean isAddressable(
      String consumerGroup, DeadLetter deadLetter, TopicMetadata topic, AddresseeState state) {
    // A stopped native group may return with its last release, and a drop topic may drop its
    // backlog.
    boolean receivesCopy =
        switch (state) {
          case NO_SUBSCRIPTION, OUTDATED_MEMBER -> false;
          case RUNNING -> true;
          case STOPPED, STOPPED_UP_TO_DATE ->
              (!isNative(deadLetter) || state == AddresseeState.STOPPED_UP_TO_DATE)
                  && topic.config().backlogPolicy() == BacklogPolicy.REFUSE;
        };
    if (!receivesCopy) {
      return false;
    }
    // Only the retry and dead-letter topics have room for the origin beside the largest properties.
    try {
      createAddressedCopy(consumerGroup, deadLetter, topic);
      return true;
    } catch (PomeloException e) {
      if (e.getErrorCode() != ErrorCode.LIMIT_EXCEEDED) {
        throw e;
      }
      return false;
    }
  }

  /** Returns {@code field}, which describes the original of {@code letter}, unless it is empty. */
  static String checkOrigin(DeadLetter deadLetter, String field) {
    if (field.isEmpty()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "dead letter " + deadLetter.copy().messageId() + " does not name its original");
    }
    return field;
  }
}
