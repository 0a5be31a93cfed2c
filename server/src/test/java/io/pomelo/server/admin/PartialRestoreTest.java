package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.server.backup.ClusterBackup;
import io.pomelo.server.backup.ClusterRestore;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.support.ConcurrentTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores one broker group while the others keep running. */
class PartialRestoreTest {
  private final InProcessCluster cluster = new InProcessCluster();
  @TempDir private Path directory;
  private int restoreCount;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void groupThatTheBackupLacksStopsServing() throws IOException {
    cluster.startCluster(1);
    takeBackup();
    cluster.addGroup();
    InProcessCluster.awaitAssertion(cluster.getNode(3)::fetchMetadata);

    restoreGroup(0);

    List.of(3, 4, 5).forEach(this::awaitExclusion);
    cluster.createTopic("payments");

    // Without a controller, only the group's own state has the exclusion.
    ConcurrentTasks.runForEach(List.of(0, 1, 2, 3, 4, 5), cluster::stopNode);
    ConcurrentTasks.runForEach(List.of(3, 4), cluster::startNode);
    awaitExclusion(3);
  }

  @Test
  void secondRestoreOfAGroupPublishesItsAddresses() throws IOException {
    cluster.startCluster(2);
    takeBackup();

    for (int round = 0; round < 2; round++) {
      for (int nodeId : List.of(3, 4, 5)) {
        cluster.moveNode(nodeId);
      }
      restoreGroup(1);

      InProcessCluster.awaitAssertion(
          () ->
              assertThat(cluster.getNode(0).fetchMetadata().getNodes())
                  .extracting(node -> HostPort.parse(node.clientAddress()))
                  .as("addresses after restore %d", restoreCount)
                  .isEqualTo(cluster.listAddresses()));
      cluster.awaitHealth();
    }
  }

  /** The restored log ends with an entry of the next term, which the controller has had too. */
  @Test
  void restoredMemberRejoinsAControllerThatHasElectedAnotherLeader() throws IOException {
    cluster.startCluster(2);
    takeBackup();
    int leaderId = cluster.awaitHealth().getLeader(ClusterView.CONTROLLER).nodeId();
    cluster.stopNode(leaderId);
    cluster.startNode(leaderId);
    cluster.awaitHealth();
    cluster.createTopic("payments");

    restoreGroup(1);

    InProcessCluster.awaitAssertion(
        () -> assertThat(ClusterHealth.evaluateView(cluster.fetchView(0)).causes()).isEmpty());
  }

  private void awaitExclusion(int nodeId) {
    InProcessNode node = cluster.getNode(nodeId);
    InProcessCluster.awaitAssertion(
        () ->
            assertThat(node.client.fetchHealth().issues())
                .extracting(HealthIssue::cause)
                .contains(HealthCause.DATA_LOST));
    assertThatThrownBy(node::fetchMetadata).hasMessageContaining("lacks group 1");
    assertThatThrownBy(() -> node.sendRequest(FrameType.OPEN_SESSION, Encodable.EMPTY))
        .hasMessageContaining("lacks group 1");
  }

  private void takeBackup() throws IOException {
    new ClusterBackup(cluster.awaitHealth(), directory.resolve("backups"), 64 << 20).takeBackup(1);
  }

  private void restoreGroup(int groupId) throws IOException {
    ClusterDirectory target = new ClusterDirectory(directory.resolve("restore-" + ++restoreCount));
    List<Settings> settings = new ArrayList<>();
    for (int nodeId = 0; nodeId < cluster.listAddresses().size(); nodeId++) {
      Settings node = new Settings();
      node.setAll(cluster.getNode(nodeId).settings);
      settings.add(
          node.set(Setting.DATA_DIRECTORY, target.getNodeDirectory(nodeId).resolve("data")));
      if (nodeId / NodeConfig.NODES_PER_GROUP == groupId) {
        cluster.stopNode(nodeId);
      }
    }
    target.writeSettings(settings);
    for (NodeConfig config :
        ClusterRestore.verifyBackup(directory.resolve("backups"), null)
            .restoreNodes(target, node -> node.groupId() == groupId)) {
      cluster.getNode(config.nodeId()).startOnLocalDisk(config);
    }
  }
}
