package io.pomelo.client.inspection;

import io.pomelo.client.DeadLetter;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.consumer.origin.RocketMqCopies;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads and resets the dead letters of RocketMQ consumers. */
final class RocketMqDeadLetters {

  private RocketMqDeadLetters() {}

  /** The original's native id and the error are unknown. So is the topic of any other message. */
  static DeadLetter toDeadLetter(MessageDetails copy) {

    return new DeadLetter(
        copy,
        copy.properties().getOrDefault(RocketMqCopies.TOPIC, ""),
        "",
        RocketMqCopies.getFailureCount(copy.properties()),
        "");
  }

  /** Returns the properties of a copy that has all its attempts again. */
  static Map<String, String> resetAttempts(Map<String, String> properties) {
    Map<String, String> reset = new LinkedHashMap<>(properties);
    reset.computeIfPresent(
        RocketMqCopies.ENVELOPE,
        (name, envelope) -> RocketMqCopies.FAILURE_COUNT.matcher(envelope).replaceFirst("0"));
    return reset;
  }
}
