package io.pomelo.simulation.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.protocol.node.RelayRequest;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.network.Socket;
import org.jspecify.annotations.Nullable;

/** A node's end of a client connection. */
final class AcceptedClient implements Socket.Listener, ClientConnection {
  private final Socket socket;
  private final SimulatedProcess process;
  private final Cpu cpu;
  private final Machine machine;
  private final SimulatedCluster cluster;
  private final RequestHandler handler;

  /** The connection to the node that this client is relayed to, if there is one. */
  private @Nullable Socket relayTarget;

  AcceptedClient(
      Socket socket,
      SimulatedProcess process,
      Cpu cpu,
      Machine machine,
      SimulatedCluster cluster,
      RequestHandler handler) {
    this.socket = socket;
    this.process = process;
    this.cpu = cpu;
    this.machine = machine;
    this.cluster = cluster;
    this.handler = handler;
  }

  @Override
  public void onMessage(ByteBuf frame) {
    cpu.recordWork(frame.readableBytes());
    FrameType type = Frames.getType(frame);
    if (type == FrameType.RELAY) {
      openRelay(RelayRequest.decode(Frames.getBody(frame)).targetNodeId());
    }
    if (relayTarget != null) {
      relayTarget.sendMessage(frame.retainedSlice());
      return;
    }
    ProduceBatch.validateFrame(type, Frames.getBody(frame));
    cluster
        .getObservers()
        .forEach(observer -> observer.onRequest(machine, type, Frames.getBody(frame)));
    handler.dispatchRequest(
        new Request(this, type, Frames.getRequestId(frame)), Frames.getBody(frame));
  }

  @Override
  public void onClosed(String reason) {
    if (relayTarget != null) {
      relayTarget.close();
    }
    handler.onConnectionClosed(this);
  }

  /** Partitions separate whole hosts here, so the target's client port stands for its peer port. */
  private void openRelay(int targetNodeId) {
    if (targetNodeId == machine.getConfig().nodeId()) {
      return;
    }
    relayTarget =
        socket.openSiblingSocket(
            cluster.getMachines().get(targetNodeId).getHost(),
            Machine.CLIENT_PORT,
            new Socket.Listener() {
              @Override
              public void onMessage(ByteBuf frame) {
                socket.sendMessage(frame.retainedSlice());
              }

              @Override
              public void onClosed(String reason) {
                socket.close();
              }
            });
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return process.getAllocator();
  }

  @Override
  public void send(ByteBuf frame) {
    ErrorCode errorCode = Frames.getErrorCode(frame);
    if (errorCode == ErrorCode.MALFORMED_FRAME) {
      process
          .getKernel()
          .failRun(
              machine
                  + " refused a frame of the client library: "
                  + ErrorResponse.decode(Frames.getBody(frame)).message());
    } else if (errorCode != ErrorCode.NONE) {
      process.getKernel().getTrace().countEvent(errorCode);
    }
    cpu.recordWork(frame.readableBytes());
    socket.sendMessage(frame);
  }

  @Override
  public boolean isWritable() {
    return isOpen() && socket.getUnreadBytes() < cluster.getSettings().pushLimitBytes();
  }

  @Override
  public boolean isOpen() {
    return socket.isOpen();
  }
}
