package io.pomelo.rocketmq.session;

import io.pomelo.connector.settings.FilterExpression;
import tools.jackson.databind.JsonNode;

/**
 * One topic of a consumer, with the field names of RocketMQ's JSON bodies.
 *
 * @param subVersion increases when the expression changes, and at each rebalance
 */
public record SubscriptionData(
    String topic, String expressionType, String subString, long subVersion) {
  public SubscriptionData {
    FilterExpression.checkLength(expressionType, subString);
  }

  static SubscriptionData fromJson(JsonNode json) {
    return new SubscriptionData(
        json.path("topic").asString(""),
        json.path("expressionType").asString(""),
        json.path("subString").asString(""),
        json.path("subVersion").asLong(0));
  }

  /** Has no getter's name, so that JSON bodies omit it. */
  public FilterExpression toExpression() {
    return new FilterExpression(expressionType, subString);
  }
}
