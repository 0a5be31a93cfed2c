package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.Outage;
import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.client.Message;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.workload.ClientMachine;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RecoveryScenarioTest {
  private record IoCall(Operation operation, String pathPattern) {}

  /** The steps that make a broker's checkpoint durable. */
  private static final List<IoCall> CHECKPOINT_STEPS =
      List.of(
          new IoCall(Operation.WRITE, ".*/broker/.*\\.journal"),
          new IoCall(Operation.WRITE, ".*/broker/.*/checkpoint.*"),
          new IoCall(Operation.SYNC, ".*/broker/.*/checkpoint.*"),
          new IoCall(Operation.RENAME, ".*/broker/.*/checkpoint.*"));

  private final Scenario scenario = new Scenario();

  /**
   * All nodes lose power at four steps of a checkpoint of 30,000 queues. Expected: one index entry
   * per message, none beyond the durable log.
   */
  @Test
  void f08PowerLossDuringACheckpointOf30000QueuesLeavesOneEntryPerMessage() {
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 30_000);
    List<Message> messages =
        topic.listKeys().stream().map(key -> topic.buildMessage("").key(key).build()).toList();

    for (IoCall step : CHECKPOINT_STEPS) {
      CompletableFuture<Void> powerLoss = armPowerLoss(step);
      topic.sendMessages(messages);
      scenario.awaitResult(powerLoss);
      scenario.awaitRecovery();
    }

    // The simulation checks that each recovered entry is unique and points at durable data.
    for (Machine machine : scenario.cluster.getMachines()) {
      QueueIndexStore indexes =
          Scenario.getReplica(machine).getStateMachine().getQueues().getIndexStore();
      assertThat(
              topic.metadata.listQueues().stream()
                  .map(queue -> indexes.getEndOffset(queue.queueId()))
                  .distinct())
          .containsExactly((long) CHECKPOINT_STEPS.size());
    }
    scenario.checkPromises();
  }

  /**
   * Nodes are killed at 20 random I/O calls. Expected: offsets, transactions, timers and consumer
   * progress are equal on all replicas.
   */
  @Test
  void f09RepeatedKillsUnderLoadLeaveIdenticalState() {
    SteadySender sender = new SteadySender(scenario);
    SeededRandom random = scenario.kernel.getRandom();

    for (int round = 0; round < 20; round++) {
      Machine target = random.chooseElement(scenario.cluster.getMachines());
      CompletableFuture<Void> kill = new CompletableFuture<>();
      target.armCrash(
          EnumSet.allOf(Operation.class),
          random.nextInt(500),
          () -> {
            target.killProcess();
            kill.complete(null);
          });
      scenario.awaitResult(kill);
    }

    scenario.awaitRecovery();
    sender.stopAndVerify();
    scenario.checkPromises();
  }

  /**
   * All nodes lose power while a checkpoint saves consumer and timer progress. Expected: they start
   * unaided with every committed offset; no timer fires twice.
   */
  @Test
  void f12PowerLossWhileProgressIsSavedKeepsCommittedOffsets() {
    Map<Integer, Long> committedOffsets = new TreeMap<>();
    scenario.observeBrokers(
        (_, broker) -> {
          for (int queueId = 0; queueId < broker.getQueues().getRowLimit(); queueId++) {
            committedOffsets.merge(
                queueId, broker.getConsumers().getLowestUnacknowledgedOffset(queueId), Math::max);
          }
        });

    for (IoCall step : CHECKPOINT_STEPS) {
      // Running consumers would hide a loss by committing again.
      List<Runnable> consumerRestarts =
          scenario.awaitResult(
              armPowerLoss(step)
                  .thenApply(
                      _ ->
                          scenario.workload.getConsumers().stream()
                              .map(ClientMachine::crashProcess)
                              .toList()));
      Outage outage = scenario.workload.getChecker().beginConsumerOutage(0);
      scenario.awaitRecovery();

      assertThat(committedOffsets.values()).anyMatch(offset -> offset > 0);
      for (Machine machine : scenario.cluster.getMachines()) {

        ConsumerService consumers = Scenario.getReplica(machine).getStateMachine().getConsumers();
        committedOffsets.forEach(
            (queueId, offset) ->
                assertThat(consumers.getLowestUnacknowledgedOffset(queueId)).isEqualTo(offset));
      }
      consumerRestarts.forEach(Runnable::run);
      scenario.runForMs(6000);
      outage.close();
    }
    scenario.checkPromises();
  }

  /** Cuts the power of all nodes right after the leader has made {@code call}. */
  private CompletableFuture<Void> armPowerLoss(IoCall call) {
    Machine leader = scenario.awaitLeader();
    CompletableFuture<Void> powerLoss = new CompletableFuture<>();
    AtomicBoolean isArmed = new AtomicBoolean();
    leader
        .getDisk()
        .addInjector(
            (operation, path) -> {
              if (!isArmed.get()
                  && operation == call.operation()
                  && path.toString().matches(call.pathPattern())) {
                isArmed.set(true);
                leader.armCrash(
                    EnumSet.allOf(Operation.class),
                    0,
                    () -> {
                      scenario.cluster.getMachines().forEach(Machine::cutPower);
                      powerLoss.complete(null);
                    });
              }
            });
    return powerLoss;
  }
}
