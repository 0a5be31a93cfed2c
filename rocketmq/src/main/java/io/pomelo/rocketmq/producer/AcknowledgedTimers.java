package io.pomelo.rocketmq.producer;

import io.pomelo.protocol.node.TimerSendQuery;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * The timer acknowledgements that {@link RecentTimers} of any node has reported to this one. It
 * exists even if the node's adapter has not started. Times are monotonic, and it is not
 * thread-safe.
 */
public final class AcknowledgedTimers {
  static final int MAX_KEYS = 1 << 15;

  /** The oldest report is the first. */
  private final SequencedMap<Long, Long> reportTimesByKeyHash = new LinkedHashMap<>();

  /**
   * The report of a key that was generated until then may have been evicted or lost in a restart.
   */
  private long incompleteThroughMs;

  public AcknowledgedTimers(long startMs) {
    // A query's age omits the time that its attempt took to arrive.
    incompleteThroughMs = startMs + SendScheduler.ATTEMPT_TIMEOUT_MS;
  }

  /** Records a report, or returns whether the queried key may have been reported. */
  public boolean handleQuery(TimerSendQuery query, long nowMs) {
    for (Long keyHash : query.acknowledgedKeyHashes()) {
      reportTimesByKeyHash.putLast(keyHash, nowMs);
      if (reportTimesByKeyHash.size() > MAX_KEYS) {
        long evictedMs = Objects.requireNonNull(reportTimesByKeyHash.pollFirstEntry()).getValue();
        incompleteThroughMs = Math.max(incompleteThroughMs, evictedMs);
      }
    }
    return !query.acknowledgedKeyHashes().isEmpty()
        || reportTimesByKeyHash.containsKey(query.uniqueKeyHash())
        || nowMs - query.ageMs() <= incompleteThroughMs;
  }
}
