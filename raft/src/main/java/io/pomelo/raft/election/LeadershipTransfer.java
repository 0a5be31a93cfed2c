package io.pomelo.raft.election;

import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.replication.Leader;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.raft.state.RoleTransitions;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Follows requested leadership transfers from the search for a successor to its first heartbeat.
 */
public final class LeadershipTransfer {
  private record Request(
      int targetId, long deadlineMs, ReplicatedLog.ConfirmationCallback callback) {}

  private final ReplicaContext context;
  private final GroupView group;
  private final RoleTransitions roles;
  private final Deque<Request> requests = new ArrayDeque<>();

  public LeadershipTransfer(ReplicaContext context, GroupView group, RoleTransitions roles) {
    this.context = context;
    this.group = group;
    this.roles = roles;
  }

  public void start(int targetId, ReplicatedLog.ConfirmationCallback callback) {
    boolean isPossible = roles.getRoleState() instanceof Leader && !group.getPeerIds().isEmpty();
    requests.add(
        new Request(
            targetId,
            context.getTimeMs() + (isPossible ? RaftTimeouts.MAX_ELECTION_MS : 0),
            callback));
  }

  public void poll() {
    Request request = requests.peek();
    if (request == null) {
      return;
    }
    int leaderId = group.getLeaderId();
    boolean isTransferred =
        request.targetId() == GroupView.NO_NODE
            ? leaderId != GroupView.NO_NODE && leaderId != context.identity().nodeId()
            : leaderId == request.targetId();
    if (isTransferred || context.getTimeMs() >= request.deadlineMs()) {
      requests.remove().callback().onCompleted(isTransferred);
    } else if (roles.getRoleState() instanceof Leader leader) {
      leader.transferLeadership(request.targetId(), "a transfer was requested");
    }
  }
}
