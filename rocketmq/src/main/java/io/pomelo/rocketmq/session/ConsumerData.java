package io.pomelo.rocketmq.session;

import io.pomelo.connector.settings.FilterExpression;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.ExchangeFiltersRequest.MemberFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** One consumer in a heartbeat, with the field names of RocketMQ's JSON bodies. */
public record ConsumerData(
    String groupName,
    String consumeType,
    String messageModel,
    String consumeFromWhere,
    Map<String, SubscriptionData> subscriptionTable) {
  /**
   * Leaves space for the retry prefix in the 127 bytes that a delivered message has for its topic.
   */
  private static final int MAX_GROUP_LENGTH = 120;

  /** Returns {@code name} if a RocketMQ consumer group can have it, or throws. */
  public static String checkGroupName(String name) {
    Limits.checkLimit("consumer group name length", name.length(), MAX_GROUP_LENGTH, "characters");
    Limits.checkName("consumer group", name);
    return name;
  }

  static ConsumerData fromJson(JsonNode json) {
    Map<String, SubscriptionData> subscriptions = new HashMap<>();
    for (JsonNode element : json.path("subscriptionDataSet")) {
      SubscriptionData subscription = SubscriptionData.fromJson(element);
      subscriptions.put(subscription.topic(), subscription);
    }
    String group = checkGroupName(json.path("groupName").asString(""));
    // With broker-side assignment, a client adds the retry topics of pop consumption. They never
    // exist here, and would make its subscription look wider than those of other members.
    for (String topic : List.copyOf(subscriptions.keySet())) {
      subscriptions.remove(TopicNames.getRetryTopic(group) + "_" + topic);
      subscriptions.remove(TopicNames.getRetryTopic(group) + "+" + topic);
    }
    return new ConsumerData(
        group,
        json.path("consumeType").asString(""),
        json.path("messageModel").asString(""),
        json.path("consumeFromWhere").asString(""),
        subscriptions);
  }

  public boolean isPushConsumer() {
    return consumeType.equals("CONSUME_PASSIVELY");
  }

  /** Stands for a consumer that is refused. */
  static ConsumerData withoutSubscriptions(String group) {
    return new ConsumerData(group, "", "", "", Map.of());
  }

  /** Returns the filters that other members must respect. All read the whole retry topic. */
  List<MemberFilter> listSharedFilters() {
    return subscriptionTable.values().stream()
        .filter(data -> isClustering() && !data.topic().equals(TopicNames.getRetryTopic(groupName)))
        .map(data -> new MemberFilter(data.topic(), data.expressionType(), data.subString()))
        .toList();
  }

  /** Returns the filter of each subscribed topic. */
  Map<String, FilterExpression> collectExpressions() {
    return subscriptionTable.values().stream()
        .collect(Collectors.toMap(SubscriptionData::topic, SubscriptionData::toExpression));
  }

  public boolean isClustering() {
    return messageModel.equalsIgnoreCase("CLUSTERING");
  }
}
