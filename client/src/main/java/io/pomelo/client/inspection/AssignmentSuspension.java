package io.pomelo.client.inspection;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SuspendAssignmentsRequest;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Runs a change of progress while no member owns a successor of the changed queues. A member keeps
 * a key serial only within one queue, so a sealed queue must not be moved back during a handler
 * call in one of its successors.
 *
 * <p>A suspension stops all keys, so an attempt ends at its drain timeout. The next one, with a
 * longer timeout, begins only after the calls that outlasted it have returned.
 */
final class AssignmentSuspension {
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(50);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);

  /** Leaves time to deliver a timer within 5 s. */
  private static final Duration INITIAL_DRAIN_TIMEOUT = Duration.ofSeconds(2);

  /** What the attempts of one change share. */
  private record Operation(
      SubscriptionId subscription,
      long operationId,
      List<Integer> groupIds,
      long minOpenedVersion,
      long startNanos) {}

  private final LeaderRequests requests;
  private final Operation operation;
  private final long drainDeadlineNanos;
  private final Set<Integer> unreleasedGroupIds = ConcurrentHashMap.newKeySet();

  /** Completes with false at the drain timeout. */
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();

  private AssignmentSuspension(LeaderRequests requests, Operation operation, long nowNanos) {
    this.requests = requests;
    this.operation = operation;
    long elapsedNanos = nowNanos - operation.startNanos();
    drainDeadlineNanos = nowNanos + INITIAL_DRAIN_TIMEOUT.toNanos() + elapsedNanos;
  }

  /**
   * Fails with SUBSCRIPTION_CONFLICT, and does not run {@code change}, if a queue that was opened
   * after one of {@code sealedQueues} is not released.
   */
  static CompletableFuture<Void> runSuspended(
      LeaderRequests requests,
      String consumerGroup,
      TopicMetadata topic,
      List<QueueMetadata> sealedQueues,
      Supplier<CompletableFuture<Void>> change) {
    long minOpenedVersion =
        sealedQueues.stream().mapToLong(QueueMetadata::openedVersion).min().orElseThrow() + 1;
    return requests
        .supplyAfter(
            Duration.ZERO,
            runtime ->
                new Operation(
                    new SubscriptionId(consumerGroup, topic.topicId()),
                    runtime.getRandom().nextLong(1, Long.MAX_VALUE),
                    topic.listGroupIds(),
                    minOpenedVersion,
                    getMonotonicNanos(runtime)))
        .thenCompose(
            operation ->
                AsyncLoop.repeatStep(
                    () ->
                        requests
                            .supplyAfter(Duration.ZERO, AssignmentSuspension::getMonotonicNanos)
                            .thenCompose(
                                nowNanos ->
                                    new AssignmentSuspension(requests, operation, nowNanos)
                                        .runAttempt(change))));
  }

  /** Returns whether another attempt is needed. */
  private CompletableFuture<Boolean> runAttempt(Supplier<CompletableFuture<Void>> change) {
    List<Integer> groupIds = operation.groupIds();
    unreleasedGroupIds.addAll(groupIds);
    CompletableFuture<Boolean> result =
        release.thenCompose(
            isReleased ->
                isReleased
                    ? change.get().thenApply(changed -> true)
                    : CompletableFuture.completedFuture(false));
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
            isChanged ->
                isChanged
                    ? LeaderRequests.addAdvice(
                            suspensions,
                            "the progress was changed, but consumers may have run meanwhile, so repeat the command")
                        .thenApply(ended -> false)
                    : suspensions
                        .thenCompose(
                            ended -> LeaderRequests.runForEach(groupIds, this::awaitRelease))
                        .thenApply(released -> true));
  }

  /** A revocation outlasts the suspension, and its queue serves its other keys meanwhile. */
  private CompletableFuture<Void> awaitRelease(int groupId) {
    return AsyncLoop.repeatStep(
        () ->
            sendRequest(groupId, /* isSuspended= */ false)
                .thenCombine(
                    requests.supplyAfter(RENEWAL_INTERVAL, AssignmentSuspension::getMonotonicNanos),
                    (revokedCount, nowNanos) -> {
                      if (revokedCount > 0
                          && nowNanos - operation.startNanos() >= RELEASE_TIMEOUT.toNanos()) {
                        throw newUnreleasedException(groupId, revokedCount);
                      }
                      return revokedCount > 0;
                    }));
  }

  private CompletableFuture<?> suspendUntil(int groupId, CompletableFuture<?> end) {
    return AsyncLoop.repeatStep(() -> renewSuspension(groupId).thenApply(renewed -> !end.isDone()))
        // After a failure, the suspension ends with its lease.
        .thenCompose(
            ended ->
                sendRequest(groupId, /* isSuspended= */ false).handle((count, failure) -> true))
        .exceptionallyCompose(
            failure -> {
              release.completeExceptionally(failure);
              return CompletableFuture.failedFuture(failure);
            });
  }

  private CompletableFuture<Void> renewSuspension(int groupId) {
    return sendRequest(groupId, /* isSuspended= */ true)
        .thenCompose(
            revokedCount -> {
              if (revokedCount == 0) {
                markReleased(groupId);
              } else if (!unreleasedGroupIds.contains(groupId)) {
                throw new PomeloException(
                    ErrorCode.TIMEOUT,
                    "the suspension of the consumers expired in broker group " + groupId);
              }
              return requests
                  .supplyAfter(RENEWAL_INTERVAL, AssignmentSuspension::getMonotonicNanos)
                  .thenAccept(
                      nowNanos -> {
                        if (revokedCount > 0 && nowNanos - drainDeadlineNanos >= 0) {
                          release.complete(false);
                        }
                      });
            });
  }

  private void markReleased(int groupId) {
    if (unreleasedGroupIds.remove(groupId) && unreleasedGroupIds.isEmpty()) {
      release.complete(true);
    }
  }

  private CompletableFuture<Integer> sendRequest(int groupId, boolean isSuspended) {
    return requests.sendRequest(
        groupId,
        createCall(
            new SuspendAssignmentsRequest(
                operation.subscription(),
                operation.operationId(),
                isSuspended,
                operation.minOpenedVersion())));
  }

  /** The result is the number of awaited queues that are revoked but not yet released. */
  private static Call<Integer> createCall(SuspendAssignmentsRequest request) {
    return new Call<>(
        FrameType.SUSPEND_ASSIGNMENTS,
        request,
        response -> {
          Wire.readVarInt(response);
          return Wire.readVarInt(response);
        });
  }

  private static long getMonotonicNanos(ClientRuntime runtime) {
    return runtime.getClock().getMonotonicNanos();
  }

  private PomeloException newUnreleasedException(int groupId, int revokedCount) {
    return new PomeloException(
        ErrorCode.SUBSCRIPTION_CONFLICT,
        "consumer group '%s' has not released %d queues of broker group %d within %d s, so its progress is unchanged; stop its consumers, or end the handler calls that 'pomelo consumer-group describe' lists with 'pomelo dead-letter add'"
            .formatted(
                operation.subscription().consumerGroup(),
                revokedCount,
                groupId,
                RELEASE_TIMEOUT.toSeconds()));
  }
}
