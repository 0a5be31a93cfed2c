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
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.consumer.GetOffsetsRequest;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
  private final QueueNames queues;
  private final OwnerRequests owners = new OwnerRequests(this);
  private final Map<Integer, HostAddress> storeHostsByGroupId = new HashMap<>();
  private final MedianWallClock clock;
  private final ClockPoller clockPoller;
  private final TopicNamespaces namespaces = new TopicNamespaces(this);
  private final OffsetBases offsetBases = new OffsetBases(this);

  /** The refresh at the first connection after {@link #metadataRefresh} has stopped. */
  private CompletableFuture<Void> firstRefresh = CompletableFuture.allOf();

  private boolean isIdle = true;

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
    queues = new QueueNames(metadataCache, groupId, cluster.getRuntime().getClock());
    clock = new MedianWallClock(cluster.getRuntime().getClock());
    cluster.setClock(clock);
    clockPoller = new ClockPoller(this, clock);
    metadataRefresh =
        new PeriodicTask(
            cluster.getRuntime(),
            METADATA_REFRESH_INTERVAL,
            () -> {
              cluster.getMetadataCache().requestRefresh();
              clockPoller.startPoll();
              boolean isInUse = hasClients.getAsBoolean();
              isIdle = !isInUse;
              // Otherwise the queues of deleted topics would stay until the next request.
              if (isInUse) {
                queues.discardOutdatedEntries();
              } else {
                queues.discardEntries();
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
    if (isIdle) {
      isIdle = false;
      firstRefresh = refreshMetadata();
    }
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

  public QueueNames getQueues() {
    return queues;
  }

  public OwnerRequests getOwners() {
    return owners;
  }

  /** Returns the cached metadata. */
  public ClusterMetadata getMetadata() {
    return metadataCache.getMetadata();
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

  /**
   * Returns a node that can look up the records of a group, as {@link BrokerDirectory} last found
   * it.
   */
  public HostAddress getStoreHost(int storeGroupId) {
    return storeGroupId == groupId
        ? storeHost
        : storeHostsByGroupId.getOrDefault(storeGroupId, HostAddress.UNKNOWN);
  }

  void setStoreHost(int storeGroupId, HostAddress host) {
    storeHostsByGroupId.put(storeGroupId, host);
  }

  /** Returns the node from which to read the queues of a group: this one, or else its leader. */
  public int selectReplicaNode(int ownerGroupId) {
    return ownerGroupId == groupId ? nodeId : selectLeaderNode(ownerGroupId);
  }

  /** Returns another node while the leader is unknown, and this one for a removed group. */
  int selectLeaderNode(int ownerGroupId) {
    List<NodeMetadata> nodes = getMetadata().listGroupNodes(ownerGroupId);
    if (nodes.isEmpty()) {
      return nodeId;
    }
    int leaderId = cluster.getGroupLeader(ownerGroupId).getLeaderId();
    return leaderId >= 0
        ? leaderId
        : nodes.get(getRuntime().getRandom().nextInt(nodes.size())).nodeId();
  }

  /** Returns a clock with the wall time of {@link #getWallTimeMs}. */
  public Clock getClock() {
    return clock;
  }

  /**
   * Returns the time of this broker group. One wrong clock does not affect it once {@link
   * #isGroupTimeKnown}; before that, it may be the local time.
   */
  public long getWallTimeMs() {
    return clock.getWallTimeMs();
  }

  /** Returns a time for expiries, which one fast clock does not advance even beside one other. */
  public long getEarliestTimeMs() {
    return clock.getEarliestTimeMs();
  }

  public boolean isGroupTimeKnown() {
    return clockPoller.hasMajority();
  }

  /** Returns whether the peers have been asked for their clocks, and too few have answered. */
  public boolean isAwaitingClocks() {
    return clockPoller.hasStarted() && !clockPoller.hasMajority();
  }

  /**
   * Succeeds, in call order, once {@link #isGroupTimeKnown}, and is refused after {@code
   * deadlineNanos}. It must precede each computation of a due time.
   */
  public CompletableFuture<Void> awaitGroupTime(long deadlineNanos) {
    return clockPoller.awaitMajority(deadlineNanos);
  }

  /** Returns null unless the peers are being asked for their clocks for the first time. */
  public @Nullable CompletableFuture<Void> findFirstClockPoll() {
    return clockPoller.isFirstPollRunning() ? clockPoller.awaitFirstPoll() : null;
  }

  /** Completes, in call order, once the peers have been asked for their clocks. */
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

  /** Updates the cached metadata from this node's replica. It succeeds even if that fails. */
  public CompletableFuture<Void> refreshMetadata() {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    metadataCache.refreshFrom(nodeId, () -> completion.complete(null));
    return completion;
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

  /**
   * Returns the topic on {@code brokerName}, from the latest metadata if the cached one lacks queue
   * {@code number}. A client can have a newer route than this node.
   */
  public CompletableFuture<LocalTopic> loadTopic(String name, String brokerName, long number) {
    // An idle node's metadata is up to 10 s old, and may lack a broker that the node now serves.
    CompletableFuture<?> lookup =
        brokerName.isEmpty() && !firstRefresh.isDone()
            ? refreshMetadata().thenCompose(_ -> loadMetadataWithTopic(name))
            : loadMetadataWithTopic(name);
    return lookup.thenCompose(
        _ -> {
          LocalTopic topic = queues.getTopic(name, brokerName);
          return number < topic.getNumberCount()
              ? CompletableFuture.completedFuture(topic)
              : loadLatestMetadata().thenApply(_ -> queues.getTopic(name, brokerName));
        });
  }

  /**
   * Applies {@code operation} to the queue with {@code name} and to its {@linkplain OffsetBases
   * base}, or returns {@code resultIfRemoved}. The leader may have removed a sealed queue that this
   * node's metadata still lists.
   */
  public <T> CompletableFuture<T> applyToQueue(
      MessageQueue name,
      BiFunction<LocalQueue, Long, CompletableFuture<T>> operation,
      T resultIfRemoved) {
    return loadTopic(name.topic(), name.brokerName(), name.queueId())
        .thenCompose(
            topic -> {
              LocalQueue queue = topic.findQueue(name.queueId());
              return queue == null
                  ? CompletableFuture.completedFuture(resultIfRemoved)
                  : offsetBases
                      .loadBase(queue)
                      .thenCompose(base -> operation.apply(queue, base))
                      .exceptionallyCompose(
                          failure ->
                              queue.metadata().isSealed() && OwnerRequests.isMissingQueue(failure)
                                  ? CompletableFuture.completedFuture(resultIfRemoved)
                                  : CompletableFuture.failedFuture(failure));
            });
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
                        queuesPerGroup * (long) BrokerNames.listPlacementGroupIds(metadata).size(),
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
    return owners.callOwner(queue, current -> requestOffsets(current, consumerGroup));
  }

  /** Like {@link #readOffsets}, but fails with TOPIC_NOT_FOUND if {@code queue} has moved. */
  CompletableFuture<GetOffsetsResponse> requestOffsets(LocalQueue queue, String consumerGroup) {
    return callLeader(
            queue.getGroupId(),
            new Call<>(
                FrameType.GET_OFFSETS,
                new GetOffsetsRequest(
                    consumerGroup, queue.metadata().openedVersion(), queue.getQueueId()),
                GetOffsetsResponse::decode))
        .thenApply(
            response -> {
              offsetBases.recordResponse(queue, response);
              return response;
            });
  }

  private static <T> CompletableFuture<T> startOperation(Consumer<Callback<T>> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    operation.accept(Callback.of(future::complete, future::completeExceptionally));
    return future;
  }
}
