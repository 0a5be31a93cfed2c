package io.pomelo.server.backup;

import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.Retries;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Forwards loopback connections to a node, and delays each transfer. */
final class DelayingProxy implements Closeable {
  private static final Duration DELAY = Duration.ofMillis(20);

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final NodeMetadata node;

  DelayingProxy(NodeMetadata node) throws IOException {
    this.node = node;
    startThread(this::acceptConnections);
  }

  /** Returns the node with this proxy as its client address. */
  NodeMetadata getProxiedNode() {
    HostPort address =
        new HostPort(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
    return new NodeMetadata(node.nodeId(), node.groupId(), address.toString(), node.peerAddress());
  }

  private void acceptConnections() throws IOException {
    HostPort address = HostPort.parse(node.clientAddress());
    while (true) {
      Socket client = listener.accept();
      Socket server = new Socket(address.host(), address.port());
      startThread(() -> forwardBytes(client, server));
      startThread(() -> forwardBytes(server, client));
    }
  }

  private static void forwardBytes(Socket source, Socket target) throws IOException {
    try (source;
        target) {
      byte[] buffer = new byte[1 << 16];
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        LockSupport.parkNanos(DELAY.toNanos());
        target.getOutputStream().write(buffer, 0, count);
      }
    }
  }

  private static void startThread(Retries.Step task) {
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (IOException _) {
            // A socket was closed.
          }
        });
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
