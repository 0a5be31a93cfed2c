package io.pomelo.raft.state;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.raft.message.AppendRequest;
import io.pomelo.storage.log.CommitLog;

/** The positions in the log that follow from replication, rather than from the local disk. */
public final class LogPositions {
  private final CommitLog log;
  private final ReplicaOptions options;
  private final GroupView group;
  private long commitPosition;
  private long leaderCommitPosition;
  private long leaderGeneration;
  private long leaderStartPosition;
  private long catchUpPosition;
  private long standbyPosition;
  private boolean isLeaderLogCommitted;
  private long maxReportedPosition = Long.MAX_VALUE;

  public LogPositions(CommitLog log, ReplicaOptions options, GroupView group) {
    this.log = log;
    this.options = options;
    this.group = group;
    catchUpPosition = log.getStartPosition();
  }

  /** The commit position only grows within a restore generation; a new one may give up commits. */
  public void recordLeaderPositions(AppendRequest request, long term) {
    long generation = RestoreGeneration.getGeneration(term);
    leaderCommitPosition =
        generation == leaderGeneration
            ? Math.max(leaderCommitPosition, request.commitPosition())
            : request.commitPosition();
    leaderGeneration = generation;
    leaderStartPosition = request.startPosition();
    catchUpPosition = request.catchUpPosition();
    isLeaderLogCommitted = request.isLogCommitted();
  }

  /** A new leader has every commit, except those that its restore generation gives up. */
  public void limitGroupCommitToLocalLog() {
    leaderCommitPosition = Math.min(leaderCommitPosition, log.getEndPosition());
  }

  /** For a standby, for which no commit waits, and which keeps no log for its peers. */
  public void recordSourcePositions(long servedPosition, long startPosition) {
    leaderCommitPosition = Math.max(leaderCommitPosition, servedPosition);
    leaderStartPosition = startPosition;
    catchUpPosition = log.getEndPosition();
    isLeaderLogCommitted = true;
  }

  /** Forgets the commits beyond {@code position}, when the replica leaves Raft. */
  public void resetCommitPosition(long position) {
    commitPosition = position;
    leaderCommitPosition = position;
  }

  /** Returns the leader's value of {@link AppendRequest#isLogCommitted}. */
  public boolean canAnnounceCommittedLog() {
    return commitPosition >= log.getEndPosition() && group.getFormatVersion() >= FormatVersion.V4;
  }

  /** Returns the last {@link AppendRequest#isLogCommitted} that this follower has received. */
  public boolean isLeaderLogCommitted() {
    return isLeaderLogCommitted;
  }

  /** Returns the end of the local entries that are known to be committed. */
  public long getCommitPosition() {
    return commitPosition;
  }

  public void raiseCommitPosition(long position) {
    commitPosition = Math.max(commitPosition, position);
  }

  /** Returns the group's commit position, which on a lagging follower is beyond the local log. */
  public long getGroupCommitPosition() {
    return Math.max(commitPosition, leaderCommitPosition);
  }

  /** Returns the end of the entries that are both committed and locally durable. */
  public long getDurableCommitPosition() {
    return Math.min(commitPosition, log.getDurable().endPosition());
  }

  /**
   * Returns the end of the entries that may be applied. The leader does not wait for its own disk
   * if a majority of others has an entry, which stays in the tail cache until it is durable. A
   * checkpoint waits for that, and may be needed to free space, so the entry must need none.
   */
  public long getApplicablePosition() {
    long maxPosition =
        Math.min(
            log.getPreparedPosition(),
            log.getDurable().endPosition() + options.log().tailCacheBytes() / 2);
    return group.isLocalLeader() && commitPosition <= maxPosition
        ? commitPosition
        : getDurableCommitPosition();
  }

  public long getLeaderStartPosition() {
    return leaderStartPosition;
  }

  /** See {@link io.pomelo.raft.machine.ReplicatedLog#getStandbyPosition}; 0 if it is unknown. */
  public long getStandbyPosition() {
    return standbyPosition;
  }

  public void setStandbyPosition(long standbyPosition) {
    this.standbyPosition = standbyPosition;
  }

  /** Returns the lowest position that a lagging follower needs; any replica may have to send it. */
  public long getCatchUpPosition() {
    return catchUpPosition;
  }

  public void setCatchUpPosition(long catchUpPosition) {
    this.catchUpPosition = catchUpPosition;
  }

  public long getMaxReportedPosition() {
    return maxReportedPosition;
  }

  /** Limits the durable position that a follower reports, and so the log that its leader sends. */
  public void setMaxReportedPosition(long position) {
    maxReportedPosition = position;
  }
}
