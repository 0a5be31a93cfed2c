package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.growth.OldSplits;
import io.pomelo.simulation.stock.RemotingPorts;
import io.pomelo.simulation.stock.StockConsumer;
import io.pomelo.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Upgrades a group whose topic has a sealed queue, while a Remoting consumer keeps pulling. */
class MergeScenarioTest {
  private static final String TOPIC = "sealed";
  private static final int BATCH_SIZE = 40;

  private final Scenario scenario = Scenario.startAtFormatVersion(FormatVersion.V3);
  private final SimulatedClient process = scenario.workload.startProcess("application");
  private final Producer producer = process.getClient().newProducer();
  private final List<Integer> handledNumbers = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private int sentCount;

  @ParameterizedTest
  @EnumSource(names = {"PUSH", "LITE_PULL"})
  void consumerThatHasCaughtUpReceivesNothingOfTheMergedHistory(ConsumerKind kind) {
    scenario.workload.stopSending();
    scenario.cluster.addObserver(new RemotingPorts(scenario.cluster));
    AdminClient admin = process.getClient().newAdminClient();
    scenario.awaitResult(admin.createTopicAsync(TOPIC, 1, TopicSettings.NONE));
    sendMessages();
    sealQueue();
    sendMessages();
    upgradeNode(0);
    upgradeNode(1);
    new StockConsumer(
            process.getRuntime(),
            new StockConsumer.Target("stock", TOPIC, scenario.cluster.getMachines().subList(0, 1)),
            kind,
            "client",
            handledNumbers::add,
            trace::add)
        .raiseQueueCount(3);
    scenario.runUntil("the consumer has caught up", () -> handledNumbers.size() >= sentCount);
    // It reports its offsets meanwhile.
    scenario.runForMs(2000);
    handledNumbers.clear();

    upgradeNode(2);
    scenario.runUntil("the queues are merged", () -> haveSealedRangeCount(0));
    sendMessages();

    scenario.runUntil("the last message is handled", () -> handledNumbers.contains(sentCount - 1));
    assertThat(handledNumbers)
        .as("%s", trace)
        .isEqualTo(IntStream.range(sentCount - BATCH_SIZE, sentCount).boxed().toList());
  }

  @Test
  void timerOfASealedQueueWaitsForTheRunningCallOfItsKey() {
    ScriptedTopic topic = new ScriptedTopic(scenario, TOPIC, 1);
    topic.sendMessages(List.of(topic.buildMessage("timer").delay(Duration.ofSeconds(5)).build()));
    sealQueue();
    topic.sendBodies(List.of("paid"));
    List<String> returnedBodies = new ArrayList<>();

    var _ =
        topic
            .sender
            .client
            .newConsumer("stock")
            .topics(TOPIC)
            .startAsync(
                message -> {
                  if (message.getBodyAsString().equals("paid")) {
                    scenario.runForMs(8000);
                  }
                  returnedBodies.add(message.getBodyAsString());
                });
    scenario.runForMs(15_000);

    assertThat(returnedBodies).as("order of returns").containsExactly("paid", "timer");
  }

  @Test
  @ExpectedFailure(bug = "upgrade-conversion-reorders-timers", message = "order of the timers")
  void mergeKeepsTheDueTimeOrderOfAKeysTimers() {
    scenario.workload.stopSending();
    ScriptedTopic topic = new ScriptedTopic(scenario, TOPIC, 1);
    topic.sendMessages(List.of(topic.buildMessage("later").delay(Duration.ofSeconds(8)).build()));
    sealQueue();
    topic.sendMessages(List.of(topic.buildMessage("earlier").delay(Duration.ofSeconds(1)).build()));
    scenario.runForMs(10_000);

    IntStream.range(0, 3).forEach(this::upgradeNode);
    scenario.runUntil("the queues are merged", () -> haveSealedRangeCount(0));

    assertThat(topic.startConsumer().awaitBodies(2))
        .as("order of the timers")
        .containsExactly("earlier", "later");
  }

  private void sealQueue() {
    assertThat(OldSplits.trySealQueues(scenario.cluster, new UUID(1, 1), TOPIC, 2)).isTrue();
    scenario.runUntil("the queue is sealed", () -> haveSealedRangeCount(1));
  }

  private boolean haveSealedRangeCount(int rangeCount) {
    return scenario.cluster.allBrokersMatch(
        broker -> {
          TopicMetadata topic = broker.getMetadata().findTopic(TOPIC);
          return topic != null && topic.sealedRanges().size() == rangeCount;
        });
  }

  private void upgradeNode(int nodeId) {
    Machine machine = scenario.cluster.getMachines().get(nodeId);
    machine.setMaxFormatVersion(FormatVersion.CURRENT);
    machine.killProcess();
    scenario.awaitRecovery();
  }

  private void sendMessages() {
    for (int count = 0; count < BATCH_SIZE; count++) {
      Message message =
          Message.builder(TOPIC).key("order").body(StockConsumer.formatBody(sentCount++)).build();
      scenario.awaitResult(producer.sendAsync(message));
    }
  }
}
