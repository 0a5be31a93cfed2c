package io.pomelo.raft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warns, on the leader, of a follower whose wall clock differs from the leader's. */
final class ClockSkewMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockSkewMonitor.class);
  static final long MAX_SKEW_MS = 1000;

  /** A delayed response looks like a slow clock, so a difference must last this long. */
  private static final long MIN_DURATION_MS = 3000;

  private static final long WARNING_INTERVAL_MS = 60_000;

  private final RaftNode node;

  /** Has only the followers whose latest reading was skewed. */
  private final Map<Integer, Long> warningTimesByNodeId = new HashMap<>();

  private final Set<Integer> skewedNodeIds = new HashSet<>();

  ClockSkewMonitor(RaftNode node) {
    this.node = node;
  }

  boolean isSkewed(int followerId) {
    return skewedNodeIds.contains(followerId);
  }

  void recordReading(int followerId, long wallTimeMs) {
    long skewMs = wallTimeMs - node.environment.clock().getWallTimeMs();
    long nowMs = node.getTimeMs();
    if (Math.abs(skewMs) <= MAX_SKEW_MS) {
      warningTimesByNodeId.remove(followerId);
      skewedNodeIds.remove(followerId);
    } else if (nowMs
        >= warningTimesByNodeId.computeIfAbsent(followerId, _ -> nowMs + MIN_DURATION_MS)) {
      warningTimesByNodeId.put(followerId, nowMs + WARNING_INTERVAL_MS);
      skewedNodeIds.add(followerId);
      LOGGER.warn(
          "{} detects clock skew: node {} is {} ms {}. A second wrong clock can make timers early or late",
          node.name,
          followerId,
          Math.abs(skewMs),
          skewMs > 0 ? "ahead" : "behind");
    }
  }
}
