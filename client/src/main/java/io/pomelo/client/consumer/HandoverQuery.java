package io.pomelo.client.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.growth.DescribeHandoverResponse;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks whether a subscription has finished the sealed predecessors of a queue. */
public final class HandoverQuery {
  private HandoverQuery() {}

  /** Returns the state of each predecessor of {@code queue}. Any thread may call this. */
  public static CompletableFuture<List<HandoverState>> readStates(
      ClusterClient cluster, TopicMetadata topic, QueueMetadata queue, String consumerGroup) {
    List<CompletableFuture<DescribeHandoverResponse>> responses = new ArrayList<>();
    for (QueueMetadata predecessor : topic.listPredecessors(queue)) {
      Call<DescribeHandoverResponse> call =
          createCall(
              new DescribeHandoverRequest(
                  queue.openedVersion(), consumerGroup, List.of(predecessor.queueId())));
      responses.add(
          cluster.<DescribeHandoverResponse>submitOperation(
              callback ->
                  cluster
                      .getGroupLeader(predecessor.groupId())
                      .sendWithRetries(call, cluster.getRequestTimeout(), callback)));
    }
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done ->
                responses.stream().map(response -> response.getNow(null).queues().get(0)).toList());
  }

  static Call<DescribeHandoverResponse> createCall(DescribeHandoverRequest request) {
    return new Call<>(FrameType.DESCRIBE_HANDOVER, request, DescribeHandoverResponse::decode);
  }
}
