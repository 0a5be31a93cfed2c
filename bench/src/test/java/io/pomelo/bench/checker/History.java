package io.pomelo.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Feeds a checker with two consumer groups, on one topic, under a manual clock. */
final class History {
  static final String TOPIC = "orders";
  static final int RUN_ID = 7;
  static final int RECENT_MESSAGE_COUNT = 1024;
  static final Sender PRODUCER = new Sender(0, false);
  static final Sender OTHER_PRODUCER = new Sender(1, false);
  static final Sender PIPELINED_PRODUCER = new Sender(2, true);

  long nowMs = 1_000_000;
  final PromiseChecker checker =
      new PromiseChecker(
          RUN_ID,
          List.of("stock", "payment"),
          () -> Instant.ofEpochMilli(nowMs),
          RECENT_MESSAGE_COUNT);
  KeyHistory key = checker.createKey(TOPIC, "order-1");
  int firstDeliveryCount;
  int queue;
  private final Map<Long, Long> offsetsById = new HashMap<>();

  TrackedMessage startSend(Sender sender, long dueAtMs, TrackedTransaction transaction) {
    return checker.registerSend(key, sender, dueAtMs, transaction, _ -> firstDeliveryCount++);
  }

  TrackedMessage startSend(Sender sender) {
    return startSend(sender, TrackedMessage.NOT_DELAYED, null);
  }

  TrackedMessage sendMessage(Sender sender, SendOutcome outcome) {
    return completeSend(startSend(sender), outcome);
  }

  TrackedMessage sendMessage() {
    return sendMessage(PRODUCER, SendOutcome.ACKNOWLEDGED);
  }

  TrackedMessage sendTimer(long delayMs) {
    return completeSend(startSend(PRODUCER, nowMs + delayMs, null), SendOutcome.ACKNOWLEDGED);
  }

  TrackedMessage prepareMessage(TrackedTransaction transaction, long dueAtMs) {
    return completeSend(startSend(PRODUCER, dueAtMs, transaction), SendOutcome.ACKNOWLEDGED);
  }

  TrackedMessage completeSend(TrackedMessage message, SendOutcome outcome) {
    checker.recordSendOutcome(message, outcome);
    return message;
  }

  /** Delivers each message at the offset of its first delivery. */
  void deliverTo(int groupIndex, TrackedMessage... messages) {
    for (TrackedMessage message : messages) {
      offsetsById.putIfAbsent(message.id, (long) offsetsById.size());
      deliverAt(groupIndex, offsetsById.get(message.id), message);
    }
  }

  void deliverToAll(TrackedMessage... messages) {
    deliverTo(0, messages);
    deliverTo(1, messages);
  }

  void deliverAt(int groupIndex, long offset, TrackedMessage message) {
    checker.recordDelivery(
        groupIndex,
        new Delivery(TOPIC, message.key.getKey(), queue, offset, checker.createBody(message, 37)));
  }

  Set<ViolationType> finishHistory() {
    checker.reportMissingMessages();
    return checker.getViolations().getCounts().keySet();
  }

  void assertViolations(ViolationType... expected) {
    assertThat(finishHistory())
        .as("%s", checker.getViolations().getExamples())
        .containsExactlyInAnyOrder(expected);
  }

  void assertLegal() {
    assertViolations();
  }
}
