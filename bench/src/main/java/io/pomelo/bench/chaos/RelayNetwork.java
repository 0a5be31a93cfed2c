package io.pomelo.bench.chaos;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TCP relays from each node's advertised addresses to those on which it listens, which make
 * partitions possible without privileges. A blocked link holds its bytes and its end of stream
 * until it is unblocked, as TCP's retransmissions would. Thread-safe.
 */
final class RelayNetwork implements AutoCloseable {
  /** The endpoint id of all clients. Other endpoints are node ids. */
  static final int CLIENTS = -1;

  private static final Logger LOG = LoggerFactory.getLogger(RelayNetwork.class);
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int ACCEPT_BACKLOG = 1024;

  /**
   * A peer's HELLO starts {@code i32 length | u8 type | u8 version | uuid clusterId | i32
   * sourceNodeId}.
   */
  private static final int SOURCE_ID_OFFSET = 22;

  /** One direction between two endpoints. */
  record Link(int sourceId, int targetId) {}

  /** One port of a node. */
  record Relay(
      int nodeId, boolean peerPort, InetSocketAddress advertised, InetSocketAddress listening) {}

  private record RelayedConnection(Link link, Socket accepted, Socket upstream) {
    void close() {
      closeQuietly(accepted);
      closeQuietly(upstream);
    }
  }

  private record Listener(ServerSocket socket, CompletableFuture<Void> acceptLoop) {
    /** The port stays open until the thread that is blocked in {@code accept} has left it. */
    void close() {
      closeQuietly(socket);
      acceptLoop.join();
    }
  }

  private final List<Relay> relays;
  private final Map<Relay, Listener> listeners = new ConcurrentHashMap<>();
  private final Map<Link, Gate> gates = new ConcurrentHashMap<>();
  private final Set<RelayedConnection> connections = ConcurrentHashMap.newKeySet();

  RelayNetwork(List<Relay> relays) {
    this.relays = new CopyOnWriteArrayList<>(relays);
  }

  void addRelays(List<Relay> newRelays) {
    relays.addAll(newRelays);
  }

  /** Binds the advertised addresses of the nodes. */
  void startListening(Collection<Integer> nodeIds) throws IOException {
    for (Relay relay : relays) {
      if (nodeIds.contains(relay.nodeId())) {
        ServerSocket listener = new ServerSocket();
        try {
          listener.bind(relay.advertised(), ACCEPT_BACKLOG);
        } catch (IOException e) {
          closeQuietly(listener);
          throw new IOException(
              "cannot listen on " + relay.advertised() + ": " + e.getMessage(), e);
        }
        listeners.put(
            relay,
            new Listener(
                listener,
                CompletableFuture.runAsync(
                    () -> acceptConnections(relay, listener), task -> startThread(relay, task))));
      }
    }
  }

  /** Makes the nodes' addresses refuse connections, as those of a stopped process do. */
  void stopListening(Collection<Integer> nodeIds) {
    listeners.forEach(
        (relay, listener) -> {
          if (nodeIds.contains(relay.nodeId())) {
            listener.close();
          }
        });
  }

  void blockLinks(Collection<Link> links) {
    links.forEach(link -> getGate(link).close());
  }

  void unblockLinks() {
    gates.values().forEach(Gate::open);
  }

  /** Closes every connection from or to the nodes, and discards the bytes in transit. */
  void resetConnections(Collection<Integer> nodeIds) {
    for (RelayedConnection connection : List.copyOf(connections)) {
      if (nodeIds.contains(connection.link().sourceId())
          || nodeIds.contains(connection.link().targetId())) {
        connection.close();
      }
    }
  }

  @Override
  public void close() {
    listeners.values().forEach(Listener::close);
    connections.forEach(RelayedConnection::close);
    unblockLinks();
  }

  private void acceptConnections(Relay relay, ServerSocket listener) {
    try {
      while (true) {
        Socket accepted = listener.accept();
        startThread(relay, () -> relayConnection(relay, accepted));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        LOG.error("The relay on {} stopped accepting connections", relay.advertised(), e);
      }
    }
  }

  private void relayConnection(Relay relay, Socket accepted) {
    try (accepted;
        Socket upstream = new Socket()) {
      byte[] prefix = new byte[relay.peerPort() ? SOURCE_ID_OFFSET + Integer.BYTES : 0];
      new DataInputStream(accepted.getInputStream()).readFully(prefix);
      int sourceId = relay.peerPort() ? ByteBuffer.wrap(prefix).getInt(SOURCE_ID_OFFSET) : CLIENTS;
      Link link = new Link(sourceId, relay.nodeId());
      getGate(link).awaitOpen();
      accepted.setTcpNoDelay(true);
      upstream.setTcpNoDelay(true);
      upstream.connect(relay.listening());
      upstream.getOutputStream().write(prefix);
      RelayedConnection connection = new RelayedConnection(link, accepted, upstream);
      connections.add(connection);
      startThread(
          relay,
          () -> copyBytes(upstream, accepted, new Link(relay.nodeId(), sourceId), connection));
      copyBytes(accepted, upstream, link, connection);
    } catch (IOException e) {
      LOG.debug("Could not relay a connection to {}", relay.listening(), e);
    }
  }

  private void copyBytes(Socket source, Socket target, Link link, RelayedConnection connection) {
    Gate gate = getGate(link);
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      int byteCount;
      while ((byteCount = source.getInputStream().read(buffer)) >= 0) {
        gate.awaitOpen();
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException e) {
      LOG.debug("A connection of {} ended", link, e);
    }
    gate.awaitOpen();
    connection.close();
    connections.remove(connection);
  }

  private Gate getGate(Link link) {
    return gates.computeIfAbsent(link, _ -> new Gate());
  }

  /** Heartbeats get platform threads, so that they never queue behind the generator's callers. */
  private static void startThread(Relay relay, Runnable task) {
    Thread.Builder builder = relay.peerPort() ? Thread.ofPlatform().daemon() : Thread.ofVirtual();
    builder.name("relay-" + relay.advertised().getPort()).start(task);
  }

  private static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Could not close {}", socket, e);
    }
  }
}
