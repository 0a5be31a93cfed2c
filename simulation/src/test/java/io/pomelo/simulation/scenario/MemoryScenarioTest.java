package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.QueueIds;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The nodes have the smallest budget: 131,072 queues, and about 262,000 subscribed ones. */
class MemoryScenarioTest {
  private final Scenario scenario = new Scenario(2);
  private final PomeloClient client = new ScriptedClient(scenario).client;
  private final AdminClient admin = client.newAdminClient();

  @Test
  void splitThatTheSubscriptionsCannotAffordIsRefusedAndChangesNothing() {
    ScriptedTopic topic = new ScriptedTopic(scenario, "events", 2);
    subscribeGroups("events", 8);
    scenario.replaceLeader();

    assertThatThrownBy(
            () -> scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync("events", 100_000)))
        .hasMessageContaining("the subscriptions would need");

    assertThat(scenario.awaitResult(admin.describeClusterAsync()).getTopic("events"))
        .isEqualTo(topic.metadata);
    scenario.workload.getChecker().expectSplits();
    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync("events", 100));
    scenario.checkPromises();
  }

  @Test
  void moveWaitsUntilItsTargetHasMemoryForTheSubscriptions() {
    scenario.workload.getChecker().expectSplits();
    new ScriptedTopic(scenario, "events", 8000);
    subscribeGroups("events", 40);

    scenario.awaitResult(admin.getGrowth().setGroupStatusAsync(1, GroupStatus.DRAINING));
    scenario.runForMs(2000);

    assertThat(scenario.awaitResult(admin.getGrowth().describeGrowthAsync()).waits())
        .anySatisfy(wait -> assertThat(wait.toString()).contains("the subscriptions would need"));
    scenario.awaitResult(admin.deleteTopicAsync("events"));
    scenario.runUntil(
        "the queues move", () -> !scenario.listLogLines("from group 1 to group").isEmpty());
    // The nodes of a removed group lose their leader, so they must not be part of the check.
    scenario.runUntil(
        "the group is removed", () -> !scenario.cluster.listRemovedGroupIds().isEmpty());
    scenario.cluster.shutDownGroup(1);
    scenario.checkPromises();
  }

  @Test
  void topicInReusedRowsDeliversOnlyItsOwnMessagesThroughRestarts() {
    for (int cycle = 0; cycle < 3; cycle++) {
      ScriptedTopic small = new ScriptedTopic(scenario, "small", 2);
      small.sendBodies(List.of("deleted-" + cycle));
      scenario.awaitResult(admin.deleteTopicAsync("small"));
      scenario.awaitResult(admin.createTopicAsync("large", 140_000, TopicSettings.NONE));
      scenario.awaitResult(admin.deleteTopicAsync("large"));
    }
    ScriptedTopic topic = new ScriptedTopic(scenario, "reused", 2);
    assertThat(QueueIds.getGeneration(topic.getFirstQueueId())).isPositive();
    List<String> bodies = ScriptedTopic.listBodies(0, 20);
    topic.sendBodies(bodies);
    scenario.replaceLeader();

    RecordingConsumer consumer = topic.startConsumer();

    assertThat(consumer.awaitBodies(bodies.size())).isEqualTo(bodies);
    scenario.checkPromises();
  }

  private void subscribeGroups(String topic, int groupCount) {
    for (int group = 0; group < groupCount; group++) {
      Consumer consumer =
          scenario.awaitResult(
              client.newConsumer("group-" + group).topics(topic).startAsync(_ -> {}));
      scenario.awaitResult(consumer.closeAsync());
    }
  }
}
