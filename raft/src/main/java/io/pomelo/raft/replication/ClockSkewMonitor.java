package io.pomelo.raft.replication;

import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.raft.state.ReplicaContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warns, on the leader, of a follower whose wall clock differs from the leader's. */
public final class ClockSkewMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockSkewMonitor.class);
  public static final long MAX_SKEW_MS = 1000;

  /** A delayed response looks like a slow clock, so a difference must last this long. */
  private static final long MIN_DURATION_MS = 3000;

  private static final long WARNING_INTERVAL_MS = 60_000;

  private final ReplicaContext context;

  /** Has only the followers whose latest reading was skewed. */
  private final Map<Integer, Long> warningTimesByNodeId = new HashMap<>();

  private final Set<Integer> skewedNodeIds = new HashSet<>();

  ClockSkewMonitor(ReplicaContext context) {
    this.context = context;
  }

  boolean isSkewed(int followerId) {
    return skewedNodeIds.contains(followerId);
  }

  void recordReading(int followerId, long wallTimeMs) {
    long skewMs = wallTimeMs - context.environment().clock().getWallTimeMs();
    long nowMs = context.getTimeMs();
    if (Math.abs(skewMs) <= MAX_SKEW_MS) {
      warningTimesByNodeId.remove(followerId);
      skewedNodeIds.remove(followerId);
    } else if (nowMs
        >= warningTimesByNodeId.computeIfAbsent(followerId, _ -> nowMs + MIN_DURATION_MS)) {
      warningTimesByNodeId.put(followerId, nowMs + WARNING_INTERVAL_MS);
      skewedNodeIds.add(followerId);
      LOGGER.warn(
          RecoveryEvent.CLOCK_SKEW_DETECTED.getMarker(),
          "{} detects clock skew: node {} is {} ms {}. A second wrong clock can make timers early or late",
          context.name(),
          followerId,
          Math.abs(skewMs),
          skewMs > 0 ? "ahead" : "behind");
    }
  }
}
