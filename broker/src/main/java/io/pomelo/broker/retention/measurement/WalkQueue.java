package io.pomelo.broker.retention.measurement;

import io.pomelo.storage.compaction.ScanStatus;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs index walks in order, a bounded number of steps at each poll. */
public final class WalkQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(WalkQueue.class);

  private static final int STEPS_PER_POLL = 128;

  private final Deque<IndexWalk> walks = new ArrayDeque<>();

  public void addWalk(IndexWalk walk) {
    walks.add(walk);
  }

  /** Returns whether all walks have ended. One that cannot read its index ends early. */
  public boolean advanceWalks(Runnable pollRequest) {
    for (int step = 0; step < STEPS_PER_POLL; step++) {
      if (walks.isEmpty()) {
        return true;
      }
      ScanStatus status = runStep(walks.getFirst());
      if (status == ScanStatus.READING) {
        return false;
      }
      if (status == ScanStatus.COMPLETE) {
        walks.removeFirst();
      }
    }
    pollRequest.run();
    return false;
  }

  private static ScanStatus runStep(IndexWalk walk) {
    try {
      return walk.runStep();
    } catch (IOException e) {
      LOGGER.warn(
          "A topic may exceed its size limits, because its index is unreadable: {}",
          e.getMessage());
      return ScanStatus.COMPLETE;
    }
  }
}
