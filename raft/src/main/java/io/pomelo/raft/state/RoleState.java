package io.pomelo.raft.state;

/**
 * The behavior and volatile state of one role in one term. The {@link RoleTransitions} are follower
 * to candidate, candidate to candidate or leader, and any role to follower.
 */
public interface RoleState {
  /** Acts on timeouts and finished disk writes, and sends what is pending. */
  void poll();

  /** Sends the entries or the response that a commit waits for. It never changes the role. */
  default void replicateLog() {}

  default int getLeaderId() {
    return GroupView.NO_NODE;
  }

  /** Returns whether a pre-vote would disrupt a working leader or an election that is finishing. */
  default boolean isRefusingPreVotes() {
    return false;
  }

  /** Postpones the election that this role would start. */
  default void restartElectionTimer() {}

  default void onPeerDisconnected(int nodeId) {}

  /** Called while a long frame arrives from {@code nodeId}, whose messages wait behind it. */
  default void onPeerTransferProgress(int nodeId, long bytesPerSecond) {}

  /** Called once, after the node has left this role. */
  default void close() {}
}
