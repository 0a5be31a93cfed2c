package io.pomelo.client.inspection;

import io.pomelo.client.cluster.Call;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ListPausedRequest;
import io.pomelo.protocol.inspection.ListPausedRequest.PausedSubscription;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.PauseSubscriptionsRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Pauses, resumes and lists subscriptions. */
final class SubscriptionPauses {
  private static final Duration RELEASE_POLL_INTERVAL = Duration.ofMillis(100);

  /** Outlasts the lease of a member that does not answer. */
  private static final int MAX_RELEASE_POLLS = 100;

  private final LeaderRequests requests;

  SubscriptionPauses(LeaderRequests requests) {
    this.requests = requests;
  }

  /**
   * Completes once every broker group has applied the change, and has its paused queues back.
   *
   * @param topicName empty for all topics
   */
  CompletableFuture<Void> setPaused(String consumerGroup, String topicName, boolean isPaused) {
    return requests
        .getController()
        .changeMetadata(
            FrameType.PAUSE_SUBSCRIPTIONS,
            operationId ->
                new PauseSubscriptionsRequest(operationId, consumerGroup, topicName, isPaused))
        .thenCompose(
            metadata -> {
              ListPausedRequest list = new ListPausedRequest(consumerGroup, metadata.getVersion());
              return LeaderRequests.addAdvice(
                  LeaderRequests.runForEach(
                      metadata.getGroups().stream().map(GroupMetadata::groupId).toList(),
                      groupId -> awaitReleases(groupId, list, isPaused ? MAX_RELEASE_POLLS : 0)),
                  "the controller has stored the change, so it takes effect without a repetition");
            });
  }

  /** Every broker group has the whole table, so each of {@code groupIds} could answer alone. */
  CompletableFuture<Set<SubscriptionId>> listPausedIds(
      ClusterMetadata metadata, List<Integer> groupIds, String consumerGroup) {
    Call<List<PausedSubscription>> call = createCall(new ListPausedRequest(consumerGroup, 0));
    return LeaderRequests.flatMapEach(
            metadata.getShards().isEnabled() ? groupIds : List.<Integer>of(),
            groupId -> requests.sendRead(groupId, call, List.of()))
        .thenApply(
            paused -> paused.stream().map(PausedSubscription::id).collect(Collectors.toSet()));
  }

  /** With a {@code remainingPollCount} of 0, it only waits for the metadata version. */
  private CompletableFuture<Void> awaitReleases(
      int groupId, ListPausedRequest list, int remainingPollCount) {
    return requests
        .sendRequest(groupId, createCall(list))
        .thenCompose(
            paused -> {
              if (remainingPollCount == 0
                  || paused.stream().noneMatch(PausedSubscription::hasOwners)) {
                return CompletableFuture.completedFuture(null);
              }
              if (remainingPollCount == 1) {
                throw new PomeloException(
                    ErrorCode.TIMEOUT,
                    "a member of consumer group '%s' has not released its queues in broker group %d"
                        .formatted(list.consumerGroup(), groupId));
              }
              return requests
                  .supplyAfter(RELEASE_POLL_INTERVAL, runtime -> true)
                  .thenCompose(elapsed -> awaitReleases(groupId, list, remainingPollCount - 1));
            });
  }

  private static Call<List<PausedSubscription>> createCall(ListPausedRequest list) {
    return new Call<>(FrameType.LIST_PAUSED_SUBSCRIPTIONS, list, ListPausedRequest::decodeResponse);
  }
}
