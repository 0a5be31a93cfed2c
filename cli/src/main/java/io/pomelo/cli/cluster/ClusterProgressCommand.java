package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.AdminClient;
import io.pomelo.client.PomeloClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "progress",
    description =
        "Show the controller's unfinished moves of shards, removals of groups and other operations, and what they wait for.")
final class ClusterProgressCommand implements Callable<Integer> {
  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException {
    try (PomeloClient client = cluster.openClient()) {
      AdminClient admin = client.newAdminClient();
      new GrowthProgress(admin.getGrowth().describeGrowth(), admin.listOperations())
          .printTo(output);
    }
    return ExitCode.OK;
  }
}
