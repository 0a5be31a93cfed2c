package io.pomelo.peers.kafka;

import io.pomelo.peers.cluster.PeerCluster;
import io.pomelo.peers.cluster.ServerProcesses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;

/** Three Kafka nodes, each both a broker and a KRaft controller. */
public final class KafkaCluster implements PeerCluster {
  private static final int FIRST_BROKER_PORT = 22_100;
  private static final int FIRST_CONTROLLER_PORT = 22_110;

  private final ServerProcesses processes;

  public KafkaCluster(ServerProcesses processes) {
    this.processes = processes;
  }

  @Override
  public void startServers() throws IOException {
    String clusterId = Uuid.randomUuid().toString();
    List<String> configFiles = new ArrayList<>();
    List<Process> formatters = new ArrayList<>();
    for (int index = 0; index < BROKER_COUNT; index++) {
      configFiles.add(writeConfig(index).toString());
      formatters.add(
          processes.startAuxiliary(
              "format-" + index,
              List.of(
                  "-XX:TieredStopAtLevel=1",
                  "kafka.tools.StorageTool",
                  "format",
                  "--cluster-id",
                  clusterId,
                  "--config",
                  configFiles.getLast())));
    }
    processes.waitUntil(
        "formatted data directories",
        () ->
            formatters.stream()
                .allMatch(formatter -> !formatter.isAlive() && formatter.exitValue() == 0));
    for (int index = 0; index < BROKER_COUNT; index++) {
      processes.startBroker(
          index,
          List.of(
              "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
              "kafka.Kafka",
              configFiles.get(index)));
    }
    // The admin client would log a warning for each refused connection.
    processes.waitUntil("the brokers' listeners", KafkaCluster::connectToBrokers);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", getClientAddress()))) {
      processes.waitUntil(
          "three registered brokers",
          () -> admin.describeCluster().nodes().get().size() == BROKER_COUNT);
    }
  }

  @Override
  public String getClientAddress() {
    return joinNodes(index -> HOST + ":" + (FIRST_BROKER_PORT + index));
  }

  /** Each broker leads a third of the partitions. */
  @Override
  public int findLeaderIndex() {
    return 0;
  }

  private Path writeConfig(int index) throws IOException {
    return processes.writeBrokerConfig(
        index,
        getClass(),
        Map.of(
            "node.id",
            index,
            "log.dirs",
            processes.getDataDirectory(index),
            "controller.quorum.voters",
            joinNodes(voter -> voter + "@" + HOST + ":" + (FIRST_CONTROLLER_PORT + voter)),
            "listeners",
            "PLAINTEXT://"
                + HOST
                + ":"
                + (FIRST_BROKER_PORT + index)
                + ",CONTROLLER://"
                + HOST
                + ":"
                + (FIRST_CONTROLLER_PORT + index)));
  }

  private static boolean connectToBrokers() throws IOException {
    for (int index = 0; index < BROKER_COUNT; index++) {
      new Socket(InetAddress.ofLiteral(HOST), FIRST_BROKER_PORT + index).close();
    }
    return true;
  }

  private static String joinNodes(IntFunction<String> formatter) {
    return IntStream.range(0, BROKER_COUNT).mapToObj(formatter).collect(Collectors.joining(","));
  }
}
