package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.bench.checker.Outage;
import io.pomelo.client.AdminClient;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import io.pomelo.simulation.kernel.Kernel;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A fault that interrupts an operation of the controller when a node receives one of its requests.
 */
enum OperationFault {
  CALLER_DIES,
  CONTROLLER_FAILS_OVER,
  /** The node that received the request dies, with the request applied or not. */
  RECEIVER_DIES,
  GROUP_IS_DOWN;

  /** The fault falls before the commit of the request, or before or after its response. */
  private static final long MAX_DELAY_NANOS = 3 * Kernel.MILLISECOND;

  /**
   * Runs {@code operation} in a new client, with this fault at request {@code requestNumber} among
   * those of {@code types}. Returns once the cluster has recovered and has no operation left.
   *
   * @return false if the operation ended with fewer requests
   */
  boolean interruptOperation(
      Scenario scenario,
      Set<FrameType> types,
      int requestNumber,
      Function<AdminClient, CompletableFuture<?>> operation) {
    ScriptedClient caller = new ScriptedClient(scenario);
    Outage outage = scenario.beginMajorityOutage();
    CompletableFuture<List<Runnable>> injection = new CompletableFuture<>();
    scenario.cluster.addObserver(
        new ClusterObserver() {
          private boolean hasStarted;
          private int requestCount;

          @Override
          public void onRequest(Machine machine, FrameType type, ByteBuf body) {
            // The caller sends some of the same requests while it plans.
            hasStarted |=
                type == FrameType.RESET_SUBSCRIPTION || type == FrameType.MOVE_DEAD_LETTERS;
            if (hasStarted
                && types.contains(type)
                && Scenario.getReplica(machine).isLeader()
                && ++requestCount == requestNumber) {
              scenario.kernel.scheduleEvent(
                  scenario.kernel.getRandom().nextLong(MAX_DELAY_NANOS),
                  () ->
                      injection.complete(
                          injection.isDone() ? List.of() : injectFault(scenario, caller, machine)));
            }
          }
        });
    CompletableFuture<?> result = operation.apply(caller.client.newAdminClient());
    scenario.runUntil("the request arrives", () -> result.isDone() || injection.isDone());
    if (injection.complete(List.of())) {
      outage.close();
      result.join();
      return false;
    }
    scenario.runForMs(2000);
    injection.join().forEach(Runnable::run);
    scenario.awaitRecovery();
    outage.close();
    if (this != CALLER_DIES) {
      scenario.runUntil("the call ends", result::isDone);
      if (result.isCompletedExceptionally()) {
        // The outage can outlast the request timeout.
        assertThat(result.exceptionNow()).hasMessageContaining("continues in the controller");
      }
    }
    awaitIdleController(scenario);
    return true;
  }

  static void awaitIdleController(Scenario scenario) {
    AdminClient admin = new ScriptedClient(scenario).client.newAdminClient();
    for (int pollCount = 0;
        !scenario.awaitResult(admin.listOperationsAsync()).isEmpty();
        pollCount++) {
      assertThat(pollCount).as("polls until the operations have ended").isLessThan(600);
      scenario.runForMs(100);
    }
  }

  static Machine awaitControllerLeader(Scenario scenario) {
    ReplicaGroup controller = scenario.cluster.getControllerGroup();
    scenario.runUntil("the controller has a leader", () -> controller.findLeader().isPresent());
    return controller.findLeader().orElseThrow();
  }

  /** Returns the actions that restart the nodes. */
  private List<Runnable> injectFault(Scenario scenario, ScriptedClient caller, Machine receiver) {
    if (this == CALLER_DIES) {
      var _ = caller.machine.pauseProcess();
    }
    return listVictims(scenario, receiver).stream().map(Scenario::stopNode).toList();
  }

  private List<Machine> listVictims(Scenario scenario, Machine receiver) {
    return switch (this) {
      case CALLER_DIES -> List.of();
      case CONTROLLER_FAILS_OVER ->
          List.of(scenario.cluster.getControllerGroup().findLeader().orElseThrow());
      case RECEIVER_DIES -> List.of(receiver);
      case GROUP_IS_DOWN ->
          scenario.cluster.getBrokerGroups().get(receiver.getConfig().groupId()).getMachines();
    };
  }
}
