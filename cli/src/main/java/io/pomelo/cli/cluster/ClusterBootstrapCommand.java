package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.server.admin.ClusterBootstrap;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "bootstrap",
    description = {
      "Create the groups of a cluster whose nodes are all running.",
      "--server must list every node. Repeating the command is safe."
    })
final class ClusterBootstrapCommand implements Callable<Integer> {
  record Summary(UUID clusterId, boolean created, int nodeCount, List<Integer> controllerNodeIds) {}

  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException {
    ClusterBootstrap.Result result =
        ClusterBootstrap.bootstrapCluster(
            cluster.createConnector(), cluster.listFirstRegionAddresses());
    BootstrapPlan plan = result.plan();
    output.printObject(
        new Summary(
            plan.clusterId(), result.created(), plan.nodes().size(), plan.controllerNodeIds()));
    return ExitCode.OK;
  }
}
