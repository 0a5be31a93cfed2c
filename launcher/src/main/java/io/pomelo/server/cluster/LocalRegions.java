package io.pomelo.server.cluster;

import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.NodeState;
import io.pomelo.server.admin.RegionView;
import io.pomelo.server.admin.StandbyAdmin;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterExtension;
import io.pomelo.server.layout.ClusterSecurity;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A cluster directory and its second region, which is the cluster directory {@code standby} inside
 * it. The two keep their places when the regions exchange their roles.
 */
public final class LocalRegions {
  /** Separates the ports of the two regions on one machine. */
  public static final int DEFAULT_PORT_OFFSET = 1000;

  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final ClusterDirectory first;
  private final ClusterDirectory second;
  private final boolean detached;

  /** With {@code detached}, the nodes that this starts outlive the JVM. */
  public LocalRegions(Path directory, boolean detached) {
    first = new ClusterDirectory(directory).getFirstRegion();
    second = first.getSecondRegion();
    this.detached = detached;
  }

  public boolean hasSecondRegion() throws IOException {
    return second.hasCluster();
  }

  public LocalCluster openFirstRegion() throws IOException {
    return new LocalCluster(first, detached);
  }

  public LocalCluster openSecondRegion() throws IOException {
    return new LocalCluster(second, detached);
  }

  private List<LocalCluster> openRegions() throws IOException {
    return hasSecondRegion()
        ? List.of(openFirstRegion(), openSecondRegion())
        : List.of(openFirstRegion());
  }

  public StandbyAdmin createAdmin() throws IOException {
    return new StandbyAdmin(
        new ClusterSecurity(first).createConnector(first.readConfigs()),
        first.listClientAddresses());
  }

  /** Returns whether all nodes run on this machine. */
  public boolean isLocal() throws IOException {
    return first.listClientAddresses().stream().map(HostPort::host).allMatch(HostPort::isLoopback);
  }

  /**
   * Starts the nodes that are not running, and returns when the cluster accepts sends. A cluster
   * without a second region is bootstrapped if necessary.
   */
  public void startNodes() throws IOException, InterruptedException {
    if (!hasSecondRegion() || !(isBootstrapped(first) || isBootstrapped(second))) {
      openFirstRegion().startNodes();
      return;
    }
    startProcesses();
    StandbyAdmin admin = createAdmin();
    Retries.runWithRetries(
        TIMEOUT,
        () -> {
          RegionView view = admin.fetchView();
          if (view.plan().getPrimary().nodes().isEmpty()) {
            // The second region was configured, and never added.
            ClusterView.fetchView(admin.connector(), admin.servers())
                .getLeader(ClusterView.CONTROLLER);
          } else {
            view.checkServing();
          }
        });
  }

  private static boolean isBootstrapped(ClusterDirectory region) throws IOException {
    return region.readConfigs().stream().map(NodeConfig::getPlanFile).anyMatch(Files::exists);
  }

  private void startProcesses() throws IOException, InterruptedException {
    for (LocalCluster region : openRegions()) {
      region.checkNoOtherCluster();
      region.checkNodesAreManaged(region.listNodeIds());
      region.restartNodes(region.listNodeIds());
    }
  }

  /**
   * Makes the nodes of the directory that is not the primary region's its standby. On one machine,
   * it first configures and starts a counterpart for each node that lacks one.
   *
   * @param portOffset between the ports of the two regions, if the second one is new
   */
  public void addStandby(int portOffset) throws IOException, InterruptedException {
    if (isLocal()) {
      int offset = hasSecondRegion() ? getBasePort(second) - getBasePort(first) : portOffset;
      copyMissingNodes(first, second, offset);
      copyMissingNodes(second, first, -offset);
      startProcesses();
    } else if (!hasSecondRegion()) {
      throw new ConfigurationException(
          "the cluster in %s runs on several machines; run 'pomelo cluster init --hosts FILE --directory %s', start those nodes, and repeat the command"
              .formatted(first.path(), second.path()));
    }
    StandbyAdmin admin = createAdmin();
    admin.addNodes(selectStandbyDirectory(admin.listPrimaryAddresses()).listRegionAddresses());
  }

  /** The primary's directory may also have nodes that are not registered yet, or were removed. */
  private ClusterDirectory selectStandbyDirectory(List<String> primaryAddresses)
      throws IOException {
    boolean isFirstPrimary = first.hasAnyNode(primaryAddresses);
    if (isFirstPrimary == second.hasAnyNode(primaryAddresses)) {
      throw new ConfigurationException(
          "expected the primary region's nodes %s in exactly one of %s and %s; pass the standby's addresses with --nodes"
              .formatted(primaryAddresses, first.path(), second.path()));
    }
    return isFirstPrimary ? second : first;
  }

  private static int getBasePort(ClusterDirectory region) throws IOException {
    return region.readConfigs().getFirst().clientAddress().port();
  }

  private static void copyMissingNodes(ClusterDirectory source, ClusterDirectory target, int offset)
      throws IOException {
    List<Integer> nodeIds = ClusterExtension.copyMissingNodes(source, target, offset);
    for (int nodeId : nodeIds) {
      LocalNode original = LocalCluster.listNodes(source).get(nodeId);
      new LaunchOptions("", LaunchOptions.readFile(original.getLaunchOptionsFile()).jvmOptions())
          .writeFile(LocalCluster.listNodes(target).get(nodeId).getLaunchOptionsFile());
    }
  }

  /** Queries the nodes of both regions. */
  public List<NodeState> getNodeStates() throws IOException {
    List<NodeState> states = new ArrayList<>();
    for (LocalCluster region : openRegions()) {
      states.addAll(region.getNodeStates());
    }
    return states;
  }
}
