package io.pomelo.cli.cluster;

import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.GroupAbandonment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "abandon-groups",
    description = {
      "After a promotion or a restore, continue without broker groups that no longer exist.",
      "Name every group that the controller waits for. Their keys move to the other groups, and their messages are given up."
    })
final class ClusterAbandonGroupsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "GROUP_ID", arity = "1..*")
  private List<Integer> groupIds = new ArrayList<>();

  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final OutputOption output = new OutputOption();
  @Mixin private final ForceOption force = new ForceOption();

  @Override
  public Integer call() throws IOException {
    GroupAbandonment abandonment =
        GroupAbandonment.prepareAbandonment(
            ClusterView.fetchView(cluster.createConnector(), cluster.listAddresses()), groupIds);
    force.requireConfirmation(
        "The messages, timers and transactions of groups "
            + groupIds
            + " will never be delivered. Accept this loss?");
    abandonment.abandonGroups();
    output.printRows(
        "groups",
        groupIds.stream().map(id -> new ClusterRemoveGroupCommand.Result(id, "removed")).toList());
    return ExitCode.OK;
  }
}
