package io.pomelo.client.consumer;

import io.pomelo.client.ReceivedMessage;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a copy in a retry or dead-letter topic records about the original message, as properties.
 *
 * @param failureCount the failed handler calls before the copy was made
 */
record MessageOrigin(
    String topic, String messageId, long createdAtMs, long deliverAtMs, int failureCount) {
  private static final String PREFIX = "pomelo.origin.";
  private static final String TOPIC = PREFIX + "topic";
  private static final String MESSAGE_ID = PREFIX + "message_id";
  private static final String CREATED_AT = PREFIX + "created_at_ms";
  private static final String DELIVER_AT = PREFIX + "deliver_at_ms";
  private static final String FAILURE_COUNT = PREFIX + "failure_count";
  private static final String FAILURE = PREFIX + "failure";
  private static final int MAX_FAILURE_LENGTH = 256;

  /** Returns null for a message that an application sent to the retry topic itself. */
  static @Nullable MessageOrigin fromProperties(Map<String, String> properties) {
    try {
      return new MessageOrigin(
          properties.getOrDefault(TOPIC, ""),
          properties.getOrDefault(MESSAGE_ID, ""),
          Long.parseLong(properties.getOrDefault(CREATED_AT, "")),
          Long.parseLong(properties.getOrDefault(DELIVER_AT, "")),
          Integer.parseInt(properties.getOrDefault(FAILURE_COUNT, "")));
    } catch (NumberFormatException e) {
      return null;
    }
  }

  /** Returns the entries of {@code properties} that the original message had. */
  static Map<String, String> removeOriginProperties(Map<String, String> properties) {
    Map<String, String> remaining = new LinkedHashMap<>(properties);
    remaining.keySet().removeIf(name -> name.startsWith(PREFIX));
    return Collections.unmodifiableMap(remaining);
  }

  /** Returns the properties for a copy of {@code message}, whose handler threw {@code failure}. */
  static Map<String, String> addOriginProperties(ReceivedMessage message, Throwable failure) {
    String description = failure.toString();
    Map<String, String> properties = new LinkedHashMap<>(message.getProperties());
    properties.put(TOPIC, message.getTopic());
    properties.put(MESSAGE_ID, message.getMessageId());
    properties.put(CREATED_AT, Long.toString(message.getCreatedAtMs()));
    properties.put(DELIVER_AT, Long.toString(message.getDeliverAtMs()));
    properties.put(FAILURE_COUNT, Integer.toString(message.getAttempt()));
    properties.put(
        FAILURE, description.substring(0, Math.min(description.length(), MAX_FAILURE_LENGTH)));
    return properties;
  }
}
