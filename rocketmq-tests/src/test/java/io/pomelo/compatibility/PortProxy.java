package io.pomelo.compatibility;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Forwards an advertised port to the same port of {@link #LISTEN_HOST}, and can hold all its bytes.
 */
final class PortProxy implements AutoCloseable {
  static final String LISTEN_HOST = "127.0.0.2";

  private final ServerSocket listener = new ServerSocket();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile CountDownLatch partition = new CountDownLatch(0);

  PortProxy(InetSocketAddress advertised) throws IOException {
    listener.bind(advertised);
    var _ = threads.submit(this::acceptConnections);
  }

  void startPartition() {
    partition = new CountDownLatch(1);
  }

  void endPartition() {
    partition.countDown();
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    listener.close();
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      var _ = threads.submit(() -> forwardConnection(client));
    }
  }

  private Void forwardConnection(Socket client) throws IOException, InterruptedException {
    try (client;
        Socket node = new Socket(LISTEN_HOST, listener.getLocalPort())) {
      var _ = threads.submit(() -> copyBytes(node, client));
      return copyBytes(client, node);
    }
  }

  private Void copyBytes(Socket source, Socket target) throws IOException, InterruptedException {
    try (target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[16 << 10];
      while (true) {
        int byteCount = source.getInputStream().read(buffer);
        partition.await();
        if (byteCount < 0) {
          return null;
        }
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    }
  }
}
