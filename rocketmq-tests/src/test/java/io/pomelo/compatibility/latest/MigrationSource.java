package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.peers.cluster.PeerClusterOptions;
import io.pomelo.peers.cluster.ServerProcesses;
import io.pomelo.peers.rocketmq.RocketMqCluster;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;

/** A name server and two masters of the RocketMQ release that {@code bin/peers} runs. */
final class MigrationSource implements AutoCloseable {
  static final List<String> BROKER_NAMES = List.of("a", "b");

  /** A broker also listens two ports below its client port. */
  private static final int PORTS_PER_SERVER = 4;

  private static final Path SERVERS_DIRECTORY = Path.of("target", "servers").toAbsolutePath();

  private final ServerProcesses processes;
  private final int basePort;

  MigrationSource(Path directory) throws IOException, InterruptedException {
    resolveServerJars(directory.resolve("maven.log"));
    System.setProperty("peers.servers", SERVERS_DIRECTORY.toString());
    processes =
        new ServerProcesses(
            "rocketmq",
            CommandLine.populateCommand(
                new PeerClusterOptions(), "--pin-cpus=0", "--directory=" + directory));
    basePort = FreePorts.findBasePort(PORTS_PER_SERVER * (BROKER_NAMES.size() + 1));
  }

  void startServers() throws IOException {
    startServer(
        "name-server",
        "org.apache.rocketmq.namesrv.NamesrvStartup",
        Map.of("bindAddress", "127.0.0.1", "listenPort", basePort));
    for (String name : BROKER_NAMES) {
      Map<String, Object> settings = new HashMap<>();
      settings.put("brokerName", name);
      settings.put("namesrvAddr", getNameServer());
      settings.put("bindAddress", "127.0.0.1");
      settings.put("brokerIP1", "127.0.0.1");
      settings.put("brokerIP2", "127.0.0.1");
      settings.put("listenPort", getBrokerPort(name));
      settings.put("haListenPort", getBrokerPort(name) + 1);
      settings.put("storePathRootDir", processes.getDirectory().resolve("store-" + name));
      settings.put("mappedFileSizeCommitLog", 64 << 20);
      settings.put("mappedFileSizeConsumeQueue", 600_000);
      settings.put("maxHashSlotNum", 5000);
      settings.put("maxIndexNum", 20_000);
      settings.put("autoCreateTopicEnable", false);
      settings.put("recallMessageEnable", true);
      // A stall of the machine delays requests instead of failing them.
      settings.put("brokerFastFailureEnable", false);
      settings.put("osPageCacheBusyTimeOutMills", 60_000);
      settings.put("transactionCheckInterval", 2000);
      settings.put("transactionOpBatchInterval", 200);
      settings.put("transactionCheckMax", 1000);
      startServer(name, "org.apache.rocketmq.broker.BrokerStartup", settings);
    }
  }

  String getNameServer() {
    return "127.0.0.1:" + basePort;
  }

  String getBrokerAddress(String brokerName) {
    return "127.0.0.1:" + getBrokerPort(brokerName);
  }

  @Override
  public void close() throws IOException {
    processes.close();
  }

  private int getBrokerPort(String brokerName) {
    return basePort + PORTS_PER_SERVER * (BROKER_NAMES.indexOf(brokerName) + 1) + 2;
  }

  private void startServer(String name, String mainClass, Map<String, Object> settings)
      throws IOException {
    List<String> arguments =
        new RocketMqCluster(processes)
            .buildJavaArguments(mainClass, processes.writeConfig(name, settings));
    arguments.addAll(
        0, List.of("-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    processes.startAuxiliary(name, arguments);
    Path logFile = processes.getDirectory().resolve(name + ".log");
    processes.waitUntil(
        "the start of " + name, () -> Files.readString(logFile).contains("boot success"));
  }

  /** The servers need their own versions of libraries that are also on the tests' class path. */
  private static void resolveServerJars(Path logFile) throws IOException, InterruptedException {
    Process maven =
        new ProcessBuilder(
                "../mvnw",
                "--batch-mode",
                "--no-transfer-progress",
                "--file=../peers/servers/rocketmq/pom.xml",
                "-DoutputDirectory=" + SERVERS_DIRECTORY.resolve("rocketmq"),
                "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies")
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      int exitCode = maven.waitFor();
      assertThat(exitCode).as("%s", Files.readString(logFile)).isZero();
    } finally {
      maven.destroyForcibly();
    }
  }
}
