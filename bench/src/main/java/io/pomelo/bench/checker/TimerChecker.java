package io.pomelo.bench.checker;

import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Checks the arrival times of delayed messages (P4). Thread-safe. */
final class TimerChecker {
  private static final long MAX_LATENESS_MS = 5_000;

  private final InstantSource clock;
  private final ViolationLog violations;
  private final List<Outage> outages = new CopyOnWriteArrayList<>();

  TimerChecker(InstantSource clock, ViolationLog violations) {
    this.clock = clock;
    this.violations = violations;
  }

  Outage beginOutage(@Nullable String consumerGroup) {
    Outage outage = new Outage(clock, consumerGroup);
    outages.add(outage);
    return outage;
  }

  /** Returns whether the message is a timer that could still arrive on time. */
  boolean isPending(TrackedMessage message) {
    return message.isDelayed() && clock.millis() <= message.dueAtMs + MAX_LATENESS_MS;
  }

  void checkArrival(String group, TrackedMessage message) {
    long nowMs = clock.millis();
    if (nowMs < message.dueAtMs) {
      violations.addViolation(
          ViolationType.EARLY,
          "group "
              + group
              + " received "
              + message
              + " "
              + (message.dueAtMs - nowMs)
              + " ms early");
    }
    // The broker cannot fire a timer before it has stored the message and its commit.
    long deliverableAtMs = Math.max(message.dueAtMs, message.getConfirmedAtMs());
    if (nowMs - deliverableAtMs > MAX_LATENESS_MS && !isExcused(group, deliverableAtMs)) {
      violations.addViolation(
          ViolationType.LATE,
          "group " + group + " received " + message + " " + (nowMs - deliverableAtMs) + " ms late");
    }
  }

  private boolean isExcused(String group, long deliverableAtMs) {
    return outages.stream()
        .anyMatch(
            outage ->
                outage.overlapsInterval(group, deliverableAtMs, deliverableAtMs + MAX_LATENESS_MS));
  }
}
