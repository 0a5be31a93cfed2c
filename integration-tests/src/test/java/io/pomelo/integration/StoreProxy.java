package io.pomelo.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Forwards HTTP requests to an {@link S3Server}, and can intercept one of them. */
final class StoreProxy implements AutoCloseable {
  private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)\ncontent-length: *(\\d+)");

  /**
   * {@code action} runs once the whole request has arrived here. The request continues when {@code
   * release} completes, even if its sender has ended.
   */
  record Interception(
      Pattern head,
      Runnable action,
      CompletableFuture<Void> arrival,
      CompletableFuture<Void> release) {}

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final int serverPort;
  private final AtomicReference<Interception> next = new AtomicReference<>();

  StoreProxy(S3Server server) throws IOException {
    serverPort = URI.create(server.getEndpoint()).getPort();
    startThread(
        () -> {
          while (!listener.isClosed()) {
            Socket client = listener.accept();
            startThread(() -> forwardRequests(client));
          }
        });
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** Intercepts the next request whose head contains a match of {@code headPattern}. */
  Interception interceptRequest(String headPattern, Runnable action) {
    Interception interception =
        new Interception(
            Pattern.compile(headPattern),
            action,
            new CompletableFuture<>(),
            new CompletableFuture<>());
    next.set(interception);
    return interception;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void forwardRequests(Socket client) throws IOException {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      startThread(
          () -> {
            server.getInputStream().transferTo(client.getOutputStream());
            client.shutdownOutput();
          });
      InputStream input = client.getInputStream();
      for (String received = readHead(input); !received.isEmpty(); received = readHead(input)) {
        String head = received.replaceFirst("(?i)expect: 100-continue\r\n", "");
        if (!head.equals(received)) {
          client.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
        }
        Matcher length = CONTENT_LENGTH.matcher(head);
        byte[] body = input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
        Interception interception = next.get();
        if (interception != null
            && interception.head().matcher(head).find()
            && next.compareAndSet(interception, null)) {
          interception.action().run();
          interception.arrival().complete(null);
          interception.release().join();
          sendDetached(head, body);
          return;
        }
        server.getOutputStream().write(head.getBytes(ISO_8859_1));
        server.getOutputStream().write(body);
      }
    }
  }

  /** Waits for the response, which the sender does not get. */
  private void sendDetached(String head, byte[] body) throws IOException {
    try (Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      server.getOutputStream().write(head.getBytes(ISO_8859_1));
      server.getOutputStream().write(body);
      var _ = readHead(server.getInputStream());
    }
  }

  /** Returns the empty string at the end of the stream. */
  private static String readHead(InputStream input) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = input.read();
      if (next < 0) {
        return "";
      }
      head.append((char) next);
    }
    return head.toString();
  }

  private interface SocketTask {
    void runTask() throws IOException;
  }

  private static void startThread(SocketTask task) {
    Thread.startVirtualThread(
        () -> {
          try {
            task.runTask();
          } catch (IOException _) {
            // A node was killed, or the proxy was closed.
          }
        });
  }
}
