package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.Setting;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Carries Raft messages between nodes, on the replica thread. Each node connects on demand to those
 * it sends to, so a pair has one connection in each direction and never negotiates which to keep.
 */
public final class PeerNetwork {
  /** After a partition, a new connection works long before TCP's backoff would retransmit. */
  static final Duration UNACKNOWLEDGED_TIMEOUT = Duration.ofSeconds(3);

  private final int nodeId;
  private final ReplicaThread replicaThread;
  private final PeerHandler handler;
  private final Int2ObjectHashMap<PeerSender> senders = new Int2ObjectHashMap<>();

  public PeerNetwork(int nodeId, ReplicaThread replicaThread, PeerHandler handler) {
    this.nodeId = nodeId;
    this.replicaThread = replicaThread;
    this.handler = handler;
  }

  /** Blocks until the port is bound. Called on another thread while the replica thread runs. */
  public void bindAddress(HostPort address) throws IOException {
    Sockets.bindListener(
        replicaThread.getEventLoop(), address, Setting.PEER_PORT, this::initializeChannel);
  }

  private void initializeChannel(Channel channel) {
    Sockets.setUnacknowledgedTimeout(channel, UNACKNOWLEDGED_TIMEOUT);
    channel
        .pipeline()
        .addLast(
            PeerFrameType.createFrameDecoder(), new PeerReceiver(nodeId, replicaThread, handler));
  }

  /** Takes ownership of {@code message}, and drops it if the node is unreachable or far behind. */
  public void sendMessage(PeerFrameType type, int targetNodeId, ByteBuf message) {
    PeerSender sender = senders.get(targetNodeId);
    if (sender == null) {
      sender = createSender(targetNodeId);
      senders.put(targetNodeId, sender);
    }
    sender.sendMessage(type, message);
  }

  private PeerSender createSender(int targetNodeId) {
    BootstrapPlan plan = Objects.requireNonNull(handler.getPlan());
    NodeDescriptor target =
        plan.findNode(targetNodeId)
            .orElseThrow(
                () -> new IllegalStateException("the bootstrap plan has no node " + targetNodeId));
    return new PeerSender(
        HostPort.parse(target.peerAddress()),
        new PeerHello(plan.clusterId(), nodeId, targetNodeId),
        replicaThread,
        handler);
  }
}
