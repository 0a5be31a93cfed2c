package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.pomelo.client.Consumer;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.inspection.BlockingMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first call for "a-hung" lasts as long as a test's {@link #runDuringHungCall} body. */
class HungHandlerTest {
  private static final int PREFETCH_BYTES = 16 << 10;

  private final ConsumerFixture fixture = new ConsumerFixture();
  private final ScriptedBrokerGroup brokers = fixture.brokers;
  private final List<Runnable> hungCallBodies = new ArrayList<>();
  private final Consumer consumer = startConsumer();

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void revokedQueueKeepsOnlyTheKeyOfTheCallUntilItReturns(int revocationDelayMs) {
    runDuringHungCall(
        () -> {
          fixture.advanceMs(revocationDelayMs);
          brokers.revokeQueue(0);
          fixture.advanceMs(600);
          assertThat(brokers.isGranted(0)).isFalse();
          assertThat(brokers.getLeasedKeys(0).keyHashes()).hasSize(1);

          brokers.assignQueue(0);
          fixture.appendMessages("b1", "a2", "b2");
          fixture.advanceMs(1500);
          assertThat(fixture.listHandledBodies()).containsExactly("a1", "b1", "b2");
        });

    assertThat(fixture.listHandledBodies()).containsExactly("a1", "b1", "b2", "a-hung", "a2");
    assertThat(brokers.getLeasedKeys(0)).isEqualTo(LeasedKeys.NONE);
    assertThat(brokers.getProgress(0)).isEqualTo(new QueueProgress(5, List.of()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void revokedQueueServesOtherKeysWithoutKeyLeases(int revocationDelayMs) {
    CompletableFuture<Void> closing = consumer.closeAsync();
    fixture.advanceMs(1000);
    assertThat(closing).isCompleted();
    brokers.disableKeyLeases();
    startConsumer();

    runDuringHungCall(
        () -> {
          fixture.advanceMs(revocationDelayMs);
          brokers.revokeQueue(0);
          fixture.advanceMs(600);
          fixture.appendMessages("b1", "a2", "b2");
          fixture.advanceMs(1500);
          assertThat(fixture.listHandledBodies()).containsExactly("a1", "b1", "b2");
          assertThat(brokers.isGranted(0)).isTrue();
        });

    assertThat(fixture.listHandledBodies()).containsExactly("a1", "b1", "b2", "a-hung");
    assertThat(brokers.isGranted(0)).isFalse();
    assertThat(brokers.getProgress(0))
        .isEqualTo(new QueueProgress(3, List.of(new OffsetRange(4, 5))));
  }

  @Test
  void operatorEndsACallUnderAKeyLease() {
    runDuringHungCall(
        () -> {
          brokers.revokeQueue(0);
          fixture.advanceMs(7000);
          assertThat(brokers.listBlockingMessages())
              .map(BlockingMessage::offset)
              .containsExactly(1L);

          brokers.skipBlockingMessage("a");
          fixture.advanceMs(2000);
          assertThat(brokers.getLeasedKeys(0)).isEqualTo(LeasedKeys.NONE);
        });
  }

  @Test
  void revokedQueueServesOtherKeysAfterSlowCallsHaveReturned() {
    runDuringHungCall(
        () -> {
          brokers.revokeQueue(0);
          fixture.advanceMs(1000);
          runOverlappingCalls(4, 8000);

          assertOtherKeyIsServedOrReleased();
        });
  }

  @Test
  void closeByAHandlerDoesNotIdleTheQueueOfAHungCall() {
    runDuringHungCall(
        () -> {
          consumer.close();

          assertOtherKeyIsServedOrReleased();
        });
  }

  @Test
  void newAssignmentWaitsOnlyWithTheKeyOfTheCall() {
    runDuringHungCall(
        () -> {
          fixture.advanceMs(2000);
          brokers.endMembership();
          fixture.advanceMs(1000);
          fixture.appendMessages("a2", "b1");
          fixture.advanceMs(4000);
          assertThat(fixture.listHandledBodies()).containsExactly("a1", "b1");
          assertThat(brokers.listBlockingMessages())
              .map(BlockingMessage::offset)
              .containsExactly(1L);
        });

    assertThat(fixture.listHandledBodies()).containsExactly("a1", "b1", "a-hung", "a-hung", "a2");
  }

  @Test
  void backlogOfTheKeyDoesNotExhaustThePrefetchBudget() {
    List<String> backlog =
        IntStream.range(0, 100).mapToObj(i -> "a" + i + " ".repeat(1000)).toList();
    runDuringHungCall(
        () -> {
          backlog.forEach(fixture::appendMessages);
          fixture.appendMessages("b1");
          fixture.advanceMs(2000);
          assertThat(fixture.listHandledBodies()).containsExactly("a1", "b1");
        });

    assertThat(fixture.listHandledBodies().subList(3, 103)).isEqualTo(backlog);
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(103);
  }

  @Test
  void callIsReportedAsBlockingUntilItReturns() {
    runDuringHungCall(
        () -> {
          fixture.advanceMs(7000);
          assertThat(brokers.getProgress(0).watermark()).isEqualTo(1);
          assertThat(brokers.listBlockingMessages())
              .singleElement()
              .satisfies(
                  message -> {
                    assertThat(message.key()).isEqualTo("a");
                    assertThat(message.offset()).isEqualTo(1);
                    assertThat(message.failure().error()).contains("has not returned after");
                  });
        });

    assertThat(brokers.listBlockingMessages()).isEmpty();
  }

  @Test
  void keyContinuesAfterAnOperatorDeadLettersTheMessage() {
    runDuringHungCall(
        () -> {
          fixture.appendMessages("a2");
          fixture.advanceMs(7000);
          brokers.skipBlockingMessage("a");
          fixture.advanceMs(3000);
          assertThat(fixture.listHandledBodies()).containsExactly("a1", "a2");
          assertThat(brokers.getProgress(0).watermark()).isEqualTo(3);
        });

    assertThat(fixture.listHandledBodies()).containsExactly("a1", "a2", "a-hung");
  }

  @Test
  void keyContinuesAfterAResetPastTheMessage() {
    runDuringHungCall(
        () -> {
          fixture.appendMessages("a2");
          fixture.advanceMs(7000);
          brokers.resetQueue(0, 2);
          fixture.advanceMs(2000);
          assertThat(fixture.listHandledBodies()).containsExactly("a1", "a2");
          assertThat(brokers.getProgress(0).watermark()).isEqualTo(3);
        });
  }

  @Test
  void closeLeavesTheGroupAfterItsTimeoutAndCommitsOnlyReturnedCalls() {
    runDuringHungCall(
        () -> {
          CompletableFuture<Void> termination = consumer.closeAsync();
          fixture.advanceMs(9000);
          assertThat(brokers.hasMember()).isTrue();
          fixture.advanceMs(1200);
          assertThat(brokers.hasMember()).isFalse();
          assertThatThrownBy(() -> termination.getNow(null)).hasMessageContaining("closeTimeout");
        });

    assertThat(brokers.getProgress(0)).isEqualTo(new QueueProgress(1, List.of()));
  }

  @Test
  void closeWaitsOneSecondForACallThatHasAlreadyOutlastedItsTimeout() {
    runDuringHungCall(
        () -> {
          fixture.advanceMs(15_000);
          CompletableFuture<Void> termination = consumer.closeAsync();
          fixture.advanceMs(900);
          assertThat(brokers.hasMember()).isTrue();
          fixture.advanceMs(300);
          assertThat(brokers.hasMember()).isFalse();
          assertThatThrownBy(() -> termination.getNow(null)).hasMessageContaining("closeTimeout");
        });

    assertThat(brokers.getProgress(0)).isEqualTo(new QueueProgress(1, List.of()));
  }

  @Test
  void closeStartsNoCallThatWouldOutlastItsTimeoutLikeARecentOne() {
    runDuringHungCall(() -> fixture.advanceMs(6000));

    runDuringHungCall(
        () -> {
          CompletableFuture.supplyAsync(
                  () -> consumer.closeAsync().isDone(), task -> new Thread(task).start())
              .join();
          fixture.advanceMs(5000);
          hungCallBodies.add(() -> fixture.advanceMs(6000));
          brokers.appendMessage(0, "b", "", "a-hung");
          fixture.advanceMs(1000);
        });

    assertThat(consumer.getTermination()).isCompleted();
  }

  @Test
  void handlerMayCloseItsClient() {
    assertTimeoutPreemptively(
        Duration.ofMinutes(1), () -> runDuringHungCall(fixture.client::close));

    assertThat(consumer.getTermination()).isCompleted();
    assertThat(brokers.hasMember()).isFalse();
    assertThat(brokers.getProgress(0).watermark()).isEqualTo(2);
  }

  private Consumer startConsumer() {
    return fixture.startConsumer(
        fixture.newBuilder().prefetchBytes(PREFETCH_BYTES),
        message -> {
          if (message.getBodyAsString().equals("a-hung") && !hungCallBodies.isEmpty()) {
            hungCallBodies.remove(0).run();
          }
        });
  }

  private void runOverlappingCalls(int callCount, int durationMs) {
    if (callCount == 0) {
      fixture.advanceMs(durationMs);
    } else {
      hungCallBodies.add(() -> runOverlappingCalls(callCount - 1, durationMs));
      brokers.appendMessage(0, "slow-" + callCount, "", "a-hung");
      fixture.advanceMs(200);
    }
  }

  private void assertOtherKeyIsServedOrReleased() {
    fixture.appendMessages("b1");
    fixture.advanceMs(5000);
    if (brokers.isGranted(0)) {
      assertThat(fixture.listHandledBodies()).as("handled within 5 s").contains("b1");
    }
  }

  /** The call shares its task with an earlier one. The pool would swallow an assertion error. */
  private void runDuringHungCall(Runnable body) {
    FutureTask<Boolean> task = new FutureTask<>(body, true);
    hungCallBodies.add(task);
    fixture.appendMessages("a1", "a-hung");
    fixture.advanceMs(2000);
    assertThat(task).succeedsWithin(Duration.ZERO);
  }
}
