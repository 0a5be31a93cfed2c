package io.pomelo.compatibility;

import io.pomelo.client.PomeloClient;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.rocketmq.common.UtilAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * The servers that all scenarios of a run share: a cluster of two broker groups, or the real
 * RocketMQ whose name server is in the system property {@code rocketmq.real}.
 */
public final class TestCluster implements BeforeAllCallback {
  public static final int GROUP_COUNT = 2;

  private static final String REAL_NAME_SERVERS = System.getProperty("rocketmq.real");
  private static volatile LocalCluster cluster;

  @Override
  public void beforeAll(ExtensionContext context) {
    if (isPomelo()) {
      setCluster(
          context
              .getRoot()
              .getStore(ExtensionContext.Namespace.GLOBAL)
              .computeIfAbsent(RunningCluster.class)
              .cluster);
    }
  }

  private static void setCluster(LocalCluster runningCluster) {
    cluster = runningCluster;
  }

  /**
   * With {@code "0s"}, consumers find a child only after its split, as those with a late route do.
   * The system property {@code split.delay} replaces {@code delay}.
   */
  public static void setSplitDelay(LocalCluster target, String delay) {
    try (PomeloClient client = PomeloClient.builder().servers(target.getServers()).build()) {
      client
          .newAdminClient()
          .getCluster()
          .changeSettings(Map.of("split-delay", System.getProperty("split.delay", delay)));
    }
  }

  public static boolean isPomelo() {
    return REAL_NAME_SERVERS == null;
  }

  /** Returns the cluster, or skips the calling test on a real RocketMQ. */
  public static LocalCluster getCluster() {
    Assumptions.assumeTrue(isPomelo(), "the scenario needs Pomelo");
    return cluster;
  }

  public static String getNameServers() {
    return isPomelo()
        ? IntStream.range(0, cluster.getNodeCount())
            .mapToObj(TestCluster::getAddress)
            .collect(Collectors.joining(";"))
        : REAL_NAME_SERVERS.replace(',', ';');
  }

  public static String getAddress(int nodeId) {
    return getCluster().getConfigs().get(nodeId).rocketMqAddress().toString();
  }

  public static String getClusterName() {
    return isPomelo() ? "DefaultCluster" : "peers";
  }

  public static int getBrokerCount() {
    return isPomelo() ? GROUP_COUNT : 1;
  }

  static final class RunningCluster implements AutoCloseable {
    private final Path directory = Files.createTempDirectory("pomelo-rocketmq");
    private final LocalCluster cluster;

    RunningCluster() throws IOException, InterruptedException {
      cluster =
          LocalCluster.builder(directory.resolve("cluster"))
              .groupCount(GROUP_COUNT)
              .memoryBudget(256L << 20)
              .diskBudget(512L << 20)
              .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "6s"))
              .start();
      setSplitDelay(cluster, "0s");
    }

    @Override
    public void close() throws IOException {
      cluster.close();
      UtilAll.deleteFile(directory.toFile());
    }
  }
}
