package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.Outage;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.simulation.cluster.Machine;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A transaction of a topic with commit order that is open during a split within one broker group.
 */
class CommitOrderScenarioTest {
  private final SplitTopic split = new SplitTopic(1);
  private final Scenario scenario = split.scenario;

  @BeforeEach
  void selectCommitOrder() {
    scenario.awaitResult(
        split.admin.alterTopicAsync(
            NAME, TopicSettings.NONE.withTransactionOrder(TransactionOrder.COMMIT)));
  }

  @Test
  void messageTakesItsPositionAtTheCommitAfterTwoSplits() {
    split.startConsumer(ConsumerBuilder::ordered);
    split.sendBodies("1");
    Transaction transaction = split.prepareTransaction("4", "5");
    split.raiseQueueCount(2);
    split.sendBodies("2");
    split.raiseQueueCount(4);
    split.sendBodies("3");
    assertThat(split.collectBodies()).containsExactly("1", "2", "3");

    scenario.awaitResult(transaction.commitAsync());
    split.sendBodies("6");

    assertThat(split.collectBodies()).containsExactly("1", "2", "3", "4", "5", "6");
    split.applyReset(split.planReset(ResetTarget.toEarliest()));
    assertThat(split.collectBodies()).containsExactly("1", "2", "3", "4", "5", "6");
    scenario.checkPromises();
  }

  @Test
  void messageKeepsItsIdAcrossRestartsAndSplits() {
    split.createSubscription();
    Transaction transaction = split.prepareTransaction("2");
    String messageId = transaction.getSendResults().getFirst().getMessageId();
    split.raiseQueueCount(2);
    split.sendBodies("1");
    restartNodes();

    assertThat(readState(messageId)).isEqualTo(MessageState.HALF);

    scenario.awaitResult(transaction.commitAsync());
    split.raiseQueueCount(3);
    split.raiseQueueCount(4);
    restartNodes();

    assertThat(readState(messageId)).isEqualTo(MessageState.VISIBLE);
    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).containsExactly("1", "2");
    scenario.checkPromises();
  }

  @Test
  void replicasAgreeAfterTheExpiryAndTheRollbackOfSuchMessages() {
    scenario.awaitResult(
        split.admin.alterTopicAsync(NAME, TopicSettings.NONE.withRetention(Duration.ofSeconds(1))));
    split.startConsumer(ConsumerBuilder::ordered);
    Transaction committed = split.prepareTransaction("1");
    Transaction rolledBack = split.prepareTransaction("never");
    split.raiseQueueCount(2);
    scenario.awaitResult(committed.commitAsync());
    scenario.awaitResult(rolledBack.rollbackAsync());
    split.sendBodies("2");
    split.failingBodies.add("3");
    scenario.runForMs(5000);
    split.sendBodies("3");
    split.raiseQueueCount(3);
    scenario.replaceLeader();
    split.raiseQueueCount(4);
    split.failingBodies.clear();
    scenario.runForMs(10_000);
    split.raiseQueueCount(5);

    assertThat(split.collectBodies()).containsExactly("1", "2", "3");
    scenario.checkPromises();
  }

  private MessageState readState(String messageId) {
    return scenario.awaitResult(split.admin.getMessages().getMessageAsync(messageId)).state();
  }

  /** The workload first fills several checkpoint intervals. */
  private void restartNodes() {
    scenario.runForMs(30_000);
    try (Outage _ = scenario.beginMajorityOutage()) {
      scenario.cluster.getMachines().forEach(Machine::killProcess);
      scenario.awaitRecovery();
    }
  }
}
