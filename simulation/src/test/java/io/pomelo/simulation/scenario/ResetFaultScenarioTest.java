package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resets and redeliveries that a split, a move or an outage interrupts. */
class ResetFaultScenarioTest {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void resetFollowsAQueueThatIsSplitOrMovedDuringIt(boolean isMove, boolean knowsLeaders) {
    SplitTopic split = new SplitTopic(isMove ? 2 : 1);
    split.startConsumer(ConsumerBuilder::ordered);
    split.sendBodies("1");
    ResetPlan plan = split.planReset(ResetTarget.toEarliest());

    splitOrMoveDuringOperation(
        split,
        isMove,
        knowsLeaders,
        FrameType.DESCRIBE_QUEUES,
        admin -> admin.getConsumerGroups().applyResetAsync(plan));
    split.sendBodies("3");

    assertThat(split.collectBodies()).containsExactly("1", "2");
    split.failingBodies.clear();
    assertThat(split.collectBodies()).containsExactly("1", "2", "1", "2", "3");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void redeliveryFollowsAQueueThatIsSplitOrMovedDuringIt(boolean isMove, boolean knowsLeaders) {
    SplitTopic split = new SplitTopic(isMove ? 2 : 1);
    split.createSubscription();
    String deadLetterId =
        split.addDeadLetter(split.scenario.awaitResult(split.topic.startSend("1")).getMessageId());
    split.startConsumer(ConsumerBuilder::ordered);

    splitOrMoveDuringOperation(
        split,
        isMove,
        knowsLeaders,
        FrameType.LIST_SUBSCRIPTIONS,
        admin ->
            admin
                .getDeadLetters()
                .resolveDeadLettersAsync(NAME, List.of(deadLetterId), Resolution.REDELIVER));
    split.sendBodies("3");

    assertThat(split.collectBodies()).containsExactly("2");
    split.failingBodies.clear();
    assertThat(split.collectBodies()).containsExactly("2", "1", "3");
  }

  @Test
  void resetThatDiesAfterItsFirstChangeLeavesNoGap() {
    SplitTopic split = new SplitTopic(1);
    startAcrossSplit(split);
    ResetPlan plan = split.planReset(ResetTarget.toEarliest());
    ScriptedClient operator = new ScriptedClient(split.scenario);
    CompletableFuture<Runnable> pause =
        pauseAtRequest(split, operator, FrameType.RUN_PROGRESS_STEP);

    var _ = operator.client.newAdminClient().getConsumerGroups().applyResetAsync(plan);
    split.scenario.awaitResult(pause);
    split.scenario.runForMs(1000);
    split.sendBodies("3");

    assertThat(split.collectBodies()).endsWith("2", "3");
  }

  @Test
  void resetThatDiesLeavesNoGapBelowASplitOffset() {
    SplitTopic split = new SplitTopic(1);
    split.startConsumer(ConsumerBuilder::ordered);
    split.sendBodies("0", "1");
    split.raiseQueueCount(2);
    split.sendBodies("2");
    split.raiseQueueCount(3);
    split.sendBodies("3");
    assertThat(split.collectBodies()).containsExactly("0", "1", "2", "3");

    ResetPlan plan = split.planReset(new ResetTarget.Offset(1));
    for (int requestCount = 1; interruptReset(split, plan, requestCount); requestCount++) {
      assertThat(split.collectBodies())
          .isIn(List.of(), List.of("3"), List.of("2", "3"), List.of("1", "2", "3"));
    }

    assertThat(split.collectBodies()).containsExactly("1", "2", "3");
  }

  /** The keys alternate more often than a queue has acknowledged ranges. */
  @Test
  void resetThatDiesInOneOfTwoGroupsLeavesNoGap() {
    SplitTopic split = new SplitTopic(2);
    split.startConsumer(ConsumerBuilder::ordered);
    List<String> keys = new ScriptedTopic(split.scenario, "halves", 2).listKeys();
    List<Message> messages = new ArrayList<>();
    for (int index = 0; index < QueueProgress.MAX_RANGE_COUNT + 10; index++) {
      keys.forEach(key -> messages.add(split.topic.buildMessage(key + " before").key(key).build()));
    }
    split.topic.sendMessages(messages);
    split.raiseQueueCount(2);
    split.awaitQueueInOtherGroup();
    keys.forEach(key -> split.topic.sendBodies(key, List.of(key + " after")));
    assertThat(split.collectBodies()).hasSize(messages.size() + keys.size());
    ResetPlan plan = split.planReset(ResetTarget.toEarliest());

    for (int requestCount = 1; interruptReset(split, plan, requestCount); requestCount++) {
      List<String> bodies = split.collectBodies();
      keys.forEach(
          key ->
              assertThat(bodies.stream().filter(body -> body.startsWith(key + " ")).count())
                  .isIn(0L, messages.size() / 2 + 1L));
    }

    assertThat(split.collectBodies()).hasSize(messages.size() + keys.size());
  }

  /** The controller runs the steps, so only its outage leaves a reset incomplete. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void resetThatLosesTheControllerLeavesNoGap(int groupNumber) {
    SplitTopic split = new SplitTopic(2);
    Scenario scenario = split.scenario;
    split.startConsumer(ConsumerBuilder::ordered);
    List<String> keys = new ScriptedTopic(scenario, "halves", 2).listKeys();
    keys.forEach(key -> split.topic.sendBodies(key, List.of(key + " before")));
    split.raiseQueueCount(2);
    split.awaitQueueInOtherGroup();
    keys.forEach(key -> split.topic.sendBodies(key, List.of(key + " after")));
    assertThat(split.collectBodies()).hasSize(2 * keys.size());
    split.handledBodies.clear();
    ResetPlan plan = split.planReset(ResetTarget.toEarliest());
    List<Machine> controllers = scenario.cluster.getControllerGroup().getMachines();
    List<Runnable> restarts = new ArrayList<>();
    Set<Integer> reachedGroupIds = new HashSet<>();
    var _ = scenario.beginMajorityOutage();
    scenario.cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onRequest(Machine machine, FrameType type, ByteBuf body) {
            // How many requests a follower redirects depends on the elections.
            if (type == FrameType.RUN_PROGRESS_STEP
                && Scenario.getReplica(machine).isLeader()
                && reachedGroupIds.add(machine.getConfig().groupId())
                && reachedGroupIds.size() == groupNumber) {
              // One controller node of each broker group, so that both groups keep a majority.
              for (Machine victim : List.of(controllers.getFirst(), controllers.getLast())) {
                restarts.add(victim.blockRestart());
                scenario.kernel.scheduleEvent(0, victim::killProcess);
              }
            }
          }
        });

    CompletableFuture<Void> reset = split.admin.getConsumerGroups().applyResetAsync(plan);
    scenario.runUntil("the controller is down", () -> !restarts.isEmpty());
    scenario.runForMs(5000);

    assertThat(reset.state()).isNotEqualTo(Future.State.SUCCESS);
    for (String key : keys) {
      assertThat(listBodiesOfKey(split, key))
          .as("replay during the outage")
          .isIn(List.of(), List.of(key + " before", key + " after"));
    }
    restarts.forEach(Runnable::run);
    scenario.runForMs(10_000);
    for (String key : keys) {
      assertThat(listBodiesOfKey(split, key)).containsExactly(key + " before", key + " after");
    }
  }

  private static List<String> listBodiesOfKey(SplitTopic split, String key) {
    return split.collectBodies().stream().filter(body -> body.startsWith(key + " ")).toList();
  }

  /**
   * Stops the command once it has sent {@code requestCount} requests for a change. Returns false if
   * it succeeded with fewer.
   */
  private static boolean interruptReset(SplitTopic split, ResetPlan plan, int requestCount) {
    split.handledBodies.clear();
    ScriptedClient operator = new ScriptedClient(split.scenario);
    AtomicInteger remainingCount = new AtomicInteger(requestCount);
    split.scenario.observeRequests(
        FrameType.RUN_PROGRESS_STEP,
        _ -> {
          if (remainingCount.decrementAndGet() == 0) {
            var _ = operator.machine.pauseProcess();
          }
        });
    CompletableFuture<Void> reset =
        operator.client.newAdminClient().getConsumerGroups().applyResetAsync(plan);
    split.scenario.runUntil("the command ends", () -> reset.isDone() || remainingCount.get() <= 0);
    if (reset.isDone()) {
      reset.join();
      return false;
    }
    split.scenario.runForMs(1000);
    return true;
  }

  /** Returns a consumer that has handled "1" before a split, and "2" after it. */
  private static Consumer startAcrossSplit(SplitTopic split) {
    Consumer consumer = split.startConsumer(ConsumerBuilder::ordered);
    split.sendBodies("1");
    split.raiseQueueCount(2);
    split.sendBodies("2");
    assertThat(split.collectBodies()).containsExactly("1", "2");
    return consumer;
  }

  /**
   * Pauses {@code operation} for a split or move and the delivery of "2". The handler then fails
   * for "1".
   */
  private static void splitOrMoveDuringOperation(
      SplitTopic split,
      boolean isMove,
      boolean knowsLeaders,
      FrameType pausedType,
      Function<AdminClient, CompletableFuture<Void>> operation) {
    ScriptedClient operator = new ScriptedClient(split.scenario);
    if (knowsLeaders) {
      split.scenario.awaitResult(
          operator.client.newAdminClient().getConsumerGroups().listSubscriptionsAsync());
    }
    CompletableFuture<Runnable> pause = pauseAtRequest(split, operator, pausedType);
    CompletableFuture<Void> result = operation.apply(operator.client.newAdminClient());
    Runnable resumption = split.scenario.awaitResult(pause);
    split.splitOrMove(isMove);
    split.sendBodies("2");
    split.scenario.runForMs(1000);
    split.failingBodies.add("1");
    resumption.run();
    split.scenario.runUntil("the command ends", result::isDone);
    if (!knowsLeaders && result.isCompletedExceptionally()) {
      // The pause can outlast the request timeout, which leaves no time to follow a redirect.
      assertThat(result.exceptionNow()).hasMessageContaining(pausedType + " timed out");
      List<String> previousBodies = List.copyOf(split.handledBodies);
      split.failingBodies.clear();
      assertThat(split.collectBodies()).as("bodies after the timeout").isEqualTo(previousBodies);
      split.failingBodies.add("1");
      result = operation.apply(operator.client.newAdminClient());
    }
    split.scenario.awaitResult(result);
  }

  /** Pauses {@code client} at the first request of {@code type}. The result resumes it. */
  private static CompletableFuture<Runnable> pauseAtRequest(
      SplitTopic split, ScriptedClient client, FrameType type) {
    CompletableFuture<Runnable> pause = new CompletableFuture<>();
    split.scenario.observeRequests(
        type,
        _ -> {
          if (!pause.isDone()) {
            pause.complete(client.machine.pauseProcess());
          }
        });
    return pause;
  }
}
