package io.pomelo.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores and verifies two backups of a secured cluster. */
class SecuredBackupTest {
  @TempDir static Path backups;

  @TempDir Path target;

  @BeforeAll
  static void takeBackups(@TempDir Path source) throws Exception {
    try (LocalCluster _ = configureCluster(source).secure().start()) {
      for (int count = 0; count < 2; count++) {
        CommandResult.runClusterCommand(source, "health", "--wait=1m").parseJson();
        CommandResult.runClusterCommand(source, "backup", "--to", backups).parseJson();
      }
    }
  }

  private static ChecksummedFile getManifestFile(Path directory, int number) {
    return new ChecksummedFile(
        new LocalFileSystem(),
        directory.resolve("backup-" + number + ".manifest"),
        new FileFormat("PBAK", 1));
  }

  @Test
  void newClusterIsSecured() throws IOException {
    restoreCluster("--disk-budget=256MiB").parseJson();

    assertThat(new ClusterDirectory(target).readConfigs())
        .allMatch(node -> node.security().directory() != null);
  }

  @Test
  void restoreWarnsThatItRevivesWithdrawnCredentials() {
    assertThat(restoreCluster("--disk-budget=256MiB").errorOutput())
        .contains("the credentials return to their state of", "'credential delete'");
  }

  @Test
  void unsecuredClusterIsRefusedUnlessRequested() throws IOException {
    Path dataDirectory = configureCluster(target).build().getDataDirectory(0);

    restoreCluster("--backup=2").assertError(1, "secured cluster", "--insecure");

    assertThat(dataDirectory).doesNotExist();
    restoreCluster("--insecure").parseJson();
  }

  @Test
  void verificationNamesDamageOfAnOlderBackup() throws IOException {
    Path manifest = Files.writeString(backups.resolve("backup-1.manifest"), "damaged");

    CommandResult.runCommand("cluster", "verify-backup", "--from", backups)
        .assertError(1, manifest.toString());
  }

  /** Release 0.2.0 wrote the same manifest without the field {@code secured}. */
  @Test
  void backupOfUnknownSecurityIsRestoredAsAnOpenClusterOnlyOnRequest() throws IOException {
    Path oldBackups = target.resolve("backups");
    try (Stream<Path> files = Files.walk(backups)) {
      for (Path file : files.toList()) {
        Files.copy(file, oldBackups.resolve(backups.relativize(file)));
      }
    }
    ChecksummedFile manifest = getManifestFile(oldBackups, 2);
    String json = manifest.read().toString(UTF_8).replace(",\"secured\":true", "");
    manifest.write(content -> content.writeCharSequence(json, UTF_8));
    Path created = target.resolve("created");
    Path open = target.resolve("open");
    configureCluster(open).build();

    CommandResult.runClusterCommand(
            created, "restore", "--from", oldBackups, "--disk-budget=256MiB")
        .parseJson();

    assertThat(new ClusterDirectory(created).readConfigs())
        .allMatch(node -> node.security().directory() != null);
    CommandResult.runClusterCommand(open, "restore", "--from", oldBackups)
        .assertError(1, "may be of a secured cluster", "--insecure");
    CommandResult.runClusterCommand(open, "restore", "--from", oldBackups, "--insecure")
        .parseJson();
  }

  private CommandResult restoreCluster(String option) {
    return CommandResult.runClusterCommand(target, "restore", "--from", backups, option);
  }

  private static LocalClusterBuilder configureCluster(Path directory) {
    return LocalCluster.builder(directory)
        .memoryBudget(256L << 20)
        .diskBudget(256L << 20)
        .threadCount(1);
  }
}
