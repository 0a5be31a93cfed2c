package io.pomelo.client.consumer.source;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.growth.DescribeHandoverResponse;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Asks whether a subscription has finished the sealed predecessors of a queue. */
public final class HandoverQuery {
  private HandoverQuery() {}

  /** Returns the state of each predecessor of {@code queue}. Any thread may call this. */
  public static CompletableFuture<List<HandoverState>> readStates(
      ClusterClient cluster, TopicMetadata topic, QueueMetadata queue, String consumerGroup) {
    Map<QueueMetadata, CompletableFuture<HandoverState>> states = new LinkedHashMap<>();
    topic
        .listPredecessors(queue)
        .forEach(predecessor -> states.put(predecessor, new CompletableFuture<>()));
    states.forEach(
        (predecessor, state) -> {
          Call<DescribeHandoverResponse> call =
              createCall(
                  new DescribeHandoverRequest(
                      queue.openedVersion(), consumerGroup, List.of(predecessor.queueId())));
          var unused =
              cluster
                  .<DescribeHandoverResponse>submitOperation(
                      callback ->
                          cluster
                              .getGroupLeader(predecessor.groupId())
                              .sendWithRetries(call, cluster.getRequestTimeout(), callback))
                  .thenAccept(
                      response -> {
                        if (response.handedOverQueueIds().contains(predecessor.queueId())) {
                          listRemotePredecessors(topic, predecessor).stream()
                              .map(states::get)
                              .filter(Objects::nonNull)
                              .forEach(older -> older.complete(HandoverState.COMPLETE));
                        }
                        state.complete(response.queues().get(0));
                      })
                  .exceptionally(
                      failure -> {
                        state.completeExceptionally(failure);
                        return null;
                      });
        });
    return CompletableFuture.allOf(states.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> states.values().stream().map(CompletableFuture::join).toList());
  }

  /**
   * Lists the predecessors of {@code queue} in other groups. Once its handover is complete, its
   * successors must not depend on the answers of those groups.
   */
  static List<QueueMetadata> listRemotePredecessors(TopicMetadata topic, QueueMetadata queue) {
    return topic.listPredecessors(queue).stream()
        .filter(predecessor -> predecessor.groupId() != queue.groupId())
        .toList();
  }

  static Call<DescribeHandoverResponse> createCall(DescribeHandoverRequest request) {
    return new Call<>(FrameType.DESCRIBE_HANDOVER, request, DescribeHandoverResponse::decode);
  }
}
