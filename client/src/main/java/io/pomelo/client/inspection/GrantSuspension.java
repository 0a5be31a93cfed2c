package io.pomelo.client.inspection;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SuspendGrantsRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Runs a change of progress while no member owns a queue of the subscription. A member keeps a key
 * serial only within one queue, so a sealed queue must not be moved back during a handler call in
 * one of its successors. Broker groups below format version 3 are not suspended.
 */
final class GrantSuspension {
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(50);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);

  private final LeaderRequests requests;
  private final SubscriptionId subscription;
  private final long operationId;
  private final long releaseDeadlineNanos;
  private final Set<Integer> unreleasedGroupIds = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> release = new CompletableFuture<>();

  private GrantSuspension(
      LeaderRequests requests, SubscriptionId subscription, ClientRuntime runtime) {
    this.requests = requests;
    this.subscription = subscription;
    operationId = runtime.getRandom().nextLong(1, Long.MAX_VALUE);
    releaseDeadlineNanos = runtime.getClock().getMonotonicNanos() + RELEASE_TIMEOUT.toNanos();
  }

  /**
   * Fails with SUBSCRIPTION_CONFLICT, and does not run {@code change}, if a queue is not released.
   */
  static CompletableFuture<Void> runSuspended(
      LeaderRequests requests,
      String consumerGroup,
      TopicMetadata topic,
      Supplier<CompletableFuture<Void>> change) {
    SubscriptionId subscription = new SubscriptionId(consumerGroup, topic.topicId());
    return requests
        .supplyAfter(Duration.ZERO, runtime -> new GrantSuspension(requests, subscription, runtime))
        .thenCompose(suspension -> suspension.runChange(topic.listGroupIds(), change));
  }

  private CompletableFuture<Void> runChange(
      List<Integer> groupIds, Supplier<CompletableFuture<Void>> change) {
    unreleasedGroupIds.addAll(groupIds);
    CompletableFuture<Void> result = release.thenCompose(released -> change.get());
    // Each group has its own loop, so that an election in one lets no lease expire in another.
    CompletableFuture<Void> suspensions =
        CompletableFuture.allOf(
            groupIds.stream()
                .map(groupId -> suspendUntil(groupId, result))
                .toArray(CompletableFuture<?>[]::new));
    return suspensions
        .handle((ended, failure) -> true)
        .thenCompose(ended -> result)
        .thenCompose(
            changed ->
                LeaderRequests.addAdvice(
                    suspensions,
                    "the progress was changed, but consumers may have run meanwhile, so repeat the command"));
  }

  private CompletableFuture<?> suspendUntil(int groupId, CompletableFuture<Void> end) {
    return AsyncLoop.repeatStep(() -> renewSuspension(groupId).thenApply(renewed -> !end.isDone()))
        // After a failure, the suspension ends with its lease.
        .thenCompose(
            ended ->
                sendRequest(groupId, /* isSuspended= */ false).handle((count, failure) -> true))
        .exceptionallyCompose(
            failure -> {
              if (LeaderRequests.hasErrorCode(failure, ErrorCode.UNSUPPORTED_REQUEST)) {
                markReleased(groupId);
                return CompletableFuture.completedFuture(true);
              }
              release.completeExceptionally(failure);
              return CompletableFuture.failedFuture(failure);
            });
  }

  private CompletableFuture<Void> renewSuspension(int groupId) {
    return sendRequest(groupId, /* isSuspended= */ true)
        .thenCompose(
            ownedCount -> {
              if (ownedCount == 0) {
                markReleased(groupId);
              } else if (!unreleasedGroupIds.contains(groupId)) {
                throw new PomeloException(
                    ErrorCode.TIMEOUT,
                    "the suspension of the consumers expired in broker group " + groupId);
              }
              return requests
                  .supplyAfter(RENEWAL_INTERVAL, runtime -> runtime.getClock().getMonotonicNanos())
                  .thenAccept(
                      nowNanos -> {
                        if (ownedCount > 0 && nowNanos - releaseDeadlineNanos >= 0) {
                          release.completeExceptionally(
                              newUnreleasedException(groupId, ownedCount));
                        }
                      });
            });
  }

  private void markReleased(int groupId) {
    if (unreleasedGroupIds.remove(groupId) && unreleasedGroupIds.isEmpty()) {
      release.complete(null);
    }
  }

  private CompletableFuture<Integer> sendRequest(int groupId, boolean isSuspended) {
    return requests.sendRequest(
        groupId,
        new Call<>(
            FrameType.SUSPEND_GRANTS,
            new SuspendGrantsRequest(subscription, operationId, isSuspended),
            Wire::readVarInt));
  }

  private PomeloException newUnreleasedException(int groupId, int ownedCount) {
    return new PomeloException(
        ErrorCode.SUBSCRIPTION_CONFLICT,
        "consumer group '%s' has not released %d queues of broker group %d within %d s, so its progress is unchanged; stop its consumers, or end the handler calls that 'pomelo consumer-group describe' lists with 'pomelo dead-letter add'"
            .formatted(
                subscription.consumerGroup(), ownedCount, groupId, RELEASE_TIMEOUT.toSeconds()));
  }
}
