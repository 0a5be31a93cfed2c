package io.pomelo.server.layout;

import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a new cluster's nodes to groups, hosts and ports. Consecutive nodes form a group.
 *
 * @param basePort the client port of the first node on each host
 */
public record ClusterLayout(List<ClusterHost> hosts, int groupCount, int basePort) {
  /** Client, peer, and two that are reserved for RocketMQ and HTTP listeners. */
  public static final int PORTS_PER_NODE = 4;

  private static final int MAX_GROUP_COUNT =
      BootstrapPlan.MAX_CLUSTER_SIZE / NodeConfig.NODES_PER_GROUP;

  public ClusterLayout {
    hosts = List.copyOf(hosts);
    int maxBasePort =
        HostPort.MAX_PORT + 1 - Math.ceilDiv(countNodes(groupCount), hosts.size()) * PORTS_PER_NODE;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new ConfigurationException(
          "base port " + basePort + " must be from 1 to " + maxBasePort);
    }
  }

  public static int countNodes(int groupCount) {
    if (groupCount < 1 || groupCount > MAX_GROUP_COUNT) {
      throw new ConfigurationException(
          "group count " + groupCount + " must be from 1 to " + MAX_GROUP_COUNT);
    }
    return groupCount * NodeConfig.NODES_PER_GROUP;
  }

  /**
   * Returns each node's settings, indexed by node id.
   *
   * @param dataRoot the parent of the data directories on each host, or null to keep each beside
   *     its configuration file
   */
  public List<Settings> createNodeSettings(Settings commonSettings, @Nullable Path dataRoot) {
    List<Settings> nodes = new ArrayList<>();
    List<ClusterHost> assigned = new ArrayList<>();
    for (int nodeId = 0; nodeId < countNodes(groupCount); nodeId++) {
      ClusterHost host = ClusterHost.selectHost(hosts, assigned);
      int clientPort = basePort + Collections.frequency(assigned, host) * PORTS_PER_NODE;
      assigned.add(host);
      nodes.add(createSettings(nodeId, host, clientPort, dataRoot).setAll(commonSettings));
    }
    if (commonSettings.findText(Setting.DISK_BUDGET).isEmpty()) {
      for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
        DiskShares.setShare(
            nodes.get(nodeId), Collections.frequency(assigned, assigned.get(nodeId)));
      }
    }
    return nodes;
  }

  /** Returns the settings that differ between nodes. */
  static Settings createSettings(
      int nodeId, ClusterHost host, int clientPort, @Nullable Path dataRoot) {
    Settings settings =
        new Settings()
            .set(Setting.NODE_ID, nodeId)
            .set(Setting.GROUP_ID, nodeId / NodeConfig.NODES_PER_GROUP)
            .set(
                Setting.DATA_DIRECTORY,
                dataRoot == null ? "data" : new ClusterDirectory(dataRoot).getNodeDirectory(nodeId))
            .set(Setting.LISTEN_HOST, HostPort.isLoopback(host.name()) ? host.name() : "0.0.0.0")
            .set(Setting.ADVERTISED_HOST, host.name())
            .set(Setting.CLIENT_PORT, clientPort)
            .set(Setting.PEER_PORT, clientPort + 1);
    return host.zone().isEmpty() ? settings : settings.set(Setting.ZONE, host.zone());
  }
}
