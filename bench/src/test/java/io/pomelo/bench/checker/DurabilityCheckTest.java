package io.pomelo.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DurabilityCheckTest {
  private final History history = new History();
  private final PromiseChecker checker = history.checker;

  @Test
  void rejectsLostMessage() {
    history.sendMessage();
    assertThat(checker.hasMissingDeliveries(0)).isTrue();
    history.assertViolations(ViolationType.LOST);
  }

  @Test
  void rejectsMessageThatOneGroupMisses() {
    history.deliverTo(0, history.sendMessage());
    assertThat(checker.hasBacklog(0, 1)).isFalse();
    assertThat(checker.hasBacklog(1, 1)).isTrue();
    history.assertViolations(ViolationType.LOST);
    assertThat(checker.getViolations().getExamples().getFirst())
        .contains("P1", "group payment", "key order-1", "offset 0");
  }

  @Test
  void acceptsUnknownOutcomeWhetherDeliveredOrNot() {
    history.deliverToAll(history.sendMessage(History.PRODUCER, SendOutcome.UNKNOWN));
    history.sendMessage(History.PRODUCER, SendOutcome.UNKNOWN);
    assertThat(checker.hasMissingDeliveries(0)).isFalse();
    history.assertLegal();
  }

  @Test
  void rejectsUnknownOutcomeThatReachesOnlyOneGroup() {
    history.deliverTo(1, history.sendMessage(History.PRODUCER, SendOutcome.UNKNOWN));
    history.assertViolations(ViolationType.LOST);
  }

  @Test
  void acceptsDeliveryBeforeAcknowledgement() {
    TrackedMessage message = history.startSend(History.PRODUCER);
    history.deliverToAll(message);
    history.completeSend(message, SendOutcome.ACKNOWLEDGED);
    history.assertLegal();
  }

  @Test
  void rejectsDeliveryAfterRefusal() {
    history.deliverToAll(history.sendMessage(History.PRODUCER, SendOutcome.REFUSED));
    history.assertViolations(ViolationType.REFUSED_BUT_DELIVERED);
  }

  @Test
  void rejectsRefusalAfterDelivery() {
    TrackedMessage message = history.startSend(History.PRODUCER);
    history.deliverToAll(message);
    history.completeSend(message, SendOutcome.REFUSED);
    history.assertViolations(ViolationType.REFUSED_BUT_DELIVERED);
  }

  @Test
  void rejectsRefusedMessageOlderThanTheRecentMessageRing() {
    TrackedMessage refused = history.sendMessage(History.PRODUCER, SendOutcome.REFUSED);
    for (int i = 0; i < 3 * History.RECENT_MESSAGE_COUNT; i++) {
      history.deliverToAll(history.sendMessage());
    }
    history.deliverToAll(refused);
    history.assertViolations(ViolationType.STORED_TWICE);
  }

  @Test
  void rejectsEveryFlippedByteAndTruncation() {
    TrackedMessage message = history.sendMessage();
    byte[] body = checker.createBody(message, 45);
    for (int index = 0; index < body.length; index++) {
      byte[] damaged = body.clone();
      damaged[index] ^= 1;
      checker.recordDelivery(0, new Delivery(History.TOPIC, "order-1", 0, 0, damaged));
      checker.recordDelivery(
          0, new Delivery(History.TOPIC, "order-1", 0, 0, Arrays.copyOf(body, index)));
    }
    assertThat(checker.getViolations().getCounts()).isEqualTo(Map.of(ViolationType.CORRUPT, 90L));
    assertThat(checker.getViolations().getExamples()).hasSize(5);
  }

  @ParameterizedTest
  @CsvSource({"orders,order-2", "payments,order-1"})
  void rejectsBodyUnderAnotherTopicOrKey(String topic, String key) {
    checker.recordDelivery(
        0, new Delivery(topic, key, 0, 0, checker.createBody(history.sendMessage(), 16)));
    history.assertViolations(ViolationType.CORRUPT, ViolationType.LOST);
  }

  @ParameterizedTest
  @CsvSource({"8,0", "7,1", "7,-1"})
  void rejectsBodyThatWasNotSent(int runId, long messageId) {
    history.deliverToAll(history.sendMessage());
    checker.recordDelivery(
        0,
        new Delivery(
            History.TOPIC,
            "order-1",
            0,
            0,
            MessageBody.createBody(runId, messageId, 16, BodyKind.RANDOM)));
    history.assertViolations(ViolationType.UNKNOWN_MESSAGE);
  }

  @Test
  void rejectsSecondCopyOfUnfinishedMessage() {
    TrackedMessage message = history.sendMessage();
    history.deliverAt(0, 0, message);
    history.deliverAt(0, 1, message);
    history.deliverAt(1, 0, message);
    history.assertViolations(ViolationType.STORED_TWICE);
  }

  @Test
  void rejectsSecondCopyOfFreedMessage() {
    TrackedMessage message = history.sendMessage();
    history.deliverToAll(message);
    assertThat(checker.getStateSize()).isZero();
    history.deliverAt(0, 1, message);
    history.assertViolations(ViolationType.STORED_TWICE);
  }

  @Test
  void rejectsTwoMessagesAtOneOffset() {
    history.deliverToAll(history.sendMessage());
    TrackedMessage second = history.sendMessage();
    history.deliverAt(0, 0, second);
    history.deliverAt(1, 0, second);
    history.assertViolations(ViolationType.OFFSET_REUSED);
  }
}
