package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.Future;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.raft.config.RemoteNodeIds;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.security.NodeSecurity;
import io.pomelo.server.support.Failures;
import io.pomelo.server.transport.PeerChannel.QueuedFrame;
import io.pomelo.server.transport.PeerChannel.SenderThread;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connection to one peer, reopened by the first message after it closes. */
final class PeerSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerSender.class);
  private static final long CONNECT_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** Above Raft's own in-flight limit, so only a peer that has stopped reading loses messages. */
  private static final int MAX_UNSENT_BYTES = 64 << 20;

  /** The system call and the repeated address that Netty adds to a socket error. */
  private static final Pattern ERROR_DECORATION =
      Pattern.compile("^\\w+\\(\\.\\.\\) failed[^:]*: |: \\S*/\\S+$");

  private final HostPort address;
  private final int sourceNodeId;
  private final NodeMetadata target;
  private final ReplicaThread replicaThread;
  private final @Nullable SenderThread senderThread;
  private final PeerHandler handler;
  private final @Nullable NodeSecurity security;

  /** Not empty exactly while a connection attempt is scheduled or in progress. */
  private final List<QueuedFrame> queuedMessages = new ArrayList<>();

  private long queuedBytes;
  private long nextAttemptNanos = System.nanoTime();
  private @Nullable PeerChannel channel;
  private boolean reachable = true;
  private volatile String lastRejection = "";
  private boolean closed;

  PeerSender(
      int sourceNodeId,
      NodeMetadata target,
      ReplicaThread replicaThread,
      @Nullable SenderThread senderThread,
      PeerHandler handler,
      @Nullable NodeSecurity security) {
    this.address = HostPort.parse(target.peerAddress());
    this.sourceNodeId = sourceNodeId;
    this.target = target;
    this.replicaThread = replicaThread;
    this.senderThread = senderThread;
    this.handler = handler;
    this.security = security;
  }

  NodeMetadata getTarget() {
    return target;
  }

  /** Closes the connection, or the one that an attempt in progress opens. */
  void close() {
    closed = true;
    if (channel != null) {
      channel.close();
    }
  }

  void sendMessage(PeerFrameType type, ByteBuf message) {
    if (channel != null) {
      channel.sendFrame(type, message);
    } else if (queuedBytes < MAX_UNSENT_BYTES) {
      if (queuedMessages.isEmpty()) {
        var _ =
            replicaThread
                .getEventLoop()
                .schedule(
                    this::openConnection,
                    nextAttemptNanos - System.nanoTime(),
                    TimeUnit.NANOSECONDS);
      }
      queuedMessages.add(new QueuedFrame(type, message));
      queuedBytes += message.readableBytes();
    } else {
      message.release();
    }
  }

  private void openConnection() {
    nextAttemptNanos = System.nanoTime() + CONNECT_INTERVAL_NANOS;
    Future<Channel> attempt =
        Sockets.openConnection(replicaThread.getEventLoop(), address, this::initializeChannel);
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            onConnected(attempt.getNow());
          } else {
            onConnectFailed(attempt.cause());
          }
          reachable = attempt.isSuccess();
          queuedMessages.clear();
          queuedBytes = 0;
        });
  }

  private void initializeChannel(Channel newChannel) {
    Sockets.setUnacknowledgedTimeout(newChannel, PeerNetwork.UNACKNOWLEDGED_TIMEOUT);
    newChannel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES));
    if (security != null) {
      security.secureOutboundChannel(newChannel, address);
    }
    newChannel.pipeline().addLast(new PeerFrameDecoder(), new ReplyHandler());
  }

  private void onConnected(Channel newChannel) {
    if (!reachable) {
      LOGGER.info("Connected to node {} at {}", RemoteNodeIds.toLocalId(target.nodeId()), address);
    }
    channel = new PeerChannel(newChannel, replicaThread, senderThread);
    BootstrapPlan plan = Objects.requireNonNull(handler.getPlan());
    PeerFrameType.HELLO.sendFrame(
        newChannel,
        new PeerHello(
            plan.clusterId(),
            RemoteNodeIds.isRemote(target.nodeId())
                ? RemoteNodeIds.toRemoteId(sourceNodeId)
                : sourceNodeId,
            RemoteNodeIds.toLocalId(target.nodeId()),
            plan.topology().version(),
            handler.getGroupId(),
            /* acceptsPlan= */ true));
    queuedMessages.forEach(message -> message.type().sendFrame(newChannel, message.content()));
    // A failed write closes the channel inside sendMessage, so the replica is told in a later task.
    newChannel
        .closeFuture()
        .addListener(
            _ ->
                replicaThread.execute(
                    () -> {
                      channel = null;
                      handler.onPeerDisconnected(target.nodeId());
                    }));
    if (closed) {
      close();
    }
  }

  private void onConnectFailed(Throwable failure) {
    if (reachable) {
      LOGGER.warn(
          "Cannot connect to node {} at {}: {}",
          RemoteNodeIds.toLocalId(target.nodeId()),
          address,
          ERROR_DECORATION.matcher(String.valueOf(failure.getMessage())).replaceAll(""));
    }
    queuedMessages.forEach(message -> message.content().release());
  }

  /** Runs on the replica thread or the sender thread. */
  private final class ReplyHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      PeerFrameType type = PeerFrameType.readType(frame);
      switch (type) {
        case PLAN_REQUEST -> replicaThread.execute(this::sendPlan);
        case PLAN -> {
          BootstrapPlan plan = BootstrapPlan.decode(frame);
          replicaThread.execute(() -> acceptPlan(plan));
        }
        case REJECTION -> logRejection(Wire.readString(frame));
        default -> throw Wire.newMalformedException("unexpected peer frame " + type);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (!(failure instanceof IOException)) {
        logRejection(Failures.describeFailure(failure));
      }
      var _ = context.close();
    }

    private void acceptPlan(BootstrapPlan plan) {
      try {
        handler.acceptPlan(plan);
      } catch (PomeloException e) {
        logRejection(Failures.describeFailure(e));
      }
    }

    private void sendPlan() {
      if (channel != null) {
        ByteBuf plan = Sockets.ALLOCATOR.buffer();
        Objects.requireNonNull(handler.getPlan()).encode(plan);
        channel.sendFrame(PeerFrameType.PLAN, plan);
      }
    }

    private void logRejection(String reason) {
      if (!reason.equals(lastRejection)) {
        lastRejection = reason;
        LOGGER.warn(
            "Node {} at {} rejected the connection: {}",
            RemoteNodeIds.toLocalId(target.nodeId()),
            address,
            reason);
      }
    }
  }
}
