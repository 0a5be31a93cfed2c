package io.pomelo.server.layout;

import io.pomelo.protocol.metadata.Topology;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Settings;
import io.pomelo.server.support.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/** A directory that holds {@code node-ID/node.yaml} for each node of a cluster, with ids from 0. */
public record ClusterDirectory(Path path) {
  private static final String SECOND_REGION = "standby";

  /** Returns the directory of the cluster's other region, which may not exist. */
  public ClusterDirectory getSecondRegion() {
    return new ClusterDirectory(path.resolve(SECOND_REGION));
  }

  /** Returns the directory whose second region this is, or else this one. It has the keys. */
  public ClusterDirectory getFirstRegion() {
    Path parent = path.toAbsolutePath().normalize().getParent();
    return parent != null
            && path.normalize().endsWith(SECOND_REGION)
            && Files.exists(new ClusterDirectory(parent).getConfigFile(0))
        ? new ClusterDirectory(parent)
        : this;
  }

  /** Returns the first region, and the second if it exists, whichever of them this is. */
  public List<ClusterDirectory> listRegions() throws IOException {
    ClusterDirectory first = getFirstRegion();
    ClusterDirectory second = first.getSecondRegion();
    return second.hasCluster() ? List.of(first, second) : List.of(first);
  }

  /** Returns whether a node that is configured here has one of {@code clientAddresses}. */
  public boolean hasAnyNode(Collection<String> clientAddresses) throws IOException {
    return readConfigs().stream()
        .anyMatch(config -> clientAddresses.contains(config.clientAddress().toString()));
  }

  public Path getNodeDirectory(int nodeId) {
    return path.resolve("node-" + nodeId);
  }

  public Path getConfigFile(int nodeId) {
    return getNodeDirectory(nodeId).resolve("node.yaml");
  }

  public boolean hasCluster() throws IOException {
    return countNodes() > 0;
  }

  /** Validates all settings, indexed by node id, and only then writes them. */
  public void writeSettings(List<Settings> nodes) throws IOException {
    nodes.forEach(NodeConfig::parse);
    // Descending, so that an interrupted creation leaves a gap and not a smaller valid cluster.
    for (int nodeId = nodes.size() - 1; nodeId >= 0; nodeId--) {
      Files.createDirectories(getNodeDirectory(nodeId));
      nodes.get(nodeId).writeFile(getConfigFile(nodeId));
    }
    updateProxyFile();
  }

  public Path getProxyFile() {
    return path.resolve("haproxy.cfg");
  }

  /** Makes the proxy's configuration match the nodes', or deletes it if they have no proxy. */
  void updateProxyFile() throws IOException {
    List<NodeConfig> nodes =
        readConfigs().stream().filter(node -> node.findStableAddress() != null).toList();
    if (nodes.isEmpty()) {
      Files.deleteIfExists(getProxyFile());
    } else {
      DurableFiles.replaceFile(getProxyFile(), HaproxyConfig.formatFile(nodes));
    }
  }

  /**
   * Creates or replaces the configuration of one node. Its directory appears only when complete.
   */
  void addNode(int nodeId, Settings settings) throws IOException {
    if (Files.exists(getNodeDirectory(nodeId))) {
      settings.writeFile(getConfigFile(nodeId));
      return;
    }
    Path temporaryDirectory = Files.createDirectories(path.resolve("node-" + nodeId + ".tmp"));
    settings.writeFile(temporaryDirectory.resolve(getConfigFile(nodeId).getFileName()));
    DurableFiles.renameFile(temporaryDirectory, getNodeDirectory(nodeId));
  }

  /**
   * Returns whether the node has left the cluster. Its configuration stays, so that no id is
   * reused.
   */
  public boolean isRemoved(int nodeId) {
    return Files.exists(getRemovalMarker(nodeId));
  }

  public void markRemoved(int nodeId) throws IOException {
    Files.writeString(
        getRemovalMarker(nodeId),
        """
        This node has left the cluster. After 'cluster remove-group' or 'remove-spare', its data directory can be deleted.
        After a restore or a promotion, first deliver its messages with 'cluster adopt-group'.
        """);
  }

  /** A restore can return a group that was removed after the backup. */
  public void unmarkRemoved(int nodeId) throws IOException {
    Files.deleteIfExists(getRemovalMarker(nodeId));
  }

  private Path getRemovalMarker(int nodeId) {
    return getNodeDirectory(nodeId).resolve("removed");
  }

  /** Returns the settings of all nodes, indexed by node id. */
  public List<Settings> readSettings() throws IOException {
    List<Settings> nodes = new ArrayList<>();
    for (Path configFile : listConfigFiles()) {
      nodes.add(Settings.readFile(configFile));
    }
    return nodes;
  }

  public List<NodeConfig> readConfigs() throws IOException {
    return readSettings().stream().map(NodeConfig::parse).toList();
  }

  /** Returns the client addresses of both regions, without those of removed nodes. */
  public List<HostPort> listClientAddresses() throws IOException {
    List<HostPort> addresses = new ArrayList<>();
    for (ClusterDirectory region : listRegions()) {
      addresses.addAll(region.listRegionAddresses());
    }
    return addresses;
  }

  /** Like {@link #listClientAddresses}, without the nodes of the other region. */
  public List<HostPort> listRegionAddresses() throws IOException {
    return readCurrentConfigs().stream().map(NodeConfig::clientAddress).toList();
  }

  /** Like {@link #readConfigs}, without removed nodes. */
  List<NodeConfig> readCurrentConfigs() throws IOException {
    return readConfigs().stream().filter(config -> !isRemoved(config.nodeId())).toList();
  }

  /** Returns the nodes of the groups that were added after {@code topology}, and not removed. */
  public List<NodeConfig> listNodesAddedAfter(Topology topology) throws IOException {
    return readConfigs().stream()
        .filter(config -> topology.findNode(config.nodeId()) == null)
        .filter(config -> config.groupId() > topology.groups().getLast().groupId())
        .filter(config -> !isRemoved(config.nodeId()))
        .toList();
  }

  /** Returns the groups of {@link #listNodesAddedAfter}. */
  public List<Integer> listGroupsAddedAfter(Topology topology) throws IOException {
    return listNodesAddedAfter(topology).stream().map(NodeConfig::groupId).distinct().toList();
  }

  public List<Path> listConfigFiles() throws IOException {
    int nodeCount = countNodes();
    if (nodeCount == 0) {
      throw new ConfigurationException(
          "directory "
              + path
              + " holds no cluster; create one with 'pomelo cluster start' or 'pomelo cluster init'");
    }
    return IntStream.range(0, nodeCount).mapToObj(this::getConfigFile).toList();
  }

  private int countNodes() throws IOException {
    if (Files.notExists(path)) {
      return 0;
    }
    try (var children = Files.list(path)) {
      return children
          .map(child -> child.getFileName().toString())
          .filter(name -> name.matches("node-\\d{1,4}"))
          .mapToInt(name -> Integer.parseInt(name.substring("node-".length())) + 1)
          .max()
          .orElse(0);
    }
  }
}
