package io.pomelo.server.layout;

import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds the configuration of new groups and spares to a {@link ClusterDirectory}. */
public final class ClusterExtension {

  /** Refuses {@code feature} while the cluster can be rolled back to release 0.3.0. */
  @FunctionalInterface
  public interface UpgradeCheck {
    void checkFinalized(String feature) throws IOException;
  }

  private ClusterExtension() {}

  /**
   * Writes the configuration of {@code groupCount} groups, and returns that of their nodes. Each
   * node goes to the least used of {@code hosts} that has no replica of its group, on the ports
   * after those in use there, and takes all other settings from the newest existing node. Nodes
   * that share a host get equal default disk budgets, the existing ones at their next start.
   *
   * @param hosts at least one for each replica, or those of a local cluster
   */
  public static List<NodeConfig> writeGroups(
      ClusterDirectory directory, List<ClusterHost> hosts, int groupCount, UpgradeCheck upgrade)
      throws IOException {
    List<NodeConfig> existing = directory.readConfigs();
    int replicaCount = ClusterShape.countReplicas(existing);
    int nodeCount = new ClusterShape(groupCount, replicaCount, 0).countNodes();
    List<NodeConfig> complete = listCompleteNodes(existing);
    int firstGroupId = complete.stream().mapToInt(NodeConfig::groupId).max().orElseThrow() + 1;
    return writeNodes(
        directory,
        complete,
        hosts,
        IntStream.range(0, nodeCount)
            .mapToObj(index -> firstGroupId + index / replicaCount)
            .toList(),
        upgrade);
  }

  /** As {@link #writeGroups}, for spares. They are spread over the zones of {@code hosts}. */
  public static List<NodeConfig> writeSpares(
      ClusterDirectory directory, List<ClusterHost> hosts, int spareCount, UpgradeCheck upgrade)
      throws IOException {
    List<NodeConfig> existing = directory.readConfigs();
    ClusterShape.checkRange(
        "spare count", spareCount, 1, BootstrapPlan.MAX_CLUSTER_SIZE - existing.size());
    if (!listCompleteNodes(existing).equals(existing)) {
      throw new ConfigurationException(
          "the last group of "
              + directory.path()
              + " is incomplete; repeat 'pomelo cluster add-group' first");
    }
    return writeNodes(
        directory,
        existing,
        hosts,
        Collections.nCopies(spareCount, NodeMetadata.NO_GROUP),
        upgrade);
  }

  /**
   * Gives {@code target} a counterpart of each node of {@code source} that it lacks, on the same
   * machine and with ports that are {@code portOffset} higher. Returns the new ids.
   */
  public static List<Integer> copyMissingNodes(
      ClusterDirectory source, ClusterDirectory target, int portOffset) throws IOException {
    int firstNodeId = target.hasCluster() ? target.listConfigFiles().size() : 0;
    List<NodeConfig> originals = source.readConfigs().stream().skip(firstNodeId).toList();
    if (!originals.isEmpty()) {
      new ClusterSecurity(source).checkCanSecureNewNodes();
    }
    for (NodeConfig original : originals) {
      int nodeId = original.nodeId();
      Settings settings =
          Settings.readFile(source.getConfigFile(nodeId))
              .setAll(
                  ClusterLayout.createSettings(
                      nodeId,
                      original.groupId(),
                      ClusterHost.ofNode(original),
                      original.clientAddress().port() + portOffset,
                      null));
      if (original.security().directory() != null) {
        settings.set(Setting.SECURITY_DIRECTORY, ClusterSecurity.NODE_SUBDIRECTORY);
      }
      NodeConfig.parse(settings);
      target.addNode(nodeId, settings);
      if (source.isRemoved(nodeId)) {
        target.markRemoved(nodeId);
      }
    }
    List<NodeConfig> copies = target.readConfigs().stream().skip(firstNodeId).toList();
    new ClusterSecurity(target).secureAddedNodes(copies);
    return copies.stream().map(NodeConfig::nodeId).toList();
  }

  /** Omits the incomplete last group that an interrupted call may have left. */
  public static List<NodeConfig> listCompleteNodes(List<NodeConfig> configs) {
    int lastGroupId = configs.getLast().groupId();
    List<NodeConfig> others =
        configs.stream().filter(config -> config.groupId() != lastGroupId).toList();
    return configs.getLast().isSpare()
            || others.isEmpty()
            || configs.size() - others.size() >= ClusterShape.countReplicas(configs)
        ? configs
        : others;
  }

  private static List<NodeConfig> writeNodes(
      ClusterDirectory directory,
      List<NodeConfig> existing,
      List<ClusterHost> hosts,
      List<Integer> groupIds,
      UpgradeCheck upgrade)
      throws IOException {
    new ClusterSecurity(directory).checkCanSecureNewNodes();
    int firstNodeId = existing.size();
    int endNodeId = firstNodeId + groupIds.size();
    List<NodeConfig> configs = new ArrayList<>(existing);
    NodeConfig template = configs.getLast();
    List<Settings> added = new ArrayList<>();
    for (int nodeId = firstNodeId; nodeId < endNodeId; nodeId++) {
      int groupId = groupIds.get(nodeId - firstNodeId);
      ClusterHost host =
          ClusterHost.selectHost(
              hosts,
              configs.stream().map(ClusterHost::ofNode).toList(),
              configs.stream()
                  .filter(config -> config.groupId() == groupId)
                  .map(ClusterHost::ofNode)
                  .toList());
      Settings settings =
          Settings.readFile(directory.getConfigFile(template.nodeId()))
              .setAll(
                  ClusterLayout.createSettings(
                      nodeId,
                      groupId,
                      host,
                      selectClientPort(host.name(), configs),
                      findDataRoot(directory, template)));
      if (host.zone().isEmpty() && !template.zone().isEmpty()) {
        settings.set(Setting.ZONE, "none");
      }
      if (host.name().equals(template.clientAddress().host())) {
        settings.set(Setting.LISTEN_HOST, template.listenHost());
      }
      configs.add(NodeConfig.parse(settings));
      added.add(settings);
    }
    SortedMap<Integer, Settings> changed = divideDisks(directory, configs, added);
    for (int nodeId = firstNodeId; nodeId < endNodeId; nodeId++) {
      changed.put(nodeId, added.get(nodeId - firstNodeId));
    }
    Optional<String> feature = findNewFeature(changed.values());
    if (feature.isPresent() && findNewFeature(directory.readSettings()).isEmpty()) {
      upgrade.checkFinalized(feature.get());
    }
    for (Map.Entry<Integer, Settings> node : changed.entrySet()) {
      directory.addNode(node.getKey(), node.getValue());
    }
    List<NodeConfig> addedConfigs = directory.readConfigs().subList(firstNodeId, endNodeId);
    new ClusterSecurity(directory).secureAddedNodes(addedConfigs);
    directory.updateProxyFile();
    return addedConfigs;
  }

  /** Names a value that this class writes, and that release 0.3.0 cannot read in a node.yaml. */
  private static Optional<String> findNewFeature(Collection<Settings> nodes) {
    if (nodes.stream().map(NodeConfig::parse).anyMatch(NodeConfig::isSpare)) {
      return Optional.of("a spare");
    }
    return nodes.stream()
        .flatMap(node -> node.findText(Setting.DISK_BUDGET).stream())
        .filter(budget -> budget.endsWith("%"))
        .findFirst()
        .map(budget -> "disk-budget " + budget + ", the default of nodes that share a host,");
  }

  /**
   * Sets the disk shares of {@code added}, which belong to the last of {@code configs}. Returns the
   * settings of the existing nodes whose shares that lowers, by node id. A budget that an operator
   * has chosen stays.
   */
  private static SortedMap<Integer, Settings> divideDisks(
      ClusterDirectory directory, List<NodeConfig> configs, List<Settings> added)
      throws IOException {
    List<NodeConfig> existing = configs.subList(0, configs.size() - added.size());
    SortedMap<Integer, Settings> lowered = new TreeMap<>();
    boolean hasDefaultTemplate =
        DiskShares.hasDefaultShare(added.getFirst(), countNeighbors(existing.getLast(), existing));
    for (NodeConfig node : configs) {
      int nodeCount = countNeighbors(node, configs);
      if (node.nodeId() >= existing.size()) {
        if (hasDefaultTemplate) {
          DiskShares.setShare(added.get(node.nodeId() - existing.size()), nodeCount);
        }
        continue;
      }
      Settings settings = Settings.readFile(directory.getConfigFile(node.nodeId()));
      int previousCount = countNeighbors(node, existing);
      if (nodeCount > previousCount && DiskShares.hasDefaultShare(settings, previousCount)) {
        DiskShares.setShare(settings, nodeCount);
        lowered.put(node.nodeId(), settings);
      }
    }
    return lowered;
  }

  /** Includes {@code node} itself. */
  private static int countNeighbors(NodeConfig node, List<NodeConfig> configs) {
    return listNodesOn(node.clientAddress().host(), configs).size();
  }

  private static int selectClientPort(String host, List<NodeConfig> configs) {
    return listNodesOn(host, configs).stream()
        .mapToInt(node -> node.clientAddress().port() + ClusterLayout.PORTS_PER_NODE)
        .max()
        .orElse(configs.getFirst().clientAddress().port());
  }

  private static List<NodeConfig> listNodesOn(String host, List<NodeConfig> configs) {
    return configs.stream()
        .filter(node -> node.clientAddress().host().equalsIgnoreCase(host))
        .toList();
  }

  private static @Nullable Path findDataRoot(ClusterDirectory directory, NodeConfig template) {
    Path parent = Objects.requireNonNull(template.dataDirectory().getParent());
    return parent.equals(directory.getNodeDirectory(template.nodeId()).toAbsolutePath().normalize())
        ? null
        : parent;
  }
}
