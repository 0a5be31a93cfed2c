package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.server.NodeReplicas;
import io.pomelo.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Broker group 1 has its majority and clients reach it, but it is partitioned from group 0 and the
 * controller while the layout of a topic changes.
 */
class StaleGroupScenarioTest {
  private static final String NAME = "timers";
  private static final int STALE_GROUP_ID = 1;

  private final Scenario scenario = Scenario.startAtFormatVersion(FormatVersion.CURRENT, 2);
  private final ScriptedTopic topic = new ScriptedTopic(scenario, NAME, 2);
  private final AdminClient admin = topic.sender.client.newAdminClient();
  private final List<String> keys = topic.listKeys();
  private boolean isPartitioned;

  @BeforeEach
  void stopWorkload() {
    scenario.workload.stopSending();
    scenario.changeSetting(ClusterSetting.SPLIT_DELAY, "0s");
    scenario.runForMs(2000);
  }

  @Test
  void newMemberGetsTimersAfterASplitInAnotherGroup() {
    scenario.awaitResult(topic.startConsumer().consumer.closeAsync());
    splitQueueOfOtherGroup();

    assertTimerArrives(topic.startConsumer().getBodies(), keys.get(STALE_GROUP_ID));
  }

  @Test
  void runningReaderGetsTimersAfterASplitInAnotherGroup() {
    List<String> bodies = new ArrayList<>();
    scenario.awaitResult(
        new ScriptedClient(scenario)
            .client
            .newReader()
            .topics(NAME)
            .startAsync(message -> bodies.add(message.getBodyAsString())));
    splitQueueOfOtherGroup();

    assertTimerArrives(bodies, keys.get(STALE_GROUP_ID));
  }

  @Test
  void queuesAreDescribedAfterASplitInAnotherGroup() {
    scenario.awaitResult(topic.startConsumer().consumer.closeAsync());
    splitQueueOfOtherGroup();

    ResetPlan plan =
        scenario.awaitResult(
            admin.getConsumerGroups().planResetAsync(NAME, NAME, new ResetTarget.Offset(0)));

    assertThat(plan.queues()).hasSize(3);
  }

  @Test
  void newMemberGetsTimersOfAMoveWhosePublicationTheTargetMisses() {
    scenario.awaitResult(topic.startConsumer().consumer.closeAsync());
    partitionAtLayoutChange(
        topic, () -> admin.getGrowth().setGroupStatusAsync(0, GroupStatus.DRAINING));

    assertTimerArrives(topic.startConsumer().getBodies(), keys.getFirst());
  }

  /** The member needs another join, which the group refuses until it has applied the split. */
  @Test
  void runningMemberGetsTimersAfterASplitThatTheOwnerMisses() {
    ScriptedTopic other = new ScriptedTopic(scenario, "other", 2);
    List<String> bodies = new ArrayList<>();
    scenario.awaitResult(
        new ScriptedClient(scenario)
            .client
            .newConsumer("group")
            .topics(NAME, "other")
            .startAsync(message -> bodies.add(message.getBodyAsString())));
    partitionAtLayoutChange(other, () -> admin.getGrowth().raiseQueueCountAsync("other", 4));

    assertTimerArrives(bodies, keys.get(STALE_GROUP_ID));
  }

  private TopicMetadata splitQueueOfOtherGroup() {
    startPartition();
    scenario.runForMs(3000);
    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync(NAME, 3));
    scenario.runForMs(3000);
    TopicMetadata split = scenario.awaitResult(admin.describeTopicAsync(NAME));
    assertThat(split.listQueues(STALE_GROUP_ID)).hasSize(1);
    return split;
  }

  /** Partitions the groups when the controller commits the layout that {@code operation} causes. */
  private void partitionAtLayoutChange(ScriptedTopic changed, Supplier<Future<?>> operation) {
    Predicate<ClusterMetadata> isChanged =
        metadata -> {
          TopicMetadata current = metadata.findTopic(changed.metadata.name());
          return current != null && current.layoutVersion() > changed.metadata.layoutVersion();
        };
    scenario.observeBrokers(
        (machine, _) ->
            machine
                .findReplicas()
                .flatMap(NodeReplicas::findControllerReplica)
                .filter(replica -> isChanged.test(replica.getStateMachine().getMetadata()))
                .ifPresent(_ -> startPartition()));
    var _ = operation.get();
    scenario.runUntil("the layout has changed", () -> isPartitioned);
    scenario.runForMs(15_000);
    Machine leader =
        scenario.cluster.getBrokerGroups().get(STALE_GROUP_ID).findLeader().orElseThrow();
    ClusterMetadata stale = Scenario.getReplica(leader).getStateMachine().getMetadata();
    assertThat(stale.getVersion())
        .as("metadata version of the partitioned group")
        .isLessThan(
            scenario
                .awaitResult(admin.describeTopicAsync(changed.metadata.name()))
                .layoutVersion());
  }

  private void startPartition() {
    if (!isPartitioned) {
      isPartitioned = true;
      List<Machine> others = scenario.cluster.getBrokerGroups().getFirst().getMachines();
      for (Machine node : scenario.cluster.getBrokerGroups().get(STALE_GROUP_ID).getMachines()) {
        Scenario.blockLinks(node, others);
      }
    }
  }

  private void assertTimerArrives(List<String> bodies, String key) {
    topic.sendMessages(
        List.of(topic.buildMessage("timer").key(key).delay(Duration.ofSeconds(1)).build()));
    scenario.runForMs(6000);
    assertThat(bodies).as("timers of the partitioned group").containsExactly("timer");
  }
}
