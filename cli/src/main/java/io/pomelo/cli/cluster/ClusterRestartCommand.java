package io.pomelo.cli.cluster;

import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.PomeloClient;
import io.pomelo.server.admin.RestartPlan.Batch;
import io.pomelo.server.admin.RollingRestart;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.support.ConcurrentTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restart",
    description = {
      "Restart all nodes, a zone at a time, and stop if the cluster does not recover.",
      "A node that 'cluster start' has not started on this machine exits, and its supervisor must start it."
    })
final class ClusterRestartCommand implements Callable<Integer> {
  @Option(names = "--dry-run", description = "List the batches, and restart nothing.")
  private boolean isDryRun;

  @Option(
      names = "--wait-timeout",
      paramLabel = "DURATION",
      description = "The time for each batch to stop, and again to catch up. Default: 5m.")
  private Duration timeout = Duration.ofMinutes(5);

  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final OutputOption output = new OutputOption();
  @Mixin private final ForceOption force = new ForceOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    cluster.checkPrimaryDirectory();
    RollingRestart restart =
        new RollingRestart(cluster.createConnector(), cluster.listAddresses(), timeout);
    List<Batch> batches = restart.planBatches();
    if (!isDryRun) {
      LocalCluster local =
          cluster.findDirectory().isEmpty()
              ? null
              : LocalCluster.openDetached(cluster.findDirectory().get());
      if (!batches.stream()
          .flatMap(batch -> batch.nodeIds().stream())
          .allMatch(nodeId -> isLocal(local, nodeId))) {
        force.requireConfirmation("The nodes will exit. Does a supervisor start each one again?");
      }
      try (PomeloClient client = cluster.openClient()) {
        restart.restartBatches(
            client.newAdminClient(),
            batches,
            nodeIds -> restartNodes(restart, local, nodeIds),
            this::printProgress);
      }
    }
    output.printRows("batches", batches);
    return ExitCode.OK;
  }

  private static void restartNodes(
      RollingRestart restart, @Nullable LocalCluster local, List<Integer> nodeIds)
      throws IOException, InterruptedException {
    List<Integer> localIds = nodeIds.stream().filter(nodeId -> isLocal(local, nodeId)).toList();
    restart.stopSupervisedNodes(nodeIds.stream().filter(id -> !localIds.contains(id)).toList());
    if (local != null && !localIds.isEmpty()) {
      ConcurrentTasks.runForEach(localIds, local::stopNode);
      local.restartNodes(localIds);
    }
  }

  private static boolean isLocal(@Nullable LocalCluster local, int nodeId) {
    return local != null
        && local.listNodeIds().contains(nodeId)
        && local.findPid(nodeId).isPresent();
  }

  private void printProgress(Batch batch) {
    String zone = batch.zone().isEmpty() ? "" : " of zone " + batch.zone();
    output.getErr().println("Restarting nodes " + batch.nodeIds() + zone);
    output.getErr().flush();
  }
}
