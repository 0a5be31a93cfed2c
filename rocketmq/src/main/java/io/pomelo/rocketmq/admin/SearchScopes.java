package io.pomelo.rocketmq.admin;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Selects the brokers that a search by key covers. The request names none: a client sends one copy
 * to the master of each broker in its route, without waiting, and concatenates the results. Brokers
 * that share a master therefore show as equal requests on one connection, and each copy gets one of
 * them. Any other count of copies gets all, which can repeat a message but omits none. See
 * journal/bugs/remoting-search-after-removal.md.
 */
final class SearchScopes {
  private static final Duration COLLECTION_TIME = Duration.ofMillis(200);

  private record Search(RemotingConnection connection, Map<String, String> fields) {}

  private static final class Copies {
    final CompletableFuture<?> collection;
    int count;

    Copies(CompletableFuture<?> collection) {
      this.collection = collection;
    }
  }

  private final Gateway gateway;
  private final Map<Search, Copies> copiesBySearch = new HashMap<>();

  SearchScopes(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Returns the home groups of the brokers that the response to {@code request} must cover. */
  CompletableFuture<List<Integer>> selectHomeIds(RemotingRequest request) {
    return gateway
        .loadMetadataWithTopic(request.getTopic())
        .thenCompose(_ -> collectCopies(request));
  }

  private CompletableFuture<List<Integer>> collectCopies(RemotingRequest request) {
    List<Integer> servedIds = gateway.getQueues().listServedHomeIds(request.getTopic());
    List<Integer> recentIds = gateway.getQueues().listRecentlyServedHomeIds(request.getTopic());
    if (recentIds.size() == 1) {
      return CompletableFuture.completedFuture(recentIds);
    }
    Copies copies =
        copiesBySearch.computeIfAbsent(
            new Search(request.getConnection(), request.getHeader().fields()),
            search ->
                new Copies(
                    gateway.waitFor(COLLECTION_TIME).thenRun(() -> copiesBySearch.remove(search))));
    int index = copies.count++;
    return copies.collection.thenApply(
        _ -> {
          if (copies.count == 1) {
            return servedIds;
          }
          return copies.count == recentIds.size() ? List.of(recentIds.get(index)) : recentIds;
        });
  }
}
