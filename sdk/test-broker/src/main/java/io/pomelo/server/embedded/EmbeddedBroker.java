package io.pomelo.server.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.PomeloClient;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A single node in a child process, on free loopback ports and in a temporary directory. It runs
 * the same code as a cluster's node, but has no replicas and no credentials, so it is only for
 * tests. The child needs an installed Java 25, and ends when the calling JVM does. Thread-safe.
 */
public final class EmbeddedBroker implements AutoCloseable {
  private static final String LOG_FILE = "node.log";

  private final Path directory;
  private final Process process;
  private final String servers;
  private final String rocketMqAddress;
  private final PomeloClient client;

  private EmbeddedBroker(Path directory) throws IOException {
    this.directory = directory;
    extractJars();
    process =
        new ProcessBuilder(
                JavaFinder.findJavaCommand().toString(),
                "-Xmx512m",
                "--enable-native-access=ALL-UNNAMED",
                "--class-path",
                directory + File.separator + "*",
                "io.pomelo.server.embedded.EmbeddedBrokerProcess",
                directory.toString())
            .redirectError(directory.resolve(LOG_FILE).toFile())
            .start();
    List<String> fields =
        process
            .inputReader(UTF_8)
            .lines()
            .filter(line -> line.startsWith("ready "))
            .findFirst()
            .map(line -> List.of(line.split(" ", -1)))
            .orElse(List.of());
    if (fields.isEmpty()) {
      throw createExitException();
    }
    servers = fields.get(1);
    rocketMqAddress = fields.get(2);
    client = PomeloClient.builder().servers(servers).build();
  }

  /**
   * Returns a broker that accepts sends to {@code topics}, which have the default queue count.
   *
   * @throws UncheckedIOException if the node cannot start
   */
  public static EmbeddedBroker start(String... topics) {
    try {
      EmbeddedBroker broker = startNode();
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

  /** Returns the {@code HOST:PORT} for {@link PomeloClient.Builder#servers}. */
  public String getServers() {
    return servers;
  }

  /** Returns the name server address for RocketMQ clients. */
  public String getRocketMqAddress() {
    return rocketMqAddress;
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
    if (Files.notExists(directory)) {
      return;
    }
    try {
      client.close();
      process.getOutputStream().close();
      if (process.onExit().join().exitValue() != 0) {
        throw createExitException();
      }
    } finally {
      deleteDirectory(directory);
    }
  }

  private static EmbeddedBroker startNode() throws IOException {
    Path directory = Files.createTempDirectory("pomelo-jars-");
    try {
      return new EmbeddedBroker(directory);
    } catch (IOException | RuntimeException e) {
      deleteDirectory(directory);
      throw e;
    }
  }

  private void extractJars() throws IOException {
    try (InputStream classPath = openResource("lib/class-path.txt")) {
      for (String name : new String(classPath.readAllBytes(), UTF_8).split(":", -1)) {
        try (InputStream jar = openResource(name)) {
          Files.copy(jar, directory.resolve(Path.of(name).getFileName()));
        }
      }
    }
  }

  private static InputStream openResource(String name) {
    return Objects.requireNonNull(EmbeddedBroker.class.getResourceAsStream(name), name);
  }

  private IOException createExitException() throws IOException {
    int exitCode = process.onExit().join().exitValue();
    return new IOException(
        "the node exited with code "
            + exitCode
            + ": "
            + Files.readString(directory.resolve(LOG_FILE)));
  }

  private static void deleteDirectory(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      // The child has ended normally.
      return;
    }
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(directory);
  }
}
