package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.util.concurrent.Future;
import io.pomelo.controller.MetadataSynchronizer.RequestSender;
import io.pomelo.controller.MetadataSynchronizer.ResponseCallback;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.WatchMetadataRequest;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.server.config.HostPort;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a group leader's metadata watches to a controller node's client port, on the replica
 * thread. There is one request at a time; a new one closes the connection of an unanswered one.
 */
public final class ControllerClient implements RequestSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerClient.class);
  private static final int REQUEST_ID = 1;

  private final ReplicaThread replicaThread;
  private final BootstrapPlan plan;
  private @Nullable WatchConnection connection;

  public ControllerClient(ReplicaThread replicaThread, BootstrapPlan plan) {
    this.replicaThread = replicaThread;
    this.plan = plan;
  }

  @Override
  public void sendWatchRequest(
      int nodeId, WatchMetadataRequest request, ResponseCallback callback) {
    if (connection == null || !connection.isIdleConnectionTo(nodeId)) {
      if (connection != null) {
        connection.close();
      }
      connection = new WatchConnection(nodeId);
    }
    connection.sendRequest(request, callback);
  }

  private final class WatchConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private final int nodeId;
    private final Future<Channel> channel;
    private @Nullable ResponseCallback pendingCallback;

    WatchConnection(int nodeId) {
      this.nodeId = nodeId;
      channel =
          Sockets.openConnection(
              replicaThread.getEventLoop(),
              HostPort.parse(plan.findNode(nodeId).orElseThrow().clientAddress()),
              newChannel ->
                  newChannel
                      .pipeline()
                      .addLast(
                          new LengthFieldBasedFrameDecoder(
                              Limits.MAX_FRAME_BYTES, 0, Frames.LENGTH_FIELD_SIZE),
                          this));
    }

    boolean isIdleConnectionTo(int targetNodeId) {
      return nodeId == targetNodeId && pendingCallback == null && isActive();
    }

    private boolean isActive() {
      return channel.isSuccess() && channel.getNow().isActive();
    }

    void sendRequest(WatchMetadataRequest request, ResponseCallback callback) {
      pendingCallback = callback;
      channel.addListener(
          _ -> {
            if (isActive()) {
              var _ =
                  channel
                      .getNow()
                      .writeAndFlush(
                          Frames.encodeFrame(
                              Sockets.ALLOCATOR, FrameType.WATCH_METADATA, REQUEST_ID, request));
            } else {
              failRequest(ErrorResponse.NO_LEADER);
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
      if (Frames.getErrorCode(frame) == ErrorCode.NONE) {
        MetadataUpdate update = MetadataUpdate.decode(Frames.getBody(frame));
        completeRequest(callback -> callback.onUpdate(update));
      } else {
        failRequest(ErrorResponse.decode(Frames.getBody(frame)).leaderId());
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failRequest(ErrorResponse.NO_LEADER);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      LOGGER.debug("Closing the connection to controller node {}", nodeId, failure);
      close();
    }

    private void failRequest(int leaderId) {
      completeRequest(callback -> callback.onFailure(leaderId));
    }

    private void completeRequest(Consumer<ResponseCallback> completion) {
      ResponseCallback callback = pendingCallback;
      pendingCallback = null;
      if (callback != null) {
        replicaThread.execute(() -> completion.accept(callback));
      }
    }
  }
}
