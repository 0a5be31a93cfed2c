package io.pomelo.cli.cluster;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.admin.NodeState;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.cluster.LocalRegions;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Start a local cluster, and return when it accepts sends.",
      "On an existing directory, start the nodes that are not running."
    })
final class ClusterStartCommand implements Callable<Integer> {
  /** The options that start a part of the cluster. */
  static final class Selection {
    @Option(
        names = "--node",
        paramLabel = "ID",
        description = "Start only this node, and do not wait for a majority.")
    private @Nullable Integer nodeId;

    @Option(
        names = "--host",
        paramLabel = "HOST",
        description = "Start only the nodes that 'cluster init' assigned to this host.")
    private @Nullable String host;
  }

  @Mixin private final OutputOption output = new OutputOption();
  @Mixin private final BudgetOptions budgets = new BudgetOptions();
  @Mixin private final ProxyOption proxy = new ProxyOption();

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Holds each node's configuration, log and data.")
  private Path directory = Path.of("");

  @Option(names = "--groups", paramLabel = "COUNT", description = "Broker groups (default: 1).")
  private @Nullable Integer groupCount;

  @Option(
      names = "--replicas",
      paramLabel = "3|5",
      description = "Nodes in each group (default: 3).")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--spares",
      paramLabel = "COUNT",
      description = "Further nodes, which replace lost ones (default: 0).")
  private @Nullable Integer spareCount;

  @Option(
      names = "--zones",
      paramLabel = "COUNT",
      description = "Spread the nodes over zone-a, zone-b and so on (default: no zones).")
  private @Nullable Integer zoneCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first node's client port; each node takes four ports (default: 7400).")
  private @Nullable Integer basePort;

  @ArgGroup private Selection selection = new Selection();

  @Option(
      names = "--pin-cpus",
      paramLabel = "COUNT",
      description = "Pin each node to its own COUNT of the allowed CPUs; 0 removes the pinning.")
  private @Nullable Integer pinnedCpuCount;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An option for each node's JVM, as in --jvm-option=-Xlog:gc; repeatable.")
  private @Nullable List<String> jvmOptions;

  @Option(
      names = "--secure",
      description =
          "Require TLS and credentials from now on, and write DIRECTORY/admin.credentials.")
  private boolean secure;

  @Option(
      names = "--standby",
      description =
          "Also start a standby region in DIRECTORY/standby, on ports that are 1000 higher.")
  private boolean hasStandby;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (hasStandby && (selection.host != null || selection.nodeId != null)) {
      throw new CommandFailedException("--standby excludes --node and --host");
    }
    output.printRows("nodes", startNodes(buildCluster()));
    ProxyOption.printInstructions(new ClusterDirectory(directory), output.getErr());
    return ExitCode.OK;
  }

  private List<NodeState> startNodes(LocalCluster cluster)
      throws IOException, InterruptedException {
    if (selection.host != null) {
      return cluster.startNodesOfHost(selection.host);
    }
    if (selection.nodeId != null) {
      int nodeId = selection.nodeId;
      cluster.startNode(nodeId);
      return cluster.getNodeStates().stream().filter(state -> state.nodeId() == nodeId).toList();
    }
    output
        .getErr()
        .println("Starting " + cluster.listNodeIds().size() + " nodes in " + directory + "...");
    LocalRegions regions = new LocalRegions(directory, /* detached= */ true);
    regions.startNodes();
    if (hasStandby && !regions.createAdmin().fetchView().plan().hasStandby()) {
      regions.addStandby(LocalRegions.DEFAULT_PORT_OFFSET);
      regions.createAdmin().awaitCopies(Duration.ofMinutes(3));
    }
    return regions.getNodeStates();
  }

  private LocalCluster buildCluster() throws IOException {
    Settings settings =
        Settings.readSharedVariables(System.getenv())
            .setAll(budgets.getSettings())
            .setAll(proxy.getSettings());
    LocalClusterBuilder builder = LocalCluster.builder(directory).detached().budgets(settings);
    if (!new ClusterDirectory(directory).hasCluster()) {
      builder.basePort(NodeConfig.DEFAULT_CLIENT_PORT);
    }
    if (hasStandby) {
      builder.reserveStandby();
    }
    Optional.ofNullable(basePort).ifPresent(builder::basePort);
    Optional.ofNullable(groupCount).ifPresent(builder::groupCount);
    Optional.ofNullable(replicaCount).ifPresent(builder::replicaCount);
    Optional.ofNullable(spareCount).ifPresent(builder::spareCount);
    Optional.ofNullable(zoneCount).ifPresent(builder::zoneCount);
    Optional.ofNullable(pinnedCpuCount).ifPresent(builder::pinnedCpuCount);
    Optional.ofNullable(jvmOptions).ifPresent(builder::jvmOptions);
    return (secure ? builder.secure() : builder).build();
  }
}
