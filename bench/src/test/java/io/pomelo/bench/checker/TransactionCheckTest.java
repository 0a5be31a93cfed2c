package io.pomelo.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransactionCheckTest {
  private final History history = new History();
  private final PromiseChecker checker = history.checker;
  private final TrackedTransaction transaction = new TrackedTransaction();
  private final TrackedMessage halfMessage =
      history.prepareMessage(transaction, TrackedMessage.NOT_DELAYED);

  @Test
  void rejectsDeliveryBeforeTheCommitStarts() {
    history.deliverToAll(halfMessage);
    checker.recordDecision(transaction, true);
    history.assertViolations(ViolationType.UNCOMMITTED_DELIVERED);
  }

  @Test
  void acceptsDeliveryWhileTheLedgerCommitIsReturning() {
    checker.recordCommitStart(transaction);
    history.deliverToAll(halfMessage);
    checker.recordDecision(transaction, true);
    history.assertLegal();
  }

  @Test
  void rejectsDeliveryDuringALedgerCommitThatFails() {
    checker.recordCommitStart(transaction);
    history.deliverToAll(halfMessage);
    checker.recordDecision(transaction, false);
    history.assertViolations(ViolationType.ROLLED_BACK_DELIVERED);
  }

  @Test
  void rejectsDeliveryAfterRollback() {
    checker.recordDecision(transaction, false);
    history.deliverToAll(halfMessage);
    history.assertViolations(ViolationType.ROLLED_BACK_DELIVERED);
  }

  @Test
  void rejectsCommittedMessageThatOneGroupMisses() {
    checker.recordDecision(transaction, true);
    history.deliverTo(0, halfMessage);
    history.assertViolations(ViolationType.COMMITTED_NOT_DELIVERED);
  }

  @Test
  void rejectsEventThatOvertakesAnOpenHalfMessage() {
    history.deliverToAll(history.sendMessage(History.OTHER_PRODUCER, SendOutcome.ACKNOWLEDGED));
    checker.recordDecision(transaction, true);
    history.deliverToAll(halfMessage);
    history.assertViolations(ViolationType.REORDERED);
  }

  @Test
  void acceptsEventBehindRolledBackMessageAndFreesBoth() {
    TrackedMessage event = history.sendMessage();
    checker.recordDecision(transaction, false);
    history.deliverToAll(event);
    history.assertLegal();
    assertThat(checker.getStateSize()).isZero();
  }

  @Test
  void rejectsConflictWithTheLedgersDecision() {
    checker.recordDecision(transaction, false);
    checker.recordDecisionConflict(transaction);
    history.assertViolations(ViolationType.DECISION_CONFLICT);
  }
}
