package io.pomelo.simulation.network;

import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.Kernel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One machine's network interface. It outlives the machine's processes, of which one runs at a
 * time.
 */
public final class Host {
  private record Acceptor(EventLoop eventLoop, Function<Socket, Socket.Listener> listenerFactory) {}

  private final Kernel kernel;
  private final String name;
  private final long maxLatencyNanos;
  private final Map<Integer, Acceptor> acceptorsByPort = new HashMap<>();
  private final Set<Socket> sockets = new LinkedHashSet<>();

  /** Has one element for each partition that blocks a host, since partitions overlap. */
  private final List<Host> blockedTargets = new ArrayList<>();

  private long maxExtraDelayNanos;
  private boolean isPowered = true;

  public Host(Kernel kernel, String name, long maxLatencyNanos) {
    this.kernel = kernel;
    this.name = name;
    this.maxLatencyNanos = maxLatencyNanos;
  }

  public String getName() {
    return name;
  }

  public void bindPort(
      int port, EventLoop eventLoop, Function<Socket, Socket.Listener> listenerFactory) {
    acceptorsByPort.put(port, new Acceptor(eventLoop, listenerFactory));
  }

  /** Starts to connect. The listener's methods run on {@code eventLoop}. */
  public Socket openSocket(
      Host target,
      int port,
      EventLoop eventLoop,
      Function<Socket, Socket.Listener> listenerFactory) {
    Socket socket = new Socket(this, target, eventLoop, listenerFactory);
    sockets.add(socket);
    socket.connectTo(port);
    return socket;
  }

  /** Withholds what this host sends to {@code target} until the result is run. */
  public Runnable blockTarget(Host target) {
    blockedTargets.add(target);
    return () -> blockedTargets.remove(target);
  }

  /**
   * Delays each packet from or to this host by up to {@code maxDelayNanos} until the result is run.
   */
  public Runnable delayPackets(long maxDelayNanos) {
    maxExtraDelayNanos += maxDelayNanos;
    return () -> maxExtraDelayNanos -= maxDelayNanos;
  }

  /** Resets each connection with the given probability, and loses its data in transit. */
  public void resetConnections(double probability) {
    forEachSocket(
        socket -> {
          if (kernel.getRandom().nextBoolean(probability)) {
            socket.resetConnection(kernel.getRandom().nextBoolean(0.8));
          }
        });
  }

  /** Closes all ports and connections, as the operating system does when a process ends. */
  public void closeSockets() {
    acceptorsByPort.clear();
    forEachSocket(Socket::close);
  }

  /** Drops all connections silently. A peer finds out when it sends after {@link #restorePower}. */
  public void cutPower() {
    isPowered = false;
    acceptorsByPort.clear();
    forEachSocket(Socket::discardState);
  }

  public void restorePower() {
    isPowered = true;
  }

  boolean canReach(Host target) {
    return isPowered && target.isPowered && !blockedTargets.contains(target);
  }

  long drawLatencyNanos(Host target) {
    return kernel
        .getRandom()
        .nextLong(maxLatencyNanos + maxExtraDelayNanos + target.maxExtraDelayNanos);
  }

  /**
   * Returns the accepting end of a connection from {@code source}, or null if the port is closed.
   */
  @Nullable Socket acceptConnection(Host source, int port) {
    Acceptor acceptor = acceptorsByPort.get(port);
    if (acceptor == null) {
      return null;
    }
    Socket socket = new Socket(this, source, acceptor.eventLoop(), acceptor.listenerFactory());
    sockets.add(socket);
    return socket;
  }

  void removeSocket(Socket socket) {
    sockets.remove(socket);
  }

  private void forEachSocket(Consumer<Socket> action) {
    List.copyOf(sockets).forEach(action);
  }

  @Override
  public String toString() {
    return name;
  }
}
