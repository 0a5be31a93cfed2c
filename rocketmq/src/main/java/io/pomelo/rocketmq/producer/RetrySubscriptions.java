package io.pomelo.rocketmq.producer;

import io.pomelo.client.cluster.Call;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.RetryTopicWait;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.CommitOffsetsResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Subscribes a group to its retry topic before a retry is stored there. A consumer itself does so
 * only at a later rebalance, and without a subscription a retry is no backlog and can expire.
 */
final class RetrySubscriptions {
  private static final int MAX_TOPIC_COUNT = 4096;

  private final Gateway gateway;

  /** The retry topics whose subscription exists or is being checked. */
  private final Set<Integer> checkedTopicIds = new HashSet<>();

  RetrySubscriptions(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Never fails or waits long: an outage of the controller must not stop retries. */
  CompletableFuture<Boolean> ensureSubscribed(String group) {
    String name = TopicNames.getRetryTopic(group);
    return RetryTopicWait.limitWait(
        gateway,
        gateway
            .loadMetadataWithTopic(name)
            .thenCompose(metadata -> checkTopic(group, metadata.getTopic(name))),
        () -> false);
  }

  private CompletableFuture<Boolean> checkTopic(String group, TopicMetadata topic) {
    if (checkedTopicIds.size() >= MAX_TOPIC_COUNT) {
      checkedTopicIds.clear();
    }
    if (!checkedTopicIds.add(topic.topicId())) {
      return CompletableFuture.completedFuture(true);
    }
    List<QueueMetadata> queues = topic.listQueues();
    LocalQueue queue =
        new LocalQueue(
            topic,
            queues.stream()
                .filter(candidate -> candidate.groupId() == gateway.getGroupId())
                .findFirst()
                .orElse(queues.getFirst()));
    return gateway
        .readOffsets(queue, group)
        .thenCompose(
            state ->
                state.subscribedAtMs() != 0
                    ? CompletableFuture.completedFuture(true)
                    // The leader may ignore the commit, so the next retry checks again.
                    : commitOffset(group, queue, state.offsets().startOffset())
                        .thenApply(_ -> false))
        .whenComplete(
            (isSubscribed, failure) -> {
              if (failure != null || !isSubscribed) {
                checkedTopicIds.remove(topic.topicId());
              }
            });
  }

  /** The commit creates the subscription, and passes no retained message. */
  private CompletableFuture<CommitOffsetsResponse> commitOffset(
      String group, LocalQueue queue, long startOffset) {
    OffsetCommit commit =
        new OffsetCommit(
            queue.getQueueId(),
            CommitOffsetsRequest.NO_HOLDER,
            startOffset,
            /* allowsRewind= */ false,
            /* confirmsReset= */ false);
    return gateway.callLeader(
        queue.getGroupId(),
        new Call<>(
            FrameType.COMMIT_OFFSETS,
            new CommitOffsetsRequest(group, queue.metadata().openedVersion(), List.of(commit)),
            CommitOffsetsResponse::decode));
  }
}
