package io.pomelo.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.server.NodeDirectory;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.InProcessCluster;
import io.pomelo.server.admin.SurvivorPromotion;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.LoopbackLayout;
import io.pomelo.server.restore.ClusterRestore;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterBackupTest {
  private static final long BYTES_PER_SECOND = 64 << 20;

  private final InProcessCluster cluster = new InProcessCluster();
  @TempDir private Path directory;
  @TempDir private Path backups;

  @BeforeEach
  void startCluster() throws IOException {
    cluster.startCluster(1);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void copyOfAnAbandonedHistoryIsRefused() throws IOException {
    cluster.stopNode(2);
    cluster.createTopic("abandoned");
    BackupDirectory backupDirectory = new BackupDirectory(backups);
    backupDirectory.lockForWriting().close();
    GroupBackup copy =
        new GroupBackup(
            cluster.fetchView(0),
            backupDirectory,
            new CopyPacer(BYTES_PER_SECOND, new LongAdder()),
            new BackupManifest.GroupCopy(ClusterView.CONTROLLER, -1, 0, List.of(), List.of()));
    copy.copyState();
    cluster.eraseNodes(0, 1);
    cluster.startNode(2);
    SurvivorPromotion.preparePromotion(cluster.fetchView(2), List.of(), List.of())
        .promoteSurvivors(InProcessCluster.TIMEOUT);
    ClusterView view = cluster.fetchView(2);
    long endPosition =
        view.findReplica(ClusterView.CONTROLLER, view.getNode(2)).orElseThrow().commitPosition();

    assertThatThrownBy(() -> copy.finishCopy(endPosition)).hasMessageContaining("diverged");
  }

  @Test
  void nodesThatAreRestoredAtDifferentTimesGetTheSamePlan() throws Exception {
    takeBackup();
    ClusterDirectory target = createClusterDirectory();

    BootstrapPlan firstPlan = restoreNode(target, 0);
    // A restore generation counts seconds.
    Thread.sleep(1000);

    assertThat(restoreNode(target, 1)).isEqualTo(firstPlan);
  }

  @Test
  void restoredNodeNoLongerCountsAsRemoved() throws IOException {
    takeBackup();
    ClusterDirectory target = createClusterDirectory();
    target.markRemoved(0);

    restoreNode(target, 0);

    assertThat(target.isRemoved(0)).isFalse();
  }

  @Test
  void failedBackupLeavesNoUnusedFiles() throws IOException {
    takeBackup();
    Path leftover = Files.writeString(backups.resolve("chunks/" + "0".repeat(64) + "-1"), "x");
    cluster.createTopic("orders");
    // The manifest cannot be written.
    Files.createDirectories(backups.resolve("backup-2.manifest.tmp/child"));

    assertThatThrownBy(this::takeBackup).isInstanceOf(IOException.class);

    assertThat(leftover.getParent().toFile().list())
        .containsExactlyInAnyOrderElementsOf(
            new BackupDirectory(backups).readManifest(1).listChunks());
  }

  @Test
  void damagedManifestNeitherPreventsABackupNorDisplacesAnIntactOne() throws IOException {
    takeBackup();
    takeBackup();
    Files.writeString(backups.resolve("backup-2.manifest"), "damaged");
    BackupDirectory backupDirectory = new BackupDirectory(backups);

    new ClusterBackup(cluster.awaitHealth(), backups, BYTES_PER_SECOND).takeBackup(2);
    assertThat(backupDirectory.listNumbers()).containsExactly(1, 2, 3);
    ClusterRestore.verifyBackup(new BackupDirectory(backups), 1);
    ClusterRestore.verifyBackup(new BackupDirectory(backups), 3);

    new ClusterBackup(cluster.awaitHealth(), backups, BYTES_PER_SECOND).takeBackup(2);
    assertThat(backupDirectory.listNumbers()).containsExactly(3, 4);
    ClusterRestore.verifyAllBackups(new BackupDirectory(backups));
  }

  @Test
  void backupOfAnotherClusterIsKeptWhileItsManifestIsUnreadable() throws IOException {
    takeBackup();
    Path manifest = backups.resolve("backup-1.manifest");
    byte[] content = Files.readAllBytes(manifest);
    Files.writeString(manifest, "damaged");

    try (InProcessCluster other = new InProcessCluster()) {
      other.startCluster(1);
      ClusterBackup backup = new ClusterBackup(other.awaitHealth(), backups, BYTES_PER_SECOND);
      assertThatThrownBy(() -> backup.takeBackup(1)).hasMessageContaining("no intact manifest");
    }

    Files.write(manifest, content);
    ClusterRestore.verifyBackup(new BackupDirectory(backups), 1);
  }

  @Test
  void damageOfTheOnlyManifestPreventsNoBackupOfItsCluster() throws IOException {
    takeBackup();
    Files.writeString(backups.resolve("backup-1.manifest"), "damaged");

    new ClusterBackup(cluster.awaitHealth(), backups, BYTES_PER_SECOND).takeBackup(1);

    assertThat(
            ClusterRestore.verifyAllBackups(new BackupDirectory(backups))
                .getFirst()
                .getSummary()
                .backup())
        .isEqualTo(2);
  }

  private void takeBackup() throws IOException {
    new ClusterBackup(cluster.awaitHealth(), backups, BYTES_PER_SECOND)
        .takeBackup(Integer.MAX_VALUE);
  }

  private ClusterDirectory createClusterDirectory() throws IOException {
    LoopbackLayout.writeSettings(directory, 1, new Settings());
    return new ClusterDirectory(directory);
  }

  private BootstrapPlan restoreNode(ClusterDirectory target, int nodeId) throws IOException {
    List<NodeConfig> nodes =
        ClusterRestore.verifyBackup(new BackupDirectory(backups), 1)
            .restoreNodes(target, node -> node.nodeId() == nodeId, Set.of());
    return NodeDirectory.readStoredPlan(nodes.getFirst().dataDirectory(), new LocalFileSystem());
  }
}
