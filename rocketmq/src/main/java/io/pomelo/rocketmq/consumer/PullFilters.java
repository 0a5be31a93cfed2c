package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.connector.settings.FilterExpression;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SessionRegistry;
import io.pomelo.rocketmq.session.SubscriptionData;
import io.pomelo.rocketmq.session.TopicFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the filter of a pull, and keeps recently compiled ones. */
final class PullFilters {
  private static final int SUBSCRIPTION_FLAG = 4;
  private static final int MAX_CACHED_CHARACTERS = 1 << 20;
  private static final int CHARACTERS_PER_ENTRY = 128;

  /** Supplies the filter of a pull. */
  @FunctionalInterface
  interface Source {
    PullFilter getFilter(Pull pull);
  }

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final AddressedCopies copies;
  private final Map<FilterExpression, TopicFilter> filters = new HashMap<>();
  private final Source declaredTags = pull -> findDeclaredFilter(pull, true);
  private final Source declaredCondition = pull -> findDeclaredFilter(pull, false);
  private long cachedCharacterCount;

  PullFilters(Gateway gateway, SessionRegistry sessions, AddressedCopies copies) {
    this.copies = copies;
    this.gateway = gateway;
    this.sessions = sessions;
  }

  /**
   * A pull consumer sends its expression with each pull, and a push consumer only in heartbeats.
   */
  static boolean hasExpression(RemotingRequest request) {
    return (request.getInt("sysFlag", 0) & SUBSCRIPTION_FLAG) != 0;
  }

  Source selectSource(RemotingRequest request) {
    String topic = request.getTopic();
    EncodedMessage.checkTopicLength(topic);
    Source source = selectSubscriptionSource(request);
    return TopicNames.isRetryTopic(topic)
        ? pull -> skipReplacedTopics(source.getFilter(pull))
        : source;
  }

  private PullFilter skipReplacedTopics(PullFilter filter) {
    ClusterMetadata metadata = gateway.getCluster().getMetadataCache().getMetadata();
    return new PullFilter(
        message -> !message.isOfReplacedTopic(metadata) && filter.delivered().matches(message),
        filter.reserved(),
        filter.conditionLength());
  }

  private Source selectSubscriptionSource(RemotingRequest request) {
    FilterExpression expression =
        new FilterExpression(
            request.getString("expressionType", ""), request.getString("subscription", ""));
    if (hasExpression(request)) {
      TopicFilter filter = compileFilter(expression);
      return pull -> createFilter(pull, expression, filter);
    }
    return expression.isTagType() ? declaredTags : declaredCondition;
  }

  private PullFilter findDeclaredFilter(Pull pull, boolean isTagType) {
    long version = pull.getSubscriptionVersion();
    SubscriptionData subscription = findSubscription(pull);
    if (subscription != null && subscription.subVersion() >= version) {
      FilterExpression expression = subscription.toExpression();
      return createFilter(pull, expression, compileFilter(expression));
    }
    // The client compares tags itself, so it need not wait up to 30 s for its next heartbeat.
    if (isTagType) {
      return copies.extendFilter(pull, addReservations(pull, TopicFilter.ALL, 0), null);
    }
    throw new RemotingException(
        ResponseCode.SUBSCRIPTION_NOT_LATEST,
        "no heartbeat has declared version %d of the filter of topic '%s'"
            .formatted(version, pull.getQueue().topic().name()));
  }

  /** A client evaluates only tags itself. */
  private PullFilter createFilter(Pull pull, FilterExpression expression, TopicFilter compiled) {
    return copies.extendFilter(
        pull,
        addReservations(pull, compiled, getConditionLength(expression)),
        expression.isTagType() ? compiled : TopicFilter.ALL);
  }

  private static @Nullable SubscriptionData findSubscription(Pull pull) {
    ConsumerData consumer = pull.getSession().findConsumer(pull.getGroup());
    return consumer == null
        ? null
        : consumer.subscriptionTable().get(pull.getQueue().topic().name());
  }

  private PullFilter addReservations(Pull pull, TopicFilter delivered, long conditionLength) {
    SubscriptionData own = findSubscription(pull);
    ConsumerData consumer = pull.getSession().findConsumer(pull.getGroup());
    Set<FilterExpression> expressions =
        consumer == null || (own != null && consumer.isClustering())
            ? sessions.getExpressions(pull.getGroup(), pull.getQueue())
            : Set.of();
    if (expressions.size() < 2) {
      return new PullFilter(delivered, PullFilter.NO_MESSAGES, conditionLength);
    }
    List<TopicFilter> allFilters = expressions.stream().map(this::compileOtherFilter).toList();
    // A pull that precedes its connection's first heartbeat may be that of any member.
    List<TopicFilter> ownFilters =
        own == null ? allFilters : List.of(compileFilter(own.toExpression()));
    return new PullFilter(
        delivered,
        message ->
            !ownFilters.stream().allMatch(filter -> filter.matches(message))
                && allFilters.stream().anyMatch(filter -> filter.matches(message)),
        conditionLength
            + 2 * expressions.stream().mapToLong(PullFilters::getConditionLength).sum());
  }

  /** An invalid filter fails only the pulls of its own member. */
  private TopicFilter compileOtherFilter(FilterExpression expression) {
    try {
      return compileFilter(expression);
    } catch (RemotingException invalid) {
      return PullFilter.NO_MESSAGES;
    }
  }

  private static long getConditionLength(FilterExpression expression) {
    return expression.isTagType() ? 0 : expression.text().length();
  }

  private TopicFilter compileFilter(FilterExpression expression) {
    if (cachedCharacterCount > MAX_CACHED_CHARACTERS) {
      filters.clear();
      cachedCharacterCount = 0;
    }
    return filters.computeIfAbsent(
        expression,
        _ -> {
          cachedCharacterCount += expression.text().length() + CHARACTERS_PER_ENTRY;
          return TopicFilter.parse(expression);
        });
  }
}
