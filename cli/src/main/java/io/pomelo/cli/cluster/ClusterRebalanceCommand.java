package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.GrowthAdmin;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.growth.RebalancePlan;
import io.pomelo.protocol.metadata.HashRange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rebalance",
    description = {
      "Move shards until the groups have equal traffic and disk use, under load.",
      "Only as many keys move as that needs. Repeating the command is safe."
    })
final class ClusterRebalanceCommand implements Callable<Integer> {
  record MoveRow(
      int shardId,
      @Nullable String topic,
      double keyPercent,
      int fromGroup,
      int toGroup,
      double load) {
    MoveRow(RebalancePlan.PlannedMove move) {
      this(
          move.shardId(),
          move.topic().isEmpty() ? null : move.topic(),
          Math.round(1000.0 * move.hashRange().getWidth() / HashRange.ALL.getWidth()) / 10.0,
          move.sourceGroupId(),
          move.targetGroupId(),
          move.load() / 1000.0);
    }
  }

  record GroupRow(int groupId, double load, double plannedLoad) {
    GroupRow(RebalancePlan.GroupShare share) {
      this(share.groupId(), share.currentLoad() / 1000.0, share.plannedLoad() / 1000.0);
    }
  }

  record Plan(List<GroupRow> groups, List<MoveRow> moves) {}

  @Option(
      names = "--dry-run",
      description =
          "Show each group's load, as a multiple of the mean, and the moves; change nothing.")
  private boolean isDryRun;

  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final GrowthWaitOptions waitOptions = new GrowthWaitOptions();
  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (PomeloClient client = cluster.openClient()) {
      GrowthAdmin growth = client.newAdminClient().getGrowth();
      if (isDryRun) {
        printPlan(growth.planRebalance());
      } else {
        growth.startRebalance();
        waitOptions.awaitMoves(growth, output).printTo(output);
      }
    }
    return ExitCode.OK;
  }

  private void printPlan(RebalancePlan result) {
    Plan plan =
        new Plan(
            result.groups().stream().map(GroupRow::new).toList(),
            result.moves().stream().map(MoveRow::new).toList());
    if (output.isJson()) {
      output.printObject(plan);
      return;
    }
    output.printRows("groups", plan.groups());
    output.getOut().println();
    output.printRows("moves", plan.moves());
  }
}
