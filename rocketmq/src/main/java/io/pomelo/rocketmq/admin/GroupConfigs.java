package io.pomelo.rocketmq.admin;

import io.pomelo.connector.settings.GroupSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Converts between {@link GroupSettings} and the JSON of RocketMQ's SubscriptionGroupConfig. */
final class GroupConfigs {
  private static final int MAX_DELAY_COUNT = 32;

  /** RocketMQ's defaults for an exponential policy. */
  private static final long INITIAL_DELAY_MS = 5000;

  private static final long MAX_DELAY_MS = 7_200_000;

  private GroupConfigs() {}

  static GroupSettings parseSettings(JsonNode config) {
    GroupSettings defaults =
        GroupSettings.getDefault(config.path("consumeMessageOrderly").asBoolean(false));
    int attempts =
        Math.clamp(
            config.path("retryMaxTimes").asInt(GroupSettings.DEFAULT_ATTEMPTS - 1) + 1L,
            0,
            Integer.MAX_VALUE);
    List<Long> delaysMs = parseDelaysMs(config.path("groupRetryPolicy"));
    // Tools always send the default limit, so it cannot mean that a FIFO group asks to skip
    // messages.
    return new GroupSettings(
        defaults.isFifo(),
        attempts == GroupSettings.DEFAULT_ATTEMPTS ? defaults.maxAttempts() : attempts,
        delaysMs.isEmpty() ? defaults.retryDelaysMs() : delaysMs);
  }

  static Map<String, Object> describeGroup(String group, GroupSettings settings) {
    return Map.of(
        "groupName",
        group,
        "consumeMessageOrderly",
        settings.isFifo(),
        "retryMaxTimes",
        settings.maxAttempts() - 1,
        "groupRetryPolicy",
        Map.of(
            "type",
            "CUSTOMIZED",
            "customizedRetryPolicy",
            Map.of("next", settings.retryDelaysMs())));
  }

  private static List<Long> parseDelaysMs(JsonNode policy) {
    if (!policy.path("type").asString("").equals("EXPONENTIAL")) {
      return policy
          .path("customizedRetryPolicy")
          .path("next")
          .valueStream()
          .map(JsonNode::asLong)
          .toList();
    }
    JsonNode exponential = policy.path("exponentialRetryPolicy");
    double initialMs = exponential.path("initial").asDouble((double) INITIAL_DELAY_MS);
    return IntStream.range(0, MAX_DELAY_COUNT)
        .mapToObj(
            index ->
                Math.min(
                    (long)
                        (initialMs * Math.pow(exponential.path("multiplier").asDouble(2), index)),
                    exponential.path("max").asLong(MAX_DELAY_MS)))
        .distinct()
        .toList();
  }
}
