package io.pomelo.integration;

import static io.pomelo.integration.ObjectStorageTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.storage.object.LocalFileObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The uploaded objects that a backup refers to. */
class BackupObjectsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  private String url;
  private LocalCluster cluster;

  @BeforeEach
  void uploadMessages() throws Exception {
    url = "file:" + directory.resolve("objects");
    cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .memoryBudget(512L << 20)
            .diskBudget(256L << 20)
            .budgets(new Settings().set(Setting.OBJECT_STORE, url))
            .start();
    try (PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build();
        Producer producer = client.newProducer()) {
      client.newAdminClient().createTopic("orders", 1);
      // The first upload has ended once the second begins.
      while (listKeys("group-").stream().filter(key -> key.endsWith(".0")).count() < 2) {
        producer.send(Message.builder("orders").body(new byte[512 << 10]).build());
      }
    }
  }

  @AfterEach
  void stopCluster() throws Exception {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void backupWhoseObjectsAreGoneFailsVerificationAndRestore() {
    String backups = directory.resolve("backups").toString();
    takeBackup(url, "--keep-history=1s");
    takeBackup(backups, "--keep-history=1s");
    try (PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      client.newAdminClient().deleteTopic("orders");
    }
    await().atMost(TIMEOUT).until(() -> listKeys("group-").isEmpty());

    String missing = "group-0/\\S+ is missing";
    assertThat(runCommand(1, "cluster", "verify-backup", "--from", url)).containsPattern(missing);
    assertThat(runCommand(1, "cluster", "verify-backup", "--from", backups))
        .contains("pass --object-store");
    assertThat(runCommand(1, "cluster", "verify-backup", "--from", backups, "--object-store", url))
        .containsPattern(missing);
    String store = "--object-store=" + url;
    String target = "--directory=" + directory.resolve("restored");
    for (String source : List.of(url, backups)) {
      assertThat(runCommand(1, "cluster", "restore", "--from", source, store, target))
          .containsPattern(missing);
    }
    assertThat(
            runCommand(
                0, "cluster", "restore", "--from", url, store, target, "--allow-missing-objects"))
        .containsPattern(missing);
  }

  @Test
  void backupInTheStoreHoldsItsObjectsUntilItIsPruned() throws IOException {
    takeBackup(url, "--keep=2");
    List<String> firstHolds = listKeys("holds/group-0/");
    assertThat(firstHolds).hasSize(1);
    takeBackup(url, "--keep=2");
    assertThat(listKeys("holds/group-0/")).hasSize(2).containsAll(firstHolds);
    takeBackup(url, "--keep=2");
    assertThat(listKeys("holds/group-0/")).hasSize(2).doesNotContainAnyElementsOf(firstHolds);
    runCommand(0, "cluster", "verify-backup", "--from", url);

    String backups = directory.resolve("backups").toString();
    assertThat(takeBackup(backups, "--keep=1")).contains("keeps the backup's objects until");
    assertThat(runCommand(0, "cluster", "verify-backup", "--from", backups))
        .contains("were not checked");
    assertThat(runCommand(0, "cluster", "verify-backup", "--from", backups, "--object-store", url))
        .doesNotContain("were not checked");
  }

  @Test
  void backupIntoTheStoreContinuesOnAnotherNode() throws Exception {
    // The first follower copies.
    int copyingNodeId = cluster.awaitLeader(0) == 0 ? 1 : 0;
    CompletableFuture<String> backup =
        CompletableFuture.supplyAsync(
            () -> takeBackup(url, "--rate=8MiB"), task -> Thread.ofPlatform().start(task));
    await().atMost(TIMEOUT).until(() -> listKeys("backups/chunks/").size() > 4);

    cluster.killNode(copyingNodeId);

    backup.join();
    runCommand(0, "cluster", "verify-backup", "--from", url);
  }

  private String takeBackup(String target, String option) {
    return runCommand(
        0, "cluster", "backup", "--server", cluster.getServers(), "--to", target, option);
  }

  private List<String> listKeys(String prefix) throws IOException {
    return new LocalFileObjectStore(directory.resolve("objects")).listKeys(prefix, "");
  }
}
