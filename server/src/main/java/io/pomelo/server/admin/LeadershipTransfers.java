package io.pomelo.server.admin;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.TransferLeadershipRequest;
import io.pomelo.server.leadership.PreferredLeaders;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Moves the leadership of groups or of the controller, for {@code cluster transfer-leadership}. */
public record LeadershipTransfers(ClusterView view, Duration timeout) {
  /**
   * A completed transfer.
   *
   * @param groupId null for the controller
   */
  public record Transfer(@Nullable Integer groupId, int previousLeaderId, int leaderId) {}

  /** Makes {@code targetNodeId} the leader of a group, or any follower if that is null. */
  public Transfer transferLeadership(int groupId, @Nullable Integer targetNodeId)
      throws IOException {
    if (groupId == NodeMetadata.NO_GROUP) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "node " + targetNodeId + " is a spare or was replaced, and has no group to lead");
    }
    List<NodeMetadata> members = view.listMembers(groupId);
    String groupName = ClusterView.describeGroup(groupId);
    if (members.isEmpty()) {
      throw new PomeloException(ErrorCode.INVALID_ARGUMENT, "the cluster has no " + groupName);
    }
    NodeMetadata previousLeader = view.getLeader(groupId);
    NodeMetadata target =
        targetNodeId == null ? selectFollower(groupId) : view.getNode(targetNodeId);
    if (!members.contains(target)) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "node "
              + targetNodeId
              + " is not in "
              + groupName
              + ", whose nodes are "
              + members.stream().map(NodeMetadata::nodeId).toList());
    }
    if (view.getRole(groupId, target) == NodeRole.DOWN) {
      throw new IOException("node " + target.nodeId() + " is down, and cannot lead " + groupName);
    }
    TransferLeadershipRequest request =
        new TransferLeadershipRequest(groupId == ClusterView.CONTROLLER, target.nodeId());
    Retries.runWithRetries(
        timeout,
        () -> {
          // The target's answer shows that it serves, and stops it from passing the leadership on.
          for (NodeMetadata receiver :
              List.of(view.fetchGroup(groupId).getLeader(groupId), target)) {
            view.createClient(receiver)
                .sendRequest(FrameType.TRANSFER_LEADERSHIP, request, NodeClient.STATUS_TIMEOUT);
          }
        });
    return new Transfer(
        request.controller() ? null : groupId, previousLeader.nodeId(), target.nodeId());
  }

  /** Moves every leadership that is not on its group's preferred node. */
  public List<Transfer> balanceLeaders() throws IOException {
    Map<Integer, Transfer> transfers = new ConcurrentSkipListMap<>();
    ConcurrentTasks.runForEach(
        PreferredLeaders.selectLeaders(view.plan().topology().listBrokerNodes()).entrySet(),
        preference -> {
          int groupId = preference.getKey();
          if (view.getLeader(groupId).nodeId() != preference.getValue()) {
            transfers.put(groupId, transferLeadership(groupId, preference.getValue()));
          }
        });
    return List.copyOf(transfers.values());
  }

  private NodeMetadata selectFollower(int groupId) throws IOException {
    return view.listMembers(groupId).stream()
        .filter(member -> view.getRole(groupId, member) == NodeRole.FOLLOWER)
        .min(
            Comparator.comparingInt(
                member ->
                    Objects.requireNonNull(view.reports().get(member.nodeId())).issues().size()))
        .orElseThrow(
            () -> new IOException(ClusterView.describeGroup(groupId) + " has no follower"));
  }
}
