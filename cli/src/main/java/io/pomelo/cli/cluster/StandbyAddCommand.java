package io.pomelo.cli.cluster;

import io.pomelo.cli.common.Converters;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.admin.StandbyAdmin;
import io.pomelo.server.cluster.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "add",
    description = {
      "Add a standby region, or give it the nodes of new groups, or replace its nodes.",
      "With --directory alone, use the nodes in DIRECTORY/standby, or in DIRECTORY while that is the standby; on one machine, create and start them."
    })
final class StandbyAddCommand implements Callable<Integer> {
  @Mixin private final ClusterSelector cluster = new ClusterSelector();

  @Option(
      names = "--nodes",
      paramLabel = "HOST:PORT",
      split = Converters.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Running, empty nodes, as many for each group as the primary has.")
  private List<String> nodeAddresses = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the copy, which continues afterward (default: 10m).")
  private Duration timeout = Duration.ofMinutes(10);

  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodeAddresses.isEmpty()) {
      Path directory =
          cluster
              .findDirectory()
              .orElseThrow(() -> cluster.newUsageError("pass --directory or --nodes"));
      new LocalRegions(directory, /* detached= */ true)
          .addStandby(LocalRegions.DEFAULT_PORT_OFFSET);
    } else {
      cluster
          .createStandbyAdmin()
          .addNodes(
              nodeAddresses.stream().map(text -> cluster.parseAddress("--nodes", text)).toList());
    }
    output.getErr().println("Copying the groups to the standby...");
    StandbyAdmin admin = cluster.createStandbyAdmin();
    admin.awaitCopies(timeout);
    StandbyStatusCommand.printStatus(admin.fetchView(), output);
    return ExitCode.OK;
  }
}
