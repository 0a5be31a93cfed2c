package io.pomelo.bench.checker;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Checks the arrival times of delayed messages (P4). Thread-safe. */
final class TimerChecker {
  private static final long MAX_LATENESS_MS = 5_000;

  private final InstantSource clock;
  private final ViolationLog violations;
  private final List<Outage> outages = new CopyOnWriteArrayList<>();

  /** Guarded by this checker's monitor, which only late timers take. */
  private final LateTimerLog lateTimers = new LateTimerLog();

  private volatile long clockToleranceMs;
  private long maxClockToleranceMs;

  TimerChecker(InstantSource clock, ViolationLog violations) {
    this.clock = clock;
    this.violations = violations;
  }

  synchronized void setClockToleranceMs(long toleranceMs) {
    clockToleranceMs = toleranceMs;
    maxClockToleranceMs = Math.max(maxClockToleranceMs, toleranceMs);
  }

  synchronized long getMaxClockToleranceMs() {
    return maxClockToleranceMs;
  }

  Outage beginOutage(@Nullable String consumerGroup) {
    Outage outage =
        new Outage(clock, new OutageInterval(consumerGroup, clock.millis(), Long.MAX_VALUE));
    outages.add(outage);
    return outage;
  }

  /** Adds an interval that may lie in the past, and withdraws the violations that it excuses. */
  synchronized void declareOutage(OutageInterval interval) {
    outages.add(new Outage(clock, interval));
    // A bucket remains a violation as a whole unless its last arrival is excused at both ends.
    if (lateTimers.markExcused(
        timers ->
            timers.lastReceivedAtMs()
                <= Math.min(
                    computeDeadlineMs(timers.consumerGroup(), timers.firstDueAtMs()),
                    computeDeadlineMs(timers.consumerGroup(), timers.lastDueAtMs())))) {
      List<LateTimers> remaining =
          lateTimers.listRanges().stream().filter(timers -> !timers.excused()).toList();
      violations.replaceViolations(
          ViolationType.LATE,
          remaining.stream().mapToLong(LateTimers::count).sum(),
          remaining.stream().map(LateTimers::formatDescription));
    }
  }

  List<OutageInterval> listOutages() {
    return outages.stream().map(Outage::getInterval).toList();
  }

  synchronized List<LateTimers> listLateTimers() {
    return lateTimers.listRanges();
  }

  /** Returns whether the message is a timer that could still arrive on time. */
  boolean isPending(TrackedMessage message) {
    return message.isDelayed() && isPending(message.dueAtMs);
  }

  boolean isPending(long dueAtMs) {
    return clock.millis() <= dueAtMs + MAX_LATENESS_MS;
  }

  /** {@code message} is used only to describe a violation. */
  void checkNotEarly(String group, Object message, long dueAtMs) {
    long nowMs = clock.millis();
    if (nowMs + clockToleranceMs < dueAtMs) {
      violations.addViolation(
          ViolationType.EARLY,
          "group " + group + " received " + message + " " + (dueAtMs - nowMs) + " ms early");
    }
  }

  /** {@code confirmedAtMs} is the time of the first proof that the broker had to deliver it. */
  void checkArrival(String group, Object message, long dueAtMs, long confirmedAtMs) {
    checkNotEarly(group, message, dueAtMs);
    long nowMs = clock.millis();
    // The broker cannot fire a timer before it has stored the message and its commit.
    long deliverableAtMs = Math.max(dueAtMs, confirmedAtMs);
    if (nowMs - deliverableAtMs > MAX_LATENESS_MS) {
      recordLateArrival(group, message, deliverableAtMs, nowMs);
    }
  }

  private synchronized void recordLateArrival(
      String group, Object message, long deliverableAtMs, long nowMs) {
    long deadlineMs = computeDeadlineMs(group, deliverableAtMs);
    boolean excused = nowMs <= deadlineMs;
    lateTimers.addTimers(
        new LateTimers(
            group,
            excused,
            1,
            deliverableAtMs,
            deliverableAtMs,
            nowMs,
            nowMs,
            nowMs - deliverableAtMs));
    if (!excused) {
      violations.addViolation(
          ViolationType.LATE,
          "group "
              + group
              + " received "
              + message
              + " "
              + (nowMs - deliverableAtMs)
              + " ms late"
              + (deadlineMs > deliverableAtMs + MAX_LATENESS_MS
                  ? ", "
                      + (nowMs - deadlineMs + MAX_LATENESS_MS)
                      + " ms after the majority's return"
                  : ""));
    }
  }

  /**
   * Returns the latest legal arrival, or Long.MAX_VALUE. Each majority outage that begins by the
   * deadline restarts the 5 s at its end. P4 sets no bound for the backlog of an offline consumer.
   */
  private long computeDeadlineMs(String group, long deliverableAtMs) {
    List<OutageInterval> intervals = new ArrayList<>(listOutages());
    intervals.sort(Comparator.comparingLong(OutageInterval::startMs));
    long deadlineMs = deliverableAtMs + MAX_LATENESS_MS;
    for (OutageInterval outage : intervals) {
      if (outage.overlapsInterval(group, deliverableAtMs, deadlineMs)) {
        if (outage.consumerGroup() != null || outage.endMs() == Long.MAX_VALUE) {
          return Long.MAX_VALUE;
        }
        deadlineMs = Math.max(deadlineMs, outage.endMs() + MAX_LATENESS_MS);
      }
    }
    return deadlineMs;
  }
}
