package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.fault.UndoList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What waits for a transaction that is open when its queue is split or moved. */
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
  void nothingWaitsInATopicWithCommitOrder() {
    assertCommitOrder(/* isMove= */ false);
  }

  @Test
  void nothingWaitsAcrossAMoveInATopicWithCommitOrder() {
    assertCommitOrder(/* isMove= */ true);
  }

  private void assertCommitOrder(boolean isMove) {
    scenario.awaitResult(
        split.admin.alterTopicAsync(
            NAME, TopicSettings.NONE.withTransactionOrder(TransactionOrder.COMMIT)));
    split.startConsumer(ConsumerBuilder::ordered);
    Transaction transaction = split.prepareTransaction("3");
    if (isMove) {
      split.splitOrMove(isMove);
    } else {
      split.raiseQueueCount(2);
    }
    split.sendBodies("1", "2");

    assertThat(split.collectBodies()).as("before the commit").containsExactly("1", "2");
    scenario.awaitResult(transaction.commitAsync());
    split.sendBodies("4");
    assertThat(split.collectBodies()).containsExactly("1", "2", "3", "4");
  }

  @Test
  void sendAfterACommitFollowsItAcrossAMoveInATopicWithCommitOrder() {
    scenario.awaitResult(
        split.admin.alterTopicAsync(
            NAME, TopicSettings.NONE.withTransactionOrder(TransactionOrder.COMMIT)));
    split.startConsumer(ConsumerBuilder::ordered);
    Transaction transaction = split.prepareTransaction("1");
    split.splitOrMove(/* isMove= */ true);
    split.failingBodies.add("1");
    scenario.awaitResult(transaction.commitAsync());
    split.sendBodies("2");

    assertThat(split.collectBodies()).isEmpty();
    split.failingBodies.clear();
    assertThat(split.collectBodies()).containsExactly("1", "2");
  }

  @Test
  void handledMessagesBehindAWaitingOneDoNotExhaustTheQuota() {
    scenario.awaitResult(
        split.admin.alterTopicAsync(NAME, TopicSettings.NONE.withBacklogQuotaBytes(1 << 20)));
    sendBehindWaitingMessage(split, 4000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitingCountSurvivesASplitOrMove(boolean isMove) {
    split.prepareTransaction("created");
    split.sendBodies("paid");
    split.splitOrMove(isMove);
    assertThat(listWaitingCounts()).containsExactly(1);

    split.sendBodies("packed", "shipped");
    split.sendTimer("timer");
    split.topic.sendBodies("other", List.of("other"));

    assertThat(listWaitingCounts()).containsExactly(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchReportsTheWaitingMessagesAfterASplitOrMove(boolean isMove) {
    split.prepareTransaction("created");
    split.sendBodies("paid");
    split.splitOrMove(isMove);
    split.sendBodies("shipped");

    MessageSearch search =
        split.admin.getMessages().findMessages(MessageQuery.ALL.withKey("order"));

    assertThat(scenario.awaitResult(search.readPageAsync(10)))
        .map(message -> new String(message.body(), UTF_8) + " " + message.state())
        .containsExactly("created HALF", "paid WAITING", "shipped WAITING");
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
  void commitAfterASplitWaitsForTheRunningTimer() {
    Transaction transaction = split.prepareTransaction("1");
    split.raiseQueueCount(2);
    split.sendTimer("2");

    assertThat(split.runDuringCall(3000, transaction::commitAsync)).isCompleted();

    assertThat(split.handledBodies).as("order of returns").containsExactly("2", "1");
  }

  @Test
  void timerFromBeforeASplitWaitsForTheRunningCall() {
    split.topic.sendMessages(
        List.of(split.topic.buildMessage("timer").delay(Duration.ofSeconds(3)).build()));
    split.raiseQueueCount(2);
    split.sendBodies("2");

    assertThat(split.runDuringCall(5000, CompletableFuture::allOf)).isCompleted();

    assertThat(split.handledBodies).as("order of returns").containsExactly("2", "timer");
  }

  @Test
  void keyWaitsForTheTimerCallOfAnEarlierMembership() {
    split.topic.sendMessages(
        List.of(split.topic.buildMessage("timer").delay(Duration.ofSeconds(3)).build()));
    split.raiseQueueCount(2);
    ScriptedClient host = new ScriptedClient(scenario);
    List<String> events = new ArrayList<>();
    var _ =
        host.client
            .newConsumer(NAME)
            .topics(NAME)
            .startAsync(
                message -> {
                  events.add(message.getBodyAsString());
                  if (events.size() == 1) {
                    outlastLease(host);
                    var _ = split.topic.startSend("paid");
                    scenario.runForMs(3000);
                    events.add("return");
                  }
                });
    scenario.runForMs(20_000);

    assertThat(events).startsWith("timer", "return").contains("paid");
  }

  private void outlastLease(ScriptedClient host) {
    Runnable heal =
        new UndoList()
            .blockBothDirections(
                List.of(host.machine.getHost()),
                scenario.cluster.getMachines().stream().map(Machine::getHost).toList());
    scenario.runForMs(7000);
    heal.run();
    scenario.runForMs(2000);
  }

  @Test
  void timersFromBeforeASplitOverlapNoCallOfOneMember() {
    assertThat(listOverlappingKeys(1)).isEmpty();
  }

  @Test
  void timersFromBeforeASplitOverlapNoCallOfAnotherMember() {
    assertThat(listOverlappingKeys(2)).as("keys with overlapping calls").isEmpty();
  }

  /** In each of two children, a call runs while a timer of its key from before the split fires. */
  private static List<String> listOverlappingKeys(int memberCount) {
    SplitTopic target = new SplitTopic(1);
    List<String> keys = new ScriptedTopic(target.scenario, "halves", 2).listKeys();
    for (int index = 0; index < keys.size(); index++) {
      Duration delay = Duration.ofSeconds(7 + 10L * index);
      target.topic.sendMessages(
          List.of(target.topic.buildMessage("timer").key(keys.get(index)).delay(delay).build()));
    }
    target.raiseQueueCount(2);
    Set<String> runningKeys = new HashSet<>();
    List<String> overlappingKeys = new ArrayList<>();
    for (int member = 0; member < memberCount; member++) {
      var _ =
          target
              .newConsumer()
              .topics(NAME)
              .startAsync(
                  message -> {
                    if (!runningKeys.add(message.getKey())) {
                      overlappingKeys.add(message.getKey());
                    }
                    if (message.getBodyAsString().equals("slow")) {
                      target.scenario.runForMs(4000);
                    }
                    runningKeys.remove(message.getKey());
                    target.handledBodies.add(message.getBodyAsString());
                  });
    }
    target.scenario.runForMs(4000);
    for (String key : keys) {
      var _ =
          target.topic.sender.producer.sendAsync(
              target.topic.buildMessage("slow").key(key).build());
      target.scenario.runForMs(10_000);
    }
    assertThat(target.handledBodies).containsExactlyInAnyOrder("slow", "slow", "timer", "timer");
    return overlappingKeys;
  }

  @Test
  void handledMessagesBehindAWaitingOneDoNotExhaustTheAutomaticQuota() {
    BrokerOptions options = new BrokerOptions(64 << 20, 32 << 20);
    sendBehindWaitingMessage(
        new SplitTopic(new Scenario(1, options, Scenario.REPLICA_OPTIONS)), 40_000);
  }

  /** Sends 500 messages of another key, in rounds that the consumer finishes one by one. */
  private static void sendBehindWaitingMessage(SplitTopic target, int bodyBytes) {
    target.startConsumer(ConsumerBuilder::ordered);
    target.prepareTransaction("created");
    target.raiseQueueCount(2);
    target.sendBodies("paid");
    TopicMetadata layout = target.scenario.awaitResult(target.admin.describeTopicAsync(NAME));
    HashRange hashes =
        layout.listQueues().stream()
            .map(QueueMetadata::hashRange)
            .filter(range -> containsKey(range, "order"))
            .findFirst()
            .orElseThrow();
    String otherKey =
        ScriptedTopic.listBodies(0, 100).stream()
            .filter(key -> containsKey(hashes, key))
            .findFirst()
            .orElseThrow();

    for (int round = 1; round <= 10; round++) {
      target.topic.sendBodies(otherKey, Collections.nCopies(50, "x".repeat(bodyBytes)));
      assertThat(target.collectBodies()).hasSize(50 * round);
    }
  }

  private static boolean containsKey(HashRange range, String key) {
    return range.contains(KeyHash.getRoutingHash(KeyHash.hashKey(key.getBytes(UTF_8))));
  }

  private List<Integer> listWaitingCounts() {
    return scenario
        .awaitResult(split.admin.listTransactionsAsync(open -> open.topic().equals(NAME), 10))
        .stream()
        .map(OpenTransaction::waitingCount)
        .toList();
  }
}
