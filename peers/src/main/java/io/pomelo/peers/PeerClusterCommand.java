package io.pomelo.peers;

import io.pomelo.cli.bench.ShutdownGuard;
import io.pomelo.peers.cluster.PeerCluster;
import io.pomelo.peers.cluster.PeerClusterOptions;
import io.pomelo.peers.cluster.ServerProcesses;
import io.pomelo.peers.kafka.KafkaCluster;
import io.pomelo.peers.rocketmq.RocketMqCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    sortOptions = false,
    showEndOfOptionsDelimiterInUsageHelp = true,
    customSynopsis = "peers cluster PEER [OPTION...] [-- COMMAND...]",
    description =
        "Start three brokers in a private network namespace, run COMMAND there with POMELO_SERVER set, then stop them and delete their data. The exit code is that of COMMAND.",
    footer = {
      "%nExample:",
      "  peers cluster rocketmq -- bin/peers rocketmq flash-sale --queues 8 --rate 4000"
    })
final class PeerClusterCommand implements Callable<Integer> {
  enum Peer {
    ROCKETMQ,
    KAFKA
  }

  @Parameters(index = "0", paramLabel = "PEER", description = "rocketmq or kafka.")
  private Peer peer = Peer.ROCKETMQ;

  @Parameters(
      index = "1..*",
      paramLabel = "COMMAND",
      description = "The program and its arguments (default: bash).")
  private List<String> command = List.of("bash");

  @Mixin private final PeerClusterOptions options = new PeerClusterOptions();

  @Option(
      names = "--kill-leader-after",
      paramLabel = "D",
      description = "Send SIGKILL to a leader this long after the start of COMMAND.")
  private Optional<Duration> killLeaderDelay = Optional.empty();

  @Option(
      names = "--restart-after",
      paramLabel = "D",
      description =
          "Send SIGKILL to all brokers and restart them, this long after the start of COMMAND or the leader's kill.")
  private Optional<Duration> restartDelay = Optional.empty();

  @Option(
      names = "--proxy",
      description = "Start RocketMQ's gRPC proxy beside each broker, and set GRPC_ENDPOINTS.")
  private boolean hasProxies;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ShutdownGuard _ = new ShutdownGuard();
        ServerProcesses processes =
            new ServerProcesses(peer.name().toLowerCase(Locale.ROOT), options)) {
      PeerCluster cluster =
          switch (peer) {
            case ROCKETMQ -> new RocketMqCluster(processes);
            case KAFKA -> new KafkaCluster(processes);
          };
      printEvent("starting the cluster in " + processes.getDirectory());
      cluster.startServers();
      printEvent("ready at " + cluster.getClientAddress());
      return runCommand(cluster, processes);
    }
  }

  private int runCommand(PeerCluster cluster, ServerProcesses processes)
      throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(options.pinToRemainingCpus(command)).inheritIO();
    builder.environment().put("POMELO_SERVER", cluster.getClientAddress());
    if (hasProxies && cluster instanceof RocketMqCluster rocketMq) {
      builder.environment().put("GRPC_ENDPOINTS", rocketMq.startProxies());
    }
    Process process = builder.start();
    try {
      if (killLeaderDelay.isPresent() && !process.waitFor(killLeaderDelay.get())) {
        int leaderIndex = cluster.findLeaderIndex();
        printEvent("killing broker " + leaderIndex);
        processes.killBroker(leaderIndex);
      }
      if (restartDelay.isPresent() && !process.waitFor(restartDelay.get())) {
        printEvent("killing and restarting all brokers");
        processes.restartBrokers();
      }
      return process.waitFor();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }

  private static void printEvent(String description) {
    System.err.println(Instant.now() + " " + description);
  }
}
