package io.pomelo.raft;

import io.pomelo.raft.machine.StateMachine;

/**
 * Pauses replication to a lagging follower that is short of space. The log arrives much faster
 * during a catch-up than checkpoints and compaction release it.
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
    // A follower within two windows of the commit position is replicating normally.
    boolean isPauseNeeded =
        node.getGroupCommitPosition() - durablePosition > 2 * node.options.maxInflightBytes()
            && machine.isShortOfSpace();
    if (isPauseNeeded && !wasPauseNeeded) {
      pausePosition = durablePosition;
      pauseDeadlineMs = node.getTimeMs() + MAX_PAUSE_MS;
    }
    wasPauseNeeded = isPauseNeeded;
    node.setMaxReportedPosition(
        isPauseNeeded && node.getTimeMs() < pauseDeadlineMs ? pausePosition : Long.MAX_VALUE);
  }
}
