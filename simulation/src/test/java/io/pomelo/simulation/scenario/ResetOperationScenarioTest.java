package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.AdminClient;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.operation.OperationStatus;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.kernel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A reset of a topic in three broker groups, each of which also has a node of the controller. */
class ResetOperationScenarioTest {
  private static final String NAME = "wide";
  private static final int MESSAGE_COUNT = 60;

  private record BlockedReset(CompletableFuture<Void> result, Runnable restart) {}

  private final Scenario scenario = new Scenario(3);
  private final ScriptedTopic topic = new ScriptedTopic(scenario, NAME, 6);
  private final AdminClient admin = topic.sender.client.newAdminClient();

  @BeforeEach
  void createBacklog() {
    scenario.awaitResult(
        scenario
            .awaitResult(topic.sender.client.newConsumer(NAME).topics(NAME).startAsync(_ -> {}))
            .closeAsync());
    topic.sendMessages(
        IntStream.range(0, MESSAGE_COUNT)
            .mapToObj(index -> topic.buildMessage("body").key("key-" + index).build())
            .toList());
    assertThat(topic.metadata.listGroupIds()).hasSize(3);
  }

  @ParameterizedTest
  @EnumSource
  void resetFinishesAfterAFaultAtEachStep(OperationFault fault) {
    ResetPlan forward = planReset(ResetTarget.toLatest());
    ResetPlan backward = planReset(ResetTarget.toEarliest());
    int requestNumber = 1;
    while (fault.interruptOperation(
        scenario,
        Set.of(FrameType.RUN_PROGRESS_STEP),
        requestNumber,
        caller -> caller.getConsumerGroups().applyResetAsync(forward))) {
      assertThat(readLag()).as("lag after a fault at request %d", requestNumber).isZero();
      applyReset(backward);
      assertThat(readLag()).isEqualTo(MESSAGE_COUNT);
      requestNumber++;
    }
    assertThat(requestNumber).isGreaterThan(3);
    scenario.checkPromises();
  }

  @Test
  void resetIsRefusedWhileAGroupIsDown() {
    ResetPlan plan = planReset(ResetTarget.toLatest());
    Runnable restart = stopGroup(2);

    assertThatThrownBy(() -> applyReset(plan)).hasMessageContaining("DESCRIBE_QUEUES timed out");

    assertThat(scenario.awaitResult(admin.listOperationsAsync())).isEmpty();
    restart.run();
    assertThat(readLag()).isEqualTo(MESSAGE_COUNT);
  }

  @Test
  void resetNamesTheGroupThatItWaitsFor() {
    BlockedReset reset = startBlockedReset(2);

    assertThatThrownBy(() -> scenario.awaitResult(reset.result()))
        .hasMessageContaining("continues in the controller, and waits for broker group 2");

    assertThat(scenario.awaitResult(admin.listOperationsAsync()))
        .singleElement()
        .returns("consumer group wide", OperationStatus::subject)
        .returns(4, OperationStatus::completedCount)
        .returns(6, OperationStatus::totalCount);
    reset.restart().run();
    OperationFault.awaitIdleController(scenario);
    assertThat(readLag()).isZero();
  }

  @Test
  void resetSurvivesARestartOfAllNodes() {
    BlockedReset reset = startBlockedReset(1);

    scenario.cluster.getMachines().forEach(Machine::killProcess);
    reset.restart().run();

    OperationFault.awaitIdleController(scenario);
    assertThat(readLag()).isZero();
  }

  @Test
  void resetFinishesBesideTheRemovalOfAGroup() {
    BlockedReset reset = startBlockedReset(1);
    scenario.awaitResult(admin.getGrowth().setGroupStatusAsync(1, GroupStatus.DRAINING));
    reset.restart().run();
    scenario.runUntil(
        "group 1 is removed", () -> scenario.cluster.listRemovedGroupIds().contains(1));

    OperationFault.awaitIdleController(scenario);
    assertThat(readLag()).isZero();
  }

  @Test
  void resetOfADeletedTopicFails() {
    BlockedReset reset = startBlockedReset(1);
    CompletableFuture<Void> deletion = admin.deleteTopicAsync(NAME);
    while (scenario.awaitResult(admin.describeClusterAsync()).findTopic(NAME) != null) {
      scenario.runForMs(10);
    }
    reset.restart().run();
    scenario.awaitResult(deletion);

    assertThatThrownBy(() -> scenario.awaitResult(reset.result()))
        .hasMessageContaining("of its 6 items");
    assertThat(scenario.awaitResult(admin.listOperationsAsync())).isEmpty();
  }

  @Test
  void resetDoesNotBringADeletedSubscriptionBack() {
    BlockedReset reset = startBlockedReset(1);
    OperationFault.awaitControllerLeader(scenario);
    CompletableFuture<Boolean> deletion = new CompletableFuture<>();
    SingleRequest.sendRequest(
        topic.sender.machine.getHost(),
        new EventLoop(topic.sender.process.getProcess(), () -> {}),
        scenario.awaitLeader(),
        FrameType.DELETE_SUBSCRIPTION,
        new SubscriptionId(NAME, topic.metadata.topicId()),
        _ -> deletion.complete(true),
        (_, _) -> deletion.complete(false));
    assertThat(scenario.awaitResult(deletion)).isTrue();

    reset.restart().run();

    OperationFault.awaitIdleController(scenario);
    assertThat(
            scenario
                .awaitResult(admin.describeClusterAsync())
                .getSubscriptions()
                .findSubscription(NAME, topic.metadata.topicId()))
        .isNull();
  }

  @Test
  void offsetBeyondTheEndOfOneQueueChangesNoOther() {
    ResetPlan plan = planReset(ResetTarget.toLatest());
    List<ResetPlan.QueueReset> queues = new ArrayList<>(plan.queues());
    queues.add(new ResetPlan.QueueReset(queues.removeLast().queue(), 0, MESSAGE_COUNT + 1));

    assertThatThrownBy(() -> applyReset(new ResetPlan(NAME, plan.topic(), queues)))
        .hasMessageContaining("offset 61 of queue 5 is not between 0 and");
    assertThat(readLag()).isEqualTo(MESSAGE_COUNT);
  }

  /** Starts a reset to the end, and stops a broker group when the first step arrives anywhere. */
  private BlockedReset startBlockedReset(int stoppedGroupId) {
    CompletableFuture<Runnable> restart = new CompletableFuture<>();
    scenario.observeRequests(
        FrameType.RUN_PROGRESS_STEP,
        _ ->
            scenario.kernel.scheduleEvent(
                0,
                () -> {
                  if (!restart.isDone()) {
                    restart.complete(stopGroup(stoppedGroupId));
                  }
                }));
    return new BlockedReset(
        admin.getConsumerGroups().applyResetAsync(planReset(ResetTarget.toLatest())),
        scenario.awaitResult(restart));
  }

  private Runnable stopGroup(int groupId) {
    scenario.beginMajorityOutage();
    List<Runnable> restarts =
        scenario.cluster.getBrokerGroups().get(groupId).getMachines().stream()
            .map(Scenario::stopNode)
            .toList();
    return () -> {
      restarts.forEach(Runnable::run);
      scenario.awaitRecovery();
    };
  }

  private ResetPlan planReset(ResetTarget target) {
    return scenario.awaitResult(admin.getConsumerGroups().planResetAsync(NAME, NAME, target));
  }

  private void applyReset(ResetPlan plan) {
    scenario.awaitResult(admin.getConsumerGroups().applyResetAsync(plan));
  }

  private long readLag() {
    return scenario
        .awaitResult(admin.getConsumerGroups().listSubscriptionsAsync(NAME))
        .getFirst()
        .lag();
  }
}
