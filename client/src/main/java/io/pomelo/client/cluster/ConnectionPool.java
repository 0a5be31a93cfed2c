package io.pomelo.client.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One connection per node, opened by the first frame for that node. Redirects and elections lead to
 * nodes that the client does not need afterwards, so idle connections are closed.
 */
public final class ConnectionPool {
  private static final Duration SEED_LINGER = Duration.ofSeconds(1);

  /** Far above the interval of a stream's keep-alives. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final ClientRuntime runtime;
  private final Supplier<ClusterMetadata> metadata;
  private final Map<Integer, NodeConnection> connections = new HashMap<>();

  /** Each node's group and address when its connection was opened. A relayed socket has another. */
  private final Map<Integer, NodeMetadata> connectedNodesById = new HashMap<>();

  private final Map<ServerAddress, Backoff> backoffs = new HashMap<>();
  private final RouteFinder routeFinder;
  private final CommitWitness witness;
  private boolean isIdleCheckScheduled;

  /** Connections to configured addresses, which may turn out to be those of needed nodes. */
  private final List<NodeConnection> seedConnections = new ArrayList<>();

  private final List<NodeListener> listeners = new CopyOnWriteArrayList<>();
  private final NodeListener dispatcher =
      new NodeListener() {
        @Override
        public void onPush(int nodeId, FrameType type, ByteBuf body) {
          listeners.forEach(listener -> listener.onPush(nodeId, type, body.slice()));
        }

        @Override
        public void onDisconnected(int nodeId) {
          connections.computeIfPresent(
              nodeId, (id, current) -> current.isClosed() ? null : current);
          listeners.forEach(listener -> listener.onDisconnected(nodeId));
        }
      };

  ConnectionPool(ClientRuntime runtime, Supplier<ClusterMetadata> metadata) {
    this.runtime = runtime;
    this.metadata = metadata;
    witness = new CommitWitness(runtime, metadata);
    routeFinder = new RouteFinder(runtime, this);
  }

  public void addListener(NodeListener listener) {
    listeners.add(listener);
  }

  public void removeListener(NodeListener listener) {
    listeners.remove(listener);
  }

  public boolean isConnected(int nodeId) {
    NodeConnection connection = findConnection(nodeId);
    return connection != null && connection.isConnected();
  }

  /** Returns the nodes whose connections stay open while they are idle. */
  Set<Integer> listRetainedNodeIds() {
    return listeners.stream().map(NodeListener::getRetainedNodeId).collect(Collectors.toSet());
  }

  /** Sends {@code call} once to the node {@code nodeId} of the cached metadata. */
  public <T> void sendRequest(int nodeId, Call<T> call, Duration timeout, Callback<T> callback) {
    NodeConnection connection = findConnection(nodeId);
    if (connection == null) {
      connection = openConnection(nodeId, callback);
      if (connection == null) {
        return;
      }
      replaceConnection(nodeId, connection);
    }
    witness.onRequestSent(call.type(), nodeId, connection);
    connection.sendRequest(call, timeout, callback);
  }

  /**
   * Sends a frame that has no response. Such a frame refers to the state of a connection, so it is
   * discarded if the node has none.
   */
  public void sendOneWay(int nodeId, FrameType type, Encodable body) {
    NodeConnection connection = connections.get(nodeId);
    if (connection != null) {
      connection.sendOneWay(type, body);
    }
  }

  /** Sends {@code call} on a new connection, since the node at {@code address} is unknown. */
  public <T> void sendRequest(
      ServerAddress address, Call<T> call, Duration timeout, Callback<T> callback) {
    NodeConnection seed = openConnection(address);
    seed.sendRequest(
        call,
        timeout,
        Callback.of(
            response -> {
              seedConnections.add(seed);
              runtime.schedule(SEED_LINGER, () -> closeUnlessAdopted(seed));
              callback.onResponse(response);
            },
            failure -> {
              seed.close("request failed");
              callback.onFailure(failure);
            }));
  }

  /** See {@link RouteFinder#findRoute}. */
  void findRoute(int nodeId, List<Integer> relayNodeIds) {
    routeFinder.findRoute(nodeId, relayNodeIds);
  }

  /** Opens a connection outside the pool, or fails {@code callback} if there is no such node. */
  @Nullable NodeConnection openConnection(int nodeId, Callback<?> callback) {
    NodeMetadata node = metadata.get().findNode(nodeId);
    if (node != null) {
      return openConnection(ServerAddress.parse(node.clientAddress()));
    }
    runtime.execute(
        () ->
            callback.onFailure(
                new RequestException(
                    ErrorCode.CONNECTION_FAILED, "the cluster has no node " + nodeId, false)));
    return null;
  }

  private NodeConnection openConnection(ServerAddress address) {
    return new NodeConnection(
        runtime, address, backoffs.computeIfAbsent(address, key -> new Backoff(runtime)));
  }

  /** Uses {@code connection} for the node. The requests of its previous connection fail. */
  void replaceConnection(int nodeId, NodeConnection connection) {
    connection.assignNode(nodeId, dispatcher);
    NodeConnection previous = connections.put(nodeId, connection);
    NodeMetadata node = metadata.get().findNode(nodeId);
    if (node != null) {
      connectedNodesById.put(nodeId, node);
      connection.identifyGroup(node.groupId());
      witness.onConnectionOpened(node, connection);
    }
    if (previous != null) {
      previous.close("another route to the node is used");
    }
    scheduleIdleCheck();
  }

  private void scheduleIdleCheck() {
    if (!isIdleCheckScheduled && !connections.isEmpty()) {
      isIdleCheckScheduled = true;
      runtime.schedule(IDLE_TIMEOUT, this::closeIdleConnections);
    }
  }

  private void closeIdleConnections() {
    isIdleCheckScheduled = false;
    Set<Integer> retainedNodeIds = listRetainedNodeIds();
    new HashMap<>(connections)
        .forEach(
            (nodeId, connection) -> {
              if (connection.isIdleFor(IDLE_TIMEOUT) && !retainedNodeIds.contains(nodeId)) {
                connection.close("the connection is idle");
              }
            });
    scheduleIdleCheck();
  }

  /** A replaced node may keep answering, so its connection would never fail by itself. */
  void closeMovedConnections() {
    for (NodeMetadata node : metadata.get().getNodes()) {
      NodeConnection connection = connections.get(node.nodeId());
      if (connection != null && !node.equals(connectedNodesById.get(node.nodeId()))) {
        connection.close("node " + node.nodeId() + " has another group or address");
      }
    }
  }

  private void closeUnlessAdopted(NodeConnection seed) {
    if (seedConnections.remove(seed)) {
      seed.close("request completed");
    }
  }

  /**
   * Adopts a seed connection if it leads to the node, which saves a starting client a handshake.
   */
  private @Nullable NodeConnection findConnection(int nodeId) {
    NodeConnection connection = connections.get(nodeId);
    NodeMetadata node =
        connection != null || seedConnections.isEmpty() ? null : metadata.get().findNode(nodeId);
    if (node == null) {
      return connection;
    }
    for (NodeConnection seed : seedConnections) {
      if (!seed.isClosed() && seed.getAddress().equals(ServerAddress.parse(node.clientAddress()))) {
        seedConnections.remove(seed);
        replaceConnection(nodeId, seed);
        return seed;
      }
    }
    return null;
  }
}
