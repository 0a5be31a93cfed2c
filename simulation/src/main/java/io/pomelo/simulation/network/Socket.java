package io.pomelo.simulation.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.Kernel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection that carries whole messages. As with TCP, the peer receives a prefix of
 * what was sent, and a partition delays packets until it ends or the connection times out.
 */
public final class Socket {
  /** Receives a socket's events on its event loop. */
  public interface Listener {
    default void onConnected() {}

    /** {@code message} is borrowed for the call. */
    void onMessage(ByteBuf message);

    /** Called at most once, and not after {@link Socket#close}. */
    void onClosed(String reason);
  }

  private static final long RETRANSMISSION_NANOS = 200 * Kernel.MILLISECOND;

  private record Packet(long sendTimeNanos, long arrivalTimeNanos, Runnable onArrival) {}

  private final Kernel kernel;
  private final Host host;
  private final Host remoteHost;
  private final EventLoop eventLoop;
  private final Listener listener;
  private final List<byte[]> messagesBeforeConnect = new ArrayList<>();
  private final ArrayDeque<Packet> packets = new ArrayDeque<>();
  private @Nullable Socket peer;
  private boolean isOpen = true;

  /** Set before the process sees the reset, so that no message follows a lost one. */
  private boolean isBroken;

  private boolean isDeliveryScheduled;
  private long timeoutNanos = Long.MAX_VALUE;
  private long unreadBytes;

  Socket(
      Host host, Host remoteHost, EventLoop eventLoop, Function<Socket, Listener> listenerFactory) {
    this.kernel = eventLoop.getProcess().getKernel();
    this.host = host;
    this.remoteHost = remoteHost;
    this.eventLoop = eventLoop;
    listener = listenerFactory.apply(this);
  }

  public boolean isOpen() {
    return isOpen;
  }

  /** Starts another connection from this socket's host and event loop. */
  public Socket openSiblingSocket(Host target, int port, Listener newListener) {
    return host.openSocket(target, port, eventLoop, _ -> newListener);
  }

  /** Returns the size of the messages that were sent and that the peer's process has not read. */
  public long getUnreadBytes() {
    return unreadBytes;
  }

  /** Closes the connection if connecting or a packet takes this long, like TCP_USER_TIMEOUT. */
  public void setTimeoutNanos(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
    kernel.scheduleEvent(
        timeoutNanos,
        () -> {
          if (isOpen && peer == null) {
            reportClosure("Connection timed out");
          }
        });
  }

  /** Takes ownership of {@code message}, and drops it if the socket is closed. */
  public void sendMessage(ByteBuf message) {
    byte[] content = ByteBufUtil.getBytes(message);
    message.release();
    if (!isOpen || isBroken || !eventLoop.getProcess().isAlive()) {
      return;
    }
    kernel.getTrace().recordValue(Arrays.hashCode(content));
    unreadBytes += content.length;
    if (peer == null) {
      messagesBeforeConnect.add(content);
    } else {
      transmitContent(content);
    }
  }

  /** Closes the socket. The peer still receives what was sent. */
  public void close() {
    if (isOpen) {
      markClosed();
      transmitReset();
    }
  }

  void connectTo(int port) {
    transmitPacket(
        () -> {
          Socket accepted = remoteHost.acceptConnection(host, port);
          if (accepted == null) {
            reportClosure("Connection refused");
          } else {
            accepted.peer = this;
            accepted.transmitPacket(
                () -> receiveFrom(accepted, () -> completeConnection(accepted)));
          }
        });
  }

  /** Loses the packets in transit. The peer finds out from a reset packet, or when it sends. */
  void resetConnection(boolean isPeerNotified) {
    packets.clear();
    isBroken = true;
    if (isPeerNotified) {
      transmitReset();
    }
    reportClosure("Connection reset");
  }

  void discardState() {
    packets.clear();
    markClosed();
  }

  private void completeConnection(Socket accepted) {
    listener.onConnected();
    peer = accepted;
    messagesBeforeConnect.forEach(this::transmitContent);
    messagesBeforeConnect.clear();
  }

  private void transmitContent(byte[] content) {
    transmitToPeer(
        target ->
            target.receiveFrom(
                this,
                () -> {
                  unreadBytes -= content.length;
                  target
                      .eventLoop
                      .getProcess()
                      .getAllocator()
                      .lendBuffer(content, target.listener::onMessage);
                }));
  }

  private void receiveFrom(Socket source, Runnable handler) {
    if (isOpen) {
      runIfOpen(handler);
    } else {
      peer = source;
      transmitReset();
    }
  }

  private void transmitReset() {
    transmitToPeer(target -> target.reportClosure("Connection reset"));
  }

  private void reportClosure(String reason) {
    runIfOpen(
        () -> {
          markClosed();
          listener.onClosed(reason);
        });
  }

  private void runIfOpen(Runnable task) {
    eventLoop.execute(
        () -> {
          if (isOpen) {
            task.run();
          }
        });
  }

  private void markClosed() {
    isOpen = false;
    host.removeSocket(this);
  }

  private void transmitToPeer(Consumer<Socket> onArrival) {
    Socket target = peer;
    if (target != null) {
      transmitPacket(() -> onArrival.accept(target));
    }
  }

  private void transmitPacket(Runnable onArrival) {
    long nowNanos = kernel.getTimeNanos();
    packets.add(new Packet(nowNanos, nowNanos + host.drawLatencyNanos(remoteHost), onArrival));
    scheduleDelivery(0);
  }

  private void scheduleDelivery(long minDelayNanos) {
    if (!isDeliveryScheduled && !packets.isEmpty()) {
      isDeliveryScheduled = true;
      kernel.scheduleEvent(
          Math.max(minDelayNanos, packets.element().arrivalTimeNanos() - kernel.getTimeNanos()),
          this::deliverPacket);
    }
  }

  private void deliverPacket() {
    isDeliveryScheduled = false;
    if (packets.isEmpty()) {
      return;
    }
    if (host.canReach(remoteHost)) {
      packets.remove().onArrival().run();
      scheduleDelivery(0);
    } else if (kernel.getTimeNanos() - packets.element().sendTimeNanos() >= timeoutNanos) {
      resetConnection(/* isPeerNotified= */ false);
    } else {
      scheduleDelivery(RETRANSMISSION_NANOS);
    }
  }
}
