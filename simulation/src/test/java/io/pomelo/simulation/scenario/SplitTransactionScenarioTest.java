package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.metadata.TransactionOrder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What waits for a transaction that is open when its queue is sealed. */
class SplitTransactionScenarioTest {
  private final SplitTopic split = new SplitTopic(2);
  private final Scenario scenario = split.scenario;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void timerPassesAMessageThatWaitsForAnEarlierGeneration(
      boolean isTransactional, boolean isReader) {
    split.startHandler(
        (isReader ? split.topic.sender.client.newReader() : split.newConsumer()).topics(NAME));
    Transaction transaction = split.prepareTransaction("created");
    split.raiseQueueCount(2);
    if (isTransactional) {
      scenario.awaitResult(split.prepareTransaction("paid").commitAsync());
    } else {
      split.sendBodies("paid");
    }
    split.raiseQueueCount(4);
    split.sendBodies("shipped");
    split.sendTimer("timer");

    assertThat(split.collectBodies()).containsExactly("timer");
    scenario.awaitResult(transaction.commitAsync());
    assertThat(split.collectBodies()).containsExactly("timer", "created", "paid", "shipped");
  }

  @Test
  void timerWaitsForAFailingTimerOfTheMiddleGeneration() {
    split.failingBodies.add("first timer");
    split.startConsumer(ConsumerBuilder::ordered);
    split.prepareTransaction("created");
    split.raiseQueueCount(2);
    split.sendBodies("paid");
    split.sendTimer("first timer");
    split.raiseQueueCount(4);
    split.sendTimer("second timer");

    assertThat(split.collectBodies()).isEmpty();
    split.failingBodies.clear();
    assertThat(split.collectBodies()).containsExactly("first timer", "second timer");
  }

  @Test
  @ExpectedFailure(bug = "growth-commit-order-waits-after-split", message = "before the commit")
  void nothingWaitsInATopicWithCommitOrder() {
    scenario.awaitResult(
        split.admin.alterTopicAsync(
            NAME, TopicSettings.NONE.withTransactionOrder(TransactionOrder.COMMIT)));
    split.startConsumer(ConsumerBuilder::ordered);
    Transaction transaction = split.prepareTransaction("3");
    split.raiseQueueCount(2);
    split.sendBodies("1", "2");

    assertThat(split.collectBodies()).as("before the commit").containsExactly("1", "2");
    scenario.awaitResult(transaction.commitAsync());
    split.sendBodies("4");
    assertThat(split.collectBodies()).containsExactly("1", "2", "3", "4");
  }

  @Test
  void handledMessagesBehindAWaitingOneDoNotExhaustTheQuota() {
    scenario.awaitResult(
        split.admin.alterTopicAsync(NAME, TopicSettings.NONE.withBacklogQuotaBytes(1 << 20)));
    split.startConsumer(ConsumerBuilder::ordered);
    split.prepareTransaction("created");
    split.sealQueue(true);
    split.sendBodies("paid");

    for (int round = 1; round <= 5; round++) {
      split.topic.sendBodies("other", Collections.nCopies(100, "x".repeat(4000)));
      assertThat(split.collectBodies()).hasSize(100 * round);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingCountIncludesTheSuccessors(boolean isMove) {
    split.prepareTransaction("created");
    split.sendBodies("paid");
    split.sealQueue(isMove);
    assertThat(listWaitingCounts()).containsExactly(1);

    split.sendBodies("packed", "shipped");
    split.sendTimer("timer");
    split.topic.sendBodies("other", List.of("other"));

    assertThat(listWaitingCounts()).containsExactly(3);
  }

  @Test
  void waitingCountOmitsOwnAndRolledBackMessages() {
    split.prepareTransaction("created", "paid");
    scenario.awaitResult(split.prepareTransaction("cancelled").rollbackAsync());
    assertThat(listWaitingCounts()).containsExactly(0);

    split.sendBodies("packed");
    split.prepareTransaction("shipped");
    assertThat(listWaitingCounts()).containsExactly(2, 0);
  }

  @Test
  @ExpectedFailure(bug = "growth-timer-overlaps-key-across-seal", message = "order of returns")
  void lateCommitWaitsForTheRunningTimerInTheSuccessor() {
    Transaction transaction = split.prepareTransaction("1");
    split.raiseQueueCount(2);
    split.sendTimer("2");

    assertThat(split.runDuringCall(3000, transaction::commitAsync)).isCompleted();

    assertThat(split.handledBodies).as("order of returns").containsExactly("2", "1");
  }

  @Test
  @ExpectedFailure(bug = "growth-timer-overlaps-key-across-seal", message = "order of returns")
  void timerOfASealedQueueWaitsForTheRunningCallInTheSuccessor() {
    split.topic.sendMessages(
        List.of(split.topic.buildMessage("timer").delay(Duration.ofSeconds(3)).build()));
    split.raiseQueueCount(2);
    split.sendBodies("2");

    assertThat(split.runDuringCall(5000, CompletableFuture::allOf)).isCompleted();

    assertThat(split.handledBodies).as("order of returns").containsExactly("2", "timer");
  }

  private List<Integer> listWaitingCounts() {
    return scenario
        .awaitResult(split.admin.listTransactionsAsync(open -> open.topic().equals(NAME), 10))
        .stream()
        .map(OpenTransaction::waitingCount)
        .toList();
  }
}
