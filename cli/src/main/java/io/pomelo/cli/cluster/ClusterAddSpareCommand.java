package io.pomelo.cli.cluster;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.Converters;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.server.admin.ClusterBootstrap;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.admin.NodeState;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterExtension;
import io.pomelo.server.layout.ClusterHost;
import io.pomelo.server.layout.HostsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "add-spare",
    description = {
      "Add spares, on which the controller rebuilds the replicas of lost nodes.",
      "With --directory alone, start them on this machine. For other machines, write their configuration with --hosts, start them, and pass their addresses with --nodes."
    })
final class ClusterAddSpareCommand implements Callable<Integer> {
  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final OutputOption output = new OutputOption();

  @Option(
      names = "--spares",
      paramLabel = "COUNT",
      description =
          "The number of spares to add to --directory (default: 1, or one for each of --hosts).")
  private @Nullable Integer spareCount;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The zone of local spares (default: that with the fewest).")
  private @Nullable String zone;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description =
          "Only write the spares' configuration to --directory, for the hosts in this file.")
  private @Nullable Path hostsFile;

  @Option(
      names = "--nodes",
      paramLabel = "HOST:PORT",
      split = Converters.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description =
          "Register these running, empty nodes, which have group-id none. Repeating this is safe.")
  private List<String> nodeAddresses = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    cluster.checkPrimaryDirectory();
    if (!nodeAddresses.isEmpty() && (hostsFile != null || spareCount != null || zone != null)) {
      throw cluster.newUsageError("--nodes excludes --hosts, --spares and --zone");
    }
    if (hostsFile != null) {
      writeConfiguration(hostsFile);
      return ExitCode.OK;
    }
    List<HostPort> addresses =
        nodeAddresses.isEmpty()
            ? LocalCluster.openDetached(cluster.requireDirectoryOrNodes())
                .addSpares(Objects.requireNonNullElse(spareCount, 1), parseZone())
            : registerSpares();
    output.printRows("nodes", NodeState.fetchSelected(cluster.createConnector(), addresses));
    return ExitCode.OK;
  }

  private @Nullable String parseZone() {
    try {
      return zone == null ? null : ClusterSetting.normalizeZone(zone);
    } catch (IllegalArgumentException e) {
      throw cluster.newUsageError("--zone: " + e.getMessage());
    }
  }

  private List<HostPort> registerSpares() throws IOException {
    List<HostPort> addresses =
        nodeAddresses.stream()
            .map(text -> cluster.parseAddress("--nodes", text))
            .distinct()
            .toList();
    NodeConnector connector = cluster.createConnector();
    for (HostPort address : addresses) {
      NodeStatus status = connector.createClient(address).fetchStatus(false);
      if (status.clusterId() == null && !status.isSpare()) {
        throw new CommandFailedException(
            address + " has group-id " + status.node().groupId() + "; a spare needs group-id none");
      }
    }
    ClusterBootstrap.addGroups(connector, cluster.listAddresses(), addresses);
    return addresses;
  }

  private void writeConfiguration(Path file) throws IOException {
    if (zone != null) {
      throw cluster.newUsageError("--hosts excludes --zone; write the zone after each host");
    }
    ClusterDirectory directory = new ClusterDirectory(cluster.requireDirectoryOrNodes());
    List<ClusterHost> hosts = HostsFile.readHosts(file, 1);
    ClusterAddGroupCommand.printConfiguredNodes(
        "add-spare",
        directory,
        ClusterExtension.writeSpares(
            directory,
            hosts,
            Objects.requireNonNullElse(spareCount, hosts.size()),
            cluster::checkFinalized),
        output);
  }
}
