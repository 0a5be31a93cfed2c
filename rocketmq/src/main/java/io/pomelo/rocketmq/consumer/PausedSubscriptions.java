package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ListPausedRequest;
import io.pomelo.protocol.inspection.ListPausedRequest.PausedSubscription;
import io.pomelo.protocol.inspection.SubscriptionId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps messages from the pulls of paused subscriptions. Pulls are served from a cache that all
 * consumer groups share, so the leader of a queue's broker group sees few of them. A response with
 * messages instead needs a list from that leader which is at most {@link #MAX_AGE_NANOS} old.
 */
final class PausedSubscriptions {
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Under load, a list is thus replaced before any response has to wait for it. */
  private static final long REFRESH_AGE_NANOS = MAX_AGE_NANOS / 2;

  private static final Call<Map<Integer, Set<String>>> LIST_CALL =
      new Call<>(
          FrameType.LIST_PAUSED_SUBSCRIPTIONS,
          new ListPausedRequest("", 0),
          body ->
              ListPausedRequest.decodeResponse(body).stream()
                  .map(PausedSubscription::id)
                  .collect(
                      Collectors.groupingBy(
                          SubscriptionId::topicId,
                          Collectors.mapping(SubscriptionId::consumerGroup, Collectors.toSet()))));

  private final Gateway gateway;
  private final Map<Integer, PausedList> listsByGroupId = new HashMap<>();

  PausedSubscriptions(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Answers from the last list, however old, which saves the reads of a paused subscription. */
  boolean isKnownPaused(Pull pull) {
    PausedList list = listsByGroupId.get(pull.getQueue().getGroupId());
    if (list == null || !list.containsPull(pull)) {
      return false;
    }
    list.refreshIfDue();
    return true;
  }

  /** Returns null if {@code pull} may get messages, or else a future of whether it may. */
  @Nullable CompletableFuture<Boolean> checkResponse(Pull pull) {
    if (!gateway.getMetadata().getShards().isEnabled()) {
      return null;
    }
    PausedList list = listsByGroupId.computeIfAbsent(pull.getQueue().getGroupId(), PausedList::new);
    list.refreshIfDue();
    if (list.getAgeNanos() >= MAX_AGE_NANOS) {
      return list.refresh.thenApply(_ -> !list.containsPull(pull));
    }
    return list.containsPull(pull) ? CompletableFuture.completedFuture(false) : null;
  }

  private final class PausedList {
    private final int groupId;
    private Map<Integer, Set<String>> consumerGroupsByTopicId = Map.of();
    private long requestNanos = gateway.getMonotonicNanos() - MAX_AGE_NANOS;
    private CompletableFuture<Void> refresh = CompletableFuture.allOf();

    PausedList(int groupId) {
      this.groupId = groupId;
    }

    boolean containsPull(Pull pull) {
      return !consumerGroupsByTopicId.isEmpty()
          && consumerGroupsByTopicId
              .getOrDefault(pull.getQueue().topic().topicId(), Set.of())
              .contains(pull.getGroup());
    }

    long getAgeNanos() {
      return gateway.getMonotonicNanos() - requestNanos;
    }

    void refreshIfDue() {
      if (refresh.isDone() && getAgeNanos() >= REFRESH_AGE_NANOS) {
        long nowNanos = gateway.getMonotonicNanos();
        refresh =
            gateway
                .callLeader(groupId, LIST_CALL)
                .thenAccept(
                    paused -> {
                      consumerGroupsByTopicId = paused;
                      requestNanos = nowNanos;
                    });
      }
    }
  }
}
