package io.pomelo.cli.cluster;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.Converters;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.backup.BackupManifest;
import io.pomelo.server.backup.BackupSummary;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.config.StoreLocation;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterSecurity;
import io.pomelo.server.layout.ClusterShape;
import io.pomelo.server.objectstore.NodeStore;
import io.pomelo.server.restore.ClusterRestore;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Verify a backup, and write the empty data directories of a cluster's stopped nodes from it.",
      "The nodes may have other hosts and ports than those of the backup."
    })
final class ClusterRestoreCommand implements Callable<Integer> {
  record NodeRow(int nodeId, @Nullable Integer groupId, String address, String dataDirectory) {}

  @Mixin private final BackupSelector backup = new BackupSelector();
  @Mixin private final OutputOption output = new OutputOption();
  @Mixin private final BudgetOptions budgets = new BudgetOptions();

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description =
          "A directory written by 'cluster start' or 'cluster init'. A new one gets a local cluster.")
  private Path directory = Path.of("");

  @Option(
      names = "--node",
      paramLabel = "ID",
      split = Converters.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Restore only these nodes, on their host (default: all).")
  private List<Integer> nodeIds = new ArrayList<>();

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first client port of a new local cluster (default: 7400).")
  private @Nullable Integer basePort;

  @Option(
      names = "--insecure",
      description =
          "Restore to nodes that require no credentials, although the cluster may have been secured.")
  private boolean insecure;

  @Option(
      names = "--abandon-groups",
      paramLabel = "ID",
      split = Converters.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Give up these broker groups, which were added after the backup.")
  private List<Integer> abandonedGroupIds = new ArrayList<>();

  @Option(
      names = "--allow-missing-objects",
      description =
          "Restore although uploaded objects are missing. Readers stop at their messages.")
  private boolean allowsMissingObjects;

  @Option(
      names = "--accept-lost-moves",
      description =
          "Restore a group although it loses what shards have brought it since the backup.")
  private boolean acceptsLostMoves;

  @Override
  public Integer call() throws IOException {
    ClusterRestore restore = backup.verifyBackup(budgets.getSettings());
    Settings storeSettings =
        Objects.requireNonNullElseGet(
            backup.findStoreSettings(budgets.getSettings()), Settings::new);
    Settings nodeSettings = new Settings().setAll(storeSettings).setAll(budgets.getSettings());
    ClusterDirectory cluster = new ClusterDirectory(directory);
    if (cluster.getFirstRegion().getSecondRegion().hasCluster()) {
      throw new CommandFailedException(
          directory
              + " has a second region, whose log a restore cannot continue; fail over to it, or stop both regions and restore to a new directory");
    }
    if (restore.findObjectsKeptUntil().isPresent()) {
      listStores(cluster, nodeSettings).forEach(location -> checkObjects(restore, location));
    }
    boolean needsSecurity = !insecure && restore.mayBeSecured();
    String reason =
        restore.isSecurityKnown()
            ? "the backup is of a secured cluster"
            : "the backup may be of a secured cluster, which release 0.2.0 did not record";
    if (!cluster.hasCluster()) {
      if (restore.findObjectsKeptUntil().isPresent()
          && nodeSettings.findText(Setting.OBJECT_STORE).isEmpty()) {
        throw new CommandFailedException(
            "the backup refers to history in an object store; pass the --object-store of the backed-up cluster");
      }
      ClusterShape shape = restore.getConfiguredShape();
      LocalClusterBuilder builder =
          LocalCluster.builder(directory)
              .groupCount(shape.groupCount())
              .replicaCount(shape.replicaCount())
              .spareCount(shape.spareCount())
              .basePort(Objects.requireNonNullElse(basePort, NodeConfig.DEFAULT_CLIENT_PORT))
              .budgets(nodeSettings);
      if (needsSecurity) {
        builder.secure();
        output
            .getErr()
            .println(
                "The new cluster is secured, because "
                    + reason
                    + ". Its admin credential is in "
                    + new ClusterSecurity(cluster).getAdminFile()
                    + ".");
      }
      builder.build();
    } else if (basePort != null
        || Arrays.stream(Setting.values())
            .anyMatch(
                setting ->
                    !nodeSettings.findText(setting).equals(storeSettings.findText(setting)))) {
      throw new CommandFailedException(
          "directory "
              + directory
              + " already holds a cluster; set its ports and budgets in its node.yaml files");
    }
    if (needsSecurity
        && cluster.readConfigs().stream()
            .anyMatch(
                node -> node.security().directory() == null && restore.hasNode(node.nodeId()))) {
      throw new CommandFailedException(
          reason
              + ", and the nodes in "
              + directory
              + " would serve its messages and secrets to anyone; run 'pomelo cluster secure' first, or pass --insecure");
    }
    restore
        .findObjectsKeptUntil()
        .filter(end -> end.toEpochMilli() != BackupManifest.WHILE_BACKUP_EXISTS)
        .ifPresent(
            end ->
                output
                    .getErr()
                    .println(
                        "If the backed-up cluster still runs, it may delete the backup's objects after "
                            + end
                            + ", until the restored cluster has started."));
    restore.setAcceptsLostMoves(acceptsLostMoves);
    BackupSummary summary = restore.getSummary();
    output
        .getErr()
        .println(
            "Restoring backup "
                + summary.backup()
                + " of "
                + summary.takenAt()
                + ", which has groups "
                + restore.listGroupIds()
                + "...");
    List<NodeConfig> nodes =
        restore.restoreNodes(
            cluster,
            node -> nodeIds.isEmpty() || nodeIds.contains(node.nodeId()),
            Set.copyOf(abandonedGroupIds));
    output.printRows(
        "nodes",
        nodes.stream()
            .map(
                node ->
                    new NodeRow(
                        node.nodeId(),
                        node.isSpare() ? null : node.groupId(),
                        node.clientAddress().toString(),
                        node.dataDirectory().toString()))
            .toList());
    if (restore.mayBeSecured()) {
      output
          .getErr()
          .println(
              "warning: unless the controller or a group has kept its data, the credentials return to their state of "
                  + summary.takenAt()
                  + ". Repeat each later 'credential delete', 'revoke' and 'retire' before clients can reach the nodes; 'pomelo credential list' shows the restored ones.");
    }
    output.getErr().println("Start all nodes once they are restored. They need no bootstrap.");
    return ExitCode.OK;
  }

  private List<StoreLocation> listStores(ClusterDirectory cluster, Settings newNodeSettings)
      throws IOException {
    if (!cluster.hasCluster()) {
      return Optional.ofNullable(StoreLocation.parse(newNodeSettings)).stream().toList();
    }
    return cluster.readConfigs().stream()
        .filter(node -> nodeIds.isEmpty() || nodeIds.contains(node.nodeId()))
        .flatMap(node -> Optional.ofNullable(node.objectStore()).stream())
        .distinct()
        .toList();
  }

  /** An unreadable store is no error, since only the nodes may have access to it. */
  private void checkObjects(ClusterRestore restore, StoreLocation location) {
    try (ObjectStore store = NodeStore.openStore(location)) {
      restore.checkArchives(store);
    } catch (ObjectStoreException e) {
      if (!e.isOfOneObject()) {
        output.getErr().println("The uploaded objects were not checked: " + e.getMessage());
      } else if (allowsMissingObjects) {
        output.getErr().println("Reads of some uploaded messages will fail: " + e.getMessage());
      } else {
        throw new CommandFailedException(
            "the backup is incomplete: %s; put it back, select another --backup, or pass --allow-missing-objects"
                .formatted(e.getMessage()));
      }
    }
  }
}
