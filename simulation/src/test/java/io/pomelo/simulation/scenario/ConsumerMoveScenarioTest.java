package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Running consumers of a queue that is split or moved. */
class ConsumerMoveScenarioTest {
  private static final List<String> KEYS = ScriptedTopic.listBodies(0, 8);
  private static final long MAX_PAUSE_MS = 1000;

  /** What the members of one subscription, or one reader, have handled. */
  private final class History {
    final Map<String, List<Integer>> numbersByKey = new TreeMap<>();
    long maxDelayMs;

    void handleMessage(ReceivedMessage message) {
      numbersByKey
          .computeIfAbsent(message.getKey(), _ -> new ArrayList<>())
          .add(Integer.parseInt(message.getBodyAsString()));
      maxDelayMs =
          Math.max(
              maxDelayMs,
              scenario.kernel.getWallTimeMs()
                  - Long.parseLong(message.getProperties().get("sent")));
    }

    void assertEachMessageOnceFrom(int firstNumber) {
      assertThat(numbersByKey.keySet()).containsExactlyElementsOf(KEYS);
      assertThat(numbersByKey.values())
          .containsOnly(IntStream.range(firstNumber, roundCount).boxed().toList());
    }
  }

  private final SplitTopic split = new SplitTopic(2);
  private final Scenario scenario = split.scenario;
  private int roundCount;

  @Test
  void noKeyPausesOrRepeatsWhileItsQueueIsSplitAndMoved() {
    List<History> histories =
        List.of(
            startMembers(2, client -> client.newConsumer("by-key")),
            startMembers(2, client -> client.newConsumer("by-queue").orderedByQueue()),
            startMembers(1, PomeloClient::newReader));

    sendRounds(10);
    var _ = split.admin.getGrowth().raiseQueueCountAsync(NAME, 5);
    sendRounds(60);
    var _ = split.admin.getGrowth().setGroupStatusAsync(split.sourceGroupId, GroupStatus.DRAINING);
    sendUntilMoved();
    scenario.runForMs(2000);

    for (History history : histories) {
      history.assertEachMessageOnceFrom(0);
      assertThat(history.maxDelayMs).as("longest delay").isLessThan(MAX_PAUSE_MS);
    }
    split.shutDownSource();
    scenario.checkPromises();
  }

  @Test
  void pausedMemberDelaysNoOtherSubscription() {
    History running = startMembers(1, client -> client.newConsumer("running"));
    History paused = startMembers(1, client -> client.newConsumer("paused"));
    ScriptedClient host = new ScriptedClient(scenario);
    scenario.awaitResult(
        host.client.newConsumer("paused").topics(NAME).startAsync(paused::handleMessage));
    ScriptedClient onlyHost = new ScriptedClient(scenario);
    scenario.awaitResult(onlyHost.client.newConsumer("alone").topics(NAME).startAsync(_ -> {}));
    sendRounds(10);

    var _ = host.machine.pauseProcess();
    var _ = onlyHost.machine.pauseProcess();
    split.startMove();
    sendUntilMoved();
    scenario.runForMs(7000);

    running.assertEachMessageOnceFrom(0);
    assertThat(running.maxDelayMs).as("longest delay").isLessThan(MAX_PAUSE_MS);
    assertThat(paused.numbersByKey.values())
        .allSatisfy(
            numbers -> assertThat(numbers.stream().distinct()).hasSize(roundCount).isSorted());
  }

  @Test
  void consumersFollowAMoveThatTheControllerCannotPublish() {
    List<History> histories =
        List.of(
            startMembers(2, client -> client.newConsumer(NAME)),
            startMembers(1, PomeloClient::newReader));
    List<Machine> controllers = scenario.cluster.getControllerGroup().getMachines();
    // One controller node of each broker group, so that both groups keep a majority.
    Deque<Machine> victims =
        new ArrayDeque<>(List.of(controllers.getFirst(), controllers.getLast()));
    var _ = scenario.beginMajorityOutage();
    scenario.observeBrokers(
        (_, broker) -> {
          while (!victims.isEmpty() && hasMoved(broker.getMetadata())) {
            Machine victim = victims.remove();
            scenario.kernel.scheduleEvent(0, () -> Scenario.stopNode(victim));
          }
        });

    split.startMove();
    scenario.runUntil("the source has handed the queue over", victims::isEmpty);
    sendRounds(20);
    scenario.runForMs(8000);

    histories.forEach(history -> history.assertEachMessageOnceFrom(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startAtTheLatestDuringAChangeLeavesNoGap(boolean isMove) {
    sendRounds(5);
    var _ =
        isMove
            ? split.admin.getGrowth().setGroupStatusAsync(split.sourceGroupId, GroupStatus.DRAINING)
            : split.admin.getGrowth().raiseQueueCountAsync(NAME, 4);
    Map<History, Integer> firstRequiredNumbers = new LinkedHashMap<>();
    for (int index = 0; index < 24; index++) {
      History history = new History();
      PomeloClient client = new ScriptedClient(scenario).client;
      var _ =
          (index % 2 == 0 ? client.newConsumer("group-" + index) : client.newReader())
              .topics(NAME)
              .startAtLatest()
              .startAsync(history::handleMessage)
              .thenRun(() -> firstRequiredNumbers.put(history, roundCount));
      sendRounds(1);
    }
    sendRounds(100);
    scenario.runForMs(3000);

    assertThat(firstRequiredNumbers).hasSize(24);
    firstRequiredNumbers.forEach(
        (history, required) ->
            assertThat(history.numbersByKey.values())
                .hasSameSizeAs(KEYS)
                .allSatisfy(
                    numbers ->
                        assertThat(numbers)
                            .isEqualTo(
                                IntStream.range(Math.min(required, numbers.getFirst()), roundCount)
                                    .boxed()
                                    .toList())));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void hungCallBlocksOnlyItsKey(boolean isMove, boolean isReader) {
    List<String> bodiesDuringCall = new ArrayList<>();

    runDuringCall(
        isReader ? split.topic.sender.client.newReader() : split.newConsumer(),
        () -> {
          if (!isReader) {
            split.startConsumer(ConsumerBuilder::ordered);
          }
          split.splitOrMove(isMove);
          // The leases of a move then depend on the membership in its target.
          scenario.runForMs(6000);
          split.sendBodies("later");
          split.topic.sendBodies("other", List.of("other"));
          bodiesDuringCall.addAll(split.collectBodies());
        });

    assertThat(bodiesDuringCall).containsExactly("other");
    assertThat(split.handledBodies).containsExactly("other", "hung", "later");
  }

  @Test
  void closingMemberKeepsTheKeyOfItsCallDuringAMove() {
    List<String> bodiesDuringCall = new ArrayList<>();
    ScriptedClient host = new ScriptedClient(scenario);

    runDuringCall(
        host.client.newConsumer(NAME).closeTimeout(Duration.ofMinutes(1)),
        () -> {
          split.startConsumer(ConsumerBuilder::ordered);
          split.startMove();
          var _ = host.client.closeAsync();
          scenario.runForMs(8000);
          split.sendBodies("later");
          split.topic.sendBodies("other", List.of("other"));
          bodiesDuringCall.addAll(split.collectBodies());
        });

    assertThat(bodiesDuringCall).containsExactly("other");
    assertThat(split.handledBodies).containsExactly("other", "hung", "later");
    split.awaitQueueInOtherGroup();
  }

  @Test
  void operatorEndsAHungCallAfterAMove() {
    List<String> bodiesDuringCall = new ArrayList<>();

    runDuringCall(
        split.newConsumer(),
        () -> {
          split.splitOrMove(/* isMove= */ true);
          split.sendBodies("later");
          scenario.runForMs(8000);
          split.addDeadLetter(findBlockingMessageId());
          bodiesDuringCall.addAll(split.collectBodies());
        });

    assertThat(bodiesDuringCall).containsExactly("later");
  }

  private String findBlockingMessageId() {
    return scenario
        .awaitResult(split.admin.getConsumerGroups().describeGroupAsync(NAME))
        .blockedKeys()
        .getFirst()
        .messageId();
  }

  /** Runs {@code action} inside a handler call for the topic's default key. */
  private void runDuringCall(ConsumerBuilder builder, Runnable action) {
    FutureTask<Boolean> task = new FutureTask<>(action, true);
    scenario.awaitResult(
        builder
            .topics(NAME)
            .startAsync(
                message -> {
                  if (message.getBodyAsString().equals("hung")) {
                    task.run();
                  }
                  split.handledBodies.add(message.getBodyAsString());
                }));
    var _ = split.topic.startSend("hung");
    scenario.runUntil("the call has returned", task::isDone);
    scenario.runForMs(3000);
    assertThat(task).succeedsWithin(Duration.ZERO);
  }

  private History startMembers(int count, Function<PomeloClient, ConsumerBuilder> builder) {
    History history = new History();
    for (int member = 0; member < count; member++) {
      scenario.awaitResult(
          builder
              .apply(new ScriptedClient(scenario).client)
              .topics(NAME)
              .startAsync(history::handleMessage));
    }
    return history;
  }

  private void sendUntilMoved() {
    while (!scenario.cluster.allBrokersMatch(broker -> hasMoved(broker.getMetadata()))) {
      assertThat(roundCount).as("rounds until the queues have moved").isLessThan(1000);
      sendRounds(5);
    }
    sendRounds(30);
  }

  private boolean hasMoved(ClusterMetadata metadata) {
    return !metadata.getTopic(NAME).listGroupIds().contains(split.sourceGroupId);
  }

  /** Sends one message of each key every 40 ms. */
  private void sendRounds(int count) {
    for (int round = 0; round < count; round++) {
      for (String key : KEYS) {
        var _ =
            split.topic.sender.producer.sendAsync(
                split
                    .topic
                    .buildMessage(Integer.toString(roundCount))
                    .key(key)
                    .property("sent", Long.toString(scenario.kernel.getWallTimeMs()))
                    .build());
      }
      roundCount++;
      scenario.runForMs(40);
    }
  }
}
