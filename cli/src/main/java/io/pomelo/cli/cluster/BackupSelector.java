package io.pomelo.cli.cluster;

import io.pomelo.server.backup.BackupDirectory;
import io.pomelo.server.config.Settings;
import io.pomelo.server.restore.ClusterRestore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names one backup, as a mixin. */
final class BackupSelector {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIRECTORY|URL",
      description = "What 'cluster backup --to' named.")
  private String location = "";

  @Option(
      names = "--backup",
      paramLabel = "NUMBER",
      description =
          "The backup in that directory (default: the newest for a restore, and all for a verification).")
  private @Nullable Integer number;

  /** Verifies the named backup, or else all of them, and returns the newest first. */
  List<ClusterRestore> verifyBackups(Settings options) throws IOException {
    return number == null
        ? ClusterRestore.verifyAllBackups(openDirectory(options))
        : List.of(verifyBackup(options));
  }

  ClusterRestore verifyBackup(Settings options) throws IOException {
    BackupDirectory directory = openDirectory(options);
    if (number == null) {
      directory.checkSingleLineage();
    }
    return ClusterRestore.verifyBackup(directory, number);
  }

  /** Returns the settings of the object store that has the backup, or null for a directory. */
  @Nullable Settings findStoreSettings(Settings options) {
    return BackupLocations.findStoreSettings(location, options);
  }

  private BackupDirectory openDirectory(Settings options) {
    Settings store = findStoreSettings(options);
    return store == null
        ? new BackupDirectory(Path.of(location))
        : new BackupDirectory(BackupLocations.openStore(store));
  }
}
