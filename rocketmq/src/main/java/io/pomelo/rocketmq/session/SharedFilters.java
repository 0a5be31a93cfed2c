package io.pomelo.rocketmq.session;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The filters of all members of one consumer group, including those that have sent this node no
 * heartbeat. The nodes exchange them through the leader of their broker group. While that group is
 * unavailable, a queue that another group owns uses the filters of that group, whose nodes also
 * receive the heartbeats.
 */
final class SharedFilters {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedFilters.class);

  /** A node that was paused or disconnected for longer may have missed a new member. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** Leaves time for a query of a queue's owner before the filters are outdated. */
  private static final long OWNER_QUERY_AGE_NANOS = MAX_AGE_NANOS / 2;

  private static final class OwnerFilters {
    List<MemberFilter> filters = List.of();
    long validUntilNanos;
    boolean isQuerying;

    OwnerFilters(long validUntilNanos) {
      this.validUntilNanos = validUntilNanos;
    }
  }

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
  private final Map<Integer, OwnerFilters> filtersByOwnerId = new HashMap<>();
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
   * Returns all members' filters of the topic of {@code queue}, or throws a retryable error until
   * they are known.
   */
  Set<FilterExpression> getExpressions(LocalQueue queue) {
    TopicMetadata topic = queue.topic();
    int homeGroupId = queue.getHomeGroupId();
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
    List<MemberFilter> ownerFilters =
        queue.getGroupId() != gateway.getGroupId() && isQueryDue(validUntilNanos)
            ? findOwnerFilters(queue.getGroupId())
            : null;
    if ((isOutdated && ownerFilters == null) || pendingQueryCount > 0) {
      throw new RequestException(
          ErrorCode.METADATA_STALE,
          "the node is still loading the filters of consumer group '" + consumerGroup + "'",
          false);
    }
    Set<FilterExpression> expressions = expressionsByTopic.getOrDefault(topic.name(), Set.of());
    if (!isOutdated || ownerFilters == null) {
      return expressions;
    }
    // The stored filters are omitted, since their leases would not end during the outage.
    return Stream.concat(local.stream(), ownerFilters.stream())
        .filter(filter -> filter.topic().equals(topic.name()))
        .map(filter -> new FilterExpression(filter.type(), filter.text()))
        .collect(Collectors.toSet());
  }

  private boolean isQueryDue(long expiryNanos) {
    return expiryNanos - gateway.getMonotonicNanos() <= MAX_AGE_NANOS - OWNER_QUERY_AGE_NANOS;
  }

  /** Returns null until group {@code ownerId} has answered a recent query. */
  private @Nullable List<MemberFilter> findOwnerFilters(int ownerId) {
    long nowNanos = gateway.getMonotonicNanos();
    OwnerFilters owner = filtersByOwnerId.computeIfAbsent(ownerId, _ -> new OwnerFilters(nowNanos));
    if (!owner.isQuerying && isQueryDue(owner.validUntilNanos)) {
      owner.isQuerying = true;
      var _ =
          callLeader(ownerId, List.of(), List.of())
              .exceptionally(this::convertFailure)
              .thenAccept(
                  filters -> {
                    owner.isQuerying = false;
                    if (filters != null) {
                      owner.filters = filters;
                      owner.validUntilNanos = nowNanos + MAX_AGE_NANOS;
                    }
                  });
    }
    return nowNanos - owner.validUntilNanos < 0 ? owner.filters : null;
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
