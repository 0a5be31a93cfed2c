package io.pomelo.client.admin;

import io.pomelo.client.GrowthAdmin;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.ControllerRequests;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.RebalancePlan;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.RebalanceRequest;
import io.pomelo.protocol.metadata.SetGroupStatusRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.concurrent.CompletableFuture;

/** Sends the growth operations to the controller. */
final class ClusterGrowthAdmin implements GrowthAdmin {
  private final ClusterClient cluster;
  private final ControllerRequests requests;

  ClusterGrowthAdmin(ClusterClient cluster) {
    this.cluster = cluster;
    requests = new ControllerRequests(cluster);
  }

  @Override
  public TopicMetadata raiseQueueCount(String topic, int queueCount) {
    return ClientFuture.runBlocking(
        cluster.getRuntime(), () -> raiseQueueCountAsync(topic, queueCount));
  }

  @Override
  public CompletableFuture<TopicMetadata> raiseQueueCountAsync(String topic, int queueCount) {
    return requests
        .changeMetadata(
            FrameType.RAISE_QUEUE_COUNT,
            operationId -> new RaiseQueueCountRequest(operationId, topic, queueCount))
        .thenApply(metadata -> metadata.getTopic(topic));
  }

  @Override
  public ClusterMetadata startRebalance() {
    return ClientFuture.runBlocking(cluster.getRuntime(), this::startRebalanceAsync);
  }

  @Override
  public CompletableFuture<ClusterMetadata> startRebalanceAsync() {
    return requests.changeMetadata(FrameType.REBALANCE, RebalanceRequest::new);
  }

  @Override
  public ClusterMetadata setGroupStatus(int groupId, GroupStatus status) {
    return ClientFuture.runBlocking(
        cluster.getRuntime(), () -> setGroupStatusAsync(groupId, status));
  }

  @Override
  public CompletableFuture<ClusterMetadata> setGroupStatusAsync(int groupId, GroupStatus status) {
    return requests.changeMetadata(
        FrameType.SET_GROUP_STATUS,
        operationId -> new SetGroupStatusRequest(operationId, groupId, status));
  }

  @Override
  public GrowthStatus describeGrowth() {
    return ClientFuture.runBlocking(cluster.getRuntime(), this::describeGrowthAsync);
  }

  @Override
  public CompletableFuture<GrowthStatus> describeGrowthAsync() {
    return cluster.submitOperation(
        callback ->
            requests.sendRequest(
                new Call<>(FrameType.DESCRIBE_GROWTH, Encodable.EMPTY, GrowthStatus::decode),
                callback));
  }

  @Override
  public RebalancePlan planRebalance() {
    return ClientFuture.runBlocking(cluster.getRuntime(), this::planRebalanceAsync);
  }

  @Override
  public CompletableFuture<RebalancePlan> planRebalanceAsync() {
    return cluster.submitOperation(
        callback ->
            requests.sendRequest(
                new Call<>(FrameType.PLAN_REBALANCE, Encodable.EMPTY, RebalancePlan::decode),
                callback));
  }
}
