package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.PomeloClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "progress",
    description =
        "Show the moves of shards and the removals of groups that are unfinished, their time left, and what they wait for.")
final class ClusterProgressCommand implements Callable<Integer> {
  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException {
    try (PomeloClient client = cluster.openClient()) {
      new GrowthProgress(client.newAdminClient().getGrowth().describeGrowth()).printTo(output);
    }
    return ExitCode.OK;
  }
}
