package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.concurrent.Future;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.security.NodeSecurity;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a client to another node of the cluster, through that node's peer port. The target
 * authenticates the client's own credential, so permissions and quotas are those of a direct
 * connection. Any failure closes the client's connection. Thread-safe.
 */
public final class RelayOpener {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelayOpener.class);

  /** The target's replica thread does the handshakes, which must not delay its consensus. */
  private static final int MAX_CONCURRENT_HANDSHAKES = 8;

  private static final long PERMIT_RETRY_INTERVAL_MS = 20;
  private static final long HANDSHAKE_TIMEOUT_MS = 2000;

  private final int nodeId;
  private final ReplicaThread replicaThread;
  private final PeerHandler handler;
  private final @Nullable NodeSecurity security;
  private final Semaphore handshakePermits = new Semaphore(MAX_CONCURRENT_HANDSHAKES);

  public RelayOpener(
      int nodeId,
      ReplicaThread replicaThread,
      PeerHandler handler,
      @Nullable NodeSecurity security) {
    this.nodeId = nodeId;
    this.replicaThread = replicaThread;
    this.handler = handler;
    this.security = security;
  }

  int getNodeId() {
    return nodeId;
  }

  /** Passes the channel of a target that has accepted the client to {@code acceptanceHandler}. */
  void openRelay(
      Channel client,
      int targetNodeId,
      AuthenticateRequest credential,
      Consumer<Channel> acceptanceHandler) {
    replicaThread.execute(
        () -> {
          BootstrapPlan plan = handler.getPlan();
          NodeMetadata target = plan == null ? null : plan.topology().findNode(targetNodeId);
          if (plan == null || target == null) {
            var _ = client.close();
            return;
          }
          Handshake handshake =
              new Handshake(client, plan.clusterId(), target, credential, acceptanceHandler);
          client.eventLoop().execute(handshake::connectWhenPermitted);
        });
  }

  private static void closeAfter(Channel first, Channel second) {
    first
        .closeFuture()
        .addListener(
            _ -> {
              var _ = second.close();
            });
  }

  /** Runs on the client's network thread. */
  private final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
    private final Channel client;
    private final UUID clusterId;
    private final int targetNodeId;
    private final HostPort address;
    private final AuthenticateRequest credential;
    private final Consumer<Channel> acceptanceHandler;
    private boolean isFinished;

    Handshake(
        Channel client,
        UUID clusterId,
        NodeMetadata target,
        AuthenticateRequest credential,
        Consumer<Channel> acceptanceHandler) {
      this.client = client;
      this.clusterId = clusterId;
      this.targetNodeId = target.nodeId();
      this.address = HostPort.parse(target.peerAddress());
      this.credential = credential;
      this.acceptanceHandler = acceptanceHandler;
    }

    void connectWhenPermitted() {
      if (!client.isActive()) {
        return;
      }
      if (!handshakePermits.tryAcquire()) {
        scheduleTask(PERMIT_RETRY_INTERVAL_MS, this::connectWhenPermitted);
        return;
      }
      scheduleTask(HANDSHAKE_TIMEOUT_MS, () -> failHandshake("it did not answer in time"));
      Future<Channel> attempt =
          Sockets.openConnection(client.eventLoop(), address, this::initializeChannel);
      attempt.addListener(
          _ -> {
            if (attempt.isSuccess()) {
              sendCredential(attempt.getNow());
            } else {
              failHandshake(attempt.cause().toString());
            }
          });
    }

    private void initializeChannel(Channel target) {
      Sockets.setUnacknowledgedTimeout(target, ClientListener.UNACKNOWLEDGED_TIMEOUT);
      if (security != null) {
        security.secureOutboundChannel(target, address);
      }
      target.pipeline().addLast(PeerFrameType.FRAME_DECODER_NAME, new PeerFrameDecoder());
      target.pipeline().addLast(this);
    }

    private void sendCredential(Channel target) {
      closeAfter(client, target);
      closeAfter(target, client);
      // With topology version 0, the target asks for no plan.
      PeerFrameType.HELLO.sendFrame(target, new PeerHello(clusterId, nodeId, targetNodeId, 0));
      PeerFrameType.RELAY.sendFrame(target, credential);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (PeerFrameType.readType(frame) != PeerFrameType.RELAY) {
        failHandshake("it refused");
      } else if (tryFinish()) {
        context.pipeline().remove(this).remove(PeerFrameType.FRAME_DECODER_NAME);
        acceptanceHandler.accept(context.channel());
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failHandshake("the connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      failHandshake(failure.toString());
    }

    private void failHandshake(String reason) {
      if (tryFinish()) {
        LOGGER.debug(
            "Cannot relay {} to node {}: {}", client.remoteAddress(), targetNodeId, reason);
        var _ = client.close();
      }
    }

    private boolean tryFinish() {
      if (isFinished) {
        return false;
      }
      isFinished = true;
      handshakePermits.release();
      return true;
    }

    private void scheduleTask(long delayMs, Runnable task) {
      var _ = client.eventLoop().schedule(task, delayMs, TimeUnit.MILLISECONDS);
    }
  }
}
