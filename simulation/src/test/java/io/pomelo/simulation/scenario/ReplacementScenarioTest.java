package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.bench.checker.Outage;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.MetadataChangeResponse;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.ReplaceNodeRequest;
import io.pomelo.protocol.operation.DescribeOperationsRequest;
import io.pomelo.protocol.operation.OperationStatus;
import io.pomelo.protocol.operation.Outcome;
import io.pomelo.raft.Replica;
import io.pomelo.raft.Role;
import io.pomelo.server.NodeReplicas;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.kernel.EventLoop;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node 3 is replaced under load. It has a replica of broker group 1, and one of the controller. */
class ReplacementScenarioTest {
  private static final int NODE_ID = 3;

  enum Stage {
    STARTED,
    PUBLISHED,
    COPYING,
    VOTING
  }

  private final Scenario scenario = new Scenario(3);
  private final ScriptedClient operator = new ScriptedClient(scenario);
  private final Machine oldMachine = scenario.cluster.getMachines().get(NODE_ID);
  private final Machine newMachine = scenario.cluster.startReplacement(NODE_ID);

  @ParameterizedTest
  @EnumSource
  void replacementFinishesAfterAControllerFailover(Stage stage) {
    stopOldNode();
    long operationId = startReplacement(newMachine);
    awaitStage(stage);

    // With the old node down, the controller has no majority until its leader has restarted.
    try (Outage _ = scenario.beginMajorityOutage()) {
      OperationFault.awaitControllerLeader(scenario).killProcess();
      assertThat(awaitOutcome(operationId)).isEqualTo(Outcome.SUCCESS);
    }
    assertIsVoter(newMachine);
  }

  @ParameterizedTest
  @EnumSource(names = {"PUBLISHED", "COPYING", "VOTING"})
  void replacementFinishesAfterAnOutageOfItsGroup(Stage stage) {
    stopOldNode();
    long operationId = startReplacement(newMachine);
    awaitStage(stage);

    try (Outage _ = scenario.beginMajorityOutage()) {
      List<Runnable> restarts =
          Stream.of(4, 5).map(scenario.cluster.getMachines()::get).map(Scenario::stopNode).toList();
      scenario.runForMs(15_000);
      restarts.forEach(Runnable::run);
      assertThat(awaitOutcome(operationId)).isEqualTo(Outcome.SUCCESS);
      scenario.awaitRecovery();
    }
    assertIsVoter(newMachine);
  }

  @ParameterizedTest
  @EnumSource(names = {"PUBLISHED", "COPYING", "VOTING"})
  void oldNodeThatReturnsAfterThePublicationStaysOut(Stage stage) {
    Runnable restart = stopOldNode();
    long operationId = startReplacement(newMachine);
    awaitStage(stage);

    restart.run();

    assertThat(awaitOutcome(operationId)).isEqualTo(Outcome.SUCCESS);
    scenario.replaceLeader();
    scenario.cluster.getBrokerGroups().get(1).findLeader().orElseThrow().killProcess();
    assertIsVoter(newMachine);
  }

  @Test
  void oldNodeThatReturnsBeforeThePublicationIsKept() {
    Runnable restart = stopOldNode();
    long operationId = startReplacement(newMachine);

    restart.run();

    assertThat(awaitOutcome(operationId).message()).contains("node 3 still runs");
    assertIsVoter(oldMachine);
  }

  /** The old node may hold the only other copy of acknowledged messages. */
  @Test
  void groupWithoutAMajorityKeepsItsOldNode() {
    try (Outage _ = scenario.beginMajorityOutage()) {
      Runnable restart = stopOldNode();
      Runnable peerRestart = Scenario.stopNode(scenario.cluster.getMachines().get(4));

      assertThat(awaitOutcome(startReplacement(newMachine)).message())
          .contains("needs a majority of broker group 1 without node 3");

      restart.run();
      peerRestart.run();
      scenario.awaitRecovery();
    }
    assertIsVoter(oldMachine);
  }

  @ParameterizedTest
  @EnumSource(names = {"STARTED", "COPYING"})
  void secondReplacementSupersedesOneWhoseNodeHasDied(Stage stage) {
    stopOldNode();
    long firstId = startReplacement(newMachine);
    awaitStage(stage);
    var _ = Scenario.stopNode(newMachine);
    Machine thirdMachine = scenario.cluster.startReplacement(NODE_ID);

    long secondId = startReplacement(thirdMachine);

    assertThat(awaitOutcome(firstId).message()).contains("does not answer");
    assertThat(awaitOutcome(secondId)).isEqualTo(Outcome.SUCCESS);
    assertIsVoter(thirdMachine);
  }

  @Test
  void oldNodeRejoinsAfterTheNewOneHasDied() {
    Runnable restart = stopOldNode();
    long operationId = startReplacement(newMachine);
    awaitStage(Stage.COPYING);
    var _ = Scenario.stopNode(newMachine);
    scenario.runForMs(290_000);
    assertThat(describeOperation(operationId).waitCause()).endsWith("which does not answer");

    restart.run();

    assertThat(awaitOutcome(operationId).message()).contains("keeps the address node-3:7400");
    assertIsVoter(oldMachine);
  }

  @Test
  void copyContinuesAfterARestartOfTheNewNode() {
    stopOldNode();
    long operationId = startReplacement(newMachine);
    awaitStage(Stage.COPYING);

    Runnable restart = Scenario.stopNode(newMachine);
    scenario.runForMs(5000);
    restart.run();

    assertThat(awaitOutcome(operationId)).isEqualTo(Outcome.SUCCESS);
    assertIsVoter(newMachine);
  }

  /** The second node's addresses must not be published while its group has only two copies. */
  @Test
  void replacementsOfOneGroupRunOneAfterAnother() {
    stopOldNode();
    var _ = Scenario.stopNode(newMachine);
    long firstId = startReplacement(newMachine);

    long secondId = startReplacement(scenario.cluster.startReplacement(4));
    scenario.runForMs(3000);

    assertThat(describeOperation(secondId).waitCause()).isEqualTo("operation " + firstId);
  }

  private Runnable stopOldNode() {
    Runnable restart = Scenario.stopNode(oldMachine);
    scenario.runForMs(2000);
    return restart;
  }

  /** Nobody waits for the operation, as if its caller had died. */
  private long startReplacement(Machine machine) {
    NodeConfig config = machine.getConfig();
    NodeMetadata node =
        new NodeMetadata(
            config.nodeId(),
            config.groupId(),
            config.clientAddress().toString(),
            config.peerAddress().toString());
    UUID changeId = new UUID(-1, scenario.kernel.getRandom().nextLong());
    return callController(
            FrameType.REPLACE_NODE,
            new ReplaceNodeRequest(changeId, node),
            MetadataChangeResponse::decode)
        .metadataVersion();
  }

  private void awaitStage(Stage stage) {
    BooleanSupplier condition =
        switch (stage) {
          case STARTED -> () -> true;
          case PUBLISHED -> () -> scenario.cluster.getMachines().contains(newMachine);
          case COPYING -> () -> newMachine.findReplicas().isPresent();
          case VOTING ->
              () ->
                  newMachine.findReplicas().isPresent()
                      && Scenario.getReplica(newMachine).getStatus().role() != Role.LEARNER;
        };
    scenario.runUntil("the replacement is " + stage, condition);
  }

  private OperationStatus describeOperation(long operationId) {
    return callController(
            FrameType.DESCRIBE_OPERATIONS,
            new DescribeOperationsRequest(operationId, ""),
            body -> Wire.readList(body, OperationStatus::decode))
        .getFirst();
  }

  private Outcome awaitOutcome(long operationId) {
    for (int pollCount = 0; ; pollCount++) {
      OperationStatus status = describeOperation(operationId);
      if (status.outcome() != null) {
        return status.outcome();
      }
      assertThat(pollCount).as("polls of %s", status).isLessThan(300);
      scenario.runForMs(200);
    }
  }

  private <T> T callController(FrameType type, Encodable body, Function<ByteBuf, T> decoder) {
    CompletableFuture<T> response = new CompletableFuture<>();
    SingleRequest.sendRequest(
        operator.machine.getHost(),
        new EventLoop(operator.process.getProcess(), () -> {}),
        OperationFault.awaitControllerLeader(scenario),
        type,
        body,
        bytes -> response.complete(decoder.apply(bytes)),
        (errorCode, error) ->
            response.completeExceptionally(new PomeloException(errorCode, error.message())));
    return scenario.awaitResult(response);
  }

  /** Also checks the promises for the workload. */
  private void assertIsVoter(Machine machine) {
    scenario.awaitRecovery();
    assertThat(scenario.cluster.getMachines().get(NODE_ID)).isSameAs(machine);
    NodeReplicas replicas = machine.findReplicas().orElseThrow();
    for (Replica<?> replica :
        List.of(replicas.getBrokerReplica(), replicas.findControllerReplica().orElseThrow())) {
      assertThat(replica.getStatus().role()).isNotEqualTo(Role.LEARNER);
      assertThat(replica.getStatus().membership().voters()).hasSize(3);
    }
    scenario.checkPromises();
  }
}
