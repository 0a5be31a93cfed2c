package io.pomelo.server.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.pomelo.protocol.HaproxyProcess;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs HAProxy with the generated file, in front of the sockets of one node. */
class HaproxyReloadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** The previous process runs no health checks, so it would not close a paused node's sockets. */
  @Test
  void previousProcessKeepsNoConnectionAfterAReload(@TempDir Path path) throws IOException {
    int basePort = FreePorts.findBasePort(15);
    ClusterDirectory directory = new ClusterDirectory(path);
    directory.writeSettings(
        new ClusterLayout(List.of(ClusterHost.LOOPBACK), new ClusterShape(1, 3, 0), basePort)
            .createNodeSettings(
                new Settings().set(Setting.ROCKETMQ_PROXY, "127.0.0.1:" + (basePort + 12)), null));
    NodeConfig node = directory.readConfigs().getFirst();
    HttpServer checks =
        HttpServer.create(Objects.requireNonNull(node.httpAddress()).resolveAddress(), 0);
    checks.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, -1);
          }
        });
    checks.start();
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(node.rocketMqAddress().resolveAddress());
      listener.setSoTimeout(1000);
      try (HaproxyProcess haproxy = new HaproxyProcess(directory.getProxyFile());
          Connection connection =
              await()
                  .atMost(TIMEOUT)
                  .ignoreExceptions()
                  .until(
                      () -> openConnection(node.findStableAddress().resolveAddress(), listener),
                      Objects::nonNull)) {
        haproxy.startSoftStop();

        assertThat(connection.client().getInputStream().read()).isEqualTo(-1);
      }
    } finally {
      checks.stop(0);
    }
  }

  private record Connection(Socket client, Socket server) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      client.close();
      server.close();
    }
  }

  private static Connection openConnection(InetSocketAddress proxy, ServerSocket listener)
      throws IOException {
    Socket client = new Socket(proxy.getAddress(), proxy.getPort());
    try {
      client.setSoTimeout((int) TIMEOUT.toMillis());
      return new Connection(client, listener.accept());
    } catch (IOException e) {
      client.close();
      throw e;
    }
  }
}
