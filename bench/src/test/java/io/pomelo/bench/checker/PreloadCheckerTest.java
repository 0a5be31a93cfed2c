package io.pomelo.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.PreloadPlan.DueRange;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PreloadCheckerTest {
  private static final long BURST_MS = 2_000_000;
  private static final long FAR_ID = 1;

  /** The burst has the ids 0, 20, 40, 60 and 80. */
  private static final PreloadPlan PLAN = createPlan(100, 5);

  private final History history = new History();
  private final PreloadChecker checker = history.checker.createPreloadChecker(PLAN);

  @BeforeEach
  void advanceToEndOfBurst() {
    history.nowMs = BURST_MS + 1_000;
  }

  @ParameterizedTest
  @CsvSource({"100,5", "1000,7", "9,9", "10,0", "600000,30000"})
  void spacesTheBurstEvenlyAmongTheIds(long count, int burstCount) {
    PreloadPlan plan = createPlan(count, burstCount);
    long[] ids = LongStream.range(0, count).filter(plan::isInBurst).toArray();
    assertThat(ids).hasSize(burstCount);
    for (int index = 0; index < burstCount; index++) {
      assertThat(plan.getBurstIndex(ids[index])).isEqualTo(index);
      assertThat(plan.getId(index))
          .isEqualTo(ids[index])
          .isBetween(index * count / burstCount, index * count / burstCount + 1);
      assertThat(plan.getDueAtMs(ids[index])).isBetween(BURST_MS, BURST_MS + 999);
    }
  }

  @Test
  void acceptsRedeliveriesUnknownOutcomesAndUndeliveredFarTimers() {
    checker.recordSendOutcome(FAR_ID, SendOutcome.ACKNOWLEDGED);
    checker.recordSendOutcome(20, SendOutcome.ACKNOWLEDGED);
    checker.recordSendOutcome(40, SendOutcome.UNKNOWN);
    assertThat(checker.hasMissingDeliveries(Long.MAX_VALUE)).isTrue();
    assertThat(deliverTimer(20, 0)).hasValue(PLAN.getDueAtMs(20));
    assertThat(deliverTimer(20, 0)).isEmpty();
    assertThat(checker.hasMissingDeliveries(Long.MAX_VALUE)).isFalse();
    assertThat(history.checker.getRedeliveryCount()).isOne();
    assertViolations();
  }

  @ParameterizedTest
  @ValueSource(longs = {20, FAR_ID})
  void detectsDeliveryOneMillisecondEarly(long id) {
    history.nowMs = PLAN.getDueAtMs(id) - 1;
    deliverTimer(id, 0);
    assertViolations(ViolationType.EARLY);
  }

  @Test
  void toleratesExactlyTheMeasuredClockLead() {
    history.checker.setClockToleranceMs(30);
    history.nowMs = PLAN.getDueAtMs(20) - 30;
    deliverTimer(20, 0);
    history.assertLegal();
    history.nowMs = PLAN.getDueAtMs(40) - 31;
    deliverTimer(40, 1);
    assertViolations(ViolationType.EARLY);
  }

  @Test
  void detectsLateAndLostTimers() {
    checker.recordSendOutcome(80, SendOutcome.ACKNOWLEDGED);
    history.nowMs = PLAN.getDueAtMs(20) + 5_001;
    deliverTimer(20, 0);
    assertViolations(ViolationType.LATE, ViolationType.LOST);
  }

  @Test
  void detectsTimerAtTwoOffsets() {
    deliverTimer(20, 0);
    deliverTimer(20, 1);
    assertViolations(ViolationType.STORED_TWICE);
  }

  @Test
  void detectsTwoTimersAtOneOffset() {
    deliverTimer(20, 0);
    deliverTimer(40, 0);
    assertViolations(ViolationType.OFFSET_REUSED);
  }

  @Test
  void detectsDeliveryOfRefusedTimer() {
    checker.recordSendOutcome(20, SendOutcome.REFUSED);
    deliverTimer(20, 0);
    assertViolations(ViolationType.REFUSED_BUT_DELIVERED);
  }

  @Test
  void detectsWrongKeyAndUnsentId() {
    checker.recordDelivery(
        new Delivery(
            "timers", PLAN.getKey(40), 0, 0, checker.createBody(20, 128, BodyKind.RANDOM)));
    deliverTimer(100, 1);
    assertViolations(ViolationType.CORRUPT, ViolationType.UNKNOWN_MESSAGE);
  }

  private OptionalLong deliverTimer(long id, long offset) {
    return checker.recordDelivery(
        new Delivery(
            "timers", PLAN.getKey(id), 0, offset, checker.createBody(id, 128, BodyKind.RANDOM)));
  }

  private void assertViolations(ViolationType... expected) {
    history.nowMs += 60_000;
    checker.finishHistory();
    history.assertViolations(expected);
  }

  private static PreloadPlan createPlan(long count, int burstCount) {
    return new PreloadPlan(
        count, burstCount, new DueRange(2 * BURST_MS, 60_000), new DueRange(BURST_MS, 1_000));
  }
}
