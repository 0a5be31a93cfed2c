package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.cli.common.SizeConverter;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.backup.BackupManifest;
import io.pomelo.server.backup.BackupSummary;
import io.pomelo.server.backup.ClusterBackup;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = {
      "Add a consistent backup of a running cluster to a directory.",
      "It reads from followers, and copies only what the directory's newest backup lacks."
    })
final class ClusterBackupCommand implements Callable<Integer> {
  record BackupRow(int backup, String takenAt, int groupCount, long totalBytes, long copiedBytes) {}

  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final StoreEndpointOption endpoint = new StoreEndpointOption();
  @Mixin private final OutputOption output = new OutputOption();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIRECTORY|URL",
      description =
          "The directory of this cluster's backups, or its object-store, which the nodes write to.")
  private String target = "";

  @Option(
      names = "--keep",
      paramLabel = "COUNT",
      description = "Afterward, delete all but the newest COUNT backups (default: keep all).")
  private int keptCount = Integer.MAX_VALUE;

  @Option(
      names = "--rate",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description =
          "The bytes per second to read from each group, beyond the growth of its log (default: 64MiB).")
  private long bytesPerSecond = 64 << 20;

  @Option(
      names = "--keep-history",
      paramLabel = "DURATION",
      description =
          "How long the cluster keeps the objects in its object-store that the backup refers to (default: as long as a backup in that store exists, and 7d for a directory).")
  private @Nullable Duration historyDuration;

  @Override
  public Integer call() throws IOException {
    if (keptCount < 1 || bytesPerSecond < 1 << 20) {
      throw cluster.newUsageError("--keep must be at least 1, and --rate at least 1MiB");
    }
    Settings store = BackupLocations.findStoreSettings(target, endpoint.getSettings());
    ClusterView view = ClusterView.fetchView(cluster.createConnector(), cluster.listAddresses());
    ClusterBackup backup =
        store == null
            ? new ClusterBackup(view, Path.of(target), bytesPerSecond)
            : ClusterBackup.toObjectStore(view, BackupLocations.openStore(store), bytesPerSecond);
    backup.setHistoryDuration(historyDuration);
    BackupSummary summary;
    try (ScheduledExecutorService progress = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          progress.scheduleAtFixedRate(
              () -> output.getErr().println("Copied " + (backup.getCopiedBytes() >> 20) + " MiB"),
              5,
              5,
              TimeUnit.SECONDS);
      summary = backup.takeBackup(keptCount);
    }
    Long endMs = backup.findObjectsKeptUntilMs();
    if (endMs != null && endMs != BackupManifest.WHILE_BACKUP_EXISTS) {
      output
          .getErr()
          .println(
              "The cluster keeps the backup's objects until %s; --keep-history changes that."
                  .formatted(Instant.ofEpochMilli(endMs)));
    }
    output.printObject(
        new BackupRow(
            summary.backup(),
            summary.takenAt(),
            summary.groupCount(),
            summary.totalBytes(),
            backup.getCopiedBytes()));
    return ExitCode.OK;
  }
}
