package io.pomelo.client.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.growth.DescribeHandoverResponse;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks whether a subscription has finished the sealed predecessors of a queue. */
public final class HandoverQuery {
  private HandoverQuery() {}

  /**
   * Returns whether {@code consumerGroup} has committed every message that precedes those of {@code
   * queue}, and no transaction can add another. Any thread may call this.
   */
  public static CompletableFuture<Boolean> isComplete(
      ClusterClient cluster, TopicMetadata topic, QueueMetadata queue, String consumerGroup) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
    for (QueueMetadata predecessor : topic.listPredecessors(queue)) {
      Call<DescribeHandoverResponse> call =
          createCall(
              new DescribeHandoverRequest(
                  queue.openedVersion(), consumerGroup, List.of(predecessor.queueId())));
      result =
          result.thenCombine(
              cluster.<DescribeHandoverResponse>submitOperation(
                  callback ->
                      cluster
                          .getGroupLeader(predecessor.groupId())
                          .sendWithRetries(call, cluster.getRequestTimeout(), callback)),
              (isComplete, response) -> isComplete && response.queues().get(0).isComplete());
    }
    return result;
  }

  static Call<DescribeHandoverResponse> createCall(DescribeHandoverRequest request) {
    return new Call<>(FrameType.DESCRIBE_HANDOVER, request, DescribeHandoverResponse::decode);
  }
}
