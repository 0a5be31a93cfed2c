package io.pomelo.client.cluster;

import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Opens the connections that sends will need. */
public final class LeaderConnector {
  private LeaderConnector() {}

  /** Completes when the leader of each broker group of {@code topics} has answered. */
  public static CompletableFuture<Void> connectToLeaders(
      ClusterClient cluster, List<String> topics) {
    return cluster
        .<ClusterMetadata>submitOperation(
            callback ->
                cluster
                    .getMetadataCache()
                    .loadTopics(topics, cluster.getRequestTimeout(), callback))
        .thenCompose(
            metadata ->
                CompletableFuture.allOf(
                    topics.stream()
                        .flatMap(topic -> metadata.getTopic(topic).queueRanges().stream())
                        .map(QueueRange::groupId)
                        .distinct()
                        .map(
                            groupId ->
                                cluster.<Integer>submitOperation(
                                    callback ->
                                        cluster
                                            .getGroupLeader(groupId)
                                            .findLeader(cluster.getRequestTimeout(), callback)))
                        .toArray(CompletableFuture<?>[]::new)));
  }
}
