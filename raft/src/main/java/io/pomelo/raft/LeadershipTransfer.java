package io.pomelo.raft;

import io.pomelo.raft.machine.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Follows requested leadership transfers from the search for a successor to its first heartbeat.
 */
final class LeadershipTransfer {
  private record Request(
      int targetId, long deadlineMs, ReplicatedLog.ConfirmationCallback callback) {}

  private final RaftNode node;
  private final Deque<Request> requests = new ArrayDeque<>();

  LeadershipTransfer(RaftNode node) {
    this.node = node;
  }

  void start(int targetId, ReplicatedLog.ConfirmationCallback callback) {
    boolean isPossible = node.getRoleState() instanceof Leader && !node.getPeerIds().isEmpty();
    requests.add(
        new Request(
            targetId, node.getTimeMs() + (isPossible ? Timeouts.MAX_ELECTION_MS : 0), callback));
  }

  void poll() {
    Request request = requests.peek();
    if (request == null) {
      return;
    }
    int leaderId = node.getRoleState().getLeaderId();
    boolean isTransferred =
        request.targetId() == RaftNode.NO_NODE
            ? leaderId != RaftNode.NO_NODE && leaderId != node.identity.nodeId()
            : leaderId == request.targetId();
    if (isTransferred || node.getTimeMs() >= request.deadlineMs()) {
      requests.remove().callback().onCompleted(isTransferred);
    } else if (node.getRoleState() instanceof Leader leader) {
      leader.transferLeadership(request.targetId(), "a transfer was requested");
    }
  }
}
