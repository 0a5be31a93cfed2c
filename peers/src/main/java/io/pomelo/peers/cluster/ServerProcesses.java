package io.pomelo.peers.cluster;

import static org.awaitility.Awaitility.await;

import io.pomelo.bench.chaos.FileTrees;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The JVMs and the directory of one cluster. Closing kills the former and deletes the latter. */
public final class ServerProcesses implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final int LOG_EXCERPT_LINE_COUNT = 20;

  private record Server(List<String> command, Process process) {}

  private final PeerClusterOptions options;
  private final Path classPath;
  private final Path directory;
  private final Map<String, Server> servers = new ConcurrentHashMap<>();

  public ServerProcesses(String peerName, PeerClusterOptions options) throws IOException {
    // bin/peers sets the property only inside the network namespace.
    String jarDirectory = System.getProperty("peers.servers");
    if (jarDirectory == null) {
      throw new IllegalStateException(
          "the command must start with 'bin/peers cluster " + peerName + "'");
    }
    options.checkCpuCount();
    this.options = options;
    this.classPath = Path.of(jarDirectory, peerName, "*");
    this.directory =
        Files.createTempDirectory(Files.createDirectories(options.parentDirectory), peerName + "-")
            .toAbsolutePath();
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getDataDirectory(int brokerIndex) {
    return directory.resolve(getBrokerName(brokerIndex), "data");
  }

  /**
   * Writes a broker's configuration file. In ascending precedence, it has the resource {@code
   * broker.properties} beside {@code clusterClass}, {@code nodeProperties} and the {@code --set}
   * options.
   */
  public Path writeBrokerConfig(
      int brokerIndex, Class<?> clusterClass, Map<String, Object> nodeProperties)
      throws IOException {
    Properties properties = new Properties();
    try (InputStream defaults = clusterClass.getResourceAsStream("broker.properties")) {
      properties.load(defaults);
    }
    properties.putAll(nodeProperties);
    properties.putAll(options.brokerProperties);
    return writeConfig(getBrokerName(brokerIndex), properties);
  }

  public Path writeConfig(String serverName, Map<?, ?> values) throws IOException {
    Properties properties = new Properties();
    values.forEach(
        (key, value) -> properties.setProperty(String.valueOf(key), String.valueOf(value)));
    Path file = directory.resolve(serverName + ".properties");
    try (OutputStream output = Files.newOutputStream(file)) {
      properties.store(output, null);
    }
    return file;
  }

  /** Starts a JVM on the broker's CPUs. {@code javaArguments} include the main class. */
  public void startBroker(int brokerIndex, List<String> javaArguments) throws IOException {
    startBesideBroker(brokerIndex, getBrokerName(brokerIndex), javaArguments);
  }

  /** Starts a JVM with a broker's CPUs and heap options. */
  public void startBesideBroker(int brokerIndex, String name, List<String> javaArguments)
      throws IOException {
    startServer(
        name,
        options.pinToBrokerCpus(
            brokerIndex, buildJavaCommand(name, options.brokerJvmOptions, javaArguments)));
  }

  /** Starts a JVM on the CPUs that no broker uses. */
  public Process startAuxiliary(String name, List<String> javaArguments) throws IOException {
    return startServer(
        name, options.pinToRemainingCpus(buildJavaCommand(name, List.of("-Xmx1g"), javaArguments)));
  }

  public void killBroker(int brokerIndex) {
    killServer(getBroker(brokerIndex));
  }

  /** Kills all brokers and starts them on their old data, without waiting for their recovery. */
  public void restartBrokers() throws IOException {
    IntStream.range(0, PeerCluster.BROKER_COUNT).parallel().forEach(this::killBroker);
    for (int index = 0; index < PeerCluster.BROKER_COUNT; index++) {
      startServer(getBrokerName(index), getBroker(index).command());
    }
  }

  /**
   * Polls {@code condition}, for which an exception means false. Fails at once if a process has
   * failed.
   */
  public void waitUntil(String description, Callable<Boolean> condition) {
    await(description)
        .atMost(START_TIMEOUT)
        .pollInSameThread()
        .failFast(this::throwIfFailed)
        .ignoreExceptionsMatching(failure -> !(failure instanceof InterruptedException))
        .until(condition);
  }

  @Override
  public void close() throws IOException {
    servers.values().forEach(ServerProcesses::killServer);
    FileTrees.deleteTree(directory);
  }

  private void throwIfFailed() throws IOException {
    for (Map.Entry<String, Server> entry : servers.entrySet()) {
      Process process = entry.getValue().process();
      if (!process.isAlive() && process.exitValue() != 0) {
        List<String> lines = Files.readAllLines(getLogFile(entry.getKey()));
        throw new IllegalStateException(
            entry.getKey()
                + " exited with code "
                + process.exitValue()
                + ":\n"
                + String.join(
                    "\n",
                    lines.subList(
                        Math.max(0, lines.size() - LOG_EXCERPT_LINE_COUNT), lines.size())));
      }
    }
  }

  private Process startServer(String name, List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile(name).toFile()));
    Process process = builder.start();
    servers.put(name, new Server(command, process));
    // The samplers in benchmarks/ find a broker by this file, as they find a Pomelo node.
    Files.writeString(
        Files.createDirectories(directory.resolve(name)).resolve("node.pid"), process.pid() + "\n");
    return process;
  }

  private List<String> buildJavaCommand(
      String name, List<String> heapOptions, List<String> javaArguments) {
    List<String> command = new ArrayList<>();
    Collections.addAll(
        command,
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-cp",
        classPath.toString(),
        // RocketMQ writes logs and some state under the home directory.
        "-Duser.home=" + directory.resolve(name + "-home"),
        "-Djava.io.tmpdir=" + directory,
        "-Djava.net.preferIPv4Stack=true",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-XX:+PerfDisableSharedMem",
        // Each growth of the metaspace would cause a full collection.
        "-XX:MetaspaceSize=256m",
        "-Xlog:gc");
    command.addAll(heapOptions);
    command.addAll(javaArguments);
    return command;
  }

  private Server getBroker(int brokerIndex) {
    return Objects.requireNonNull(servers.get(getBrokerName(brokerIndex)));
  }

  private Path getLogFile(String name) {
    return directory.resolve(name + ".log");
  }

  private static String getBrokerName(int brokerIndex) {
    return "node-" + brokerIndex;
  }

  private static void killServer(Server server) {
    server.process().destroyForcibly().onExit().join();
  }
}
