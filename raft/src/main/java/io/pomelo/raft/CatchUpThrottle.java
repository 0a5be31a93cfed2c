package io.pomelo.raft;

import io.pomelo.raft.machine.StateMachine;

/**
 * Pauses replication to a follower that is short of space. The leader admits sends by its own disk
 * use, so the log can arrive faster than this node's checkpoints and compaction release it.
 */
final class CatchUpThrottle {
  /** Bounds the delay if nothing can be released, or if commits come to depend on this follower. */
  private static final long MAX_PAUSE_MS = 3000;

  // A longer pause lasts while the group commits without this follower, and it is releasing space.
  // These are the longest gaps in either.
  private static final long MAX_COMMIT_GAP_MS = 500;
  private static final long MAX_RELEASE_GAP_MS = 100;

  private final RaftNode node;
  private boolean wasPauseNeeded;
  private long pausePosition;
  private long pauseDeadlineMs;
  private boolean isPaused;
  private long groupCommitPosition;
  private long groupCommitTimeMs;
  private long releaseTimeMs;

  CatchUpThrottle(RaftNode node) {
    this.node = node;
  }

  /** Called only while the node is not rebuilding. */
  void poll(StateMachine machine, Checkpointer checkpointer) {
    long durablePosition = node.log.getDurable().endPosition();
    // Commits may depend on a follower that is not lagging, so it pauses as late as possible.
    boolean isLagging =
        node.getGroupCommitPosition() - durablePosition > 2 * node.options.maxInflightBytes();
    boolean isPauseNeeded = isLagging ? machine.isShortOfSpace() : machine.isNearDiskBudget();
    if (isPauseNeeded && !wasPauseNeeded) {
      isPaused = true;
      pausePosition = durablePosition;
      pauseDeadlineMs = node.getTimeMs() + MAX_PAUSE_MS;
    }
    wasPauseNeeded = isPauseNeeded;
    isPaused = isPaused && isPauseNeeded && mayContinuePause(checkpointer);
    node.setMaxReportedPosition(isPaused ? pausePosition : Long.MAX_VALUE);
  }

  private boolean mayContinuePause(Checkpointer checkpointer) {
    long nowMs = node.getTimeMs();
    if (node.getGroupCommitPosition() > groupCommitPosition) {
      groupCommitPosition = node.getGroupCommitPosition();
      groupCommitTimeMs = nowMs;
    }
    if (checkpointer.isReleasingSpace()) {
      releaseTimeMs = nowMs;
    }
    return nowMs < pauseDeadlineMs
        || (nowMs - groupCommitTimeMs < MAX_COMMIT_GAP_MS
            && nowMs - releaseTimeMs < MAX_RELEASE_GAP_MS);
  }
}
