package io.pomelo.client.admin;

import io.pomelo.client.GrowthAdmin;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.ControllerRequests;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.RebalancePlan;
import io.pomelo.protocol.metadata.AnnouncedQueues;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.RebalanceRequest;
import io.pomelo.protocol.metadata.SetGroupStatusRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Sends the growth operations to the controller. */
final class ClusterGrowthAdmin implements GrowthAdmin {
  /** A new leader of the controller, or a higher count, restarts the delay of a split. */
  private static final int MAX_SPLIT_DELAYS = 3;

  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(1);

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
    return requestSplit(topic, queueCount, getMonotonicNanos())
        .thenApply(metadata -> metadata.getTopic(topic));
  }

  /** Repeats the request beyond its timeout while the controller has announced the split. */
  private CompletableFuture<ClusterMetadata> requestSplit(
      String topic, int queueCount, long startNanos) {
    return requests
        .changeMetadata(
            FrameType.RAISE_QUEUE_COUNT,
            operationId -> new RaiseQueueCountRequest(operationId, topic, queueCount))
        .exceptionallyCompose(
            failure ->
                checkSplitDelay(topic, failure, startNanos)
                    .thenCompose(
                        isDelayed ->
                            isDelayed
                                ? requestSplit(topic, queueCount, startNanos)
                                : CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<Boolean> checkSplitDelay(
      String topic, Throwable failure, long startNanos) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (!(cause instanceof RequestException e && e.isRetryable())) {
      return CompletableFuture.completedFuture(false);
    }
    return CompletableFuture.allOf()
        .thenCompose(unused -> loadLatestMetadata())
        .exceptionally(unused -> cluster.getMetadataCache().getMetadata())
        .thenApply(
            metadata ->
                AnnouncedQueues.isSplitPending(metadata, topic)
                    && getMonotonicNanos() - startNanos
                        < MAX_SPLIT_DELAYS * AnnouncedQueues.getSplitDelay(metadata).toNanos());
  }

  private CompletableFuture<ClusterMetadata> loadLatestMetadata() {
    return cluster.submitOperation(
        callback -> cluster.getMetadataCache().loadLatest(METADATA_TIMEOUT, callback));
  }

  private long getMonotonicNanos() {
    return cluster.getRuntime().getClock().getMonotonicNanos();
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
