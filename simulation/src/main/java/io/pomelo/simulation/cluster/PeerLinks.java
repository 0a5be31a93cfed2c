package io.pomelo.simulation.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.raft.config.PeerTransport;
import io.pomelo.raft.config.RemoteNodeIds;
import io.pomelo.server.transport.PeerFrameType;
import io.pomelo.server.transport.PeerHandler;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.network.Socket;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The counterpart of the server's {@code PeerNetwork}: one connection to each peer, opened on
 * demand.
 */
final class PeerLinks {
  private static final long UNACKNOWLEDGED_TIMEOUT_NANOS = 3 * Kernel.SECOND;
  private static final int NO_NODE = -1;

  private final Machine machine;
  private final SimulatedCluster cluster;
  private final EventLoop replicaThread;
  private final Map<Machine, Socket> socketsByTarget = new HashMap<>();
  private @Nullable PeerHandler handler;

  PeerLinks(Machine machine, SimulatedCluster cluster, EventLoop replicaThread) {
    this.machine = machine;
    this.cluster = cluster;
    this.replicaThread = replicaThread;
  }

  void bindPort(PeerHandler peerHandler) {
    handler = peerHandler;
    machine.getHost().bindPort(Machine.PEER_PORT, replicaThread, _ -> new Receiver());
  }

  PeerTransport createTransport(PeerFrameType type) {
    return (nodeId, message) -> {
      NodeMetadata target = getHandler().findPeer(nodeId);
      if (target == null) {
        message.release();
        return;
      }
      ByteBuf frame =
          replicaThread
              .getProcess()
              .getAllocator()
              .buffer(1 + 2 * Integer.BYTES + message.readableBytes());
      frame
          .writeBoolean(type == PeerFrameType.BROKER_MESSAGE)
          .writeInt(machine.getNumber())
          .writeInt(getHandler().getGroupId())
          .writeBytes(message);
      message.release();
      socketsByTarget
          .computeIfAbsent(cluster.resolveNode(target, nodeId), this::openSocket)
          .sendMessage(frame);
    };
  }

  private Socket openSocket(Machine target) {
    Socket socket =
        machine
            .getHost()
            .openSocket(
                target.getHost(),
                Machine.PEER_PORT,
                replicaThread,
                _ -> new OutboundListener(target));
    socket.setTimeoutNanos(UNACKNOWLEDGED_TIMEOUT_NANOS);
    return socket;
  }

  private PeerHandler getHandler() {
    return Objects.requireNonNull(handler);
  }

  private final class OutboundListener implements Socket.Listener {
    private final Machine target;
    private boolean wasConnected;

    OutboundListener(Machine target) {
      this.target = target;
    }

    @Override
    public void onConnected() {
      wasConnected = true;
    }

    @Override
    public void onMessage(ByteBuf message) {
      throw new IllegalStateException(target + " sent on a connection that it accepted");
    }

    @Override
    public void onClosed(String reason) {
      socketsByTarget.remove(target);
      if (wasConnected) {
        getHandler().onPeerDisconnected(cluster.toPeerId(target, machine));
      }
    }
  }

  private final class Receiver implements Socket.Listener {
    private int sourceNodeId = NO_NODE;

    @Override
    public void onMessage(ByteBuf frame) {
      PeerFrameType type =
          frame.readBoolean() ? PeerFrameType.BROKER_MESSAGE : PeerFrameType.CONTROLLER_MESSAGE;
      Machine source = cluster.getMachineByNumber(frame.readInt());
      if (getHandler().getPlan() == null) {
        requestFirstPlan(source);
        return;
      }
      boolean isFirstMessage = sourceNodeId == NO_NODE;
      sourceNodeId = cluster.toPeerId(source, machine);
      int sourceGroupId = frame.readInt();
      if (isFirstMessage && !RemoteNodeIds.isRemote(sourceNodeId)) {
        // A real node asks for the plan if HELLO announces a newer topology.
        source.findInstance().flatMap(NodeInstance::findPlan).ifPresent(getHandler()::acceptPlan);
      }
      if (type == PeerFrameType.CONTROLLER_MESSAGE || sourceGroupId == getHandler().getGroupId()) {
        getHandler().handlePeerMessage(type, sourceNodeId, frame);
      }
    }

    /** A real node drops the message and asks the sender for its plan, which may be outdated. */
    private void requestFirstPlan(Machine source) {
      if (!cluster.getMachines().contains(machine)) {
        return;
      }
      Optional<BootstrapPlan> plan =
          RemoteNodeIds.isRemote(cluster.toPeerId(source, machine))
              ? Optional.of(cluster.getPlan())
              : source.findInstance().flatMap(NodeInstance::findPlan);
      try {
        plan.ifPresent(getHandler()::acceptPlan);
      } catch (PomeloException e) {
        replicaThread
            .getProcess()
            .getKernel()
            .getTrace()
            .recordEvent(machine.toString(), "refuses a plan: " + e.getMessage());
      }
    }

    @Override
    public void onClosed(String reason) {
      if (sourceNodeId != NO_NODE) {
        getHandler().onPeerDisconnected(sourceNodeId);
      }
    }
  }
}
