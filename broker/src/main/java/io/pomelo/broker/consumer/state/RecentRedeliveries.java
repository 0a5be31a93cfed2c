package io.pomelo.broker.consumer.state;

import io.pomelo.protocol.Clock;
import java.util.HashMap;
import java.util.Map;

/**
 * The topics that must drop nothing for now. The acknowledged messages behind a redelivered one
 * count as backlog, and would displace it before a member reads it. Every replica keeps its own
 * times, which only a leader uses.
 */
public final class RecentRedeliveries {
  private static final long GRACE_MS = 30_000;

  private final Clock clock;
  private final Map<Integer, Long> endTimesMsByTopicId = new HashMap<>();

  RecentRedeliveries(Clock clock) {
    this.clock = clock;
  }

  public void recordRedelivery(int topicId) {
    long nowMs = clock.getMonotonicMs();
    endTimesMsByTopicId.values().removeIf(endMs -> endMs <= nowMs);
    endTimesMsByTopicId.put(topicId, nowMs + GRACE_MS);
  }

  public boolean containsTopic(int topicId) {
    return clock.getMonotonicMs() < endTimesMsByTopicId.getOrDefault(topicId, Long.MIN_VALUE);
  }
}
