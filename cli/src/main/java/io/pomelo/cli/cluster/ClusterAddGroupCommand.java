package io.pomelo.cli.cluster;

import io.pomelo.cli.common.Converters;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.GrowthAdmin;
import io.pomelo.client.PomeloClient;
import io.pomelo.server.admin.ClusterBootstrap;
import io.pomelo.server.admin.NodeState;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterExtension;
import io.pomelo.server.layout.ClusterHost;
import io.pomelo.server.layout.ClusterShape;
import io.pomelo.server.layout.GroupAddition;
import io.pomelo.server.layout.HostsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "add-group",
    description = {
      "Add broker groups to a running cluster, and give them their share of the keys.",
      "With --directory alone, start their nodes on this machine. For several machines, write their configuration with --hosts, start them, and pass their addresses with --nodes."
    })
final class ClusterAddGroupCommand implements Callable<Integer> {
  @Mixin private final ClusterSelector cluster = new ClusterSelector();

  @Option(
      names = "--groups",
      paramLabel = "COUNT",
      description = "The number of groups to add to --directory (default: 1).")
  private @Nullable Integer groupCount;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description =
          "Only write the new nodes' configuration to --directory, for the hosts in this file.")
  private @Nullable Path hostsFile;

  @Option(
      names = "--nodes",
      paramLabel = "HOST:PORT",
      split = Converters.LIST_SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Create groups from these running, empty nodes. Repeating this is safe.")
  private List<String> nodeAddresses = new ArrayList<>();

  @Option(
      names = "--no-rebalance",
      description = "Leave the groups without keys until 'cluster rebalance'.")
  private boolean noRebalance;

  @Mixin private final GrowthWaitOptions waitOptions = new GrowthWaitOptions();
  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    cluster.checkPrimaryDirectory();
    if (!nodeAddresses.isEmpty() && (hostsFile != null || groupCount != null)) {
      throw cluster.newUsageError("--nodes excludes --hosts and --groups");
    }
    int count = Objects.requireNonNullElse(groupCount, 1);
    if (hostsFile != null) {
      writeConfiguration(
          HostsFile.readHosts(
              hostsFile,
              ClusterShape.ofConfigs(
                      new ClusterDirectory(cluster.requireDirectoryOrNodes()).readConfigs())
                  .replicaCount()),
          count);
      finishAddition();
      return ExitCode.OK;
    }
    List<HostPort> addresses;
    if (nodeAddresses.isEmpty()) {
      addresses = addLocalGroups(count);
    } else {
      addresses =
          nodeAddresses.stream()
              .map(text -> cluster.parseAddress("--nodes", text))
              .distinct()
              .toList();
      ClusterBootstrap.addGroups(cluster.createConnector(), cluster.listAddresses(), addresses);
    }
    if (!noRebalance) {
      try (PomeloClient client = cluster.openClient()) {
        GrowthAdmin growth = client.newAdminClient().getGrowth();
        growth.startRebalance();
        waitOptions.awaitMoves(growth, output);
      }
    }
    output.printRows("nodes", NodeState.fetchSelected(cluster.createConnector(), addresses));
    finishAddition();
    return ExitCode.OK;
  }

  private List<HostPort> addLocalGroups(int count) throws IOException, InterruptedException {
    List<NodeConfig> nodes = beginAddition();
    LocalCluster local = LocalCluster.openDetached(cluster.requireDirectoryOrNodes());
    if (nodes.isEmpty()) {
      return local.addGroups(count);
    }
    local.createGroups(nodes.stream().map(NodeConfig::nodeId).toList());
    return nodes.stream().map(NodeConfig::clientAddress).toList();
  }

  private List<NodeConfig> beginAddition() throws IOException {
    List<NodeConfig> nodes =
        new GroupAddition(new ClusterDirectory(cluster.requireDirectoryOrNodes())).beginAddition();
    if (!nodes.isEmpty()) {
      output
          .getErr()
          .println(
              "Continuing the unfinished addition of groups "
                  + nodes.stream().map(NodeConfig::groupId).distinct().toList()
                  + ".");
    }
    return nodes;
  }

  private void finishAddition() throws IOException {
    if (cluster.findDirectory().isPresent()) {
      new GroupAddition(new ClusterDirectory(cluster.requireDirectoryOrNodes())).finishAddition();
    }
  }

  private void writeConfiguration(List<ClusterHost> hosts, int count) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(cluster.requireDirectoryOrNodes());
    List<NodeConfig> nodes = beginAddition();
    if (nodes.isEmpty()) {
      nodes = ClusterExtension.writeGroups(directory, hosts, count, cluster::checkFinalized);
    }
    printConfiguredNodes("add-group", directory, nodes, output);
  }

  /** Also prints how {@code commandName} continues once the nodes run. */
  static void printConfiguredNodes(
      String commandName, ClusterDirectory directory, List<NodeConfig> nodes, OutputOption output) {
    output.printRows(
        "nodes",
        nodes.stream().map(node -> new ClusterInitCommand.NodeRow(directory, node)).toList());
    output
        .getErr()
        .println(
            "Run 'pomelo server --config CONFIG_FILE' on each host, then 'pomelo cluster "
                + commandName
                + " --directory "
                + directory.path()
                + " --nodes "
                + nodes.stream()
                    .map(node -> node.clientAddress().toString())
                    .collect(Collectors.joining(","))
                + "'.");
  }
}
