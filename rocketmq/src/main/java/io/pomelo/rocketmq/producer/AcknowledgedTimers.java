package io.pomelo.rocketmq.producer;

import io.pomelo.connector.producer.SendAge;
import io.pomelo.connector.producer.UniqueKey;
import io.pomelo.protocol.node.TimerSendQuery;
import io.pomelo.protocol.node.TimerSendQuery.Attempt;
import io.pomelo.protocol.node.TimerSendQuery.Kind;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * The timer acknowledgements that {@link RecentTimers} of any node has reported to this one. It
 * exists even if the node's adapter has not started. Times are monotonic, and it is not
 * thread-safe.
 */
public final class AcknowledgedTimers {
  static final int MAX_KEYS = 1 << 15;

  /** Ends before the ages of a key repeat, after 15 minutes. */
  private static final long FENCE_DURATION_MS = 600_000;

  private record Fence(Attempt attempt, long endMs) {}

  /** The oldest report is the first. */
  private final SequencedMap<Long, Long> reportTimesByKeyHash = new LinkedHashMap<>();

  private final SequencedMap<Long, Fence> fencesByKeyHash = new LinkedHashMap<>();
  private final SequencedSet<Long> announcedKeyHashes = new LinkedHashSet<>();

  /** The report of a call that began until then may have been evicted or lost in a restart. */
  private long incompleteThroughMs;

  /** A fence that was recorded until then may have been evicted or lost in a restart. */
  private long fencesIncompleteThroughMs;

  public AcknowledgedTimers(long startMs) {
    fencesIncompleteThroughMs = startMs;
    incompleteThroughMs = startMs;
  }

  /** Returns for how long this node has lost no fence. */
  public long getFenceHistoryMs(long nowMs) {
    return nowMs - fencesIncompleteThroughMs;
  }

  /**
   * Records a report or a fence, and returns whether an attempt of {@code query} has a conflict.
   */
  public boolean handleQuery(TimerSendQuery query, long nowMs) {
    boolean hasConflict = false;
    for (Attempt attempt : query.attempts()) {
      // A query announces its attempt too, since the key may be old at the next one.
      boolean isFirst = query.kind() != Kind.REPORT && tryRecordFirstAnnouncement(attempt);
      if (query.kind() == Kind.REPORT) {
        hasConflict |= !tryRecordReport(attempt, nowMs);
      } else if (query.kind() == Kind.ANNOUNCE) {
        hasConflict |= !isFirst;
      } else if (reportTimesByKeyHash.containsKey(attempt.uniqueKeyHash())
          || mayHaveLostReport(attempt, nowMs)) {
        hasConflict = true;
      } else if (query.kind() == Kind.FENCE) {
        hasConflict |= !tryRecordFence(attempt, nowMs);
      }
    }
    return hasConflict;
  }

  /** An age omits the time since the attempt's born time, which the asking node bounds. */
  private boolean mayHaveLostReport(Attempt attempt, long nowMs) {
    long callAgeMs = UniqueKey.estimateCallAgeMs(attempt.ageMs()) + SendAge.ATTEMPT_TIMEOUT_MS;
    return nowMs - callAgeMs <= incompleteThroughMs;
  }

  private boolean tryRecordFirstAnnouncement(Attempt attempt) {
    boolean isFirst = announcedKeyHashes.add(attempt.uniqueKeyHash());
    if (announcedKeyHashes.size() > MAX_KEYS) {
      announcedKeyHashes.removeFirst();
    }
    return isFirst;
  }

  private boolean tryRecordReport(Attempt attempt, long nowMs) {
    if (isFenced(attempt, nowMs)) {
      return false;
    }
    reportTimesByKeyHash.putLast(attempt.uniqueKeyHash(), nowMs);
    if (reportTimesByKeyHash.size() > MAX_KEYS) {
      long evictedMs = Objects.requireNonNull(reportTimesByKeyHash.pollFirstEntry()).getValue();
      incompleteThroughMs = Math.max(incompleteThroughMs, evictedMs);
    }
    return true;
  }

  private boolean tryRecordFence(Attempt attempt, long nowMs) {
    if (isFenced(attempt, nowMs)) {
      return false;
    }
    fencesByKeyHash.putLast(attempt.uniqueKeyHash(), new Fence(attempt, nowMs + FENCE_DURATION_MS));
    if (fencesByKeyHash.size() > MAX_KEYS) {
      Fence evicted = Objects.requireNonNull(fencesByKeyHash.pollFirstEntry()).getValue();
      fencesIncompleteThroughMs = evicted.endMs() - FENCE_DURATION_MS;
    }
    return true;
  }

  /** A fence covers the attempts that {@link TimerCopies} can take for copies. */
  private boolean isFenced(Attempt attempt, long nowMs) {
    Fence fence = fencesByKeyHash.get(attempt.uniqueKeyHash());
    if (fence == null || nowMs >= fence.endMs() || fence.attempt().equals(attempt)) {
      return false;
    }
    long intervalMs = fence.attempt().ageMs() - attempt.ageMs();
    return intervalMs >= 0 && intervalMs <= UniqueKey.estimateCallAgeMs(fence.attempt().ageMs());
  }
}
