package io.pomelo.server;

import io.pomelo.controller.Controller;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.raft.Replica;
import io.pomelo.raft.config.Membership;
import io.pomelo.server.admin.ControllerPlacement;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves the controller off the nodes of draining groups, one step at a time on its leader. A node
 * is listed in the topology, and so runs a replica, from before it joins the Raft group until after
 * it has left. A member leaves only when three that stay are voters.
 */
final class ControllerMembership {
  private ControllerMembership() {}

  /** Takes the next step, if there is one. Call it regularly on the leader. */
  static void reconcileMembers(Replica<Controller> leader, NodeSurvey survey) {
    Controller controller = leader.getStateMachine();
    Topology topology = controller.getMetadata().getTopology();
    Set<Integer> activeGroupIds =
        topology.groups().stream()
            .filter(GroupMetadata::isActive)
            .map(GroupMetadata::groupId)
            .collect(Collectors.toSet());
    List<NodeMetadata> candidates =
        topology.nodes().stream().filter(node -> activeGroupIds.contains(node.groupId())).toList();
    List<Integer> listedIds = topology.controllerNodeIds();
    Membership membership = leader.getStatus().membership();
    List<Integer> memberIds = membership.getNodeIds();
    List<Integer> targetIds = selectTargetIds(candidates, listedIds, Map.of());
    if (listedIds.containsAll(targetIds) && memberIds.containsAll(targetIds)) {
      survey.discardAnswers();
    } else {
      Map<Integer, NodeSurvey.Answer> answers = survey.collectAnswers(candidates).orElse(null);
      // An unapplied command may raise the format version.
      if (answers == null || leader.getUnappliedBytes() > 0) {
        return;
      }
      // A node that lacks the controller's format version would stop, with its broker replica.
      Map<Integer, String> zonesByNodeId = new HashMap<>();
      Set<Integer> eligibleIds = new HashSet<>(memberIds);
      answers.forEach(
          (nodeId, answer) -> {
            zonesByNodeId.put(nodeId, answer.zone());
            if (answer.maxFormatVersion() >= leader.getFormatVersion()) {
              eligibleIds.add(nodeId);
            }
          });
      int requiredCount = targetIds.size();
      targetIds =
          selectTargetIds(
              candidates.stream().filter(node -> eligibleIds.contains(node.nodeId())).toList(),
              listedIds,
              zonesByNodeId);
      if (targetIds.size() < requiredCount) {
        return;
      }
    }
    if (!listedIds.containsAll(targetIds)) {
      controller.proposeControllerNodes(
          Stream.concat(listedIds.stream(), targetIds.stream()).distinct().sorted().toList());
    } else if (!memberIds.containsAll(targetIds)) {
      leader.addNode(findFirstMissing(targetIds, memberIds));
    } else if (Collections.disjoint(membership.learnerIds(), targetIds)) {
      if (!targetIds.containsAll(memberIds)) {
        leader.removeNode(findFirstMissing(memberIds, targetIds));
      } else if (!targetIds.containsAll(listedIds)) {
        controller.proposeControllerNodes(targetIds);
      }
    }
  }

  private static List<Integer> selectTargetIds(
      List<NodeMetadata> candidates, List<Integer> listedIds, Map<Integer, String> zonesByNodeId) {
    // A removal that was cancelled midway leaves a surplus member.
    List<NodeMetadata> keptNodes =
        candidates.stream()
            .filter(node -> listedIds.contains(node.nodeId()))
            .limit(ControllerPlacement.MEMBER_COUNT)
            .toList();
    return ControllerPlacement.selectNodeIds(keptNodes, candidates, zonesByNodeId);
  }

  private static int findFirstMissing(List<Integer> nodeIds, List<Integer> presentIds) {
    return nodeIds.stream()
        .filter(nodeId -> !presentIds.contains(nodeId))
        .findFirst()
        .orElseThrow();
  }
}
