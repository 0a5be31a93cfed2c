package io.pomelo.client.admin;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs a query for many nodes at once. The results are sorted by node id, or by address. */
final class NodeQueries {
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Sends requests to one node, each with {@link #TIMEOUT}. */
  interface Recipient {
    <T> void sendRequest(Call<T> call, Callback<T> callback);
  }

  @FunctionalInterface
  interface Query<T> {
    void queryNode(Recipient node, Callback<T> callback);
  }

  private final ClusterClient cluster;

  NodeQueries(ClusterClient cluster) {
    this.cluster = cluster;
  }

  /** Queries the members and the spares of {@code metadata}. */
  <R> CompletableFuture<Map<Integer, R>> queryNodes(ClusterMetadata metadata, Query<R> query) {
    return queryAll(
        metadata.getNodes().stream().map(NodeMetadata::nodeId).toList(),
        nodeId ->
            new Recipient() {
              @Override
              public <T> void sendRequest(Call<T> call, Callback<T> callback) {
                cluster.getConnections().sendRequest(nodeId, call, TIMEOUT, callback);
              }
            },
        query);
  }

  <R> CompletableFuture<Map<String, R>> queryAddresses(List<String> addresses, Query<R> query) {
    return queryAll(
        addresses,
        address ->
            new Recipient() {
              @Override
              public <T> void sendRequest(Call<T> call, Callback<T> callback) {
                cluster
                    .getConnections()
                    .sendRequest(ServerAddress.parse(address), call, TIMEOUT, callback);
              }
            },
        query);
  }

  private <K extends Comparable<K>, R> CompletableFuture<Map<K, R>> queryAll(
      List<K> keys, Function<K, Recipient> recipients, Query<R> query) {
    Map<K, CompletableFuture<R>> queries = new TreeMap<>();
    for (K key : keys) {
      queries.put(
          key,
          cluster.submitOperation(callback -> query.queryNode(recipients.apply(key), callback)));
    }
    return ClientFuture.afterAll(cluster.getRuntime(), List.copyOf(queries.values()))
        .thenApply(
            unused -> {
              Map<K, R> results = new TreeMap<>();
              queries.forEach((key, result) -> results.put(key, result.join()));
              return results;
            });
  }
}
