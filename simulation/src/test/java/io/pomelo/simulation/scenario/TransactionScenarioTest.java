package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.AdminClient;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionConflictException;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.simulation.kernel.Kernel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionScenarioTest {
  private final Scenario scenario = new Scenario();
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
  private final RecordingConsumer consumer = topic.startConsumer();
  private final ScriptedClient operator = new ScriptedClient(scenario);
  private final AdminClient admin = operator.client.newAdminClient();

  /**
   * Two clients commit one transaction at once, and one does again after a leader change. Expected:
   * all calls succeed; one copy is delivered.
   */
  @Test
  void f17ConcurrentAndRepeatedCommitsStoreOneCopy() {
    Transaction transaction =
        prepareTransaction(
            topic.sender.newTransactionProducer(_ -> TransactionState.UNKNOWN), "created");

    // Neither commit is applied until both are in the log.
    Runnable releaseDisk = scenario.awaitLeader().getDisk().stallTasks();
    CompletableFuture<Void> commits =
        CompletableFuture.allOf(
            transaction.commitAsync(), admin.commitTransactionAsync(transaction.getId()));
    scenario.runForMs(200);
    releaseDisk.run();
    scenario.awaitResult(commits);
    scenario.replaceLeader();
    scenario.awaitResult(admin.commitTransactionAsync(transaction.getId()));

    assertThat(consumer.awaitBodies(1)).containsExactly("created");
    scenario.checkPromises();
  }

  /**
   * A check rolls a transaction back, and the producer then commits it. Expected: the commit gets a
   * conflict, also from a new leader. {@code ShopTest} and {@code LedgerTest} show how a ledger
   * prevents the race.
   */
  @Test
  void f18CommitAfterACheckHasRolledBackGetsAConflict() {
    CompletableFuture<String> checkedId = new CompletableFuture<>();
    Transaction transaction =
        prepareTransaction(
            topic.sender.newTransactionProducer(
                check -> {
                  checkedId.complete(check.transactionId());
                  return TransactionState.ROLLED_BACK;
                }),
            "rolled back");
    topic.sendBodies(List.of("successor"));
    assertThat(scenario.awaitResult(checkedId)).isEqualTo(transaction.getId());
    scenario.runForMs(100);

    assertThatThrownBy(() -> scenario.awaitResult(transaction.commitAsync()))
        .hasCauseInstanceOf(TransactionConflictException.class);
    scenario.replaceLeader();
    assertThatThrownBy(() -> scenario.awaitResult(transaction.commitAsync()))
        .hasCauseInstanceOf(TransactionConflictException.class);

    assertThat(consumer.awaitBodies(1)).containsExactly("successor");
    scenario.checkPromises();
  }

  /**
   * A producer crashes with 3% of 6,000 transactions open. Of four successors, one answers slowly
   * and one always throws; one transaction's check throws on all. Expected: the rest resolve,
   * checks back off, and sends stay within their limit.
   */
  @Test
  void f19SlowAndFailingChecksAfterAFleetRestartDelayNothingElse() {
    List<String> bodies = listBodies(0, 6000);
    String failingId = abandonTransactions(bodies).getFirst().getId();
    SteadySender sender = new SteadySender(scenario);
    Map<String, Integer> checkCounts = new HashMap<>();
    List<ScriptedClient> fleet =
        IntStream.range(0, 4).mapToObj(_ -> new ScriptedClient(scenario)).toList();
    fleet.getLast().machine.getHost().delayPackets(400 * Kernel.MILLISECOND);

    for (ScriptedClient member : fleet) {
      member.newTransactionProducer(
          check -> {
            checkCounts.merge(check.transactionId(), 1, Integer::sum);
            if (member.equals(fleet.getFirst()) || check.transactionId().equals(failingId)) {
              throw new IllegalStateException("injected check failure");
            }
            return TransactionState.COMMITTED;
          });
    }
    scenario.runForMs(50_000);

    assertThat(consumer.awaitBodies(bodies.size() - 1))
        .hasSize(bodies.size() - 1)
        .doesNotHaveDuplicates()
        .doesNotContain(bodies.getFirst());
    // The delays between checks are 1, 2, 4, 8 and then 15 s.
    assertThat(checkCounts.get(failingId)).isBetween(6, 11);
    assertThat(sender.stopAndVerify()).isLessThanOrEqualTo(SteadySender.LATENCY_TARGET_MS);
    scenario.awaitResult(admin.rollbackTransactionAsync(failingId));
    scenario.checkPromises();
  }

  /**
   * A commit or rollback arrives after the producer has prepared its next transaction. Expected:
   * the next transaction stays open, and takes its own decision.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void f20DelayedDecisionAffectsOnlyItsOwnTransaction(boolean commitsFirst) {
    TransactionProducer producer =
        topic.sender.newTransactionProducer(_ -> TransactionState.UNKNOWN);
    Transaction first = prepareTransaction(producer, "first");
    Transaction second = prepareTransaction(producer, "second");

    scenario.awaitResult(commitsFirst ? first.commitAsync() : first.rollbackAsync());

    assertThat(scenario.awaitResult(admin.listTransactionsAsync()))
        .extracting(OpenTransaction::transactionId)
        .contains(second.getId())
        .doesNotContain(first.getId());
    scenario.awaitResult(commitsFirst ? second.rollbackAsync() : second.commitAsync());
    assertThat(consumer.awaitBodies(1)).containsExactly(commitsFirst ? "first" : "second");
    scenario.checkPromises();
  }

  private Transaction prepareTransaction(TransactionProducer producer, String body) {
    return scenario.awaitResult(producer.prepareAsync(topic.buildMessage(body).build()));
  }

  /**
   * Prepares one transaction for each body, commits 97% and crashes the producer; returns the rest.
   */
  private List<Transaction> abandonTransactions(List<String> bodies) {
    TransactionProducer producer =
        topic.sender.newTransactionProducer(_ -> TransactionState.UNKNOWN);
    List<CompletableFuture<Transaction>> prepares =
        bodies.stream()
            .map(body -> producer.prepareAsync(topic.buildMessage(body).key(body).build()))
            .toList();
    scenario.awaitResult(prepares.getLast());
    List<Transaction> abandoned = new ArrayList<>();
    List<CompletableFuture<Void>> commits = new ArrayList<>();
    for (int index = 0; index < prepares.size(); index++) {
      Transaction transaction = prepares.get(index).resultNow();
      if (index % 100 < 3) {
        abandoned.add(transaction);
      } else {
        commits.add(transaction.commitAsync());
      }
    }
    scenario.awaitResult(CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new)));
    topic.sender.machine.crashProcess();
    return abandoned;
  }
}
