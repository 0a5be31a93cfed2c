package io.pomelo.server.layout;

import io.pomelo.server.config.NodeConfig;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A machine that can run nodes. Its {@code zone} is empty if it has none. */
public record ClusterHost(String name, String zone) {
  public static final ClusterHost LOOPBACK = new ClusterHost(NodeConfig.DEFAULT_HOST, "");

  public static ClusterHost ofNode(NodeConfig config) {
    return new ClusterHost(config.clientAddress().host(), config.zone());
  }

  /**
   * Returns the host for the next node: apart from its broker group's other nodes by host and then
   * by zone, and otherwise the least used.
   *
   * @param assigned the hosts of the earlier nodes, by node id
   */
  static ClusterHost selectHost(List<ClusterHost> candidates, List<ClusterHost> assigned) {
    List<ClusterHost> group =
        assigned.subList(
            assigned.size() - assigned.size() % NodeConfig.NODES_PER_GROUP, assigned.size());
    Map<String, Long> nodeCounts =
        assigned.stream().collect(Collectors.groupingBy(ClusterHost::name, Collectors.counting()));
    return Collections.min(
        candidates,
        Comparator.comparing(
                (ClusterHost host) ->
                    group.stream().anyMatch(other -> other.name.equals(host.name)))
            .thenComparingLong(
                host -> group.stream().filter(other -> other.zone.equals(host.zone)).count())
            .thenComparingLong(host -> nodeCounts.getOrDefault(host.name, 0L)));
  }
}
