package io.pomelo.cli.cluster;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.config.Settings;
import io.pomelo.server.restore.ClusterRestore;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify-backup",
    description =
        "Check every file of a directory's backups, and that their uploaded objects exist. Restore nothing.")
final class ClusterVerifyBackupCommand implements Callable<Integer> {
  @Mixin private final BackupSelector backup = new BackupSelector();
  @Mixin private final StoreEndpointOption endpoint = new StoreEndpointOption();
  @Mixin private final OutputOption output = new OutputOption();

  @Option(
      names = "--object-store",
      paramLabel = "URL",
      description = "The object-store of the backed-up cluster (default: the URL of --from).")
  private @Nullable String storeUrl;

  @Override
  public Integer call() throws IOException {
    Settings storeSettings =
        storeUrl == null
            ? backup.findStoreSettings(endpoint.getSettings())
            : BackupLocations.createStoreSettings(storeUrl, endpoint.getSettings());
    List<ClusterRestore> backups = backup.verifyBackups(endpoint.getSettings());
    if (storeSettings == null) {
      reportUncheckedObjects(backups);
    } else {
      try (ObjectStore store = BackupLocations.openStore(storeSettings)) {
        for (ClusterRestore verified : backups) {
          checkObjects(verified, store);
        }
      }
    }
    output.printObject(backups.getFirst().getSummary());
    return ExitCode.OK;
  }

  private static void checkObjects(ClusterRestore verified, ObjectStore store) throws IOException {
    try {
      verified.checkArchives(store);
    } catch (ObjectStoreException e) {
      throw new IOException("backup " + verified.getSummary().backup() + ": " + e.getMessage(), e);
    }
  }

  private void reportUncheckedObjects(List<ClusterRestore> backups) {
    Instant end =
        backups.stream()
            .flatMap(verified -> verified.findObjectsKeptUntil().stream())
            .min(Comparator.naturalOrder())
            .orElse(null);
    if (end != null && end.isBefore(Instant.now())) {
      throw new CommandFailedException(
          "a backup refers to uploaded objects that the cluster kept only until %s; pass --object-store to check that they exist"
              .formatted(end));
    }
    if (end != null) {
      output
          .getErr()
          .println("The uploaded objects were not checked; pass --object-store to check them.");
    }
  }
}
