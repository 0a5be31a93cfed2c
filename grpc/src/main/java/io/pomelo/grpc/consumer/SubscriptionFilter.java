package io.pomelo.grpc.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.FilterType;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.filter.SqlFilter;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.settings.FilterExpression;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.TopicSubscription;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A compiled tag or SQL filter, with RocketMQ's meaning. Thread-safe. */
final class SubscriptionFilter {
  private final FilterExpression expression;
  private final Set<String> tags;
  private final @Nullable SqlFilter condition;

  /** Throws ILLEGAL_FILTER_EXPRESSION if {@code expression} is invalid. */
  SubscriptionFilter(FilterExpression expression) {
    this.expression = expression;
    try {
      tags = expression.isTagType() ? expression.parseTags() : Set.of();
      condition = expression.isTagType() ? null : SqlFilter.parseRocketMq(expression.text());
    } catch (PomeloException e) {
      throw new CallException(Code.ILLEGAL_FILTER_EXPRESSION, e.getMessage());
    }
  }

  static FilterExpression convertExpression(apache.rocketmq.v2.FilterExpression expression) {
    Limits.checkLimit(
        "filter length",
        expression.getExpression().length(),
        Limits.MAX_FILTER_LENGTH,
        "characters");
    return new FilterExpression(
        expression.getType() == FilterType.SQL ? "SQL92" : "TAG",
        expression.getExpression().strip());
  }

  boolean isEquivalentTo(FilterExpression other) {
    return expression.includes(other) && other.includes(expression);
  }

  FilterExpression getExpression() {
    return expression;
  }

  String getText() {
    return expression.text();
  }

  /**
   * Lets brokers skip other tags, and refuse a member with another filter. Any other filter is
   * represented by a true condition that contains its hash, and applied by {@link #matchesMessage}
   * on the handler's thread, where a costly one delays no other client.
   */
  ConsumerBuilder subscribeTopic(ConsumerBuilder builder, String topic) {
    if (condition == null
        && tags.size() <= TopicSubscription.MAX_TAG_COUNT
        && tags.stream().allMatch(tag -> ByteBufUtil.utf8Bytes(tag) <= Limits.MAX_TAG_BYTES)) {
      return builder.topic(topic, tags.toArray(String[]::new));
    }
    String text = condition == null ? String.join("||", new TreeSet<>(tags)) : expression.text();
    return builder.filteredTopic(
        topic,
        "TAGS IS NULL OR TAGS IS NOT NULL OR TAGS = '"
            + KeyHash.hashKey(text.getBytes(UTF_8))
            + "'");
  }

  boolean matchesMessage(RocketMqMessage message) {
    String tag = message.getProperty(MessageProperties.TAGS);
    return condition == null
        ? tags.isEmpty() || tags.contains(tag)
        : condition.matches(tag, message.getProperties());
  }
}
