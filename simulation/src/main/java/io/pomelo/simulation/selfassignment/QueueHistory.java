package io.pomelo.simulation.selfassignment;

import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The requests that the holders of one queue have sent, and what their responses prove. A request
 * without a response may take effect at any later time.
 */
final class QueueHistory {
  private static final long LEASE_NANOS = LockQueuesRequest.LEASE_MS * Kernel.MILLISECOND;
  private static final long NEVER = Long.MAX_VALUE;

  /** A time in which its holder certainly has the lock. */
  private record Lease(long holderId, long startNanos, long endNanos) {}

  /** One commit, from its transmission to its response. */
  static final class Commit {
    private final OffsetCommit content;
    private final long startNanos;
    private long endNanos = NEVER;
    private boolean isAccepted;

    private Commit(OffsetCommit content, long startNanos) {
      this.content = content;
      this.startNanos = startNanos;
    }
  }

  private final Kernel kernel;
  private final List<Commit> commits = new ArrayList<>();
  private final Map<Long, Integer> lastReleaseByHolder = new HashMap<>();
  private @Nullable Lease lease;

  QueueHistory(Kernel kernel) {
    this.kernel = kernel;
    Commit initial =
        startCommit(new OffsetCommit(0, CommitOffsetsRequest.NO_HOLDER, 0, false, false));
    initial.endNanos = initial.startNanos;
  }

  /** Ends the holder's lease when it decides to release the lock. */
  void startRelease(long holderId, int sequence) {
    lastReleaseByHolder.put(holderId, sequence);
    if (lease != null && lease.holderId() == holderId) {
      lease = null;
    }
  }

  /** Checks mutual exclusion for a lock that was requested at {@code sentNanos}. */
  void recordGrant(long holderId, int sequence, long sentNanos) {
    Lease previous = lease;
    boolean isRenewal =
        previous != null
            && previous.holderId() == holderId
            && kernel.getTimeNanos() < previous.endNanos();
    if (previous != null && previous.holderId() != holderId) {
      if (isValidSince(sentNanos)) {
        kernel.failRun(
            "locks: holder %d got a queue that holder %d has locked"
                .formatted(holderId, previous.holderId()));
      }
      if (kernel.getTimeNanos() >= previous.endNanos()) {
        kernel.getTrace().countEvent(RecoveryPath.QUEUE_LOCK_EXPIRED);
      }
    }
    if (sequence > lastReleaseByHolder.getOrDefault(holderId, 0)
        && kernel.getTimeNanos() < sentNanos + LEASE_NANOS) {
      lease =
          previous != null && isRenewal
              ? new Lease(
                  holderId,
                  previous.startNanos(),
                  Math.max(previous.endNanos(), sentNanos + LEASE_NANOS))
              : new Lease(holderId, kernel.getTimeNanos(), sentNanos + LEASE_NANOS);
    }
  }

  void recordRefusal(long holderId, long sentNanos) {
    if (lease != null && lease.holderId() == holderId && isValidSince(sentNanos)) {
      kernel.failRun("locks: holder " + holderId + " could not renew its lock");
    }
  }

  Commit startCommit(OffsetCommit content) {
    commits.add(new Commit(content, kernel.getTimeNanos()));
    return commits.getLast();
  }

  /** The response does not say whether the commit counted. A lease that covers it does. */
  void endCommit(Commit commit) {
    commit.endNanos = kernel.getTimeNanos();
    if (lease != null && isValidSince(commit.startNanos)) {
      commit.isAccepted = lease.holderId() == commit.content.holderId();
      if (!commit.isAccepted) {
        commits.remove(commit);
        kernel.getTrace().countEvent(RecoveryPath.UNLOCKED_COMMIT_IGNORED);
      }
    }
  }

  /**
   * Checks that a commit explains the {@code watermark} of a query that was sent at {@code
   * sentNanos}.
   */
  void recordWatermark(long watermark, long sentNanos) {
    List<Commit> accepted =
        commits.stream()
            .filter(commit -> commit.isAccepted && commit.endNanos < sentNanos)
            .toList();
    boolean isExplained =
        watermark == QueueDescription.NO_SUBSCRIPTION
            ? accepted.isEmpty()
            : commits.stream()
                .anyMatch(
                    source ->
                        source.content.offset() == watermark
                            && accepted.stream().noneMatch(later -> replaces(later, source)));
    if (!isExplained) {
      kernel.failRun(
          "offsets: watermark " + watermark + " is outdated, or was committed without the lock");
    }
  }

  private static boolean replaces(Commit later, Commit earlier) {
    long difference = later.content.offset() - earlier.content.offset();
    return later.startNanos > earlier.endNanos
        && (difference > 0 || (difference < 0 && later.content.allowsRewind()));
  }

  private boolean isValidSince(long startNanos) {
    return lease != null
        && lease.startNanos() < startNanos
        && kernel.getTimeNanos() < lease.endNanos();
  }
}
