package io.pomelo.raft;

import io.pomelo.raft.machine.StateMachine;

/**
 * Pauses replication to a follower that is short of space. The leader admits sends by its own disk
 * use, so the log can arrive faster than this node's checkpoints and compaction release it.
 */
final class CatchUpThrottle {
  /** Bounds the delay if nothing can be released, or if commits come to depend on this follower. */
  private static final long MAX_PAUSE_MS = 3000;

  private final RaftNode node;
  private boolean wasPauseNeeded;
  private long pausePosition;
  private long pauseDeadlineMs;

  CatchUpThrottle(RaftNode node) {
    this.node = node;
  }

  /** Called only while the node is not rebuilding. */
  void poll(StateMachine machine) {
    long durablePosition = node.log.getDurable().endPosition();
    // Commits may depend on a follower that is not lagging, so it pauses as late as possible.
    boolean isLagging =
        node.getGroupCommitPosition() - durablePosition > 2 * node.options.maxInflightBytes();
    boolean isPauseNeeded = isLagging ? machine.isShortOfSpace() : machine.isNearDiskBudget();
    if (isPauseNeeded && !wasPauseNeeded) {
      pausePosition = durablePosition;
      pauseDeadlineMs = node.getTimeMs() + MAX_PAUSE_MS;
    }
    wasPauseNeeded = isPauseNeeded;
    node.setMaxReportedPosition(
        isPauseNeeded && node.getTimeMs() < pauseDeadlineMs ? pausePosition : Long.MAX_VALUE);
  }
}
