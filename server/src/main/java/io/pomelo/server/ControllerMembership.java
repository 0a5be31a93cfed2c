package io.pomelo.server;

import io.pomelo.controller.Controller;
import io.pomelo.controller.healing.NodeMonitor;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.raft.Replica;
import io.pomelo.raft.config.Membership;
import io.pomelo.server.admin.ControllerPlacement;
import io.pomelo.server.config.NodeConfig;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps the controller on enough nodes of active groups, spread over the zones and away from lost
 * nodes, one step at a time on its leader. A node is listed in the topology, and so runs a replica,
 * from before it joins the Raft group until after it has left.
 */
final class ControllerMembership {
  private ControllerMembership() {}

  /** Takes the next step, if there is one. Call it regularly on the leader. */
  static void reconcileMembers(Replica<Controller> leader) {
    Membership membership = leader.getLeadership().findCommittedMembership().orElse(null);
    // An unapplied command may raise the format version, or change the listed nodes.
    if (membership == null || leader.getLog().getUnappliedBytes() > 0) {
      return;
    }
    Controller controller = leader.getStateMachine();
    List<Integer> listedIds = controller.getMetadata().getControllerNodeIds();
    List<Integer> targetIds = selectTargetIds(leader, membership);
    boolean isTargetListed = listedIds.containsAll(targetIds);
    leader.setTargetNodeIds(isTargetListed ? targetIds : List.of());
    if (!isTargetListed) {
      controller.proposeControllerNodes(
          Stream.concat(
                  listedIds.stream()
                      .filter(id -> targetIds.contains(id) || membership.getNodeIds().contains(id)),
                  targetIds.stream())
              .distinct()
              .sorted()
              .toList());
    } else if (membership.learnerIds().isEmpty()
        && Set.copyOf(membership.getVoterIds()).equals(Set.copyOf(targetIds))
        && !targetIds.containsAll(listedIds)) {
      controller.proposeControllerNodes(targetIds);
    }
  }

  /** Returns no ids while too few nodes are eligible. */
  private static List<Integer> selectTargetIds(Replica<Controller> leader, Membership membership) {
    Topology topology = leader.getStateMachine().getMetadata().getTopology();
    NodeMonitor monitor = leader.getStateMachine().findMonitor().orElseThrow();
    List<NodeMetadata> candidates =
        topology.groups().stream()
            .filter(GroupMetadata::isActive)
            .flatMap(group -> topology.listGroupNodes(group.groupId()).stream())
            .toList();
    // Below format version 4, no node is probed, and a leader of release 0.3.0 keeps three members.
    boolean isProbing = leader.getFormatVersion() >= FormatVersion.V4;
    int memberCount =
        Math.min(
            ControllerPlacement.countMembers(candidates),
            isProbing ? Integer.MAX_VALUE : NodeConfig.NODES_PER_GROUP);
    // A node that lacks the controller's format version would stop, with its broker replica.
    List<NodeMetadata> eligibleNodes =
        candidates.stream()
            .filter(
                node ->
                    !isProbing
                        || monitor.isServing(node)
                        || topology.controllerNodeIds().contains(node.nodeId()))
            .toList();
    if (eligibleNodes.size() < memberCount) {
      return List.of();
    }
    // While an operator is giving the nodes their zones, each restart would move a member.
    boolean hasZones =
        eligibleNodes.stream().noneMatch(node -> monitor.getZone(node.nodeId()).isEmpty());
    return ControllerPlacement.selectNodeIds(
        eligibleNodes,
        memberCount,
        node -> hasZones ? monitor.getZone(node.nodeId()) : "",
        node -> monitor.isLost(node.nodeId()),
        Comparator.comparing(
                (NodeMetadata node) -> !membership.getVoterIds().contains(node.nodeId()))
            .thenComparing(node -> !topology.controllerNodeIds().contains(node.nodeId())));
  }
}
