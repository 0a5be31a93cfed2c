package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.broker.Broker;
import io.pomelo.client.AdminClient;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.fault.UndoList;
import io.pomelo.simulation.network.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Group 1 serves its clients while it is cut off from the controller. It must not act against a
 * change of metadata that has been reported as successful.
 */
class IsolatedGroupScenarioTest {
  private static final int ISOLATED_GROUP_ID = 1;
  private static final String NOT_APPLIED = "broker groups [1] have not applied";

  private final Scenario scenario = new Scenario(3);
  private final AdminClient admin = new ScriptedClient(scenario).client.newAdminClient();
  private final List<String> handledBodies = new ArrayList<>();
  private int topicCount;

  @Test
  void deletionAndRecreationFailUntilEveryFormerOwnerHasAppliedTheDeletion() {
    ScriptedTopic topic = new ScriptedTopic(scenario, "recreated", 3);
    Runnable heal = isolateGroup();

    assertThatThrownBy(() -> deleteTopic("recreated"))
        .hasMessageContainingAll("is stored", NOT_APPLIED);
    assertThatThrownBy(() -> deleteTopic("recreated"))
        .hasMessageContainingAll("is stored", NOT_APPLIED);
    assertThatThrownBy(() -> createTopic("recreated"))
        .hasMessageContainingAll("was not created", NOT_APPLIED);

    heal.run();
    scenario.awaitRecovery();
    assertThatThrownBy(() -> deleteTopic("recreated")).hasMessageContaining("does not exist");
    assertThat(createTopic("recreated").topicId()).isNotEqualTo(topic.metadata.topicId());
  }

  @Test
  void restartedControllerRefusesOnlyTheNameOfAnUnappliedDeletion() {
    createTopic("applied");
    createTopic("unapplied");
    deleteTopic("applied");
    scenario.runForMs(1000);
    var _ = isolateGroup();
    assertThatThrownBy(() -> deleteTopic("unapplied")).hasMessageContaining(NOT_APPLIED);

    scenario.cluster.getControllerGroup().getMachines().stream()
        .map(Scenario::stopNode)
        .toList()
        .forEach(Runnable::run);
    scenario.runForMs(10_000);

    assertThatThrownBy(() -> createTopic("unapplied")).hasMessageContaining(NOT_APPLIED);
    createTopic("applied");
  }

  @Test
  void alterationFailsUntilEveryOwnerHasAppliedIt() {
    createTopic("events");
    alterTopic("events", TopicSettings.NONE.withBacklogPolicy(BacklogPolicy.DROP));
    TopicSettings settings = TopicSettings.NONE.withBacklogPolicy(BacklogPolicy.REFUSE);
    Runnable heal = isolateGroup();

    assertThatThrownBy(() -> alterTopic("events", settings))
        .hasMessageContainingAll("is stored", NOT_APPLIED);
    assertThatThrownBy(() -> alterTopic("events", settings))
        .hasMessageContainingAll("is stored", NOT_APPLIED);

    heal.run();
    alterTopic("events", settings);
    Broker leader =
        Scenario.getReplica(
                scenario
                    .cluster
                    .getBrokerGroups()
                    .get(ISOLATED_GROUP_ID)
                    .findLeader()
                    .orElseThrow())
            .getStateMachine();
    assertThat(leader.getMetadata().getTopic("events").config().backlogPolicy())
        .isEqualTo(BacklogPolicy.REFUSE);
  }

  @Test
  void isolatedGroupBlocksNeitherNewTopicsNorChangesOfOtherGroupsTopics() {
    String name = createTopicInGroup(0).metadata.name();
    var _ = isolateGroup();

    alterTopic(name, TopicSettings.NONE.withRetention(Duration.ofDays(1)));
    deleteTopic(name);

    assertThat(createTopic(name).listGroupIds()).contains(ISOLATED_GROUP_ID);
  }

  @Test
  void startSubscribesToATopicWhoseGroupTheConsumerCannotReach() {
    checkStartRetainsMessages(builder -> builder, /* isolatesGroup= */ false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isolatedGroupRetainsMessagesForASubscriptionThatAnotherGroupHasCreated(
      boolean startsAtLatest) {
    checkStartRetainsMessages(
        builder -> startsAtLatest ? builder.startAtLatest() : builder, /* isolatesGroup= */ true);
  }

  private void checkStartRetainsMessages(
      UnaryOperator<ConsumerBuilder> configuration, boolean isolatesGroup) {
    ScriptedTopic reached = createTopicInGroup(0);
    ScriptedTopic unreached = createTopicInGroup(ISOLATED_GROUP_ID);
    alterTopic(unreached.metadata.name(), TopicSettings.NONE.withRetention(Duration.ofSeconds(1)));
    scenario.runForMs(1000);
    Runnable healGroup = isolatesGroup ? isolateGroup() : () -> {};
    ScriptedClient host = new ScriptedClient(scenario);
    Runnable healConsumer =
        new UndoList()
            .blockBothDirections(listHosts(ISOLATED_GROUP_ID), List.of(host.machine.getHost()));

    scenario.awaitResult(
        configuration
            .apply(host.client.newConsumer("stock"))
            .topics(reached.metadata.name(), unreached.metadata.name())
            .startAsync(message -> handledBodies.add(message.getBodyAsString())));
    unreached.sendBodies(listBodies(0, 5));
    scenario.runForMs(20_000);
    healGroup.run();
    healConsumer.run();
    scenario.runForMs(20_000);

    assertThat(handledBodies).isEqualTo(listBodies(0, 5));
  }

  private ScriptedTopic createTopicInGroup(int groupId) {
    while (true) {
      ScriptedTopic topic = new ScriptedTopic(scenario, "small-" + topicCount++, 1);
      if (topic.metadata.listGroupIds().contains(groupId)) {
        return topic;
      }
    }
  }

  private TopicMetadata createTopic(String name) {
    return scenario.awaitResult(admin.createTopicAsync(name, 3, TopicSettings.NONE));
  }

  private void alterTopic(String name, TopicSettings settings) {
    scenario.awaitResult(admin.alterTopicAsync(name, settings));
  }

  private void deleteTopic(String name) {
    scenario.awaitResult(admin.deleteTopicAsync(name));
  }

  /** Returns the action that ends the partition. */
  private Runnable isolateGroup() {
    var _ = scenario.beginMajorityOutage();
    List<Host> otherHosts = new ArrayList<>(listHosts(0));
    otherHosts.addAll(listHosts(2));
    Runnable heal = new UndoList().blockBothDirections(listHosts(ISOLATED_GROUP_ID), otherHosts);
    // The controller may have to elect another leader.
    scenario.runForMs(4000);
    return heal;
  }

  private List<Host> listHosts(int groupId) {
    return scenario.cluster.getBrokerGroups().get(groupId).getMachines().stream()
        .map(Machine::getHost)
        .toList();
  }
}
