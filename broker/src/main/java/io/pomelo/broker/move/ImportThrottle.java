package io.pomelo.broker.move;

import io.pomelo.broker.admission.ReplicaBacklog;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.protocol.PomeloException;
import org.jspecify.annotations.Nullable;

/** Lets the target's own traffic come before an import. It runs on the leader. */
public record ImportThrottle(DiskUsage diskUsage, ReplicaBacklog backlog) {
  /** A group whose work waits for less has capacity to spare. */
  private static final long IDLE_DELAY_MS = 25;

  /** An overloaded group still imports a page a second, or a move to it would never end. */
  private static final long MAX_PAUSE_MS = 1000;

  /** Returns why no page may be imported now, or null. The import stops before sends would. */
  @Nullable String findShortage() {
    try {
      diskUsage.checkSendSpace();
    } catch (PomeloException refusal) {
      return refusal.getMessage();
    }
    return diskUsage.isShortOfSpace()
        ? "the target is short of disk space; raise its disk-budget, or cancel the move"
        : null;
  }

  /** Returns the pause before the next page. */
  public long computePauseMs() {
    return Math.clamp(2 * (backlog.computeGroupDelayMs() - IDLE_DELAY_MS), 0, MAX_PAUSE_MS);
  }
}
