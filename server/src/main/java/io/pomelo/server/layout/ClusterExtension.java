package io.pomelo.server.layout;

import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds the configuration of new groups to a {@link ClusterDirectory}. */
public final class ClusterExtension {
  private static final int GROUP_SIZE = NodeConfig.NODES_PER_GROUP;

  private ClusterExtension() {}

  /**
   * Writes the configuration of {@code groupCount} groups, and returns that of their nodes. Each
   * node goes to the least used of {@code hosts} that has no replica of its group, on the ports
   * after those in use there, and takes all other settings from the newest existing node. Nodes
   * that share a host get equal default disk budgets, the existing ones at their next start.
   *
   * @param hosts at least three, or the one host of a local cluster
   */
  public static List<NodeConfig> writeGroups(
      ClusterDirectory directory, List<ClusterHost> hosts, int groupCount) throws IOException {
    List<NodeConfig> existing = directory.readConfigs();
    // An interrupted call may have left an incomplete group, which is written again.
    int firstNodeId = existing.size() / GROUP_SIZE * GROUP_SIZE;
    int endNodeId = firstNodeId + ClusterLayout.countNodes(groupCount);
    List<NodeConfig> configs = new ArrayList<>(existing.subList(0, firstNodeId));
    NodeConfig template = configs.getLast();
    List<Settings> added = new ArrayList<>();
    for (int nodeId = firstNodeId; nodeId < endNodeId; nodeId++) {
      ClusterHost host =
          ClusterHost.selectHost(hosts, configs.stream().map(ClusterHost::ofNode).toList());
      Settings settings =
          Settings.readFile(directory.getConfigFile(template.nodeId()))
              .setAll(
                  ClusterLayout.createSettings(
                      nodeId,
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
    divideDisks(directory, configs, added);
    for (int nodeId = firstNodeId; nodeId < endNodeId; nodeId++) {
      directory.addNode(nodeId, added.get(nodeId - firstNodeId));
    }
    List<NodeConfig> addedConfigs = directory.readConfigs().subList(firstNodeId, endNodeId);
    new ClusterSecurity(directory).secureAddedNodes(addedConfigs);
    return addedConfigs;
  }

  /**
   * Sets the disk shares of {@code added}, which belong to the last of {@code configs}, and lowers
   * those of the existing nodes on their hosts. A budget that an operator has chosen stays.
   */
  private static void divideDisks(
      ClusterDirectory directory, List<NodeConfig> configs, List<Settings> added)
      throws IOException {
    List<NodeConfig> existing = configs.subList(0, configs.size() - added.size());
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
        directory.addNode(node.nodeId(), settings);
      }
    }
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
