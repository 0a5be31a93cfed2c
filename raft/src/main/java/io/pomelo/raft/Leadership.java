package io.pomelo.raft;

import io.pomelo.raft.config.Membership;
import io.pomelo.raft.replication.FollowerProgress;
import io.pomelo.raft.replication.Leader;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LocalHealth;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's leadership as its state machine knows it, and a leader's view of its followers. An
 * elected leader serves only once it has applied the entries of earlier terms.
 */
public final class Leadership {
  private final RaftNode node;
  private final GroupView group;
  private final LocalHealth health;
  private final Supplier<Generation<?>> generation;

  /** The leadership that the state machine was told about. */
  private @Nullable Leader announcedLeader;

  /** The leadership that has proposed a handover, and serves nothing since. */
  private @Nullable Leader retiredLeader;

  Leadership(
      RaftNode node, GroupView group, LocalHealth health, Supplier<Generation<?>> generation) {
    this.node = node;
    this.group = group;
    this.health = health;
    this.generation = generation;
  }

  boolean isLeader() {
    return announcedLeader != null
        && node.getRoleState().equals(announcedLeader)
        && !announcedLeader.equals(retiredLeader);
  }

  @Nullable Leader findLeader() {
    return isLeader() ? announcedLeader : null;
  }

  void announceLeadership() {
    if (announcedLeader != null && !isLeader()) {
      announcedLeader = null;
      generation.get().machine().onLeadershipLost();
    }
    if (announcedLeader == null
        && node.getRoleState() instanceof Leader leader
        && !leader.equals(retiredLeader)
        && leader.isReady(generation.get().applier().getAppliedPosition())) {
      announcedLeader = leader;
      generation.get().machine().onLeadershipGained();
    }
  }

  /** Ends the service of the current leadership, which has proposed a handover. */
  void retireLeader() {
    retiredLeader = announcedLeader;
    announceLeadership();
  }

  /** Returns whether this replica leads, and the follower {@code nodeId} could take over now. */
  public boolean isFollowerReadyToLead(int nodeId) {
    FollowerProgress progress = findProgress(nodeId);
    return progress != null && progress.isReadyToLead();
  }

  /** Returns whether this replica leads, and {@code nodeId} stores much slower than a majority. */
  public boolean isFollowerSlow(int nodeId) {
    FollowerProgress progress = findProgress(nodeId);
    return progress != null && progress.isSlow();
  }

  /** Returns what a follower of this leader has reported, and otherwise this node's own value. */
  public int getStolenPercent(int nodeId) {
    FollowerProgress progress = findProgress(nodeId);
    return progress == null ? health.getStolenPercent() : progress.getStolenPercent();
  }

  /** Returns the membership if this replica leads, and no change of it is uncommitted. */
  public Optional<Membership> findCommittedMembership() {
    return Optional.ofNullable(findLeader())
        .filter(Leader::isMembershipCommitted)
        .map(_ -> group.getMembership());
  }

  /** Returns how long follower {@code nodeId} has not responded, or 0 unless this replica leads. */
  public long getFollowerSilenceMs(int nodeId) {
    Leader leader = findLeader();
    return leader == null ? 0 : leader.getQuorum().getSilenceMs(nodeId);
  }

  private @Nullable FollowerProgress findProgress(int nodeId) {
    Leader leader = findLeader();
    return leader == null ? null : leader.getQuorum().findProgress(nodeId);
  }
}
