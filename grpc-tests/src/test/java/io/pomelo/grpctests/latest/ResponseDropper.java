package io.pomelo.grpctests.latest;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Relays one TCP connection to a port of this host, and can discard the responses. */
final class ResponseDropper implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final Socket server;
  private volatile boolean isDropping;
  private volatile boolean hasServerClosed;

  ResponseDropper(int port) throws IOException {
    server = new Socket(InetAddress.getLoopbackAddress(), port);
    Thread.startVirtualThread(
        () -> {
          try (Socket client = listener.accept()) {
            Thread.startVirtualThread(() -> copyBytes(client, server));
            copyBytes(server, client);
            hasServerClosed = true;
          } catch (IOException _) {
            // The test has ended.
          }
        });
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  boolean hasServerClosed() {
    return hasServerClosed;
  }

  void dropResponses() {
    isDropping = true;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    server.close();
  }

  private void copyBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[8192];
    try {
      InputStream input = source.getInputStream();
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        if (!isDropping || !source.equals(server)) {
          destination.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }
}
