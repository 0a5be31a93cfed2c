package io.pomelo.connector.cluster;

import io.pomelo.client.admin.ClusterAdminClient;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.cluster.MetadataCache;
import io.pomelo.client.consumer.retry.FailureTopics;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.GetOffsetsRequest;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The adapter's access to the cluster, as one node of one broker group. The native client behind it
 * finds leaders and retries, so a node forwards requests whether or not it leads. Used on the event
 * loop.
 */
public final class Gateway {
  private static final Duration METADATA_REFRESH_INTERVAL = Duration.ofSeconds(1);

  private final ClusterClient cluster;
  private final MetadataCache metadataCache;
  private final int nodeId;
  private final int groupId;
  private final HostAddress storeHost;
  private final PeriodicTask metadataRefresh;
  private final Map<String, LocalTopic> topicsByName = new HashMap<>();
  private final MedianWallClock clock;
  private final ClockPoller clockPoller;
  private final TopicNamespaces namespaces = new TopicNamespaces(this);
  private final OffsetBases offsetBases = new OffsetBases(this);
  private long topicsVersion;

  /** {@code storeHost} is the address of this node's RocketMQ port. */
  public Gateway(
      ClusterClient cluster,
      int nodeId,
      int groupId,
      HostAddress storeHost,
      BooleanSupplier hasClients) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    this.groupId = groupId;
    this.storeHost = storeHost;
    metadataCache = cluster.getMetadataCache();
    clock = new MedianWallClock(cluster.getRuntime().getClock());
    clockPoller = new ClockPoller(this, clock);
    metadataRefresh =
        new PeriodicTask(
            cluster.getRuntime(),
            METADATA_REFRESH_INTERVAL,
            () -> {
              cluster.getMetadataCache().requestRefresh();
              clockPoller.startPoll();
              boolean isInUse = hasClients.getAsBoolean();
              // Otherwise the queues of deleted topics would stay until the next request.
              if (!isInUse || topicsVersion != metadataCache.getMetadata().getVersion()) {
                topicsByName.clear();
              }
              return isInUse;
            });
  }

  /**
   * Refreshes the metadata and the peers' clocks every second, for as long as clients are
   * connected.
   */
  public void startMetadataRefresh() {
    metadataRefresh.ensureScheduled();
    var _ = clockPoller.awaitFirstPoll();
  }

  public ClusterClient getCluster() {
    return cluster;
  }

  public ClientRuntime getRuntime() {
    return cluster.getRuntime();
  }

  public TopicNamespaces getNamespaces() {
    return namespaces;
  }

  public OffsetBases getOffsetBases() {
    return offsetBases;
  }

  public int getNodeId() {
    return nodeId;
  }

  public int getGroupId() {
    return groupId;
  }

  public HostAddress getStoreHost() {
    return storeHost;
  }

  /** Returns the time of this broker group, which one wrong clock does not affect. */
  public long getWallTimeMs() {
    return clock.getWallTimeMs();
  }

  /** Completes, in call order, once {@link #getWallTimeMs} includes the peers' clocks. */
  public CompletableFuture<Void> awaitPeerClocks() {
    return clockPoller.awaitFirstPoll();
  }

  public long getMonotonicNanos() {
    return getRuntime().getClock().getMonotonicNanos();
  }

  public CompletableFuture<Boolean> waitFor(Duration delay) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    getRuntime().schedule(delay, () -> end.complete(true));
    return end;
  }

  /** Returns the id of the record at {@code position} in this group's log. */
  public MessageId getMessageId(long position) {
    return getMessageId(groupId, position);
  }

  public MessageId getMessageId(int recordGroupId, long position) {
    return new MessageId(metadataCache.getMetadata().getClusterId(), recordGroupId, position);
  }

  public CompletableFuture<ClusterMetadata> loadMetadata() {
    return startOperation(callback -> metadataCache.loadAny(cluster.getRequestTimeout(), callback));
  }

  public CompletableFuture<ClusterMetadata> loadLatestMetadata() {
    return startOperation(
        callback -> metadataCache.loadLatest(cluster.getRequestTimeout(), callback));
  }

  /**
   * Returns metadata that has the topic if it exists. The futures of one topic complete in call
   * order.
   */
  public CompletableFuture<ClusterMetadata> loadMetadataWithTopic(String name) {
    ClusterMetadata cached = metadataCache.getMetadata();
    return cached.findTopic(name) != null
        ? CompletableFuture.completedFuture(cached)
        : startOperation(
            callback ->
                metadataCache.loadTopics(List.of(name), cluster.getRequestTimeout(), callback));
  }

  /** Returns the topic's queues in this group, by number, or fails with TOPIC_NOT_FOUND. */
  public CompletableFuture<List<LocalQueue>> loadQueues(String topic) {
    return loadMetadataWithTopic(topic).thenApply(_ -> getTopic(topic).getQueues());
  }

  /**
   * Applies {@code operation} to the queue with {@code number} and to its {@linkplain OffsetBases
   * base}, or returns {@code resultIfRemoved}. The leader may have removed a sealed queue that this
   * node's metadata still lists.
   */
  public <T> CompletableFuture<T> applyToQueue(
      String topic,
      long number,
      BiFunction<LocalQueue, Long, CompletableFuture<T>> operation,
      T resultIfRemoved) {
    return loadMetadataWithTopic(topic)
        .thenCompose(
            _ -> {
              LocalQueue queue = getTopic(topic).findQueue(number);
              return queue == null
                  ? CompletableFuture.completedFuture(resultIfRemoved)
                  : offsetBases
                      .loadBase(queue)
                      .thenCompose(base -> operation.apply(queue, base))
                      .exceptionallyCompose(
                          failure ->
                              queue.metadata().isSealed()
                                      && Failures.unwrapFailure(failure)
                                          instanceof PomeloException e
                                      && e.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND
                                  ? CompletableFuture.completedFuture(resultIfRemoved)
                                  : CompletableFuture.failedFuture(failure));
            });
  }

  /** Returns a topic of the cached metadata, or throws TOPIC_NOT_FOUND. */
  public LocalTopic getTopic(String name) {
    ClusterMetadata metadata = metadataCache.getMetadata();
    if (topicsVersion != metadata.getVersion()) {
      topicsVersion = metadata.getVersion();
      topicsByName.clear();
    }
    return topicsByName.computeIfAbsent(
        name, _ -> new LocalTopic(metadata.getTopic(name), groupId));
  }

  /** Creates a topic with {@code queuesPerGroup} queues in each broker group, unless it exists. */
  public CompletableFuture<Boolean> createMissingTopic(String name, int queuesPerGroup) {
    return loadMetadataWithTopic(name)
        .thenCompose(
            metadata ->
                FailureTopics.createMissingTopic(
                    cluster,
                    name,
                    Math.clamp(
                        queuesPerGroup
                            * metadata.getGroups().stream()
                                .filter(group -> group.hashRange() != null)
                                .count(),
                        1,
                        Integer.MAX_VALUE)));
  }

  /** Asks the controller only if {@code changes} differ from the cached attributes. */
  public CompletableFuture<Void> storeAttributes(String topic, Map<String, String> changes) {
    Map<String, String> values = metadataCache.getMetadata().getAttributes().getValues(topic);
    return changes.entrySet().stream()
            .allMatch(change -> values.getOrDefault(change.getKey(), "").equals(change.getValue()))
        ? CompletableFuture.allOf()
        : new ClusterAdminClient(cluster).changeTopicAttributesAsync(topic, changes);
  }

  /** Repeats an idempotent call until this group's leader answers or the request timeout ends. */
  public <T> CompletableFuture<T> callLeader(Call<T> call) {
    return callLeader(groupId, call);
  }

  public <T> CompletableFuture<T> callLeader(int targetGroupId, Call<T> call) {
    return startOperation(
        callback ->
            cluster
                .getGroupLeader(targetGroupId)
                .sendWithRetries(call, cluster.getRequestTimeout(), callback));
  }

  /** Sends a call once, to this node's own replica. */
  public <T> CompletableFuture<T> callLocalReplica(Call<T> call) {
    return callNode(nodeId, call, cluster.getRequestTimeout());
  }

  public <T> CompletableFuture<T> callNode(int targetNodeId, Call<T> call, Duration timeout) {
    return startOperation(
        callback -> cluster.getConnections().sendRequest(targetNodeId, call, timeout, callback));
  }

  public CompletableFuture<QueueDescription> readOffsets(LocalQueue queue) {
    return readOffsets(queue, "").thenApply(GetOffsetsResponse::offsets);
  }

  /** Returns the offsets of the queue and of a group in it, as a majority confirms them now. */
  public CompletableFuture<GetOffsetsResponse> readOffsets(LocalQueue queue, String consumerGroup) {
    int queueGroupId = queue.metadata().groupId();
    return callLeader(
            queueGroupId,
            new Call<>(
                FrameType.GET_OFFSETS,
                new GetOffsetsRequest(
                    consumerGroup, queue.metadata().openedVersion(), queue.getQueueId()),
                GetOffsetsResponse::decode))
        .thenApply(
            response -> {
              if (queueGroupId == groupId) {
                offsetBases.recordResponse(queue, response);
              }
              return response;
            });
  }

  private static <T> CompletableFuture<T> startOperation(Consumer<Callback<T>> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    operation.accept(Callback.of(future::complete, future::completeExceptionally));
    return future;
  }
}
