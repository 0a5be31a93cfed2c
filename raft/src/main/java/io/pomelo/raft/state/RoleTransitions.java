package io.pomelo.raft.state;

import java.util.Set;

/** A replica's current role, and the ways to leave it. */
public interface RoleTransitions {
  RoleState getRoleState();

  /** Follows {@code leaderId}, which is {@link GroupView#NO_NODE} if no leader is known. */
  void becomeFollower(int leaderId);

  boolean canCampaign();

  void startPreVote();

  void startElection(long term);

  /** Takes the lead; {@code verifiedRestoreIds} are the restored voters of a unanimous election. */
  void becomeLeader(Set<Long> verifiedRestoreIds);
}
