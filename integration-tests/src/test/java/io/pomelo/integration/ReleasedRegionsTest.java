package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.server.admin.ClusterHealth;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.admin.NodeState;
import io.pomelo.server.admin.RegionView;
import io.pomelo.server.admin.UpgradeFinalization;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalRegions;
import io.pomelo.server.config.HostPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Opens each copy of the data that {@code src/test/create-regions-fixture} has stored. */
@ExtendWith(ReleasePorts.class)
class ReleasedRegionsTest {
  private static final int EVENT_COUNT = 250;
  private static final int BACKUP_EVENT_COUNT = 200;

  @TempDir private Path directory;
  private Path clusterDirectory;

  @BeforeEach
  void extractFixture() throws Exception {
    ReleaseArchive.extractFiles("0.4.0-regions", directory);
    clusterDirectory = directory.resolve("cluster");
    try (Stream<Path> files = Files.walk(clusterDirectory)) {
      for (Path file : files.filter(path -> path.endsWith("node.yaml")).toList()) {
        Files.writeString(file, Files.readString(file).replace("DIRECTORY", directory.toString()));
      }
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    LocalCluster.stopCluster(clusterDirectory);
  }

  @Test
  void primaryOpensWhole() throws Exception {
    assertContents(upgradeRegions().openFirstRegion(), EVENT_COUNT);
  }

  @Test
  void standbyOpensWhole() throws Exception {
    LocalRegions regions = upgradeRegions();
    regions.createAdmin().awaitCopies(ReleaseArchive.TIMEOUT);
    regions.createAdmin().switchOver(ReleaseArchive.TIMEOUT);
    regions.openFirstRegion().close();

    assertContents(regions.openSecondRegion(), EVENT_COUNT);
  }

  @Test
  void backupOpensWhole() throws Exception {
    clusterDirectory = directory.resolve("restored");
    ObjectStorageTest.runCommand(
        0,
        "cluster",
        "restore",
        "--from=" + directory.resolve("backups"),
        "--directory=" + clusterDirectory,
        "--base-port=7480",
        "--memory-budget=256MiB",
        "--disk-budget=256MiB",
        "--object-store=file:" + directory.resolve("objects"));

    assertContents(upgradeRegions().openFirstRegion(), BACKUP_EVENT_COUNT);
  }

  @Test
  void finalizationIsRefusedWhileTheStandbyMayRunAnEarlierRelease() throws Exception {
    LocalCluster primary =
        new LocalRegions(clusterDirectory, /* detached= */ false).openFirstRegion();
    primary.startNodes();
    List<HostPort> servers = List.of(primary.getConfigs().getFirst().clientAddress());
    ClusterView view = ClusterView.fetchView(NodeConnector.UNSECURED, servers);
    String standbyAddress =
        RegionView.fetchView(NodeConnector.UNSECURED, servers)
            .plan()
            .getStandby()
            .nodes()
            .getFirst()
            .clientAddress();

    assertThatThrownBy(() -> UpgradeFinalization.prepareFinalization(view))
        .hasMessageContainingAll("standby", standbyAddress);
    assertThat(ClusterHealth.evaluateRegions(view, servers).warnings())
        .filteredOn(warning -> warning.warning().equals("upgrade_not_finalized"))
        .singleElement()
        .satisfies(warning -> assertThat(warning.message()).contains(standbyAddress));
  }

  private LocalRegions upgradeRegions() throws Exception {
    LocalRegions regions = new LocalRegions(clusterDirectory, /* detached= */ false);
    LocalCluster primary = regions.openFirstRegion();
    ReleaseArchive.verifyDirectories(primary);
    regions.startNodes();
    ReleaseArchive.finalizeUpgrade(primary).awaitGroups(ReleaseArchive.TIMEOUT);
    await()
        .atMost(ReleaseArchive.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(regions.getNodeStates())
                    .filteredOn(node -> node.groupId() != null)
                    .extracting(NodeState::formatVersion)
                    .containsOnly(FormatVersion.CURRENT));
    return regions;
  }

  private static void assertContents(LocalCluster region, int eventCount) {
    try (PomeloClient client = PomeloClient.builder().servers(region.getServers()).build()) {
      assertThat(client.newAdminClient().describeTopic("orders").listGroupIds())
          .containsExactly(0, 1);
      ReleasedOrders.assertContents(client, eventCount);
    }
  }
}
