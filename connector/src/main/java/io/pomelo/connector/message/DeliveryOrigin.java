package io.pomelo.connector.message;

import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.client.consumer.origin.OriginTopic;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The original of a message that a Remoting consumer receives. An orderly consumer always makes its
 * dead letter itself, and any other does so after a failed send-back. That copy keeps only the
 * message's properties, so each delivery has this as {@link #PROPERTY}.
 *
 * @param topicId -1 if unknown
 * @param queueIndex -1 if unknown
 * @param messageId the native id; empty if unknown
 */
public record DeliveryOrigin(String topic, int topicId, int queueIndex, String messageId) {
  public static final String PROPERTY = "POMELO_ORIGIN";

  public static final int UNKNOWN = -1;

  private static final Pattern FIELDS =
      Pattern.compile("(\\S*) (-1|\\d{1,9}) (-1|\\d{1,9}) (\\S*)");

  /** Returns what a stored retry records about its original. */
  public static DeliveryOrigin ofRetry(RocketMqMessage retry) {
    OriginTopic topic = retry.findOriginTopic();
    return new DeliveryOrigin(
        retry.getRetriedTopic(),
        topic == null ? UNKNOWN : topic.topicId(),
        MessageOrigin.findQueueIndex(retry.getProperties()),
        retry.getProperty(MessageOrigin.MESSAGE_ID));
  }

  /** Returns the origin of a consumer's own copy, which says that it is of {@code topic}. */
  public static DeliveryOrigin ofOwnCopy(String topic, Map<String, String> properties) {
    Matcher fields = FIELDS.matcher(properties.getOrDefault(PROPERTY, ""));
    return fields.matches() && fields.group(1).equals(topic)
        ? new DeliveryOrigin(
            topic,
            Integer.parseInt(fields.group(2)),
            Integer.parseInt(fields.group(3)),
            fields.group(4))
        : new DeliveryOrigin(topic, UNKNOWN, UNKNOWN, "");
  }

  public @Nullable OriginTopic findTopic() {
    return topicId == UNKNOWN ? null : new OriginTopic(topic, topicId);
  }

  /** Returns the copy to store after a consumer has failed to handle {@code delivered}. */
  public RocketMqMessage createCopy(RocketMqMessage delivered, int failureCount) {
    RocketMqMessage copy = delivered.createRetryCopy(topic, failureCount);
    if (!messageId.isEmpty()) {
      copy.getProperties().put(MessageOrigin.MESSAGE_ID, messageId);
    }
    copy.getProperties().remove(PROPERTY);
    MessageOrigin.addQueueIndex(
        copy.getProperties(), copy.getProperty(MessageProperties.SHARDING_KEY), queueIndex);
    return copy;
  }

  String formatProperty() {
    return topic + " " + topicId + " " + queueIndex + " " + messageId;
  }
}
