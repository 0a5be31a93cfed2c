package io.pomelo.client.inspection;

import io.pomelo.client.DeadLetter;
import io.pomelo.client.MessageDetails;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The properties in which the dead letter of a RocketMQ consumer records its origin. */
final class RocketMqLetters {
  private static final String TOPIC = "RETRY_TOPIC";
  private static final String ENVELOPE = "rocketmq.envelope";

  /** The envelope's last field counts the failed attempts. */
  private static final Pattern FAILURE_COUNT = Pattern.compile("(?<= )\\d{1,9}$");

  private RocketMqLetters() {}

  /** The original's native id and the error are unknown. So is the topic of any other message. */
  static DeadLetter toDeadLetter(MessageDetails copy) {
    Matcher count = FAILURE_COUNT.matcher(copy.properties().getOrDefault(ENVELOPE, ""));
    return new DeadLetter(
        copy,
        copy.properties().getOrDefault(TOPIC, ""),
        "",
        count.find() ? Integer.parseInt(count.group()) : 0,
        "");
  }

  /** Returns the properties of a copy that has all its attempts again. */
  static Map<String, String> resetAttempts(Map<String, String> properties) {
    Map<String, String> reset = new LinkedHashMap<>(properties);
    reset.computeIfPresent(
        ENVELOPE, (name, envelope) -> FAILURE_COUNT.matcher(envelope).replaceFirst("0"));
    return reset;
  }
}
