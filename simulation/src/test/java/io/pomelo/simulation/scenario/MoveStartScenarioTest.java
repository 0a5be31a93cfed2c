package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.ConsumerBuilder;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member joins the target of a pending move ahead, which creates no subscription. */
class MoveStartScenarioTest {
  private final SplitTopic split = new SplitTopic(2);
  private final Scenario scenario = split.scenario;

  @Test
  void startFailsIfOnlyTheTargetOfAMoveAnswers() {
    List<ReplicaGroup> groups = scenario.cluster.getBrokerGroups();
    var _ = split.admin.getGrowth().setGroupStatusAsync(split.sourceGroupId, GroupStatus.DRAINING);
    List<Machine> targetMachines = groups.get(1 - split.sourceGroupId).getMachines();
    // The move is pending for less than a step of runUntil.
    for (int elapsedMs = 0; targetMachines.stream().noneMatch(this::knowsMove); elapsedMs++) {
      assertThat(elapsedMs).isLessThan(10_000);
      scenario.runForMs(1);
    }
    var _ = scenario.beginMajorityOutage();
    groups.get(split.sourceGroupId).getMachines().forEach(Scenario::stopNode);
    scenario.runForMs(500);

    ConsumerBuilder builder =
        new ScriptedClient(scenario).client.newConsumer("late").topics(NAME).startAtLatest();

    assertThatThrownBy(() -> scenario.awaitResult(builder.startAsync(_ -> {})))
        .hasMessageContaining("the consumer did not start");
  }

  private boolean knowsMove(Machine machine) {
    return Scenario.getReplica(machine).getStateMachine().getMetadata().getShards().moves().stream()
        .anyMatch(ShardMove::isPending);
  }
}
