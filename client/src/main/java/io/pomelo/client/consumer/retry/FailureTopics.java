package io.pomelo.client.consumer.retry;

import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.ControllerRequests;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.TopicConfig;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Creates retry and dead-letter topics when they are first needed. */
public final class FailureTopics {
  private FailureTopics() {}

  /** Creates the topic {@code name} unless it exists. */
  public static CompletableFuture<?> createMissingTopic(ClusterClient cluster, String name) {
    return createMissingTopic(cluster, name, CreateTopicRequest.DEFAULT_QUEUE_COUNT);
  }

  public static CompletableFuture<Boolean> createMissingTopic(
      ClusterClient cluster, String name, int queueCount) {
    return cluster
        .<ClusterMetadata>submitOperation(
            callback ->
                cluster
                    .getMetadataCache()
                    .loadTopics(List.of(name), cluster.getRequestTimeout(), callback))
        .thenCompose(
            metadata ->
                metadata.findTopic(name) != null
                    ? CompletableFuture.completedFuture(false)
                    : createTopic(cluster, name, queueCount));
  }

  private static CompletableFuture<Boolean> createTopic(
      ClusterClient cluster, String name, int queueCount) {
    return new ControllerRequests(cluster)
        .changeMetadata(
            FrameType.CREATE_TOPIC,
            operationId ->
                new CreateTopicRequest(operationId, name, queueCount, TopicConfig.DEFAULT))
        .thenApply(metadata -> true)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof PomeloException e
                        && e.getErrorCode() == ErrorCode.TOPIC_EXISTS
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }
}
