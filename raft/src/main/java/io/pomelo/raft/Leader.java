package io.pomelo.raft;

import io.netty.buffer.ByteBuf;
import io.pomelo.raft.message.AppendResponse;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.Notification;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leads one term: forms entries, commits them, changes the membership and steps down. */
final class Leader implements RoleState {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leader.class);

  private final RaftNode node;
  private final CommitLog log;
  private final Quorum quorum;
  private final ClockSkewMonitor clockSkewMonitor;
  private final CommitLatency commitLatency;
  private final DiskLagMonitor diskLag;
  private final CommitPacer pacer;
  private final VersionNegotiation versionNegotiation;

  /** The end of this term's first entry. Earlier entries commit only together with it. */
  private final long firstEntryEndPosition;

  /** The entry that collects proposals; empty while there are none. */
  private final ByteBuf openEntry;

  /** The end of this term's first entry with the current membership. */
  private long membershipEndPosition;

  private long nextMaintenanceTimeMs;

  Leader(RaftNode node, Set<Long> verifiedRestoreIds) {
    this.node = node;
    this.log = node.log;
    quorum = new Quorum(node, verifiedRestoreIds);
    clockSkewMonitor = new ClockSkewMonitor(node);
    commitLatency = new CommitLatency(node);
    diskLag = new DiskLagMonitor(node);
    pacer = new CommitPacer(readMonotonicNanos());
    versionNegotiation = new VersionNegotiation(node, this);
    openEntry = node.environment.allocator().buffer();
    appendMembershipEntry();
    firstEntryEndPosition = log.getEndPosition();
  }

  long getFirstEntryEndPosition() {
    return firstEntryEndPosition;
  }

  /** Negotiates the format version, once all earlier terms are applied. */
  void negotiateVersion(long appliedPosition) {
    if (appliedPosition >= firstEntryEndPosition) {
      versionNegotiation.poll();
    }
  }

  /** Returns whether the state machine may begin to serve requests as the leader. */
  boolean isReady(long appliedPosition) {
    return appliedPosition >= firstEntryEndPosition
        && versionNegotiation.isSettled(appliedPosition);
  }

  Quorum getQuorum() {
    return quorum;
  }

  /** Returns the end of everything proposed so far. */
  long getProposedPosition() {
    return log.getEndPosition() + openEntry.readableBytes();
  }

  /** Adds a command to the open entry, and returns the log position of its body. */
  long proposeCommand(int commandType, ByteBuf body) {
    if (openEntry.readableBytes() + body.readableBytes() > node.options.batchBytes()) {
      sealOpenEntry();
    }
    if (!openEntry.isReadable()) {
      EntryPayload.beginEntry(openEntry, node.getMembership());
    }
    return log.getEndPosition() + EntryPayload.writeCommand(openEntry, commandType, body);
  }

  private void appendMembershipEntry() {
    EntryPayload.beginEntry(openEntry, node.getMembership());
    sealOpenEntry();
    membershipEndPosition = log.getEndPosition();
  }

  private void sealOpenEntry() {
    if (openEntry.isReadable()) {
      // Retention ages messages by this timestamp, so one wrong clock should not determine it.
      long majorityTimeMs = quorum.computeWallTimeMs();
      long timestampMs =
          majorityTimeMs == Long.MIN_VALUE
              ? node.environment.clock().getWallTimeMs()
              : majorityTimeMs;
      LogEntry.seal(openEntry, log.getLast(), EntryPayload.ENTRY_TYPE, node.getTerm(), timestampMs);
      log.append(openEntry, 0);
      openEntry.clear();
      pacer.recordEntry(readMonotonicNanos());
    }
  }

  CommitPacer getPacer() {
    return pacer;
  }

  /** Returns how long the open entry still waits for the pacer; 0 if it does not. */
  long getPacingDelayNanos() {
    return openEntry.isReadable() ? Math.max(0, pacer.getRemainingNanos(readMonotonicNanos())) : 0;
  }

  private long readMonotonicNanos() {
    return node.environment.clock().getMonotonicNanos();
  }

  void handleResponse(MessageHeader sender, AppendResponse response) {
    quorum.handleResponse(sender, response);
    clockSkewMonitor.recordReading(sender.nodeId(), response.wallTimeMs());
  }

  boolean isClockSkewed(int followerId) {
    return clockSkewMonitor.isSkewed(followerId);
  }

  void advanceCommitPosition() {
    long position = quorum.computeDurablePosition();
    if (position >= firstEntryEndPosition) {
      node.raiseCommitPosition(position);
    }
  }

  @Override
  public void replicateLog() {
    // Proposals accumulate until the previous entry is written here, or committed without this
    // disk.
    boolean isPaced = getPacingDelayNanos() > 0;
    if (!isPaced && (!log.isWriting() || node.getCommitPosition() == log.getEndPosition())) {
      sealOpenEntry();
    }
    for (Replicator replicator : quorum.getReplicators()) {
      replicator.sendRequests();
      // A paced entry follows soon, and carries the commit position.
      if (!isPaced) {
        replicator.announceCommit();
      }
    }
  }

  @Override
  public void poll() {
    quorum.completeConfirmations();
    replicateLog();
    node.setCatchUpPosition(quorum.computeCatchUpPosition());
    commitLatency.updateSample();
    diskLag.recordPosition(log.getDurable().endPosition(), commitLatency);
    quorum.measureDiskLag(commitLatency);
    if (node.getTimeMs() >= nextMaintenanceTimeMs) {
      nextMaintenanceTimeMs = node.getTimeMs() + Timeouts.HEARTBEAT_INTERVAL_MS;
      promoteLearners();
      stepDownIfUnfit();
    }
  }

  private void stepDownIfUnfit() {
    if (!quorum.checkContact()) {
      // In a one-way partition, the followers have received every heartbeat until now.
      node.getPeerIds().forEach(nodeId -> node.sendMessage(nodeId, Notification.STEPPED_DOWN));
      stepDown("a majority is unreachable");
    } else if (!node.isVoter() && isMembershipCommitted()) {
      String reason = "it was removed from the group";
      if (!transferLeadership(RaftNode.NO_NODE, reason)) {
        stepDown(reason);
      }
    } else if (isStallHandoverDue() && hasFollowerSyncedMore()) {
      // The second condition shows that another disk works. Commits may have stopped, since a
      // lagging follower needs reads from this disk.
      handOverForDisk("its disk is stalled");
    } else if (quorum.getReplicators().stream().anyMatch(Replicator::hasReadFailure)) {
      String reason = "it cannot read entries that a follower needs";
      // If the damaged entry is uncommitted, the followers can elect a leader without it.
      if (!transferLeadership(RaftNode.NO_NODE, reason) && node.isBlockedByDamage()) {
        stepDown(reason);
      }
    } else if (node.isBlockedByDamage()) {
      transferLeadership(RaftNode.NO_NODE, "it waits for a repair");
    } else if (node.isDiskFull()) {
      transferLeadership(RaftNode.NO_NODE, "its disk is full");
    } else if (isSlowDiskHandoverDue()) {
      handOverForDisk("its disk is much slower than its followers'");
    }
  }

  private boolean isStallHandoverDue() {
    long stallMs = TimeUnit.NANOSECONDS.toMillis(log.getWriteStallNanos());
    if (!isHandoverCostly()) {
      return stallMs >= Timeouts.DISK_STALL_MS;
    }
    boolean isBlocking =
        isApplyWaiting() || quorum.getReplicators().stream().anyMatch(Replicator::isReading);
    return stallMs >= Timeouts.MAX_DISK_WAIT_MS
        && (isBlocking || stallMs >= commitLatency.getSlowLatencyMs());
  }

  private boolean isSlowDiskHandoverDue() {
    long slowTimeMs = diskLag.getSlowTimeMs();
    if (isHandoverCostly()) {
      return isApplyWaiting() && slowTimeMs >= Timeouts.MAX_DISK_WAIT_MS;
    }
    return slowTimeMs >= (isApplyWaiting() ? Timeouts.URGENT_SLOW_DISK_MS : Timeouts.SLOW_DISK_MS);
  }

  private boolean isApplyWaiting() {
    return node.getApplicablePosition() < node.getCommitPosition();
  }

  /** An election needs several writes in a row, so it takes seconds if the other disks are slow. */
  private boolean isHandoverCostly() {
    return node.getTimeMs() < node.getNextHandoverTimeMs()
        || commitLatency.getSlowLatencyMs() >= Timeouts.DISK_STALL_MS;
  }

  private void handOverForDisk(String reason) {
    if (transferLeadership(RaftNode.NO_NODE, reason)) {
      node.setNextHandoverTimeMs(node.getTimeMs() + Timeouts.DISK_HANDOVER_INTERVAL_MS);
    }
  }

  /**
   * Steps down in favor of {@code targetId}, or of any voter if that is NO_NODE. Returns false and
   * keeps leading unless the successor could serve at once.
   */
  boolean transferLeadership(int targetId, String reason) {
    FollowerProgress successor = null;
    for (Replicator replicator : quorum.getReplicators()) {
      replicator.sendRequests();
      FollowerProgress progress = replicator.getProgress();
      if (progress != null
          && (targetId == RaftNode.NO_NODE || targetId == progress.getVoter().nodeId())
          && replicator.hasSentWholeLog()
          && progress.isReadyToLead()
          && (successor == null || progress.getCaughtUpTimeMs() > successor.getCaughtUpTimeMs())) {
        successor = progress;
      }
    }
    if (successor == null) {
      return false;
    }
    node.sendMessage(successor.getVoter().nodeId(), Notification.TIMEOUT_NOW);
    stepDown(reason);
    return true;
  }

  private boolean hasFollowerSyncedMore() {
    return quorum.getReplicators().stream()
        .anyMatch(
            replicator -> {
              FollowerProgress progress = replicator.getProgress();
              return progress != null
                  && progress.getDurablePosition() > log.getDurable().endPosition();
            });
  }

  private void stepDown(String reason) {
    LOGGER.info("{} steps down in term {}: {}", node.name, node.getTerm(), reason);
    node.becomeFollower(RaftNode.NO_NODE);
  }

  /** A replaced directory takes two changes: the old voter leaves, and then the new one joins. */
  private void promoteLearners() {
    for (Replicator replicator : quorum.getReplicators()) {
      FollowerProgress progress = replicator.getProgress();
      if (progress != null
          && !progress.isVoter()
          && progress.isCaughtUp()
          && progress.getMaxFormatVersion() >= node.getFormatVersion()) {
        Membership current = node.getMembership();
        int nodeId = progress.getVoter().nodeId();
        changeMembership(
            current.learnerIds().contains(nodeId)
                ? current.putVoter(progress.getVoter())
                : current.putLearner(nodeId));
        return;
      }
    }
  }

  /**
   * Appends {@code membership}, which differs from the current one by at most one voter. Returns
   * false while the current one is uncommitted: two pending changes could have disjoint majorities.
   */
  boolean changeMembership(Membership membership) {
    if (!isMembershipCommitted()) {
      return false;
    }
    LOGGER.info("{} changes the group to {}", node.name, membership);
    sealOpenEntry();
    node.setMembership(membership);
    quorum.updateReplicators();
    appendMembershipEntry();
    return true;
  }

  private boolean isMembershipCommitted() {
    return node.getCommitPosition() >= membershipEndPosition;
  }

  @Override
  public int getLeaderId() {
    return node.identity.nodeId();
  }

  @Override
  public boolean isRefusingPreVotes() {
    return true;
  }

  @Override
  public void onPeerDisconnected(int nodeId) {
    quorum.onPeerDisconnected(nodeId);
  }

  @Override
  public void close() {
    openEntry.release();
    quorum.failConfirmations();
  }
}
