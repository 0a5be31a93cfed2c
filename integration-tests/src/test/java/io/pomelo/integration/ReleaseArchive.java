package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.node.ClusterIds;
import io.pomelo.server.admin.ClusterHealth;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.admin.NodeState;
import io.pomelo.server.admin.UpgradeFinalization;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.verify.StorageVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Runs this build on the data directories that a release has stored. */
final class ReleaseArchive {
  static final Path DIRECTORY = Path.of("src/test/resources/releases");
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** The stored topology has these addresses. */
  private static final int BASE_PORT = 7480;

  private ReleaseArchive() {}

  /** Returns a stopped cluster in {@code directory} with the data of the archive {@code name}. */
  static LocalCluster extractCluster(String name, int groupCount, Path directory)
      throws IOException, InterruptedException {
    LocalCluster cluster =
        LocalCluster.builder(directory)
            .groupCount(groupCount)
            .basePort(BASE_PORT)
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .build();
    extractFiles(name, directory);
    return cluster;
  }

  static void extractFiles(String name, Path directory) throws IOException, InterruptedException {
    String archive = DIRECTORY.resolve(name + ".tar.gz").toString();
    Process tar =
        new ProcessBuilder("tar", "--no-same-owner", "-xzf", archive, "-C", directory.toString())
            .inheritIO()
            .start();
    assertThat(tar.waitFor()).isZero();
  }

  /**
   * Starts the nodes, finalizes the upgrade, and restarts them once they use the current format
   * version.
   */
  static void upgradeCluster(LocalCluster cluster) throws IOException, InterruptedException {
    verifyDirectories(cluster);
    cluster.startNodes();
    assertThat(ClusterHealth.evaluateView(fetchView(cluster)).warnings())
        .extracting(ClusterHealth.Warning::warning)
        .contains("upgrade_not_finalized");
    if (ClusterIds.getInitialFormatVersion(fetchView(cluster).plan().clusterId())
        < FormatVersion.V4) {
      assertThatThrownBy(() -> cluster.addSpares(1, null)).hasMessageContaining("finalize-upgrade");
      assertThat(cluster.getConfigs())
          .as("a spare's configuration would prevent a rollback")
          .noneMatch(NodeConfig::isSpare);
    }
    finalizeUpgrade(cluster).awaitGroups(TIMEOUT);
    assertThat(cluster.getNodeStates())
        .extracting(NodeState::formatVersion)
        .containsOnly(FormatVersion.CURRENT);

    // The migrated state must survive a restart too.
    cluster.killNodes(cluster.listNodeIds());
    cluster.startNodes();
  }

  /** Returns when the controller has the current version, before the groups have it. */
  static UpgradeFinalization finalizeUpgrade(LocalCluster cluster) throws IOException {
    UpgradeFinalization finalization = UpgradeFinalization.prepareFinalization(fetchView(cluster));
    finalization.raiseControllerVersion(TIMEOUT);
    return finalization;
  }

  private static ClusterView fetchView(LocalCluster cluster) throws IOException {
    return ClusterView.fetchView(
        NodeConnector.UNSECURED, List.of(cluster.getConfigs().getFirst().clientAddress()));
  }

  static void verifyDirectories(LocalCluster cluster) throws IOException {
    for (int nodeId : cluster.listNodeIds()) {
      assertThat(StorageVerifier.verifyDirectory(cluster.getDataDirectory(nodeId)).findings())
          .isEmpty();
    }
  }
}
