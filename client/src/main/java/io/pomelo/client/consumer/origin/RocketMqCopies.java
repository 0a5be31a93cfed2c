package io.pomelo.client.consumer.origin;

import io.pomelo.protocol.record.MessageRecord;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The properties in which a RocketMQ consumer's retry or dead letter records its origin. */
public final class RocketMqCopies {
  public static final String TOPIC = "RETRY_TOPIC";
  public static final String ENVELOPE = "rocketmq.envelope";

  /** The id that the consumer saw, which is all that its own copy says of the original's. */
  private static final String ORIGIN_MESSAGE_ID = "ORIGIN_MESSAGE_ID";

  /** The order key of a retry that is stored without one. */
  public static final String KEY = "rocketmq.retry_key";

  /** The envelope's last field counts the failed attempts. */
  public static final Pattern FAILURE_COUNT = Pattern.compile("(?<= )\\d{1,9}$");

  private RocketMqCopies() {}

  public static int getFailureCount(Map<String, String> properties) {
    Matcher count = FAILURE_COUNT.matcher(properties.getOrDefault(ENVELOPE, ""));
    return count.find() ? Integer.parseInt(count.group()) : 0;
  }

  /** These properties lack the original's times, so the copy's own stand for them. */
  static @Nullable MessageOrigin findOrigin(
      Map<String, String> properties, String copyId, long copiedAtMs) {
    String topic = properties.get(TOPIC);
    return topic == null
        ? null
        : new MessageOrigin(
            topic,
            properties.getOrDefault(
                MessageOrigin.MESSAGE_ID, properties.getOrDefault(ORIGIN_MESSAGE_ID, copyId)),
            copiedAtMs,
            MessageRecord.NOT_DELAYED,
            getFailureCount(properties),
            "");
  }
}
