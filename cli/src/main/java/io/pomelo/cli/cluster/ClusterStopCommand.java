package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "stop", description = "Stop the processes of 'cluster start', and keep their data.")
final class ClusterStopCommand implements Callable<Integer> {
  @Mixin private final OutputOption output = new OutputOption();

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory that was given to 'cluster start'.")
  private Path directory = Path.of("");

  @Option(names = "--node", paramLabel = "ID", description = "Stop only this node.")
  private @Nullable Integer nodeId;

  @Override
  public Integer call() throws IOException {
    output.printObject(Map.of("stopped_node_count", stopNodes()));
    return ExitCode.OK;
  }

  private int stopNodes() throws IOException {
    if (nodeId == null) {
      int stoppedCount = LocalCluster.stopCluster(directory);
      checkLocalNodesStopped();
      return stoppedCount;
    }
    return LocalCluster.open(directory).stopNode(nodeId) ? 1 : 0;
  }

  /** The nodes of other hosts have no data directory on this machine, and may keep running. */
  private void checkLocalNodesStopped() throws IOException {
    LocalCluster cluster;
    try {
      cluster = LocalCluster.open(directory);
    } catch (ConfigurationException | IOException e) {
      output.getErr().println("Cannot check for nodes that still run: " + e.getMessage());
      return;
    }
    cluster.checkNodesAreManaged(
        cluster.listNodeIds().stream()
            .filter(id -> !Files.notExists(cluster.getDataDirectory(id)))
            .toList());
  }
}
