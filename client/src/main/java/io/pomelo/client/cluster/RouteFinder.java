package io.pomelo.client.cluster;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.node.RelayRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the connection to a node that only its peers can reach with one that a peer relays, and
 * restores the direct one when it works again. A route is named by the node that the client
 * connects to. To its users, a change of route is a reconnection.
 */
final class RouteFinder {
  private static final Logger LOGGER = LoggerFactory.getLogger(RouteFinder.class);
  private static final Duration ROUTE_TIMEOUT = Duration.ofSeconds(3);
  private static final long MIN_SEARCH_PAUSE_NANOS = Duration.ofMillis(500).toNanos();
  private static final Duration DIRECT_CHECK_INTERVAL = Duration.ofSeconds(5);

  private record Route(int firstNodeId, NodeConnection connection) {}

  private final ClientRuntime runtime;
  private final ConnectionPool pool;
  private final Map<Integer, Route> relayedRoutes = new HashMap<>();

  /** The nodes for which a search is running, or has just ended. */
  private final Set<Integer> searchedNodeIds = new HashSet<>();

  private final PeriodicTask directCheck;

  RouteFinder(ClientRuntime runtime, ConnectionPool pool) {
    this.runtime = runtime;
    this.pool = pool;
    directCheck = new PeriodicTask(runtime, DIRECT_CHECK_INTERVAL, this::checkDirectRoutes);
  }

  /**
   * Looks for a route to an unresponsive node. A new connection on the present route goes first: if
   * that is answered, the node or the old connection is only busy, and nothing changes.
   */
  void findRoute(int nodeId, List<Integer> relayNodeIds) {
    if (!searchedNodeIds.add(nodeId)) {
      return;
    }
    raceRoutes(
        nodeId,
        Stream.concat(Stream.of(getFirstNodeId(nodeId), nodeId), relayNodeIds.stream())
            .distinct()
            .toList(),
        () ->
            runtime.schedule(
                Duration.ofNanos(
                    runtime
                        .getRandom()
                        .nextLong(MIN_SEARCH_PAUSE_NANOS, 3 * MIN_SEARCH_PAUSE_NANOS)),
                () -> searchedNodeIds.remove(nodeId)));
  }

  private boolean checkDirectRoutes() {
    relayedRoutes.values().removeIf(route -> !route.connection().isConnected());
    for (int nodeId : relayedRoutes.keySet()) {
      raceRoutes(nodeId, List.of(nodeId), () -> {});
    }
    return !relayedRoutes.isEmpty();
  }

  private int getFirstNodeId(int nodeId) {
    Route route = relayedRoutes.get(nodeId);
    return route != null && route.connection().isConnected() ? route.firstNodeId() : nodeId;
  }

  private void raceRoutes(int nodeId, List<Integer> firstNodeIds, Runnable completion) {
    List<NodeConnection> candidates = new ArrayList<>();
    List<Consumer<Callback<Route>>> sources = new ArrayList<>();
    for (int firstNodeId : firstNodeIds) {
      sources.add(callback -> testRoute(nodeId, firstNodeId, candidates, callback));
    }
    Runnable finishSearch =
        () -> {
          candidates.forEach(candidate -> candidate.close("the search for a route has ended"));
          completion.run();
        };
    new HedgedRequest<>(
            runtime,
            sources,
            Callback.of(
                route -> {
                  if (route.firstNodeId() != getFirstNodeId(nodeId) || !pool.isConnected(nodeId)) {
                    candidates.remove(route.connection());
                    useRoute(nodeId, route);
                  }
                  finishSearch.run();
                },
                failure -> finishSearch.run()))
        .start();
  }

  private void testRoute(
      int nodeId, int firstNodeId, List<NodeConnection> candidates, Callback<Route> callback) {
    NodeConnection connection = pool.openConnection(firstNodeId, callback);
    if (connection != null) {
      candidates.add(connection);
      connection.sendRequest(
          firstNodeId == nodeId
              ? Call.withEmptyResponse(FrameType.GET_NODE_STATUS, new NodeStatusRequest(false))
              : Call.withEmptyResponse(FrameType.RELAY, new RelayRequest(nodeId)),
          ROUTE_TIMEOUT,
          Callback.of(
              response -> callback.onResponse(new Route(firstNodeId, connection)),
              callback::onFailure));
    }
  }

  private void useRoute(int nodeId, Route route) {
    if (route.firstNodeId() == nodeId) {
      relayedRoutes.remove(nodeId);
    } else {
      LOGGER.info(
          "Node {} does not answer directly; relaying through node {}",
          nodeId,
          route.firstNodeId());
      relayedRoutes.put(nodeId, route);
      directCheck.ensureScheduled();
    }
    pool.replaceConnection(nodeId, route.connection());
  }
}
