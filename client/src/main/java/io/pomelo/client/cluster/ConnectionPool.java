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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** One connection per node, opened by the first frame for that node. */
public final class ConnectionPool {
  private static final int UNKNOWN_NODE = -1;

  private final ClientRuntime runtime;
  private final Supplier<ClusterMetadata> metadata;
  private final Map<Integer, NodeConnection> connections = new HashMap<>();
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
  }

  public void addListener(NodeListener listener) {
    listeners.add(listener);
  }

  public void removeListener(NodeListener listener) {
    listeners.remove(listener);
  }

  public boolean isConnected(int nodeId) {
    NodeConnection connection = connections.get(nodeId);
    return connection != null && connection.isConnected();
  }

  /** Sends {@code call} once to the node {@code nodeId} of the cached metadata. */
  public <T> void sendRequest(int nodeId, Call<T> call, Duration timeout, Callback<T> callback) {
    NodeConnection connection = connections.get(nodeId);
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

  /** Sends {@code call} on a temporary connection, since the node at {@code address} is unknown. */
  <T> void sendRequest(
      ServerAddress address, Call<T> call, Duration timeout, Callback<T> callback) {
    NodeConnection connection =
        new NodeConnection(runtime, UNKNOWN_NODE, address, new NodeListener() {});
    connection.sendRequest(
        call,
        timeout,
        Callback.of(
            response -> {
              connection.close("request completed");
              callback.onResponse(response);
            },
            failure -> {
              connection.close("request failed");
              callback.onFailure(failure);
            }));
  }
}
