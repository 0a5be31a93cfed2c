package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.Broker;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader asks the other broker groups only while the controller does not answer. */
class FullRoundScenarioTest {
  private final Scenario scenario = new Scenario(3);
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "shared", 3);

  @Test
  void groupThatIsNotAskedIsNotReportedAsSilent() {
    runPastFullRound();

    for (int groupId = 0; groupId < 3; groupId++) {
      assertThat(getLeader(groupId).listHealthIssues())
          .extracting(HealthIssue::cause)
          .doesNotContain(HealthCause.SUBSCRIPTIONS_NOT_COPIED);
    }
  }

  @Test
  void outageCountsFromItsFirstFailedRound() {
    runPastFullRound();
    var _ = scenario.beginMajorityOutage();
    List<Runnable> _ =
        scenario.cluster.getBrokerGroups().get(2).getMachines().stream()
            .map(Scenario::stopNode)
            .toList();
    // Node 3 is the second controller node that stops.
    var _ = Scenario.stopNode(scenario.cluster.getMachines().get(3));
    scenario.runForMs(6000);

    assertThat(getLeader(0).getConsumers().getHorizon().getUnconfirmedMs(topic.metadata))
        .isBetween(1L, 6000L);
  }

  private void runPastFullRound() {
    // Each expiry of the workload's topics would start another full round.
    scenario.workload.stopSending();
    scenario.runForMs(20_000);
    topic.listKeys().forEach(key -> topic.sendBodies(key, List.of("skipped")));
    scenario.awaitResult(
        topic
            .sender
            .client
            .newConsumer("stock")
            .topics("shared")
            .startAtLatest()
            .startAsync(_ -> {}));
    scenario.runForMs(40_000);
  }

  private Broker getLeader(int groupId) {
    return Scenario.getReplica(
            scenario.cluster.getBrokerGroups().get(groupId).findLeader().orElseThrow())
        .getStateMachine();
  }
}
