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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One connection per node, opened by the first frame for that node. */
public final class ConnectionPool {
  private static final int UNKNOWN_NODE = -1;
  private static final Duration SEED_LINGER = Duration.ofSeconds(1);

  /** A connection to a configured address, which may turn out to be that of a needed node. */
  private final class SeedConnection implements NodeListener {
    final ServerAddress address;
    final NodeConnection connection;
    int nodeId = UNKNOWN_NODE;

    SeedConnection(ServerAddress address) {
      this.address = address;
      connection = new NodeConnection(runtime, UNKNOWN_NODE, address, this);
    }

    @Override
    public void onPush(int unknownNodeId, FrameType type, ByteBuf body) {
      if (nodeId != UNKNOWN_NODE) {
        dispatcher.onPush(nodeId, type, body);
      }
    }

    @Override
    public void onDisconnected(int unknownNodeId) {
      seedConnections.remove(this);
      if (nodeId != UNKNOWN_NODE) {
        dispatcher.onDisconnected(nodeId);
      }
    }

    void closeUnlessAdopted() {
      if (nodeId == UNKNOWN_NODE) {
        connection.close("request completed");
      }
    }
  }

  private final ClientRuntime runtime;
  private final Supplier<ClusterMetadata> metadata;
  private final CommitWitness witness;
  private final Map<Integer, NodeConnection> connections = new HashMap<>();
  private final List<SeedConnection> seedConnections = new ArrayList<>();
  private final List<NodeListener> listeners = new CopyOnWriteArrayList<>();
  private final NodeListener dispatcher =
      new NodeListener() {
        @Override
        public void onPush(int nodeId, FrameType type, ByteBuf body) {
          listeners.forEach(listener -> listener.onPush(nodeId, type, body.slice()));
        }

        @Override
        public void onDisconnected(int nodeId) {
          connections.remove(nodeId);
          listeners.forEach(listener -> listener.onDisconnected(nodeId));
        }
      };

  ConnectionPool(ClientRuntime runtime, Supplier<ClusterMetadata> metadata) {
    this.runtime = runtime;
    this.metadata = metadata;
    witness = new CommitWitness(runtime, nodeId -> metadata.get().findNode(nodeId));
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

  /** Sends {@code call} once to the node {@code nodeId} of the cached metadata. */
  public <T> void sendRequest(int nodeId, Call<T> call, Duration timeout, Callback<T> callback) {
    NodeConnection connection = findConnection(nodeId);
    if (connection == null) {
      NodeMetadata node = metadata.get().findNode(nodeId);
      if (node == null) {
        runtime.execute(
            () ->
                callback.onFailure(
                    new RequestException(
                        ErrorCode.CONNECTION_FAILED, "the cluster has no node " + nodeId, false)));
        return;
      }
      connection =
          new NodeConnection(
              runtime, nodeId, ServerAddress.parse(node.clientAddress()), dispatcher);
      connections.put(nodeId, connection);
      witness.onConnectionOpened(node, connection);
    }
    if (call.type() == FrameType.PRODUCE) {
      witness.onBatchSent(nodeId, connection);
    }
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
  <T> void sendRequest(
      ServerAddress address, Call<T> call, Duration timeout, Callback<T> callback) {
    SeedConnection seed = new SeedConnection(address);
    seed.connection.sendRequest(
        call,
        timeout,
        Callback.of(
            response -> {
              seedConnections.add(seed);
              runtime.schedule(SEED_LINGER, seed::closeUnlessAdopted);
              callback.onResponse(response);
            },
            failure -> {
              seed.connection.close("request failed");
              callback.onFailure(failure);
            }));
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
    for (SeedConnection seed : seedConnections) {
      if (seed.address.equals(ServerAddress.parse(node.clientAddress()))) {
        seedConnections.remove(seed);
        seed.nodeId = nodeId;
        connections.put(nodeId, seed.connection);
        witness.onConnectionOpened(node, seed.connection);
        return seed.connection;
      }
    }
    return null;
  }
}
