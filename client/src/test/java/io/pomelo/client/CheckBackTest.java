package io.pomelo.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.transaction.TransactionDescription;
import io.pomelo.protocol.transaction.TransactionList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckBackTest {
  private static final int CONCURRENCY = 8;
  private static final int CREDIT_LIMIT = 2 * CONCURRENCY;

  private final FakeCluster cluster = new FakeCluster();
  private final FakeGroup group = cluster.groups.get(0);
  private final List<OpenTransaction> checks = new ArrayList<>();
  private final TransactionProducer producer =
      cluster.client.newTransactionProducer(
          "checkout", this::answerByKey, ProducerOptions.DEFAULT.withCheckConcurrency(CONCURRENCY));

  @BeforeEach
  void awaitCredits() {
    cluster.runtime.advanceMs(200);
    assertThat(group.checkCredits).isEqualTo(CREDIT_LIMIT);
  }

  @Test
  void grantsCreditsToEveryGroupWithoutSending() {
    assertThat(cluster.groups.get(1).checkCredits).isEqualTo(CREDIT_LIMIT);
  }

  @Test
  void slowAndThrowingChecksDoNotStopOthers() {
    List<TransactionDescription> transactions =
        prepareTransactions(
            List.of("COMMITTED", "exception", "error", "UNKNOWN", "COMMITTED", "ROLLED_BACK"));
    List<Runnable> handlers = pushChecks(transactions);
    assertThat(checks).as("checks run by the event loop").isEmpty();

    runHandlers(handlers.subList(1, handlers.size()));

    assertThat(group.decisions)
        .isEqualTo(
            Map.of(transactions.get(4).position(), true, transactions.get(5).position(), false));
    assertThat(group.checkCredits).isEqualTo(CREDIT_LIMIT - 1);
    assertThat(checks.get(0).transactionId())
        .isEqualTo("1f2e3d4c-0-" + transactions.get(1).position());
    assertThat(pushChecks(transactions.subList(0, 4)))
        .as("repeated checks, without the running one")
        .hasSize(3);
  }

  @Test
  void limitsConcurrencyAndReturnsCredits() {
    List<Runnable> handlers =
        pushChecks(prepareTransactions(Collections.nCopies(CREDIT_LIMIT, "COMMITTED")));
    cluster.runtime.advanceMs(1100);
    assertThat(handlers).hasSize(CONCURRENCY);
    assertThat(group.checkCredits).isZero();

    runHandlers(handlers);
    runHandlers(cluster.runtime.takeBlockingTasks());

    assertThat(group.decisions).hasSize(CREDIT_LIMIT);
    assertThat(group.checkCredits).isEqualTo(CREDIT_LIMIT);
  }

  @Test
  void groupGetsCreditsBeyondItsShareWhileSlotsAreFree() {
    FakeCluster threeGroups = new FakeCluster();
    threeGroups.controllerMetadata =
        ClusterMetadata.createInitial(
            FakeCluster.CLUSTER_ID,
            IntStream.rangeClosed(0, FakeCluster.CLUSTER_SIZE)
                .mapToObj(id -> new NodeMetadata(id, id / 3, "broker-" + id + ":7400", ""))
                .toList(),
            List.of(3, 4, 5));
    threeGroups.runtime.addNode("broker-6:7400", null).kill();
    threeGroups.brokerMetadata = threeGroups.controllerMetadata;
    threeGroups.client.newTransactionProducer("checkout", this::answerByKey);
    threeGroups.runtime.advanceMs(200);
    FakeGroup slowGroup = threeGroups.groups.get(0);
    assertThat(slowGroup.checkCredits).isBetween(1, ProducerOptions.DEFAULT.checkConcurrency() - 1);

    threeGroups
        .nodes
        .get(slowGroup.leaderId)
        .pushFrame(
            FrameType.CHECK_TRANSACTIONS,
            new TransactionList(
                IntStream.range(0, slowGroup.checkCredits)
                    .mapToObj(
                        i -> new TransactionDescription(i, "checkout", "orders", "", 1, 0, 1, 0))
                    .toList()));
    threeGroups.runtime.advanceMs(1100);

    assertThat(slowGroup.checkCredits).isPositive();
  }

  @Test
  void checkForWhichNoThreadCanBeCreatedIsRepeated() {
    List<TransactionDescription> transactions = prepareTransactions(List.of("COMMITTED"));
    cluster.runtime.setThreadLimitReached(true);
    assertThatCode(() -> pushChecks(transactions)).doesNotThrowAnyException();

    cluster.runtime.setThreadLimitReached(false);
    runHandlers(pushChecks(transactions));

    assertThat(group.decisions).hasSize(1);
    assertThat(group.checkCredits).isEqualTo(CREDIT_LIMIT);
  }

  @Test
  void ignoresChecksOfOtherProducerGroups() {
    assertThat(
            pushChecks(
                List.of(new TransactionDescription(1, "other", "orders", "COMMITTED", 1, 0, 1, 0))))
        .isEmpty();
  }

  @Test
  void grantsCreditsToSuccessorOfPausedLeader() {
    cluster.nodes.get(1).pause();
    group.electLeader(2);
    cluster.runtime.advanceMs(1500);

    assertThat(group.checkCredits).isEqualTo(CREDIT_LIMIT);
  }

  @Test
  void closedProducerAndProducerWithoutConcurrencyHaveNoCredits() {
    cluster.awaitResult(producer.closeAsync());
    cluster.client.newTransactionProducer(
        "checkout", this::answerByKey, ProducerOptions.DEFAULT.withCheckConcurrency(0));
    cluster.runtime.advanceMs(3000);

    assertThat(group.checkCredits).isZero();
  }

  private TransactionState answerByKey(OpenTransaction check) throws IOException {
    checks.add(check);
    return switch (check.key()) {
      case "exception" -> throw new IOException("the database is down");
      case "error" -> throw new StackOverflowError();
      default -> TransactionState.valueOf(check.key());
    };
  }

  private List<TransactionDescription> prepareTransactions(List<String> answers) {
    List<TransactionDescription> transactions = new ArrayList<>();
    for (String answer : answers) {
      cluster.awaitResult(
          producer.prepareAsync(FakeCluster.createMessage(FakeCluster.findKey(0, 0), "created")));
      long position = group.records.get(group.records.size() - 1).position();
      transactions.add(
          new TransactionDescription(position, "checkout", "orders", answer, 1, 0, 1, 0));
    }
    return transactions;
  }

  /** Pushes checks from the leader of group 0, and returns the handler calls that they start. */
  private List<Runnable> pushChecks(List<TransactionDescription> transactions) {
    cluster
        .nodes
        .get(group.leaderId)
        .pushFrame(FrameType.CHECK_TRANSACTIONS, new TransactionList(transactions));
    cluster.runtime.runTasks();
    return cluster.runtime.takeBlockingTasks();
  }

  private void runHandlers(List<Runnable> handlers) {
    handlers.forEach(Runnable::run);
    cluster.runtime.runTasks();
  }
}
