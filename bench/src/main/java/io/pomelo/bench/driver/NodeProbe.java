package io.pomelo.bench.driver;

import io.pomelo.client.AdminClient;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Finds the addresses, the data directories and the clock offsets of a cluster's nodes.
 * Thread-safe.
 */
final class NodeProbe {
  /** The fastest of several round trips gives the tightest bound. */
  private static final int ROUND_COUNT = 3;

  private static final long ROUND_TIMEOUT_MS = 500;

  private final AdminClient admin;

  /** By node id, an upper bound of its clock's lead. A silent node keeps its last one. */
  private final Map<Integer, Long> maxLeadsMs = new HashMap<>();

  private List<NodeMetadata> nodes = List.of();

  NodeProbe(AdminClient admin) {
    this.admin = admin;
  }

  /** Omits the nodes that do not answer. */
  synchronized List<Path> listLocalDataDirectories() {
    return listNodes().stream()
        .filter(NodeProbe::isLocal)
        .map(
            node ->
                admin
                    .getNodeStatusAsync(node.nodeId())
                    .thenApply(status -> List.of(Path.of(status.dataDirectory()))))
        .flatMap(directory -> directory.exceptionally(_ -> List.of()).join().stream())
        .filter(Files::isDirectory)
        .toList();
  }

  synchronized List<InetSocketAddress> listRemoteAddresses() {
    return listNodes().stream()
        .filter(node -> !isLocal(node))
        .map(NodeProbe::resolveAddress)
        .toList();
  }

  /** See {@link BrokerDriver#measureClockLeadMs}. */
  synchronized OptionalLong measureClockLeadMs() {
    if (listNodes().stream().allMatch(NodeProbe::isLocal)) {
      return OptionalLong.empty();
    }
    Map<Integer, Long> measured = new ConcurrentHashMap<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      CompletableFuture.allOf(
              nodes.stream()
                  .map(node -> readClock(node.nodeId(), measured))
                  .toArray(CompletableFuture[]::new))
          .handle((_, _) -> true)
          .completeOnTimeout(false, ROUND_TIMEOUT_MS, TimeUnit.MILLISECONDS)
          .join();
    }
    maxLeadsMs.putAll(measured);
    return OptionalLong.of(computeFiringLeadMs(nodes, maxLeadsMs));
  }

  /**
   * Returns the highest lead, over the groups, that a majority of a group's clocks may have. A node
   * without a measurement is assumed to be ahead of the others.
   */
  static long computeFiringLeadMs(List<NodeMetadata> nodes, Map<Integer, Long> maxLeadsMs) {
    long firingLeadMs = 0;
    for (List<NodeMetadata> group :
        nodes.stream()
            .filter(node -> node.groupId() >= 0)
            .collect(Collectors.groupingBy(NodeMetadata::groupId))
            .values()) {
      List<Long> leadsMs =
          group.stream()
              .flatMap(node -> Optional.ofNullable(maxLeadsMs.get(node.nodeId())).stream())
              .sorted()
              .toList();
      if (!leadsMs.isEmpty()) {
        int minoritySize = (group.size() - 1) / 2;
        firingLeadMs =
            Math.max(firingLeadMs, leadsMs.get(Math.min(minoritySize, leadsMs.size() - 1)));
      }
    }
    return firingLeadMs;
  }

  /** The node reads its clock after the request is sent, and truncates it to a millisecond. */
  private CompletableFuture<?> readClock(int nodeId, Map<Integer, Long> measured) {
    long sentAtMs = System.currentTimeMillis();
    return admin
        .getNodeStatusAsync(nodeId)
        .thenAccept(
            status -> measured.merge(nodeId, status.wallTimeMs() + 1 - sentAtMs, Math::min));
  }

  /** Reads the nodes only once, so that later measurements work while the cluster is down. */
  private List<NodeMetadata> listNodes() {
    if (nodes.isEmpty()) {
      nodes = admin.describeCluster().getNodes();
    }
    return nodes;
  }

  private static boolean isLocal(NodeMetadata node) {
    InetSocketAddress address = resolveAddress(node);
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  private static InetSocketAddress resolveAddress(NodeMetadata node) {
    String address = node.clientAddress();
    int separatorIndex = address.lastIndexOf(':');
    return new InetSocketAddress(
        address.substring(0, separatorIndex),
        Integer.parseInt(address.substring(separatorIndex + 1)));
  }
}
