package io.pomelo.rocketmq.consumer;

import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SubscriptionData;
import io.pomelo.rocketmq.session.TopicFilter;
import java.util.HashMap;
import java.util.Map;

/** Finds the filter of a pull, and keeps recently compiled ones. */
final class PullFilters {
  private static final int SUBSCRIPTION_FLAG = 4;
  private static final int MAX_CACHED_CHARACTERS = 1 << 20;
  private static final int CHARACTERS_PER_ENTRY = 128;

  /** Supplies the filter of a pull. */
  @FunctionalInterface
  interface Source {
    TopicFilter getFilter(Pull pull);
  }

  private record Expression(String type, String text) {}

  private final Map<Expression, TopicFilter> filters = new HashMap<>();
  private final Source declaredTags = pull -> findDeclaredFilter(pull, true);
  private final Source declaredCondition = pull -> findDeclaredFilter(pull, false);
  private long cachedCharacterCount;

  /**
   * A pull consumer sends its expression with each pull, and a push consumer only in heartbeats.
   */
  Source selectSource(RemotingRequest request) {
    String type = request.getString("expressionType", "");
    if ((request.getInt("sysFlag", 0) & SUBSCRIPTION_FLAG) != 0) {
      TopicFilter filter = compileFilter(type, request.getString("subscription", ""));
      return _ -> filter;
    }
    return TopicFilter.isTagType(type) ? declaredTags : declaredCondition;
  }

  private TopicFilter findDeclaredFilter(Pull pull, boolean isTagType) {
    long version = pull.getSubscriptionVersion();
    String topic = pull.getQueue().topic().name();
    ConsumerData consumer = pull.getSession().findConsumer(pull.getGroup());
    SubscriptionData subscription =
        consumer == null ? null : consumer.subscriptionTable().get(topic);
    if (subscription != null && subscription.subVersion() >= version) {
      return compileFilter(subscription.expressionType(), subscription.subString());
    }
    // The client compares tags itself, so it need not wait up to 30 s for its next heartbeat.
    if (isTagType) {
      return TopicFilter.ALL;
    }
    throw new RemotingException(
        ResponseCode.SUBSCRIPTION_NOT_LATEST,
        "no heartbeat has declared version %d of the filter of topic '%s'"
            .formatted(version, topic));
  }

  private TopicFilter compileFilter(String type, String text) {
    if (cachedCharacterCount > MAX_CACHED_CHARACTERS) {
      filters.clear();
      cachedCharacterCount = 0;
    }
    return filters.computeIfAbsent(
        new Expression(type, text),
        _ -> {
          cachedCharacterCount += text.length() + CHARACTERS_PER_ENTRY;
          return TopicFilter.parse(type, text);
        });
  }
}
