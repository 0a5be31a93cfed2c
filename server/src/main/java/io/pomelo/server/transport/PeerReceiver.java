package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.raft.config.RemoteNodeIds;
import java.io.IOException;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One accepted peer connection. A node without a bootstrap plan asks the sender for it, which is
 * how a node with an erased directory rejoins without an operator. So does a node with an older
 * topology, which may lack the address to reply to.
 */
final class PeerReceiver extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerReceiver.class);

  private final int nodeId;
  private final ReplicaThread replicaThread;
  private final PeerHandler handler;
  private final @Nullable ClientListener relayListener;
  private @Nullable PeerHello hello;
  private boolean hasDeliveredMessage;

  /** The restore generation of the source's topology, or of the last plan that it was sent. */
  private long sourceGeneration;

  PeerReceiver(
      int nodeId,
      ReplicaThread replicaThread,
      PeerHandler handler,
      @Nullable ClientListener relayListener) {
    this.relayListener = relayListener;
    this.nodeId = nodeId;
    this.replicaThread = replicaThread;
    this.handler = handler;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (!context.channel().isActive()) {
      return;
    }
    PeerFrameType type = PeerFrameType.readType(frame);
    PeerHello source = hello;
    if (source == null) {
      if (type != PeerFrameType.HELLO) {
        throw Wire.newMalformedException("this is the peer port, and expected HELLO first");
      }
      handleHello(context, PeerHello.decode(frame));
      return;
    }
    switch (type) {
      case BROKER_MESSAGE, CONTROLLER_MESSAGE -> deliverMessage(context, source, type, frame);
      case COMPRESSED_BROKER_MESSAGE -> {
        ByteBuf message = PeerCompressor.decompressMessage(frame);
        try {
          deliverMessage(context, source, PeerFrameType.BROKER_MESSAGE, message);
        } finally {
          message.release();
        }
      }
      case RELAY -> acceptRelayedClient(context, source, AuthenticateRequest.decode(frame));
      case PLAN -> {
        BootstrapPlan plan = BootstrapPlan.decode(frame);
        callHandler(context, () -> handler.acceptPlan(plan));
      }
      default -> throw Wire.newMalformedException("unexpected peer frame " + type);
    }
  }

  private void deliverMessage(
      ChannelHandlerContext context, PeerHello source, PeerFrameType type, ByteBuf message) {
    if (isBootstrappedInto(source.clusterId())
        && !(type == PeerFrameType.BROKER_MESSAGE && source.isOfOtherGroup(handler.getGroupId()))) {
      hasDeliveredMessage = true;
      sendPlanOfLaterGeneration(context, source);
      callHandler(context, () -> handler.handlePeerMessage(type, source.sourceNodeId(), message));
    }
  }

  /**
   * After a promotion or restore, replies to the source's node id may go to its replacement. With
   * the new addresses, two such nodes no longer reach each other, and cannot elect a second leader.
   * Each message is checked, because a paused node keeps its connection.
   */
  private void sendPlanOfLaterGeneration(ChannelHandlerContext context, PeerHello source) {
    if (source.acceptsPlan() && !RemoteNodeIds.isRemote(source.sourceNodeId())) {
      BootstrapPlan plan = Objects.requireNonNull(handler.getPlan());
      long generation = RestoreGeneration.getGeneration(plan.topology().version());
      if (generation > sourceGeneration) {
        sourceGeneration = generation;
        PeerFrameType.PLAN.sendFrame(context.channel(), plan);
      }
    }
  }

  private void acceptRelayedClient(
      ChannelHandlerContext context, PeerHello source, AuthenticateRequest credential) {
    if (relayListener == null || hasDeliveredMessage || !isBootstrappedInto(source.clusterId())) {
      throw Wire.newMalformedException("unexpected peer frame " + PeerFrameType.RELAY);
    }
    context.pipeline().remove(this).remove(PeerFrameType.FRAME_DECODER_NAME);
    relayListener.serveRelayedChannel(context.channel(), credential);
  }

  private void handleHello(ChannelHandlerContext context, PeerHello newHello) {
    if (newHello.targetNodeId() != nodeId) {
      throw new PomeloException(
          ErrorCode.CLUSTER_MISMATCH,
          "this is node " + nodeId + ", not node " + newHello.targetNodeId());
    }
    boolean lacksPlan =
        !isBootstrappedInto(newHello.clusterId())
            || Objects.requireNonNull(handler.getPlan()).topology().version()
                < newHello.topologyVersion();
    // The plan of the other region has that region's addresses.
    if (lacksPlan && !RemoteNodeIds.isRemote(newHello.sourceNodeId())) {
      PeerFrameType.PLAN_REQUEST.sendFrame(context.channel(), Unpooled.EMPTY_BUFFER);
    }
    hello = newHello;
    sourceGeneration = RestoreGeneration.getGeneration(newHello.topologyVersion());
  }

  /** Returns false on a node without a cluster, and throws on a node of another cluster. */
  private boolean isBootstrappedInto(UUID clusterId) {
    BootstrapPlan plan = handler.getPlan();
    if (plan != null && !plan.clusterId().equals(clusterId)) {
      throw new PomeloException(
          ErrorCode.CLUSTER_MISMATCH,
          "node " + nodeId + " belongs to cluster " + plan.clusterId() + ", not " + clusterId);
    }
    return plan != null;
  }

  /** A refusal closes this connection. Any other exception is a failure of the replica. */
  private void callHandler(ChannelHandlerContext context, Runnable call) {
    replicaThread.runGuarded(
        () -> {
          try {
            call.run();
          } catch (PomeloException e) {
            exceptionCaught(context, e);
          }
        });
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    PeerHello source = hello;
    if (event instanceof PeerFrameDecoder.TransferProgress progress
        && source != null
        && hasDeliveredMessage) {
      callHandler(
          context,
          () -> handler.onPeerTransferProgress(source.sourceNodeId(), progress.bytesPerSecond()));
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    PeerHello source = hello;
    if (source != null && hasDeliveredMessage) {
      replicaThread.execute(() -> handler.onPeerDisconnected(source.sourceNodeId()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOGGER.debug("Closing the peer connection of {}", context.channel().remoteAddress(), failure);
    if (context.channel().isActive() && !(failure instanceof IOException)) {
      PeerFrameType.REJECTION.sendFrame(
          context.channel(),
          target -> Wire.writeString(target, String.valueOf(failure.getMessage())));
    }
    var _ = context.close();
  }
}
