package io.pomelo.client.consumer.origin;

import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.inspection.HandlerFailure;
import io.pomelo.protocol.record.LookupKeys;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a copy in a retry or dead-letter topic records about the original message, as properties.
 *
 * @param failureCount the failed handler calls before the copy was made
 * @param failure the start of the last exception's description
 */
public record MessageOrigin(
    String topic,
    String messageId,
    long createdAtMs,
    long deliverAtMs,
    int failureCount,
    String failure) {
  static final String PREFIX = "pomelo.origin.";

  /** Follows the prefix in a copy of an origin property that the original itself had. */
  private static final String ESCAPE = "previous.";

  /** Bounds the properties of a dead letter that is dead-lettered repeatedly. */
  private static final String DEEPEST_PREFIX = PREFIX + ESCAPE.repeat(4);

  /** The key of a copy that is stored without one, so that it reaches another queue. */
  public static final String KEY = PREFIX + "key";

  public static final String TOPIC = PREFIX + "topic";

  /** The native id of the original. Every kind of consumer writes it into its copies. */
  public static final String MESSAGE_ID = LookupKeys.ORIGIN_ID_NAME;

  /** The index of the original's queue, which orders the messages without a key. */
  public static final String QUEUE_INDEX = PREFIX + "queue";

  private static final String CREATED_AT = PREFIX + "created_at_ms";
  private static final String DELIVER_AT = PREFIX + "deliver_at_ms";
  private static final String FAILURE_COUNT = PREFIX + "failure_count";
  private static final String FAILURE = PREFIX + "failure";

  /** Returns null for a message that an application sent to the retry topic itself. */
  public static @Nullable MessageOrigin fromProperties(Map<String, String> properties) {
    try {
      return new MessageOrigin(
          properties.getOrDefault(TOPIC, ""),
          properties.getOrDefault(MESSAGE_ID, ""),
          Long.parseLong(properties.getOrDefault(CREATED_AT, "")),
          Long.parseLong(properties.getOrDefault(DELIVER_AT, "")),
          Integer.parseInt(properties.getOrDefault(FAILURE_COUNT, "")),
          properties.getOrDefault(FAILURE, ""));
    } catch (NumberFormatException e) {
      return null;
    }
  }

  /** Reads either form of a retry. Returns null if {@code properties} name no original. */
  public static @Nullable MessageOrigin fromRetry(
      Map<String, String> properties, String copyId, long copiedAtMs) {
    MessageOrigin nativeOrigin = fromProperties(properties);
    return nativeOrigin != null
        ? nativeOrigin
        : RocketMqCopies.findOrigin(properties, copyId, copiedAtMs);
  }

  /** Returns the original's key, given the key and the properties of a copy. */
  public static String getOriginalKey(String copyKey, Map<String, String> properties) {
    return copyKey.isEmpty()
        ? properties.getOrDefault(KEY, properties.getOrDefault(RocketMqCopies.KEY, ""))
        : copyKey;
  }

  /** Returns this origin with another failure. */
  public MessageOrigin withFailure(int newFailureCount, String newFailure) {
    return new MessageOrigin(
        topic, messageId, createdAtMs, deliverAtMs, newFailureCount, newFailure);
  }

  /** Returns the entries of {@code properties} that the original message had. */
  public static Map<String, String> removeOriginProperties(Map<String, String> properties) {
    Map<String, String> remaining = new LinkedHashMap<>();
    properties.forEach(
        (name, value) -> {
          if (!name.startsWith(PREFIX)) {
            remaining.put(name, value);
          } else if (name.startsWith(PREFIX + ESCAPE)) {
            remaining.put(PREFIX + name.substring((PREFIX + ESCAPE).length()), value);
          }
        });
    return Collections.unmodifiableMap(remaining);
  }

  /**
   * Returns a mutable map that {@link #removeOriginProperties} converts to {@code
   * originalProperties}.
   */
  public static Map<String, String> escapeOriginProperties(Map<String, String> originalProperties) {
    Map<String, String> escaped = new LinkedHashMap<>();
    originalProperties.forEach(
        (name, value) -> {
          if (!name.startsWith(PREFIX)) {
            escaped.put(name, value);
          } else if (!name.startsWith(DEEPEST_PREFIX)) {
            escaped.put(PREFIX + ESCAPE + name.substring(PREFIX.length()), value);
          }
        });
    return escaped;
  }

  /** Returns the properties for a copy of {@code message}, whose handler threw {@code failure}. */
  public static Map<String, String> addOriginProperties(
      ReceivedMessage message, Throwable failure) {
    Map<String, String> properties =
        new MessageOrigin(
                message.getTopic(),
                message.getMessageId(),
                message.getCreatedAtMs(),
                message.getDeliverAtMs(),
                message.getAttempt(),
                describeFailure(failure))
            .addToProperties(message.getProperties());
    addQueueIndex(properties, message.getKey(), message.getQueueIndex());
    return properties;
  }

  /** Records the original's queue in a copy's {@code properties}, unless a key selects it. */
  public static void addQueueIndex(Map<String, String> properties, String key, int queueIndex) {
    if (key.isEmpty() && queueIndex >= 0) {
      properties.put(QUEUE_INDEX, Integer.toString(queueIndex));
    }
  }

  /** Returns what {@link #addQueueIndex} has recorded, or -1. */
  public static int findQueueIndex(Map<String, String> properties) {
    String index = properties.getOrDefault(QUEUE_INDEX, "");
    return index.matches("\\d{1,9}") ? Integer.parseInt(index) : -1;
  }

  public static String describeFailure(Throwable failure) {
    String description = failure.toString();
    return description.substring(
        0, Math.min(description.length(), HandlerFailure.MAX_ERROR_LENGTH));
  }

  /** Returns the original's properties, followed by this origin's. */
  public Map<String, String> addToProperties(Map<String, String> originalProperties) {
    Map<String, String> properties = escapeOriginProperties(originalProperties);
    properties.put(TOPIC, topic);
    properties.put(MESSAGE_ID, messageId);
    properties.put(CREATED_AT, Long.toString(createdAtMs));
    properties.put(DELIVER_AT, Long.toString(deliverAtMs));
    properties.put(FAILURE_COUNT, Integer.toString(failureCount));
    properties.put(FAILURE, failure);
    return properties;
  }
}
