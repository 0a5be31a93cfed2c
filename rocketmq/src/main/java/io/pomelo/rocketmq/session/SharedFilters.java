package io.pomelo.rocketmq.session;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.settings.FilterExpression;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.ExchangeFiltersRequest;
import io.pomelo.protocol.consumer.ExchangeFiltersRequest.MemberFilter;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The filters of all members of one consumer group, including those that have sent this node no
 * heartbeat. The nodes exchange them through the leader of their broker group.
 */
final class SharedFilters {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedFilters.class);

  /** A node that was paused or disconnected for longer may have missed a new member. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final Gateway gateway;
  private final String consumerGroup;
  private final long inheritanceEndNanos;
  private final Set<MemberFilter> stored = new HashSet<>();

  // The changes that the leader has yet to confirm.
  private final Set<MemberFilter> added = new HashSet<>();
  private final Set<MemberFilter> released = new HashSet<>();

  /** Members find a broker's new nodes at different times, so the former ones are asked. */
  private final Set<MemberFilter> inherited = new HashSet<>();

  private final Set<Integer> queriedGroupIds = new HashSet<>();
  private final Map<String, Set<FilterExpression>> expressionsByTopic = new HashMap<>();
  private Set<MemberFilter> local = Set.of();
  private long validUntilNanos;
  private long changeCount;
  private int pendingQueryCount;
  private boolean isExchanging;
  private boolean wasUsed;
  private boolean hasLoggedRefusal;

  SharedFilters(Gateway gateway, String consumerGroup) {
    this.gateway = gateway;
    this.consumerGroup = consumerGroup;
    validUntilNanos = gateway.getMonotonicNanos();
    inheritanceEndNanos =
        validUntilNanos + TimeUnit.MILLISECONDS.toNanos(ExchangeFiltersRequest.LEASE_MS);
  }

  /**
   * Replaces the filters of this node's members. A previous one that is not {@code withdrawn} lasts
   * until its lease ends, because its member may reconnect.
   */
  void setLocalFilters(Set<MemberFilter> filters, Collection<MemberFilter> withdrawn) {
    local = filters;
    for (MemberFilter filter : withdrawn) {
      released.add(filter);
      added.remove(filter);
      inherited.remove(filter);
    }
    added.addAll(filters);
    released.removeAll(filters);
    changeCount++;
    indexExpressions();
    startExchange();
  }

  /**
   * Returns all members' filters of {@code topic}, or throws a retryable error until they are
   * known.
   */
  Set<FilterExpression> getExpressions(TopicMetadata topic, int homeGroupId) {
    wasUsed = true;
    if (isInheriting()) {
      topic.sealedRanges().forEach(range -> queryFormerGroup(range.groupId()));
      if (gateway.getMetadata().getTopology().findGroup(homeGroupId) != null) {
        queryFormerGroup(homeGroupId);
      }
    }
    boolean isOutdated = gateway.getMonotonicNanos() - validUntilNanos >= 0;
    if (isOutdated) {
      startExchange();
    }
    if (isOutdated || pendingQueryCount > 0) {
      throw new RequestException(
          ErrorCode.METADATA_STALE,
          "the node is still loading the filters of consumer group '" + consumerGroup + "'",
          false);
    }
    return expressionsByTopic.getOrDefault(topic.name(), Set.of());
  }

  /** Renews the local filters and reloads the others, or returns false if nothing needs that. */
  boolean refreshFilters() {
    boolean isNeeded = wasUsed || !local.isEmpty() || !added.isEmpty() || !released.isEmpty();
    wasUsed = false;
    if (isNeeded) {
      startExchange();
    }
    return isNeeded;
  }

  private void startExchange() {
    if (isExchanging) {
      return;
    }
    isExchanging = true;
    long startNanos = gateway.getMonotonicNanos();
    long sentChangeCount = changeCount;
    List<MemberFilter> declared = Stream.concat(local.stream(), added.stream()).distinct().toList();
    var _ =
        callLeader(gateway.getGroupId(), declared, List.copyOf(released))
            .exceptionally(this::convertFailure)
            .thenAccept(filters -> finishExchange(filters, startNanos, sentChangeCount));
  }

  /** Returns null if a later exchange may succeed. After a refusal, pulls use the local filters. */
  private @Nullable List<MemberFilter> convertFailure(Throwable failure) {
    if (!(failure.getCause() instanceof RequestException refusal) || refusal.isRetryable()) {
      return null;
    }
    if (!hasLoggedRefusal) {
      hasLoggedRefusal = true;
      LOGGER.warn(
          "Cannot replicate the filters of RocketMQ consumer group '{}': {}",
          consumerGroup,
          refusal.getMessage());
    }
    return List.of();
  }

  private void finishExchange(
      @Nullable List<MemberFilter> filters, long startNanos, long sentChangeCount) {
    isExchanging = false;
    if (filters == null) {
      return;
    }
    validUntilNanos = startNanos + MAX_AGE_NANOS;
    stored.clear();
    stored.addAll(filters);
    if (!isInheriting()) {
      inherited.clear();
    }
    if (sentChangeCount == changeCount) {
      added.clear();
      released.clear();
    } else {
      startExchange();
    }
    indexExpressions();
  }

  /** The failure of another broker group must not stop the queues of this one. */
  private void queryFormerGroup(int groupId) {
    if (groupId != gateway.getGroupId() && queriedGroupIds.add(groupId)) {
      pendingQueryCount++;
      var _ =
          callLeader(groupId, List.of(), List.of())
              .exceptionally(_ -> List.of())
              .thenAccept(
                  filters -> {
                    pendingQueryCount--;
                    inherited.addAll(filters);
                    indexExpressions();
                  });
    }
  }

  private boolean isInheriting() {
    return gateway.getMonotonicNanos() - inheritanceEndNanos < 0;
  }

  private CompletableFuture<List<MemberFilter>> callLeader(
      int groupId, List<MemberFilter> declared, List<MemberFilter> withdrawn) {
    Call<List<MemberFilter>> call =
        new Call<>(
            FrameType.EXCHANGE_FILTERS,
            new ExchangeFiltersRequest(consumerGroup, declared, withdrawn),
            MemberFilter::decodeList);
    return gateway.loadMetadata().thenCompose(_ -> gateway.callLeader(groupId, call));
  }

  private void indexExpressions() {
    expressionsByTopic.clear();
    Stream.of(local, added, stored, inherited)
        .flatMap(Set::stream)
        .filter(filter -> !released.contains(filter))
        .forEach(
            filter ->
                expressionsByTopic
                    .computeIfAbsent(filter.topic(), _ -> new HashSet<>())
                    .add(new FilterExpression(filter.type(), filter.text())));
  }
}
