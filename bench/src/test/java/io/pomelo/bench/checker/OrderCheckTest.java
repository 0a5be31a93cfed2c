package io.pomelo.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderCheckTest {
  private final History history = new History();

  @ParameterizedTest
  @CsvSource({
    "0123,", "01230123,", "012123,", "0011223,", "01210123,", "012323,",
    "1023,REORDERED", "0132,REORDERED", "013,SKIPPED", "012,LOST", "01213,SKIPPED", "012023,SKIPPED"
  })
  void checksDeliveriesOfFourSequentialSends(String deliveredIndexes, ViolationType expected) {
    List<TrackedMessage> messages =
        IntStream.range(0, 4).mapToObj(_ -> history.sendMessage()).toList();
    deliveredIndexes.chars().forEach(digit -> history.deliverToAll(messages.get(digit - '0')));
    assertThat(history.finishHistory()).isEqualTo(expected == null ? Set.of() : Set.of(expected));
  }

  @Test
  void reportsEachMessageToTheListenerOncePerGroup() {
    TrackedMessage message = history.sendMessage();
    history.deliverToAll(message, message);
    assertThat(history.firstDeliveryCount).isEqualTo(2);
    assertThat(history.checker.getRedeliveryCount()).isEqualTo(2);
  }

  @Test
  void rejectsReorderingInTheSlowerGroupOnly() {
    TrackedMessage first = history.sendMessage();
    TrackedMessage second = history.sendMessage();
    history.deliverTo(0, first, second);
    history.deliverTo(1, second, first);
    history.assertViolations(ViolationType.REORDERED);
  }

  @Test
  void rejectsSkipInTheSlowerGroupOnly() {
    TrackedMessage first = history.sendMessage();
    TrackedMessage second = history.sendMessage();
    history.deliverTo(0, first, second);
    history.deliverTo(1, second);
    history.assertViolations(ViolationType.SKIPPED);
  }

  @Test
  void rejectsReorderingOfPipelinedSends() {
    deliverConcurrentSendsInReverse(History.PIPELINED_PRODUCER, History.PIPELINED_PRODUCER);
    history.assertViolations(ViolationType.REORDERED);
  }

  @Test
  void acceptsEitherOrderOfConcurrentProducers() {
    deliverConcurrentSendsInReverse(History.PRODUCER, History.OTHER_PRODUCER);
    deliverConcurrentSendsInReverse(History.PIPELINED_PRODUCER, new Sender(9, true));
    history.assertLegal();
  }

  @Test
  void acceptsEitherOrderOfConcurrentCallersOfOneProducer() {
    deliverConcurrentSendsInReverse(History.PRODUCER, History.PRODUCER);
    history.assertLegal();
  }

  @Test
  void rejectsOvertakingOfMessageThatAnotherProducerSawAcknowledged() {
    TrackedMessage first = history.sendMessage(History.OTHER_PRODUCER, SendOutcome.ACKNOWLEDGED);
    history.deliverToAll(history.sendMessage(), first);
    history.assertViolations(ViolationType.REORDERED);
  }

  @Test
  void rejectsUnknownOutcomeDeliveredAfterItsProducersNextSend() {
    TrackedMessage unknown = history.sendMessage(History.PRODUCER, SendOutcome.UNKNOWN);
    history.deliverToAll(history.sendMessage(), unknown);
    history.assertViolations(ViolationType.REORDERED);
  }

  @Test
  void acceptsUnknownOutcomeDeliveredAfterAnotherProducersSend() {
    TrackedMessage unknown = history.sendMessage(History.OTHER_PRODUCER, SendOutcome.UNKNOWN);
    history.deliverToAll(history.sendMessage(), unknown);
    history.assertLegal();
  }

  @Test
  void acceptsOmissionOfPipelinedSendThatIsRefusedLater() {
    TrackedMessage first = history.startSend(History.PIPELINED_PRODUCER);
    history.deliverToAll(history.sendMessage(History.PIPELINED_PRODUCER, SendOutcome.ACKNOWLEDGED));
    history.completeSend(first, SendOutcome.REFUSED);
    history.assertLegal();
  }

  @Test
  void acceptsAnyOrderAcrossKeys() {
    TrackedMessage first = history.sendMessage();
    history.key = history.checker.createKey(History.TOPIC, "order-2");
    history.deliverToAll(history.sendMessage(), first);
    history.assertLegal();
  }

  private void deliverConcurrentSendsInReverse(Sender firstSender, Sender secondSender) {
    TrackedMessage first = history.startSend(firstSender);
    TrackedMessage second = history.startSend(secondSender);
    history.completeSend(first, SendOutcome.ACKNOWLEDGED);
    history.completeSend(second, SendOutcome.ACKNOWLEDGED);
    history.deliverToAll(second, first);
  }
}
