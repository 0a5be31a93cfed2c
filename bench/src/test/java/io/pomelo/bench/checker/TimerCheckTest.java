package io.pomelo.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimerCheckTest {
  private static final long DELAY_MS = 20_000;

  private final History history = new History();
  private final PromiseChecker checker = history.checker;

  @ParameterizedTest
  @CsvSource({"-1,EARLY", "0,", "5000,", "5001,LATE"})
  void checksArrivalTime(long latenessMs, ViolationType expected) {
    TrackedMessage timer = history.sendTimer(DELAY_MS);
    history.nowMs += DELAY_MS + latenessMs;
    history.deliverToAll(timer);
    assertThat(history.finishHistory()).isEqualTo(expected == null ? Set.of() : Set.of(expected));
  }

  @ParameterizedTest
  @CsvSource({
    "-9000,-1,LATE",
    "-9000,0,LATE",
    "1000,2000,LATE",
    "-9000,4999,LATE",
    "-9000,5000,",
    "5000,6000,",
    "5001,9000,LATE"
  })
  void allowsFiveSecondsAfterAnOutageThatBeginsByTheDeadline(
      long startMs, long endMs, ViolationType expected) {
    TrackedMessage timer = history.sendTimer(DELAY_MS);
    history.nowMs = timer.dueAtMs + startMs;
    try (Outage _ = checker.beginMajorityOutage()) {
      history.nowMs = timer.dueAtMs + endMs;
    }
    history.nowMs = timer.dueAtMs + 10_000;
    history.deliverToAll(timer);
    assertThat(history.finishHistory()).isEqualTo(expected == null ? Set.of() : Set.of(expected));
  }

  @ParameterizedTest
  @CsvSource({"15000,25000,", "15000,25001,LATE", "15001,25000,LATE"})
  void restartsTheFiveSecondsAfterEachConsecutiveOutage(
      long secondStartMs, long latenessMs, ViolationType expected) {
    TrackedMessage timer = history.sendTimer(DELAY_MS);
    long dueAtMs = timer.dueAtMs;
    checker.declareOutage(new OutageInterval(null, dueAtMs + secondStartMs, dueAtMs + 20_000));
    checker.declareOutage(new OutageInterval(null, dueAtMs, dueAtMs + 10_000));
    history.nowMs = dueAtMs + latenessMs;
    history.deliverToAll(timer);
    assertThat(history.finishHistory()).isEqualTo(expected == null ? Set.of() : Set.of(expected));
  }

  @Test
  void namesTheDelayAfterTheReturnOfTheMajority() {
    TrackedMessage timer = history.sendTimer(DELAY_MS);
    try (Outage _ = checker.beginMajorityOutage()) {
      history.nowMs = timer.dueAtMs + 30_000;
    }
    history.nowMs += 7_000;
    history.deliverTo(0, timer);
    assertThat(checker.getViolations().getExamples())
        .singleElement()
        .asString()
        .contains("37000 ms late, 7000 ms after the majority's return");
  }

  @Test
  void withdrawsOnlyTheViolationsThatALaterDeclarationExcuses() {
    TrackedMessage first = history.sendTimer(DELAY_MS);
    TrackedMessage second = history.sendTimer(DELAY_MS + 500);
    TrackedMessage third = history.sendTimer(DELAY_MS + 700);
    long receivedAtMs = first.dueAtMs + 5_600;
    history.nowMs = receivedAtMs;
    history.deliverTo(0, first, second);
    history.nowMs = first.dueAtMs + 9_000;
    history.deliverTo(0, third);
    assertThat(checker.getViolations().getTotalCount()).isEqualTo(3);

    checker.declareOutage(new OutageInterval(null, first.dueAtMs - 1_000, third.dueAtMs - 1));

    assertThat(checker.getViolations().getCounts()).isEqualTo(Map.of(ViolationType.LATE, 1L));
    assertThat(checker.getViolations().getExamples())
        .singleElement()
        .asString()
        .contains("8,300 ms late");
    assertThat(checker.listLateTimers())
        .containsExactly(
            new LateTimers(
                "stock", true, 2, first.dueAtMs, second.dueAtMs, receivedAtMs, receivedAtMs, 5_600),
            new LateTimers(
                "stock",
                false,
                1,
                third.dueAtMs,
                third.dueAtMs,
                history.nowMs,
                history.nowMs,
                8_300));

    checker.declareOutage(new OutageInterval(null, third.dueAtMs, history.nowMs - 5_001));
    assertThat(checker.getViolations().getTotalCount()).isEqualTo(1);

    checker.declareOutage(new OutageInterval(null, third.dueAtMs, history.nowMs - 5_000));

    assertThat(checker.getViolations().getCounts()).isEmpty();
    assertThat(checker.getViolations().getExamples()).isEmpty();
  }

  @Test
  void excusesOnlyTheOfflineGroup() {
    TrackedMessage timer = history.sendTimer(DELAY_MS);
    try (Outage _ = checker.beginConsumerOutage(0)) {
      history.nowMs += 2 * DELAY_MS;
      history.deliverToAll(timer);
    }
    assertThat(checker.getViolations().getExamples())
        .singleElement()
        .asString()
        .contains("LATE", "payment");
  }

  @Test
  void outageExcusesNeitherEarlyNorLostTimers() {
    try (Outage _ = checker.beginMajorityOutage()) {
      history.deliverToAll(history.sendTimer(DELAY_MS));
      history.sendTimer(DELAY_MS);
      history.nowMs += 2 * DELAY_MS;
    }
    history.assertViolations(ViolationType.EARLY, ViolationType.LOST);
  }

  @Test
  void countsTimerThatCanStillArriveAsPending() {
    TrackedMessage timer = history.sendTimer(DELAY_MS);
    assertThat(checker.hasMissingDeliveries(timer.dueAtMs - 1)).isFalse();
    assertThat(checker.hasMissingDeliveries(timer.dueAtMs)).isTrue();
    assertThat(checker.countPendingTimers()).isEqualTo(1);
    history.assertLegal();
  }

  @Test
  void acceptsDueTimeOrderAndEventsThatPassTimers() {
    TrackedMessage later = history.sendTimer(DELAY_MS);
    TrackedMessage earlier = history.sendTimer(DELAY_MS - 1);
    history.deliverToAll(history.sendMessage());
    history.nowMs += DELAY_MS;
    history.deliverToAll(earlier, later);
    history.assertLegal();
  }

  @Test
  void rejectsTimersOutOfDueTimeOrder() {
    TrackedMessage later = history.sendTimer(DELAY_MS);
    TrackedMessage earlier = history.sendTimer(DELAY_MS - 1);
    history.nowMs += DELAY_MS;
    history.deliverToAll(later, earlier);
    history.assertViolations(ViolationType.REORDERED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void ordersTimersAcrossASplit(int laterQueue) {
    history.checker.expectSplits();
    TrackedMessage earlier = history.sendTimer(DELAY_MS - 1);
    TrackedMessage later = history.sendTimer(DELAY_MS);
    history.nowMs += DELAY_MS;
    history.queue = laterQueue;
    history.deliverToAll(later);
    history.queue = 0;
    history.deliverToAll(earlier);
    history.assertViolations(ViolationType.REORDERED);
  }

  @ParameterizedTest
  @CsvSource({"false,", "true,SKIPPED"})
  void checksTheReplayOfTimersAcrossASplit(boolean hasGap, ViolationType expected) {
    history.checker.expectSplits();
    TrackedMessage first = history.sendTimer(DELAY_MS - 3);
    TrackedMessage second = history.sendTimer(DELAY_MS - 2);
    TrackedMessage third = history.sendTimer(DELAY_MS - 1);
    history.nowMs += DELAY_MS;
    history.deliverToAll(first, second, first);
    history.queue = 1;
    if (!hasGap) {
      history.deliverToAll(second);
    }
    history.deliverToAll(third);
    assertThat(history.finishHistory()).isEqualTo(expected == null ? Set.of() : Set.of(expected));
  }

  @Test
  void rejectsAnEventThatOvertakesOneOfTheParentQueue() {
    history.checker.expectSplits();
    TrackedMessage first = history.sendMessage();
    TrackedMessage second = history.sendMessage();
    history.queue = 1;
    history.deliverToAll(second);
    history.queue = 0;
    history.deliverToAll(first);
    history.assertViolations(ViolationType.REORDERED);
  }

  @ParameterizedTest
  @CsvSource({"true,5000,", "true,5001,LATE", "false,5000,", "false,5001,LATE"})
  void countsLatenessFromACommitAfterTheDueTime(
      boolean reported, long latenessMs, ViolationType expected) {
    TrackedTransaction transaction = new TrackedTransaction();
    TrackedMessage created = history.prepareMessage(transaction, TrackedMessage.NOT_DELAYED);
    TrackedMessage overdue = history.prepareMessage(transaction, history.nowMs + 1_000);
    TrackedMessage other = history.sendTimer(DELAY_MS);
    history.nowMs += DELAY_MS;
    history.deliverToAll(other);
    checker.recordDecision(transaction, true);
    if (reported) {
      checker.recordCommitAcknowledgement(transaction);
    } else {
      history.deliverToAll(created);
    }
    history.nowMs += latenessMs;
    history.deliverToAll(created, overdue);
    assertThat(history.finishHistory()).isEqualTo(expected == null ? Set.of() : Set.of(expected));
  }

  @ParameterizedTest
  @CsvSource({
    "CANCELLED,false,",
    "CANCELLED,true,CANCELLED_BUT_DELIVERED",
    "NOT_CANCELLED,true,",
    "NOT_CANCELLED,false,LOST",
    "UNKNOWN,true,",
    "UNKNOWN,false,"
  })
  void checksCancellation(ReportedCancellation outcome, boolean delivered, ViolationType expected) {
    TrackedMessage timer = history.sendTimer(DELAY_MS);
    checker.recordCancelOutcome(timer, outcome);
    history.nowMs += DELAY_MS;
    if (delivered) {
      history.deliverToAll(timer);
    }
    history.nowMs += DELAY_MS;
    assertThat(history.finishHistory()).isEqualTo(expected == null ? Set.of() : Set.of(expected));
  }

  @Test
  void rejectsCancellationOfDeliveredTimer() {
    TrackedMessage timer = history.sendTimer(DELAY_MS);
    history.nowMs += DELAY_MS;
    history.deliverToAll(timer);
    checker.recordCancelOutcome(timer, ReportedCancellation.CANCELLED);
    history.assertViolations(ViolationType.CANCELLED_BUT_DELIVERED);
  }
}
