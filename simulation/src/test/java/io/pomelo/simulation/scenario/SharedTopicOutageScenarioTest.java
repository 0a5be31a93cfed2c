package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.pomelo.broker.Broker;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.client.AdminClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A topic cannot expire while both the controller and another of its broker groups are down, but
 * must not fill the disks.
 */
class SharedTopicOutageScenarioTest {
  private static final int DISK_BUDGET_BYTES = 48 << 20;
  private static final int BODY_BYTES = 64 << 10;

  private final Scenario scenario =
      new Scenario(2, new BrokerOptions(64 << 20, DISK_BUDGET_BYTES), Scenario.REPLICA_OPTIONS);
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "heavy", 2);

  @Test
  void outageRefusesOnlyTheHeavyTopicAndKeepsItsMessages() {
    ScriptedTopic lightTopic = new ScriptedTopic(scenario, "light", 2);
    Runnable restart = stopOtherGroupAndController(TopicSettings.NONE);

    assertThatThrownBy(this::sendOneDiskBudget)
        .hasMessageContaining("subscriptions of another broker group");

    lightTopic.sendBodies(lightTopic.listKeys().getFirst(), List.of("accepted"));
    assertThat(getLeader().listHealthIssues())
        .extracting(HealthIssue::cause)
        .doesNotContain(HealthCause.DISK_FULL);
    assertThat(getLeader().getQueues().getIndexStore().getStartOffset(topic.getFirstQueueId()))
        .isZero();
    restart.run();
    scenario.runForMs(15_000);
    topic.sendBodies(topic.listKeys().getFirst(), List.of("resumed"));
  }

  @Test
  void consumedTopicAcceptsSendsThroughoutTheOutage() {
    var _ = stopOtherGroup(TopicSettings.NONE);

    sendOneDiskBudget();
  }

  @Test
  void topicThatDropsItsBacklogAcceptsSendsThroughoutTheOutage() {
    var _ =
        stopOtherGroupAndController(
            TopicSettings.NONE
                .withBacklogPolicy(BacklogPolicy.DROP)
                .withRetention(Duration.ofDays(1)));

    assertThatCode(this::sendOneDiskBudget).doesNotThrowAnyException();
  }

  @Test
  void outageDropsNoBacklogThatIsWithinItsQuota() {
    scenario.awaitResult(
        scenario
            .awaitResult(
                topic.sender.client.newConsumer("audit").topics("heavy").startAsync(_ -> {}))
            .closeAsync());
    topic.sendBodies(topic.listKeys().getFirst(), List.of("unconsumed"));
    ScriptedTopic historyTopic = new ScriptedTopic(scenario, "history", 2);
    historyTopic.startConsumer();
    sendOneDiskBudget(historyTopic);
    var _ =
        stopOtherGroupAndController(
            TopicSettings.NONE
                .withBacklogPolicy(BacklogPolicy.DROP)
                .withRetention(Duration.ofDays(1)));

    Throwable refusal = catchThrowable(() -> sendOneDiskBudget(topic));

    assertThat(getLeader().getQueues().getIndexStore().getStartOffset(topic.getFirstQueueId()))
        .isZero();
    assertThat(refusal).hasMessageContaining("subscriptions of another broker group");
    historyTopic.sendBodies(historyTopic.listKeys().getFirst(), List.of("accepted"));
  }

  /** Node 0 belongs to the controller and to group 0, which keeps its majority. */
  private Runnable stopOtherGroupAndController(TopicSettings settings) {
    Runnable restart = stopOtherGroup(settings);
    var _ = Scenario.stopNode(scenario.cluster.getMachines().getFirst());
    return restart;
  }

  /**
   * Returns the action that restarts the group. The retention is 1 s unless {@code settings} has
   * one.
   */
  private Runnable stopOtherGroup(TopicSettings settings) {
    AdminClient admin = topic.sender.client.newAdminClient();
    scenario.awaitResult(
        admin.alterTopicAsync("heavy", TopicSettings.NONE.withRetention(Duration.ofSeconds(1))));
    scenario.awaitResult(admin.alterTopicAsync("heavy", settings));
    scenario.awaitResult(
        topic.sender.client.newConsumer("stock").topics("heavy").startAsync(_ -> {}));
    scenario.runForMs(1000);
    var _ = scenario.beginMajorityOutage();
    List<Runnable> restarts =
        scenario.cluster.getBrokerGroups().get(1).getMachines().stream()
            .map(Scenario::stopNode)
            .toList();
    return () -> restarts.forEach(Runnable::run);
  }

  private void sendOneDiskBudget() {
    sendOneDiskBudget(topic);
  }

  private void sendOneDiskBudget(ScriptedTopic target) {
    String key = target.listKeys().getFirst();
    for (int count = 0; count < DISK_BUDGET_BYTES / BODY_BYTES; count++) {
      target.sendBodies(key, List.of("x".repeat(BODY_BYTES)));
      scenario.runForMs(40);
    }
  }

  private Broker getLeader() {
    return Scenario.getReplica(
            scenario.cluster.getBrokerGroups().getFirst().findLeader().orElseThrow())
        .getStateMachine();
  }
}
