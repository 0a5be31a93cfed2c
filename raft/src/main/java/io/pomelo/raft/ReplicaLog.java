package io.pomelo.raft;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.raft.machine.ClockReadings;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.replication.Leader;
import io.pomelo.raft.standby.RegionRole;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LocalHealth;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * The interface of a {@link Replica} to its state machine and to the services that propose
 * commands.
 */
final class ReplicaLog implements ReplicatedLog {
  private final ReplicaContext context;
  private final PersistentState persistentState;
  private final GroupView group;
  private final LogPositions positions;
  private final LocalHealth health;
  private final RaftNode node;
  private final RegionRole region;
  private final Leadership leadership;
  private final RecoveryProgress recovery;
  private final Supplier<Generation<?>> generation;

  ReplicaLog(
      ReplicaContext context,
      PersistentState persistentState,
      GroupView group,
      LogPositions positions,
      LocalHealth health,
      RaftNode node,
      RegionRole region,
      Leadership leadership,
      RecoveryProgress recovery,
      Supplier<Generation<?>> generation) {
    this.context = context;
    this.persistentState = persistentState;
    this.group = group;
    this.positions = positions;
    this.health = health;
    this.node = node;
    this.region = region;
    this.leadership = leadership;
    this.recovery = recovery;
    this.generation = generation;
  }

  @Override
  public boolean isLeader() {
    return leadership.isLeader();
  }

  @Override
  public boolean isRecovering() {
    return recovery.isRecovering(getAppliedPosition());
  }

  @Override
  public int getLeaderId() {
    int leaderId = group.getLeaderId();
    return group.isStandby() || (leaderId == context.identity().nodeId() && !isLeader())
        ? GroupView.NO_NODE
        : leaderId;
  }

  @Override
  public long propose(int commandType, ByteBuf body) {
    Leader leader = leadership.findLeader();
    if (leader == null) {
      throw new IllegalStateException(
          "node "
              + context.identity().nodeId()
              + " proposed command type "
              + commandType
              + ", but does not lead");
    }
    return leader.proposeCommand(commandType, body);
  }

  @Override
  public int getFormatVersion() {
    return group.getFormatVersion();
  }

  @Override
  public void recordProposedMessages(int messageCount) {
    Leader leader = leadership.findLeader();
    if (leader != null) {
      leader.recordMessages(messageCount);
    }
  }

  @Override
  public long getCommitIntervalNanos() {
    Leader leader = leadership.findLeader();
    return leader == null ? 0 : leader.getPacer().getIntervalNanos();
  }

  @Override
  public double getPacingShare() {
    return Math.max(health.getCpuPacingShare(), health.getReplicationWait().computePacingShare());
  }

  @Override
  public long getUnappliedBytes() {
    Leader leader = leadership.findLeader();
    return leader == null ? 0 : leader.getProposedPosition() - getAppliedPosition();
  }

  @Override
  public long getMajorityWallTimeMs() {
    Leader leader = leadership.findLeader();
    return leader == null ? Long.MIN_VALUE : leader.getQuorum().computeWallTimeMs();
  }

  @Override
  public ClockReadings getClockReadings() {
    Leader leader = leadership.findLeader();
    return leader == null ? ClockReadings.UNKNOWN : leader.getQuorum().computeClockReadings();
  }

  @Override
  public boolean isLogClockConfirmed() {
    return group.getLogClock().isConfirmed();
  }

  /** Also returns false while the replica is a learner or is repairing its log. */
  @Override
  public boolean hasRecentLeaderContact() {
    return node.canServeReads() && !isRecovering();
  }

  @Override
  public long getApplyLagBytes() {
    return Math.max(0, positions.getGroupCommitPosition() - getAppliedPosition());
  }

  @Override
  public long getStandbyPosition() {
    return region.getStandbyPosition();
  }

  @Override
  public long getStandbyLagMs() {
    return region.getStandbyLagMs();
  }

  @Override
  public List<Integer> listMembersLacking(long position) {
    Leader leader = leadership.findLeader();
    return group.getMembership().getNodeIds().stream()
        .filter(
            nodeId -> leader == null || leader.getQuorum().getDurablePosition(nodeId) <= position)
        .toList();
  }

  @Override
  public long getCheckpointBytes() {
    return generation.get().checkpointer().getCheckpointBytes();
  }

  @Override
  public long getRestoreGeneration() {
    return RestoreGeneration.getGeneration(persistentState.getTerm());
  }

  @Override
  public boolean isMajorityDiskFull() {
    Leader leader = leadership.findLeader();
    return leader != null && leader.getQuorum().isMajorityDiskFull();
  }

  @Override
  public long getMajorityCapacityBytes() {
    Leader leader = leadership.findLeader();
    return leader == null
        ? Long.MAX_VALUE
        : leader.getQuorum().computeCapacityBytes(health.getDiskCapacityBytes());
  }

  @Override
  public void confirmLeadership(ConfirmationCallback callback) {
    Leader leader = leadership.findLeader();
    if (leader == null) {
      callback.onCompleted(false);
    } else {
      leader.getQuorum().confirmLeadership(callback);
    }
  }

  @Override
  public void confirmRenewal(long leaseId, ConfirmationCallback callback) {
    Leader leader = leadership.findLeader();
    if (leader == null) {
      callback.onCompleted(false);
    } else {
      leader.getQuorum().confirmRenewal(leaseId, callback);
    }
  }

  @Override
  public void recordAppliedRenewal(long leaseId) {
    group.getLeaseRenewals().recordRenewal(leaseId);
  }

  @Override
  public OptionalLong findRenewalAgeNanos(long leaseId) {
    return group.getLeaseRenewals().findAgeNanos(leaseId);
  }

  @Override
  public long getFollowerBacklogDelayMs() {
    Leader leader = leadership.findLeader();
    return leader == null ? 0 : leader.getQuorum().computeBacklogDelayMs();
  }

  @Override
  public long getAppliedPosition() {
    return generation.get().applier().getAppliedPosition();
  }
}
