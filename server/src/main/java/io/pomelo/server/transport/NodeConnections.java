package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.util.concurrent.Future;
import io.pomelo.client.cluster.Callback;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.security.NodeSecurity;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends requests to other nodes' client ports, on the replica thread. The requests to one node
 * share a connection, which is opened on demand.
 */
public final class NodeConnections implements NodeRequestSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeConnections.class);

  /** Bounds the callbacks that a paused node accumulates: one more request reconnects. */
  private static final int MAX_PENDING_REQUESTS = 256;

  private final ReplicaThread replicaThread;
  private final IntFunction<@Nullable NodeMetadata> peers;
  private final @Nullable NodeSecurity security;
  private final Map<Integer, Connection> connectionsByNodeId = new HashMap<>();

  public NodeConnections(
      ReplicaThread replicaThread,
      IntFunction<@Nullable NodeMetadata> peers,
      @Nullable NodeSecurity security) {
    this.peers = peers;
    this.replicaThread = replicaThread;
    this.security = security;
  }

  @Override
  public void sendRequest(int nodeId, FrameType type, Encodable body, Callback callback) {
    NodeMetadata node = peers.apply(nodeId);
    if (node == null) {
      failRequest(callback, "the cluster has no node " + nodeId);
      return;
    }
    Connection connection = connectionsByNodeId.get(nodeId);
    if (connection == null || !connection.isUsableFor(node)) {
      if (connection != null) {
        connection.close();
      }
      connection = new Connection(node);
      // Any topology may be outdated. A node of release 0.3.0 refuses only this request.
      connection.sendRequest(
          FrameType.IDENTIFY_GROUP, target -> target.writeInt(node.groupId()), IGNORE_OUTCOME);
      connectionsByNodeId.put(nodeId, connection);
    }
    connection.sendRequest(type, body, callback);
  }

  private void failRequest(Callback callback, String reason) {
    replicaThread.execute(
        () ->
            callback.onFailure(
                ErrorCode.CONNECTION_FAILED, new ErrorResponse(ErrorResponse.NO_LEADER, reason)));
  }

  private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private final NodeMetadata node;
    private final String address;
    private final Future<Channel> channel;
    private final Map<Integer, Callback> callbacksByRequestId = new HashMap<>();
    private int lastRequestId;

    Connection(NodeMetadata node) {
      this.node = node;
      address = node.clientAddress();
      channel =
          Sockets.openConnection(
              replicaThread.getEventLoop(), HostPort.parse(address), this::initializeChannel);
    }

    private void initializeChannel(Channel newChannel) {
      Sockets.setUnacknowledgedTimeout(newChannel, PeerNetwork.UNACKNOWLEDGED_TIMEOUT);
      if (security != null) {
        security.secureOutboundChannel(newChannel, HostPort.parse(address));
      }
      newChannel
          .pipeline()
          .addLast(
              new LengthFieldBasedFrameDecoder(Limits.MAX_FRAME_BYTES, 0, Frames.LENGTH_FIELD_SIZE),
              this);
    }

    boolean isUsableFor(NodeMetadata target) {
      return node.equals(target)
          && (!channel.isDone() || isActive())
          && callbacksByRequestId.size() < MAX_PENDING_REQUESTS
          && lastRequestId < Integer.MAX_VALUE;
    }

    private boolean isActive() {
      return channel.isSuccess() && channel.getNow().isActive();
    }

    void sendRequest(FrameType type, Encodable body, Callback callback) {
      int requestId = ++lastRequestId;
      callbacksByRequestId.put(requestId, callback);
      channel.addListener(
          _ -> {
            if (isActive()) {
              var _ =
                  channel
                      .getNow()
                      .writeAndFlush(Frames.encodeFrame(Sockets.ALLOCATOR, type, requestId, body));
            } else {
              failPendingRequests();
            }
          });
    }

    void close() {
      channel.addListener(
          _ -> {
            if (isActive()) {
              var _ = channel.getNow().close();
            }
          });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      ErrorCode errorCode = Frames.getErrorCode(frame);
      ErrorResponse error =
          errorCode == ErrorCode.NONE ? null : ErrorResponse.decode(Frames.getBody(frame));
      Callback callback = callbacksByRequestId.remove(Frames.getRequestId(frame));
      if (callback == null) {
        throw Wire.newMalformedException("unknown request id " + Frames.getRequestId(frame));
      }
      replicaThread.runGuarded(
          error == null
              ? () -> callback.onResponse(Frames.getBody(frame))
              : () -> callback.onFailure(errorCode, error));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failPendingRequests();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      LOGGER.debug("Closing the connection to {}", address, failure);
      close();
    }

    private void failPendingRequests() {
      callbacksByRequestId
          .values()
          .forEach(callback -> failRequest(callback, "the connection to " + address + " failed"));
      callbacksByRequestId.clear();
    }
  }
}
