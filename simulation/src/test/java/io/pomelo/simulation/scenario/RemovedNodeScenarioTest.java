package io.pomelo.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.SendResult;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.server.layout.ClusterShape;
import io.pomelo.simulation.cluster.ClusterOperator;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.stock.RemotingPorts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that was replaced and removed starts again, with the topology that it last had. */
class RemovedNodeScenarioTest {
  private static final int CLIENT_COUNT = 20;

  private final Scenario scenario = new Scenario(new ClusterShape(1, 3, 3));
  private final ClusterOperator operator = new ClusterOperator(scenario.kernel, scenario.cluster);

  /** The removed node is partitioned from the cluster, so only the clients can correct this. */
  @Test
  void newClientsLeaveTheMetadataOfARemovedNode() {
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
    Runnable restart = removeFounders();
    Scenario.blockLinks(getMachine(0), scenario.cluster.getMachines());
    restart.run();
    scenario.runForMs(10_000);
    assertThat(requestMetadata(getMachine(0))).isEqualTo(ErrorCode.NONE);

    assertNewClientsSend(topic);
  }

  /** A client of release 0.4.0 asks its other servers only if the node refuses. */
  @Test
  void removedNodeThatReachesTheClusterServesNoMetadata() {
    removeFounders().run();

    scenario.runUntil("node 0 has started", () -> getMachine(0).findReplicas().isPresent());
    for (int count = 0; count < 100; count++) {
      assertThat(requestMetadata(getMachine(0))).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
      scenario.runForMs(100);
    }
  }

  @Test
  void removedNodeThatReachesTheClusterRoutesNoProducerToItself() {
    assertRouteOmitsRemovedNode(/* isPartitioned= */ false);
  }

  @Test
  void removedNodeThatReachesNoNodeRoutesNoProducerToItself() {
    assertRouteOmitsRemovedNode(/* isPartitioned= */ true);
  }

  @Test
  void releasedNodeRefusesThePlanOfARemovedNode() {
    Runnable restartRemoved = replaceNode(2);
    operator.removeSpare(getMachine(2));
    Runnable restartReplaced = replaceNode(1);
    restartRemoved.run();
    scenario.runForMs(5000);

    restartReplaced.run();
    scenario.runForMs(20_000);

    assertThat(scenario.countEvents(RecoveryPath.REPLACED_NODE_RELEASED)).as("erasures").isOne();
    assertThat(getMachine(1).getConfig().isSpare()).isTrue();
  }

  /**
   * Each seed selects the lost nodes, which of them are removed, and which of those are partitioned
   * from the cluster when they restart. One spare remains for each of the three replacements.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void clientsConvergeAndEachReplacementCausesAtMostOneErasure(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
    List<Runnable> restarts = new ArrayList<>();
    for (int nodeId : random.ints(0, 3).distinct().limit(3).toArray()) {
      restarts.add(replaceNode(nodeId));
      if (random.nextInt(4) > 0) {
        operator.removeSpare(getMachine(nodeId));
        if (random.nextBoolean()) {
          Scenario.blockLinks(getMachine(nodeId), scenario.cluster.getMachines());
        }
      }
    }
    scenario.changeSetting(ClusterSetting.REPLACEMENT_DELAY, ClusterSetting.NEVER);

    for (Runnable restart : restarts) {
      restart.run();
      scenario.runForMs(random.nextInt(3000, 6000));
    }

    assertNewClientsSend(topic);
    scenario.runUntil("all replaced nodes are spares", operator::areReplacedNodesReleased);
    assertThat(scenario.countEvents(RecoveryPath.REPLACED_NODE_RELEASED))
        .as("erasures")
        .isEqualTo(scenario.cluster.getTopology().listSpareNodes().size());
    assertThat(topic.getEndOffset(Scenario.getReplica(scenario.awaitLeader()).getStateMachine()))
        .isEqualTo(CLIENT_COUNT);
    scenario.checkPromises();
  }

  /** A refusal and a closed connection have an empty body, and therefore pass. */
  private void assertRouteOmitsRemovedNode(boolean isPartitioned) {
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
    Runnable restart = removeFounders();
    Machine removed = getMachine(0);
    if (isPartitioned) {
      // The adapter must still reach its own node.
      Scenario.blockLinks(
          removed,
          scenario.cluster.getMachines().stream()
              .filter(machine -> !machine.equals(removed))
              .toList());
    }
    scenario.cluster.addObserver(new RemotingPorts(scenario.cluster));
    restart.run();
    scenario.runForMs(10_000);

    String route =
        new ScriptedRemotingClient(scenario, topic.sender, removed)
            .sendRequest(RequestCode.GET_ROUTEINFO_BY_TOPIC, Map.of("topic", "scripted"))
            .body()
            .toString(UTF_8);

    assertThat(route)
        .as("route from the removed node")
        .doesNotContain(removed.getHost().getName() + ":");
  }

  private void assertNewClientsSend(ScriptedTopic topic) {
    List<CompletableFuture<SendResult>> sends =
        Stream.generate(() -> new ScriptedClient(scenario))
            .limit(CLIENT_COUNT)
            .map(client -> client.producer.sendAsync(topic.buildMessage("body").build()))
            .toList();
    scenario.runForMs(5000);

    assertThat(sends)
        .as("sends of new clients")
        .allMatch(send -> send.isDone() && !send.isCompletedExceptionally());
  }

  /** Replaces and removes nodes 0 to 2 in turn. The result restarts node 0. */
  private Runnable removeFounders() {
    return Stream.of(0, 1, 2)
        .map(
            nodeId -> {
              Runnable restart = replaceNode(nodeId);
              operator.removeSpare(getMachine(nodeId));
              return restart;
            })
        .toList()
        .getFirst();
  }

  /** Stops the node until the result is run, and waits until it has left both Raft groups. */
  private Runnable replaceNode(int nodeId) {
    scenario.changeSetting(ClusterSetting.REPLACEMENT_DELAY, "3s");
    scenario.runForMs(4000);
    Machine lost = getMachine(nodeId);
    Runnable restart = Scenario.stopNode(lost);
    scenario.runUntil(
        lost + " is replaced",
        () ->
            scenario.cluster.listUnassignedMachines().contains(lost)
                && !scenario.cluster.getControllerGroup().getMachines().contains(lost));
    scenario.awaitRecovery();
    return restart;
  }

  private ErrorCode requestMetadata(Machine machine) {
    return scenario.awaitResult(
        new ScriptedClient(scenario)
            .sendSingleRequest(machine, FrameType.GET_METADATA, new GetMetadataRequest(0)));
  }

  private Machine getMachine(int nodeId) {
    return scenario.cluster.getMachines().get(nodeId);
  }
}
