package io.pomelo.server;

import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides which broker group serves a node's stable RocketMQ address. Cached routes and {@code
 * NAMESRV_ADDR} still name the address of a replaced node, so it stays with the node's former
 * group. Used on the replica thread.
 */
final class StableAddressGroups {
  private final int localNodeId;

  /** The last group in which this process has seen each node. */
  private final Map<Integer, Integer> groupIdsByNodeId = new HashMap<>();

  StableAddressGroups(int localNodeId) {
    this.localNodeId = localNodeId;
  }

  /** Returns whether the local node may serve the address of node {@code ownerNodeId}. */
  boolean isServedLocally(int ownerNodeId, BootstrapPlan plan) {
    NodeMetadata local = plan.topology().findNode(localNodeId);
    int localGroupId = findLastGroupId(localNodeId, plan);
    boolean isSameGroup =
        findLastGroupId(ownerNodeId, plan) == localGroupId && localGroupId != NodeMetadata.NO_GROUP;
    if (local == null) {
      // The nodes of a removed group serve the clients whose routes still name them.
      return ownerNodeId == localNodeId
          || (isSameGroup && plan.topology().findNode(ownerNodeId) == null);
    }
    return local.hasGroup() && isSameGroup;
  }

  private int findLastGroupId(int nodeId, BootstrapPlan plan) {
    NodeMetadata node = plan.topology().findNode(nodeId);
    if (node != null && node.hasGroup()) {
      groupIdsByNodeId.put(nodeId, node.groupId());
    }
    return groupIdsByNodeId.getOrDefault(nodeId, findFoundingGroupId(nodeId, plan));
  }

  private static int findFoundingGroupId(int nodeId, BootstrapPlan plan) {
    return plan.nodes().stream()
        .filter(node -> node.nodeId() == nodeId)
        .mapToInt(NodeDescriptor::groupId)
        .findAny()
        .orElse(NodeMetadata.NO_GROUP);
  }
}
