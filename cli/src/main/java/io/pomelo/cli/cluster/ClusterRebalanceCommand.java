package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.GrowthAdmin;
import io.pomelo.client.PomeloClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "rebalance",
    description = {
      "Divide the keys equally among the groups, under load.",
      "No stored message moves. Repeating the command is safe."
    })
final class ClusterRebalanceCommand implements Callable<Integer> {
  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final GrowthWaitOptions waitOptions = new GrowthWaitOptions();
  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (PomeloClient client = cluster.openClient()) {
      GrowthAdmin growth = client.newAdminClient().getGrowth();
      growth.startRebalance();
      waitOptions.awaitMoves(growth, output).printTo(output);
    }
    return ExitCode.OK;
  }
}
