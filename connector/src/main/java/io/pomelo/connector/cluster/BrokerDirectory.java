package io.pomelo.connector.cluster;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.ClientHosts;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.node.ReplicaSummary;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds the RocketMQ addresses of broker groups, by asking their nodes when a client needs them.
 */
public final class BrokerDirectory {
  static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);
  private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_STORE_HOST_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Exceeds the clients' default interval of route queries. */
  private static final long SILENT_LISTING_NANOS = TimeUnit.SECONDS.toNanos(35);

  static final Call<NodeStatus> PROBE =
      new Call<>(FrameType.GET_NODE_STATUS, new NodeStatusRequest(false), NodeStatus::decode);
  private static final Call<ClientHosts> HOST_QUERY =
      new Call<>(FrameType.GET_CLIENT_HOSTS, Encodable.EMPTY, ClientHosts::decode);

  /** {@code addresses} is not empty, and {@code storeHost} is its first element, resolved. */
  private record Snapshot(
      List<NodeStatus> statuses,
      List<String> addresses,
      List<String> silentAddresses,
      Map<String, ClientHosts> hostsByAddress,
      HostAddress storeHost,
      long createdNanos) {}

  private final Gateway gateway;
  private final MasterSelector masterSelector = new MasterSelector();
  private final Map<Integer, Snapshot> snapshotsByGroup = new HashMap<>();
  private final Map<Integer, CompletableFuture<Snapshot>> probesByGroup = new HashMap<>();

  private final Map<Integer, String> addressesByNodeId = new HashMap<>();
  private final Map<Integer, Long> silentSinceNanosByNodeId = new HashMap<>();
  private boolean hasProbeSucceeded;
  private boolean hasReachedCluster;

  public BrokerDirectory(Gateway gateway) {
    this.gateway = gateway;
    // A node's address must be known before the node stops answering.
    gateway.getRuntime().schedule(Duration.ZERO, this::probeAllGroups);
  }

  private void probeAllGroups() {
    var _ =
        gateway
            .loadMetadata()
            .thenCompose(
                metadata ->
                    LeaderRequests.mapEach(
                        List.copyOf(metadata.getGroups()), group -> loadSnapshot(group.groupId())));
  }

  /**
   * Returns the group's addresses by broker id. The first is the leader's, if {@code client} can
   * reach it. The list is never empty, because a client that sees a broker without a master maps
   * its keys to other queues.
   */
  public CompletableFuture<List<String>> loadAddresses(int groupId, InetSocketAddress client) {
    return loadSnapshot(groupId).thenApply(snapshot -> orderAddresses(snapshot, client));
  }

  /**
   * Like {@link #loadAddresses}, followed by the nodes that have recently stopped answering, at ids
   * that no pull response suggests. A consumer's pulls wait on such a node for 30 s, unless a
   * heartbeat to it times out and closes the connection.
   */
  public CompletableFuture<List<String>> loadRouteAddresses(int groupId, InetSocketAddress client) {
    return loadSnapshot(groupId)
        .thenApply(
            snapshot -> {
              List<String> route = new ArrayList<>(orderAddresses(snapshot, client));
              route.addAll(
                  snapshot.addresses().size(),
                  Collections.nCopies(snapshot.silentAddresses().size(), route.getFirst()));
              route.addAll(snapshot.silentAddresses());
              return route;
            });
  }

  private List<String> orderAddresses(Snapshot snapshot, InetSocketAddress client) {
    return masterSelector.orderAddresses(
        ClientHosts.computeHostId(client),
        snapshot.addresses(),
        snapshot.hostsByAddress(),
        gateway.getMonotonicNanos());
  }

  /**
   * Returns whether only this node has ever answered a probe, and always without a leader. The
   * cluster may then have replaced all nodes that it knows. On a busy machine, all of the first
   * probes can time out, which does not count.
   */
  public boolean isIsolatedSinceStart() {
    return hasProbeSucceeded && !hasReachedCluster;
  }

  /** Returns the group's nodes that this node can reach, by broker id. */
  public CompletableFuture<List<NodeStatus>> loadStatuses(int groupId) {
    return loadSnapshot(groupId).thenApply(Snapshot::statuses);
  }

  /** Returns whether a Remoting client is connected to any reachable node of the cluster. */
  public CompletableFuture<Boolean> findAnyClient() {
    return gateway
        .loadMetadata()
        .thenCompose(
            metadata ->
                LeaderRequests.mapEach(
                    metadata.getTopology().listBrokerNodes(),
                    node ->
                        gateway
                            .callNode(
                                node.nodeId(), HOST_QUERY, gateway.getCluster().getRequestTimeout())
                            .handle(
                                (hosts, failure) ->
                                    failure == null && !hosts.equals(ClientHosts.NONE))))
        .thenApply(answers -> answers.contains(true));
  }

  private CompletableFuture<Snapshot> loadSnapshot(int groupId) {
    Snapshot snapshot = snapshotsByGroup.get(groupId);
    return snapshot != null && gateway.getMonotonicNanos() - snapshot.createdNanos() < MAX_AGE_NANOS
        ? CompletableFuture.completedFuture(snapshot)
        : probeGroup(groupId);
  }

  /**
   * Returns a node that can look up the group's messages. Only the first call for a group waits.
   */
  public CompletableFuture<HostAddress> loadStoreHost(int groupId) {
    if (groupId == gateway.getGroupId()) {
      return CompletableFuture.completedFuture(gateway.getStoreHost());
    }
    Snapshot snapshot = snapshotsByGroup.get(groupId);
    if (snapshot == null) {
      return probeGroup(groupId).thenApply(Snapshot::storeHost);
    }
    if (gateway.getMonotonicNanos() - snapshot.createdNanos() > MAX_STORE_HOST_AGE_NANOS) {
      var _ = probeGroup(groupId);
    }
    return CompletableFuture.completedFuture(snapshot.storeHost());
  }

  private CompletableFuture<Snapshot> probeGroup(int groupId) {
    CompletableFuture<Snapshot> probe = probesByGroup.get(groupId);
    if (probe == null || probe.isDone()) {
      probe =
          gateway
              .loadMetadata()
              .thenCompose(metadata -> probeNodes(groupId, metadata.listGroupNodes(groupId)));
      probesByGroup.put(groupId, probe);
    }
    return probe;
  }

  private CompletableFuture<Snapshot> probeNodes(int groupId, List<NodeMetadata> nodes) {
    List<NodeStatus> statuses = new ArrayList<>();
    Map<Integer, ClientHosts> hostsByNodeId = new HashMap<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (NodeMetadata node : nodes) {
      calls.add(gateway.callNode(node.nodeId(), PROBE, PROBE_TIMEOUT).thenAccept(statuses::add));
      calls.add(
          gateway
              .callNode(node.nodeId(), HOST_QUERY, PROBE_TIMEOUT)
              .thenAccept(hosts -> hostsByNodeId.put(node.nodeId(), hosts)));
    }
    return ClientFuture.afterAll(gateway.getRuntime(), calls)
        .thenCompose(_ -> storeSnapshot(groupId, nodes, statuses, hostsByNodeId));
  }

  /** Returns the addresses of those {@code nodes} that have recently stopped answering. */
  private List<String> updateSilentNodes(List<NodeMetadata> nodes, List<NodeStatus> statuses) {
    Set<Integer> answeredIds = new HashSet<>();
    for (NodeStatus status : statuses) {
      answeredIds.add(status.node().nodeId());
      addressesByNodeId.put(status.node().nodeId(), status.rocketMqAddress());
    }
    silentSinceNanosByNodeId.keySet().removeAll(answeredIds);
    long nowNanos = gateway.getMonotonicNanos();
    List<String> addresses = new ArrayList<>();
    for (NodeMetadata node : nodes) {
      String address = addressesByNodeId.getOrDefault(node.nodeId(), "");
      if (!answeredIds.contains(node.nodeId()) && !address.isEmpty()) {
        long sinceNanos = silentSinceNanosByNodeId.computeIfAbsent(node.nodeId(), _ -> nowNanos);
        if (nowNanos - sinceNanos < SILENT_LISTING_NANOS) {
          addresses.add(address);
        }
      }
    }
    return addresses;
  }

  private boolean isClusterContact(NodeStatus status) {
    return status.node().nodeId() != gateway.getNodeId()
        || (status.broker() != null && status.broker().leaderId() >= 0);
  }

  /** Returns -1 unless the node claims to lead. */
  private static long getLeaderTerm(NodeStatus status) {
    ReplicaSummary replica = Objects.requireNonNull(status.broker());
    return replica.role() == NodeRole.LEADER ? replica.term() : -1;
  }

  private String guessAddress(int groupId, NodeMetadata node) {
    Snapshot previous = snapshotsByGroup.get(groupId);
    if (previous != null) {
      return previous.addresses().getFirst();
    }
    ServerAddress client = ServerAddress.parse(node.clientAddress());
    return new ServerAddress(client.host(), NodeStatus.computeDefaultRocketMqPort(client.port()))
        .toString();
  }

  private CompletableFuture<Snapshot> storeSnapshot(
      int groupId,
      List<NodeMetadata> nodes,
      List<NodeStatus> statuses,
      Map<Integer, ClientHosts> hostsByNodeId) {
    List<String> silentAddresses = updateSilentNodes(nodes, statuses);
    hasProbeSucceeded |= !statuses.isEmpty();
    hasReachedCluster |= statuses.stream().anyMatch(this::isClusterContact);
    statuses.removeIf(status -> status.broker() == null || status.rocketMqAddress().isEmpty());
    statuses.sort(
        Comparator.comparingLong(BrokerDirectory::getLeaderTerm)
            .reversed()
            .thenComparingInt(status -> status.node().nodeId()));

    List<String> addresses =
        statuses.isEmpty()
            ? List.of(guessAddress(groupId, nodes.getFirst()))
            : statuses.stream().map(NodeStatus::rocketMqAddress).toList();
    Map<String, ClientHosts> hostsByAddress = new HashMap<>();
    for (NodeStatus status : statuses) {
      hostsByAddress.computeIfAbsent(
          status.rocketMqAddress(), _ -> hostsByNodeId.get(status.node().nodeId()));
    }
    ServerAddress master = ServerAddress.parse(addresses.getFirst());
    // Name resolution blocks.
    return CompletableFuture.supplyAsync(
            () -> new InetSocketAddress(master.host(), master.port()),
            gateway.getRuntime().getBlockingExecutor())
        .thenApplyAsync(
            resolved -> {
              Snapshot snapshot =
                  new Snapshot(
                      statuses,
                      addresses,
                      silentAddresses,
                      hostsByAddress,
                      HostAddress.of(resolved),
                      gateway.getMonotonicNanos());
              snapshotsByGroup.put(groupId, snapshot);
              gateway.setStoreHost(groupId, snapshot.storeHost());
              return snapshot;
            },
            gateway.getRuntime());
  }
}
