package io.pomelo.cli.cluster;

import io.pomelo.server.backup.ClusterRestore;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names one backup, as a mixin. */
final class BackupSelector {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIRECTORY",
      description = "A directory written by 'cluster backup'.")
  private Path directory = Path.of("");

  @Option(
      names = "--backup",
      paramLabel = "NUMBER",
      description =
          "The backup in that directory (default: the newest for a restore, and all for a verification).")
  private @Nullable Integer number;

  /** Verifies the named backup, or else all of them. */
  ClusterRestore verifyBackups() throws IOException {
    return number == null ? ClusterRestore.verifyAllBackups(directory) : verifyBackup();
  }

  ClusterRestore verifyBackup() throws IOException {
    return ClusterRestore.verifyBackup(directory, number);
  }
}
