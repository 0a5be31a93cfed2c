package io.pomelo.grpctests;

import io.pomelo.peers.rocketmq.RocketMqAdmin;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The servers under test: a cluster of two broker groups, or a real RocketMQ with its proxies. */
public final class GrpcTarget implements AutoCloseable {
  public static final int GROUP_COUNT = 2;

  private static final String REAL_NAME_SERVERS = System.getProperty("rocketmq.real");

  private final Path directory = Files.createTempDirectory("pomelo-grpc");
  private final LocalCluster cluster;

  GrpcTarget() throws IOException, InterruptedException {
    cluster = isPomelo() ? buildCluster(directory).start() : null;
    if (cluster != null) {
      cluster.listNodeIds().parallelStream().forEach(this::startAdapter);
    }
  }

  /** On a busy machine, a node's first gRPC send can outlast a client's default timeout of 3 s. */
  private void startAdapter(int nodeId) {
    GrpcScenario.retryUntilSuccess(
        () -> {
          try (StockClients clients = new StockClients(getEndpoint(nodeId));
              RocketMqAdmin admin = new RocketMqAdmin(getEndpoint(nodeId))) {
            admin.createTopic(clients.topic, 2, "MIXED");
            clients.startProducer().send(clients.buildMessage("first").build());
          }
        });
  }

  /** Nodes inherit the class path property, and must not load the client's protobuf classes. */
  public static synchronized LocalClusterBuilder buildCluster(Path directory) {
    System.setProperty(
        "java.class.path",
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .filter(entry -> !entry.contains("rocketmq-client-java"))
            .collect(Collectors.joining(File.pathSeparator)));
    return LocalCluster.builder(directory)
        .groupCount(GROUP_COUNT)
        .memoryBudget(256L << 20)
        .diskBudget(256L << 20)
        .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "1s"));
  }

  /** Omits the spares, whose RocketMQ ports are closed. */
  public static String listAddresses(LocalCluster cluster) {
    return cluster.getConfigs().stream()
        .filter(config -> !config.isSpare())
        .map(config -> config.rocketMqAddress().toString())
        .collect(Collectors.joining(","));
  }

  public static boolean isPomelo() {
    return REAL_NAME_SERVERS == null;
  }

  /** Returns the cluster, or skips the calling test on a real RocketMQ. */
  public LocalCluster getCluster() {
    org.junit.jupiter.api.Assumptions.assumeTrue(isPomelo(), "the scenario needs Pomelo");
    return cluster;
  }

  /** Returns one node's address, or skips the calling test on a real RocketMQ. */
  public String getEndpoint(int nodeId) {
    return getCluster().getConfigs().get(nodeId).rocketMqAddress().toString();
  }

  public String getNameServers() {
    return isPomelo() ? listAddresses(cluster) : REAL_NAME_SERVERS;
  }

  public String getEndpoints() {
    return isPomelo() ? listAddresses(cluster) : System.getenv("GRPC_ENDPOINTS");
  }

  @Override
  public void close() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
    org.apache.rocketmq.common.UtilAll.deleteFile(directory.toFile());
  }
}
