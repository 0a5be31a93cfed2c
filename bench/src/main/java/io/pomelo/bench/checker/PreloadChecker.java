package io.pomelo.bench.checker;

import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks P1 and P4 for preloaded timers, which have distinct keys and one consumer group. It keeps
 * 12 bytes for each timer of the burst, and nothing for the others, which are checked only for
 * early delivery. Thread-safe.
 */
public final class PreloadChecker {
  /** The consumer group's name in violations. No group of a workload can have it. */
  private static final String GROUP = "(timers)";

  private static final int ACKNOWLEDGED = 1;
  private static final int REFUSED = 2;
  private static final int OFFSET_BITS = 32;
  private static final long NOT_DELIVERED = 0;

  private final int runId;
  private final PreloadPlan plan;
  private final TimerChecker timerChecker;
  private final ViolationLog violations;
  private final LongAdder redeliveryCount;

  // Both are indexed by burst index.
  private final AtomicIntegerArray outcomes;
  private final AtomicLongArray locations;

  PreloadChecker(
      int runId,
      PreloadPlan plan,
      TimerChecker timerChecker,
      ViolationLog violations,
      LongAdder redeliveryCount) {
    this.runId = runId;
    this.plan = plan;
    this.timerChecker = timerChecker;
    this.violations = violations;
    this.redeliveryCount = redeliveryCount;
    this.outcomes = new AtomicIntegerArray(plan.burstCount());
    this.locations = new AtomicLongArray(plan.burstCount());
  }

  public PreloadPlan getPlan() {
    return plan;
  }

  public byte[] createBody(long id, int size, BodyKind kind) {
    return MessageBody.createBody(runId, id, size, kind);
  }

  public void recordSendOutcome(long id, SendOutcome outcome) {
    int index = plan.getBurstIndex(id);
    if (index != PreloadPlan.NOT_IN_BURST && outcome != SendOutcome.UNKNOWN) {
      outcomes.set(index, outcome == SendOutcome.ACKNOWLEDGED ? ACKNOWLEDGED : REFUSED);
    }
  }

  /** Checks a delivery, and returns the due time if it is the first one of a burst timer. */
  public OptionalLong recordDelivery(Delivery delivery) {
    ViolationType mismatch = findMismatch(delivery);
    if (mismatch != null) {
      violations.addViolation(
          mismatch, "the preloaded timer at " + delivery + " differs from all that were sent");
      return OptionalLong.empty();
    }
    long id = MessageBody.getMessageId(delivery.body());
    long dueAtMs = plan.getDueAtMs(id);
    int index = plan.getBurstIndex(id);
    if (index == PreloadPlan.NOT_IN_BURST) {
      timerChecker.checkNotEarly(GROUP, delivery, dueAtMs);
      return OptionalLong.empty();
    }
    long location = ((delivery.queue() + 1L) << OFFSET_BITS) + delivery.offset();
    long firstLocation = locations.compareAndExchange(index, NOT_DELIVERED, location);
    if (firstLocation == NOT_DELIVERED) {
      // Sending ends before the warm-up, so the 5 s count from the due time.
      timerChecker.checkArrival(GROUP, delivery, dueAtMs, dueAtMs);
      return OptionalLong.of(dueAtMs);
    }
    if (firstLocation == location) {
      redeliveryCount.increment();
    } else {
      violations.addViolation(
          ViolationType.STORED_TWICE, describeTimer(index) + " is also at " + delivery);
    }
    return OptionalLong.empty();
  }

  /** Returns whether an acknowledged burst timer that is due by {@code dueByMs} is undelivered. */
  public boolean hasMissingDeliveries(long dueByMs) {
    return streamMissingIndexes().anyMatch(index -> getDueAtMs(index) <= dueByMs);
  }

  /** Ends the history, and reports the violations that only the whole of it shows. */
  public void finishHistory() {
    streamMissingIndexes()
        .filter(index -> !timerChecker.isPending(getDueAtMs(index)))
        .forEach(
            index ->
                violations.addViolation(
                    ViolationType.LOST, describeTimer(index) + " was never delivered"));
    IntStream.range(0, plan.burstCount())
        .filter(index -> outcomes.get(index) == REFUSED && locations.get(index) != NOT_DELIVERED)
        .forEach(
            index ->
                violations.addViolation(ViolationType.REFUSED_BUT_DELIVERED, describeTimer(index)));
    reportReusedOffsets();
  }

  private void reportReusedOffsets() {
    long[] sorted =
        IntStream.range(0, plan.burstCount()).mapToLong(locations::get).sorted().toArray();
    for (int index = 1; index < sorted.length; index++) {
      long location = sorted[index];
      if (location != NOT_DELIVERED && location == sorted[index - 1]) {
        violations.addViolation(
            ViolationType.OFFSET_REUSED,
            "two preloaded timers are at queue "
                + ((location >> OFFSET_BITS) - 1)
                + ", offset "
                + (int) location);
      }
    }
  }

  private @Nullable ViolationType findMismatch(Delivery delivery) {
    if (!MessageBody.isIntact(delivery.body())) {
      return ViolationType.CORRUPT;
    }
    long id = MessageBody.getMessageId(delivery.body());
    if (MessageBody.getRunId(delivery.body()) != runId || id < 0 || id >= plan.count()) {
      return ViolationType.UNKNOWN_MESSAGE;
    }
    return plan.getKey(id).equals(delivery.key()) ? null : ViolationType.CORRUPT;
  }

  private IntStream streamMissingIndexes() {
    return IntStream.range(0, plan.burstCount())
        .filter(
            index -> outcomes.get(index) == ACKNOWLEDGED && locations.get(index) == NOT_DELIVERED);
  }

  private long getDueAtMs(int burstIndex) {
    return plan.getDueAtMs(plan.getId(burstIndex));
  }

  private String describeTimer(int burstIndex) {
    return "preloaded "
        + plan.getKey(plan.getId(burstIndex))
        + " (due at "
        + getDueAtMs(burstIndex)
        + ")";
  }
}
