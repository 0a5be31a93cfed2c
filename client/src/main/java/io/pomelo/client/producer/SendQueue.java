package io.pomelo.client.producer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.function.Predicate;

/**
 * A FIFO of untransmitted sends with a size limit, and the sends whose threads wait to enter it.
 * The buffer's lock guards it.
 */
abstract class SendQueue {
  private final Condition stateChanged;
  private final List<PendingSend> blockedSends = new ArrayList<>();
  private long usedBytes;

  SendQueue(Condition stateChanged) {
    this.stateChanged = stateChanged;
  }

  /** Adds the queued sends to {@code target}. */
  abstract void collectSends(List<PendingSend> target);

  /** Removes the queued sends that match {@code filter}, in order, and releases their bytes. */
  abstract void removeSends(Predicate<PendingSend> filter);

  /** A queue below its limit admits a send of any size, so that a large one is never starved. */
  final boolean hasCapacity(long limitBytes) {
    return usedBytes < limitBytes;
  }

  /**
   * Waits, without the lock, until the caller has reason to try {@code send} again. The thread
   * keeps its interrupt status, which does not prevent the wait.
   */
  final void awaitChange(PendingSend send, long timeoutNanos) {
    boolean isInterrupted = Thread.interrupted();
    blockedSends.add(send);
    try {
      @SuppressWarnings("WaitNotInLoop") // The caller loops.
      var unused = stateChanged.awaitNanos(timeoutNanos);
    } catch (InterruptedException e) {
      isInterrupted = true;
    } finally {
      blockedSends.remove(send);
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /**
   * Adds the queued and blocked sends that follow a failed send of their key to {@code failures}.
   */
  final void failSuccessors(FailureSet failures) {
    removeSends(failures::addIfSuccessor);
    failBlockedSuccessors(failures);
  }

  final void failBlockedSuccessors(FailureSet failures) {
    for (PendingSend send : blockedSends) {
      if (send.getFailure() == null && failures.addIfSuccessor(send)) {
        wakeBlockedThreads();
      }
    }
  }

  final void reserveBytes(long byteCount) {
    usedBytes += byteCount;
  }

  final void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
    wakeBlockedThreads();
  }

  final void wakeBlockedThreads() {
    stateChanged.signalAll();
  }
}
