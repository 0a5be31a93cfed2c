package io.pomelo.server.embedded;

import io.pomelo.client.PomeloClient;
import io.pomelo.server.Node;
import io.pomelo.server.admin.ClusterBootstrap;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A single node in the caller's JVM, on free loopback ports and in a temporary directory. It runs
 * the same code as a cluster's node, but has no replicas and no credentials, so it is only for
 * tests. It needs Java 25 and no JVM flags. Thread-safe.
 */
public final class InProcessBroker implements AutoCloseable {
  private static final LocalFileSystem FILE_SYSTEM = new LocalFileSystem();

  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final NodeConfig config;
  private final Node node;
  private final PomeloClient client;

  private InProcessBroker(NodeConfig config) throws IOException {
    this.config = config;
    node = Node.start(config, FILE_SYSTEM, cause -> failure.compareAndSet(null, cause));
    try {
      ClusterBootstrap.bootstrapSingleNode(config.clientAddress());
      client = PomeloClient.builder().servers(getServers()).build();
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /**
   * Returns a broker that accepts sends to {@code topics}, which have the default queue count.
   *
   * @throws UncheckedIOException if the node cannot start
   */
  public static InProcessBroker start(String... topics) {
    try {
      InProcessBroker broker = startNode();
      try {
        Stream.of(topics).forEach(broker.client.newAdminClient()::createTopic);
      } catch (RuntimeException e) {
        broker.close();
        throw e;
      }
      return broker;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start the embedded broker: " + e.getMessage(), e);
    }
  }

  private static InProcessBroker startNode() throws IOException {
    Path directory = Files.createTempDirectory("pomelo-");
    try {
      return new InProcessBroker(
          NodeConfig.parse(
              new Settings()
                  .set(Setting.NODE_ID, 0)
                  .set(Setting.DATA_DIRECTORY, directory)
                  .set(Setting.WITNESS_DIRECTORY, "none")
                  .set(Setting.CLIENT_PORT, FreePorts.findBasePort(ClusterLayout.PORTS_PER_NODE))
                  .set(Setting.MEMORY_BUDGET, "256MiB")
                  .set(Setting.DISK_BUDGET, "1GiB")
                  .set(Setting.THREAD_COUNT, 1)));
    } catch (IOException | RuntimeException e) {
      FILE_SYSTEM.deleteRecursively(directory);
      throw e;
    }
  }

  /** Returns the {@code HOST:PORT} for {@link PomeloClient.Builder#servers}. */
  public String getServers() {
    return config.clientAddress().toString();
  }

  /** Returns the name server address for RocketMQ clients. */
  public String getRocketMqAddress() {
    return Objects.requireNonNull(config.rocketMqAddress()).toString();
  }

  /** Returns a client that is closed with the broker. */
  public PomeloClient getClient() {
    return client;
  }

  /**
   * Stops the node and deletes its data.
   *
   * @throws IOException also if the node failed while it ran
   */
  @Override
  public synchronized void close() throws IOException {
    if (Files.notExists(config.dataDirectory())) {
      return;
    }
    try (node) {
      client.close();
    } finally {
      FILE_SYSTEM.deleteRecursively(config.dataDirectory());
    }
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IOException("the embedded broker failed: " + cause, cause);
    }
  }
}
