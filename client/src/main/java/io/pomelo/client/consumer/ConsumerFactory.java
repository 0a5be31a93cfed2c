package io.pomelo.client.consumer;

import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ReadPosition;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.MetadataCache;
import io.pomelo.client.consumer.options.ApplicationHandler;
import io.pomelo.client.consumer.options.ConsumerOptions;
import io.pomelo.client.consumer.options.MessageSelector;
import io.pomelo.client.consumer.options.Ordering;
import io.pomelo.client.consumer.options.PollDemand;
import io.pomelo.client.consumer.options.PositionResolver;
import io.pomelo.client.consumer.options.RangeOffset;
import io.pomelo.client.consumer.options.SubscribedTopic;
import io.pomelo.client.consumer.pool.HandlerPool;
import io.pomelo.client.consumer.retry.FailureTopics;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Starts the consumers and readers of one client. Thread-safe. */
public final class ConsumerFactory {
  private final ClusterClient cluster;
  private final PositionResolver resolver;
  private final boolean isInNode;

  /** Owned by the event loop. Consumers share connections, so they share the stream id space. */
  private int lastStreamId;

  /** {@code isInNode} gives the members the shorter lease of those that a node runs. */
  public ConsumerFactory(ClusterClient cluster, PositionResolver resolver, boolean isInNode) {
    this.resolver = resolver;
    this.cluster = cluster;
    this.isInNode = isInNode;
  }

  public ConsumerBuilder newConsumer(String consumerGroup) {
    return createBuilder(consumerGroup);
  }

  /**
   * Starts to build a member whose handler passes each message to a remote client, as a {@code
   * DeferredCall}. The handler also gets the retries of the group's other topics.
   */
  public ConsumerBuilder newEmbeddedConsumer(String consumerGroup, PollDemand demand) {
    return createBuilder(consumerGroup).setPollDemand(demand);
  }

  private DefaultConsumerBuilder createBuilder(String consumerGroup) {
    Limits.checkName("consumer group", consumerGroup);
    return new DefaultConsumerBuilder(this, cluster.getRuntime(), consumerGroup);
  }

  public ConsumerBuilder newReader() {
    return new DefaultConsumerBuilder(this, cluster.getRuntime(), "");
  }

  /** Returns whether the caller is a handler of this client, which closing would wait for. */
  public boolean isHandlerThread() {
    return HandlerPool.isHandlerThread(cluster.getRuntime());
  }

  CompletableFuture<Consumer> startConsumer(
      ConsumerOptions options, @Nullable ReadPosition position, ApplicationHandler handler) {
    return position == null
        ? startAtOffsets(options, List.of(), handler)
        : resolver
            .resolvePosition(options.selectorsByTopic().keySet(), position)
            .thenCompose(offsets -> startAtOffsets(options, offsets, handler));
  }

  private CompletableFuture<Consumer> startAtOffsets(
      ConsumerOptions options, List<RangeOffset> offsets, ApplicationHandler handler) {
    return loadApplicationTopics(options)
        .thenCompose(topics -> createRetryTopic(options).thenApply(created -> topics))
        .thenCompose(
            topics ->
                cluster.<Consumer>submitOperation(
                    callback ->
                        new DefaultConsumer(
                                cluster,
                                options,
                                topics,
                                handler,
                                resolver,
                                createMemberId(),
                                () -> ++lastStreamId,
                                callback)
                            .startPolling(offsets)));
  }

  private CompletableFuture<List<SubscribedTopic>> loadApplicationTopics(ConsumerOptions options) {
    // A copy cached before this call may describe a topic that has been deleted and created again.
    // A node refreshes its copy at a subscription's first poll and every second, and would
    // otherwise
    // wait twice for an unreachable controller.
    long cachedVersion = cluster.getMetadataCache().getMetadata().getVersion();
    Map<String, MessageSelector> selectorsByTopic = options.selectorsByTopic();
    return loadTopics(options, selectorsByTopic.keySet(), isInNode ? 0 : cachedVersion + 1)
        .thenApply(
            metadata ->
                selectorsByTopic.entrySet().stream()
                    .map(
                        entry ->
                            new SubscribedTopic(
                                metadata.getTopic(entry.getKey()), entry.getValue(), false))
                    .toList());
  }

  /** {@code SourceSet} subscribes to the topic once the cached metadata has it. */
  private CompletableFuture<?> createRetryTopic(ConsumerOptions options) {
    if (options.ordering() != Ordering.NONE) {
      return CompletableFuture.completedFuture(true);
    }
    String name = TopicNames.getRetryTopic(options.consumerGroup());
    return FailureTopics.createMissingTopic(cluster, name)
        .thenCompose(created -> loadTopics(options, List.of(name), 0));
  }

  private CompletableFuture<ClusterMetadata> loadTopics(
      ConsumerOptions options, Collection<String> names, long preferredVersion) {
    List<String> usedNames = new ArrayList<>(names);
    if (!options.isReader()) {
      // Another member may create this topic later.
      usedNames.add(TopicNames.getRetryTopic(options.consumerGroup()));
    }
    Predicate<ClusterMetadata> hasTopics = MetadataCache.containsTopics(names);
    return cluster.submitOperation(
        callback ->
            cluster
                .getMetadataCache()
                .loadMetadata(
                    usedNames,
                    hasTopics.and(metadata -> metadata.getVersion() >= preferredVersion),
                    hasTopics,
                    cluster.getRequestTimeout(),
                    callback));
  }

  private long createMemberId() {
    long randomBits = cluster.getRuntime().getRandom().nextLong();
    return isInNode
        ? JoinGroupRequest.NODE_MEMBER_PREFIX | (randomBits >>> Integer.SIZE)
        : randomBits;
  }
}
