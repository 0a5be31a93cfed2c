package io.pomelo.client.inspection;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.transaction.ListTransactionsRequest;
import io.pomelo.protocol.transaction.TransactionList;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The broker groups without a reachable leader, and whether the controller lacks a majority.
 *
 * @param groupIds a concurrent set, to which queries add the groups that time out after the probe
 */
record UnreachableGroups(Set<Integer> groupIds, boolean includesController) {
  /** Probes all groups concurrently. It takes one request to each leader if all are reachable. */
  static CompletableFuture<UnreachableGroups> detectOutage(ClusterClient cluster) {
    return cluster
        .<ClusterMetadata>submitOperation(
            callback -> cluster.getMetadataCache().loadAny(cluster.getRequestTimeout(), callback))
        .thenCompose(metadata -> new Probe(cluster, metadata).probeGroups());
  }

  private static final class Probe {
    /** A group is not omitted for exceeding this: its nodes are then probed. */
    private static final Duration FIRST_LEADER_TIMEOUT = Duration.ofMillis(300);

    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(3);

    private final ClusterClient cluster;
    private final ClusterMetadata metadata;
    private final Set<Integer> missingGroupIds = ConcurrentHashMap.newKeySet();
    private final Set<Integer> unreachableNodeIds = ConcurrentHashMap.newKeySet();

    Probe(ClusterClient cluster, ClusterMetadata metadata) {
      this.cluster = cluster;
      this.metadata = metadata;
    }

    CompletableFuture<UnreachableGroups> probeGroups() {
      return LeaderRequests.runForEach(
              metadata.getGroups(),
              group ->
                  probeGroup(group.groupId())
                      .thenApply(
                          isReachable -> isReachable || missingGroupIds.add(group.groupId())))
          .thenApply(
              probed ->
                  new UnreachableGroups(
                      missingGroupIds, !hasMajority(metadata.getControllerNodeIds())));
    }

    /** While a majority answers, an election may be running, which gets the request timeout. */
    private CompletableFuture<Boolean> probeGroup(int groupId) {
      List<Integer> nodeIds =
          metadata.getNodes().stream()
              .filter(node -> node.groupId() == groupId)
              .map(NodeMetadata::nodeId)
              .toList();
      return probeLeader(groupId, FIRST_LEADER_TIMEOUT)
          .thenCompose(
              hasLeader ->
                  hasLeader
                      ? CompletableFuture.completedFuture(true)
                      : LeaderRequests.runForEach(nodeIds, this::probeNode)
                          .thenCompose(
                              probed ->
                                  probeLeader(
                                      groupId,
                                      hasMajority(nodeIds)
                                          ? cluster.getRequestTimeout()
                                          : FIRST_LEADER_TIMEOUT)));
    }

    /** Requests an empty page. An error other than TIMEOUT is left for the query to report. */
    private CompletableFuture<Boolean> probeLeader(int groupId, Duration timeout) {
      Call<TransactionList> call =
          new Call<>(
              FrameType.LIST_TRANSACTIONS,
              new ListTransactionsRequest(Long.MAX_VALUE - 1),
              TransactionList::decode);
      return cluster
          .<TransactionList>submitOperation(
              callback -> cluster.getGroupLeader(groupId).sendWithRetries(call, timeout, callback))
          .handle((page, failure) -> !LeaderRequests.hasErrorCode(failure, ErrorCode.TIMEOUT));
    }

    private CompletableFuture<Boolean> probeNode(int nodeId) {
      Call<NodeStatus> call =
          new Call<>(FrameType.GET_NODE_STATUS, new NodeStatusRequest(false), NodeStatus::decode);
      return cluster
          .<NodeStatus>submitOperation(
              callback ->
                  cluster.getConnections().sendRequest(nodeId, call, NODE_TIMEOUT, callback))
          .handle(
              (status, failure) ->
                  failure == null
                      || LeaderRequests.hasErrorCode(failure, ErrorCode.PERMISSION_DENIED)
                      || unreachableNodeIds.add(nodeId));
    }

    private boolean hasMajority(List<Integer> nodeIds) {
      return 2 * nodeIds.stream().filter(unreachableNodeIds::contains).count() < nodeIds.size();
    }
  }
}
