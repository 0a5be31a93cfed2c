package io.pomelo.cli.cluster;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterHost;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.ClusterSecurity;
import io.pomelo.server.layout.ClusterShape;
import io.pomelo.server.layout.HostsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description =
        "Write each node's configuration and certificate for a cluster on several machines.")
final class ClusterInitCommand implements Callable<Integer> {
  record NodeRow(int nodeId, @Nullable Integer groupId, String address, String configFile) {
    NodeRow(ClusterDirectory cluster, NodeConfig node) {
      this(
          node.nodeId(),
          node.isSpare() ? null : node.groupId(),
          node.clientAddress().toString(),
          cluster.getConfigFile(node.nodeId()).toString());
    }
  }

  @Mixin private final OutputOption output = new OutputOption();
  @Mixin private final BudgetOptions budgets = new BudgetOptions();
  @Mixin private final ProxyOption proxy = new ProxyOption();

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description =
          "One host name or address on each line, and optionally its zone; '#' starts a comment.")
  private Path hostsFile = Path.of("");

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where to write node-ID/node.yaml.")
  private Path directory = Path.of("");

  @Option(
      names = "--groups",
      paramLabel = "COUNT",
      description = "Broker groups (default: one node on each host).")
  private @Nullable Integer groupCount;

  @Option(
      names = "--replicas",
      paramLabel = "3|5",
      description = "Nodes in each group (default: ${DEFAULT-VALUE}).")
  private int replicaCount = NodeConfig.NODES_PER_GROUP;

  @Option(
      names = "--spares",
      paramLabel = "COUNT",
      description = "Further nodes, which replace lost ones (default: ${DEFAULT-VALUE}).")
  private int spareCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The client port of each host's first node (default: ${DEFAULT-VALUE}).")
  private int basePort = NodeConfig.DEFAULT_CLIENT_PORT;

  @Option(
      names = "--data-root",
      paramLabel = "DIRECTORY",
      description = "Store data in DIRECTORY/node-ID on each host (default: beside node.yaml).")
  private @Nullable Path dataRoot;

  @Option(
      names = "--witness-directory",
      paramLabel = "DIRECTORY",
      description =
          "A directory on another volume than the data, on each host (default: ~/.local/state/pomelo).")
  private @Nullable Path witnessDirectory;

  @Option(
      names = "--insecure",
      description =
          "Use neither TLS nor credentials: anyone who reaches a node controls the cluster.")
  private boolean insecure;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory cluster = new ClusterDirectory(directory);
    if (cluster.hasCluster()) {
      throw new CommandFailedException("directory " + directory + " already holds a cluster");
    }
    ClusterShape oneGroup = new ClusterShape(1, replicaCount, spareCount);
    List<ClusterHost> hosts = HostsFile.readHosts(hostsFile, oneGroup.replicaCount());
    Settings commonSettings =
        budgets.getSettings().setAll(proxy.getSettings()).set(Setting.INSECURE, insecure);
    if (witnessDirectory != null) {
      commonSettings.set(Setting.WITNESS_DIRECTORY, witnessDirectory.toAbsolutePath());
    }
    if (!insecure) {
      new ClusterSecurity(cluster).checkAuthorityUsable();
      new ClusterSecurity(cluster).checkCanSecureNewNodes();
      commonSettings.set(Setting.SECURITY_DIRECTORY, ClusterSecurity.NODE_SUBDIRECTORY);
    }
    cluster.writeSettings(
        new ClusterLayout(
                hosts,
                new ClusterShape(selectGroupCount(hosts.size()), replicaCount, spareCount),
                basePort)
            .createNodeSettings(
                commonSettings, dataRoot == null ? null : dataRoot.toAbsolutePath()));
    if (!insecure) {
      ClusterSecurity security = new ClusterSecurity(cluster);
      boolean hadAdminFile = Files.exists(security.getAdminFile());
      security.secureNewRegion();
      if (!hadAdminFile) {
        output.getErr().print("Wrote " + security.getAdminFile() + ". ");
      }
      output.getErr().println("Give each host only its own node-ID directories.");
    }
    output.printRows(
        "nodes", cluster.readConfigs().stream().map(node -> new NodeRow(cluster, node)).toList());
    ClusterDirectory firstRegion = cluster.getFirstRegion();
    output
        .getErr()
        .printf(
            "Run 'pomelo server --config CONFIG_FILE' on each host, then 'pomelo cluster %s' once.%n",
            firstRegion.equals(cluster)
                ? "bootstrap --directory " + directory
                : "standby add --directory " + firstRegion.path());
    ProxyOption.printInstructions(cluster, output.getErr());
    return ExitCode.OK;
  }

  private int selectGroupCount(int hostCount) {
    if (groupCount != null) {
      return groupCount;
    }
    int memberCount = hostCount - spareCount;
    if (memberCount <= 0 || memberCount % replicaCount != 0) {
      throw new CommandFailedException(
          hostsFile
              + " lists "
              + hostCount
              + " hosts, which is not a multiple of "
              + replicaCount
              + (spareCount == 0 ? "" : " plus " + spareCount + " spares")
              + "; pass --groups");
    }
    return memberCount / replicaCount;
  }
}
