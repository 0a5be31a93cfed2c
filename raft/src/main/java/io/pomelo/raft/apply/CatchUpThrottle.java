package io.pomelo.raft.apply;

import io.pomelo.raft.machine.DiskStatus;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.log.CommitLog;

/**
 * Pauses replication to a follower that is short of space. The leader admits sends by its own disk
 * use, so the log can arrive faster than this node's checkpoints and compaction release it.
 */
public final class CatchUpThrottle {
  /** Bounds the delay if nothing can be released. */
  private static final long MAX_PAUSE_MS = 3000;

  /** Bounds the delay of commits, and so of timers, that depend on this follower. */
  private static final long MAX_COMMIT_GAP_MS = 500;

  /** A pause outlasts {@link #MAX_PAUSE_MS} while the node releases space without a longer gap. */
  private static final long MAX_RELEASE_GAP_MS = 100;

  private final ReplicaContext context;
  private final CommitLog log;
  private final LogPositions positions;
  private boolean wasPauseNeeded;
  private long pausePosition;
  private long pauseDeadlineMs;
  private boolean isPaused;

  /** Whether a pause would continue if no commit depended on this follower. */
  private boolean isReleasePending;

  private long groupCommitPosition;
  private long groupCommitTimeMs;
  private long releaseTimeMs;

  public CatchUpThrottle(ReplicaContext context, CommitLog log, LogPositions positions) {
    this.context = context;
    this.log = log;
    this.positions = positions;
  }

  /** Called only while the node is not rebuilding. */
  public void poll(DiskStatus disk, Checkpointer checkpointer) {
    long durablePosition = log.getDurable().endPosition();
    // Commits may depend on a follower that is not lagging, so it pauses as late as possible.
    boolean isLagging =
        positions.getGroupCommitPosition() - durablePosition
            > 2 * context.options().maxInflightBytes();
    boolean isPauseNeeded = isLagging ? disk.isShortOfSpace() : disk.isNearBudget();
    if (isPauseNeeded && !wasPauseNeeded) {
      isPaused = true;
      isReleasePending = true;
      pausePosition = durablePosition;
      pauseDeadlineMs = context.getTimeMs() + MAX_PAUSE_MS;
      groupCommitTimeMs = context.getTimeMs();
    }
    // After a truncation, the old position can be inside an entry of the new leader.
    pausePosition = Math.min(pausePosition, durablePosition);
    wasPauseNeeded = isPauseNeeded;
    if (isPauseNeeded && checkpointer.isReleasingSpace()) {
      releaseTimeMs = context.getTimeMs();
    }
    isReleasePending &=
        isPauseNeeded
            && (context.getTimeMs() < pauseDeadlineMs
                || context.getTimeMs() - releaseTimeMs < MAX_RELEASE_GAP_MS);
    isPaused = isPaused && isReleasePending && isGroupCommitting();
    positions.setMaxReportedPosition(isPaused ? pausePosition : Long.MAX_VALUE);
  }

  /**
   * Returns whether only a refusal of sends can keep this node within its budget until it has
   * released space.
   */
  public boolean needsSendRefusal(DiskStatus disk) {
    return isReleasePending && disk.isAtBudget();
  }

  /** An idle group counts as committing, because nothing waits for this follower. */
  private boolean isGroupCommitting() {
    long nowMs = context.getTimeMs();
    // A new restore generation can lower the position.
    if (positions.getGroupCommitPosition() != groupCommitPosition
        || positions.isLeaderLogCommitted()) {
      groupCommitPosition = positions.getGroupCommitPosition();
      groupCommitTimeMs = nowMs;
    }
    return nowMs - groupCommitTimeMs < MAX_COMMIT_GAP_MS;
  }
}
