package io.pomelo.simulation.fault;

import io.pomelo.simulation.cluster.Disk;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.NodeInstance;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.HostClock;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.network.Host;
import io.pomelo.simulation.workload.ClientMachine;
import io.pomelo.simulation.workload.SimulatedWorkload;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Applies each type of fault to a random target. */
final class FaultActions {

  /** Exceeds the timeout of producer sessions, and the longest delay of a timer. */
  private static final long MAX_CLOCK_STEP_MS = Duration.ofDays(2).toMillis();

  private final Kernel kernel;
  private final SeededRandom random;
  private final SimulatedCluster cluster;
  private final SimulatedWorkload workload;
  private final Targets targets;
  private final DataLossFaults dataLossFaults;

  /** P4 tolerates one clock of a group that is ahead, so only these machines step forward. */
  private final List<Machine> fastClockMachines;

  FaultActions(
      Kernel kernel,
      SimulatedCluster cluster,
      SimulatedWorkload workload,
      Targets targets,
      DataLossFaults dataLossFaults) {
    this.kernel = kernel;
    this.cluster = cluster;
    this.workload = workload;
    this.targets = targets;
    this.dataLossFaults = dataLossFaults;
    random = kernel.getRandom();
    fastClockMachines =
        cluster.getBrokerGroups().stream()
            .map(group -> kernel.getRandom().chooseElement(group.getMachines()))
            .toList();
  }

  /**
   * Starts a fault, and returns the action that the caller runs after {@code durationNanos} to end
   * it.
   */
  Runnable injectFault(FaultType type, long durationNanos) {
    return switch (type) {
      case NODE_ISOLATION ->
          new UndoList()
              .blockBothDirections(
                  List.of(targets.chooseMachine().getHost()),
                  random.nextBoolean() ? targets.listNodeHosts() : targets.listAllHosts());
      case PARTITION -> partitionHosts(new UndoList()::blockBothDirections);
      case ONE_WAY_PARTITION -> partitionHosts(new UndoList()::blockDirection);
      case CLIENT_PARTITION -> partitionClients();
      case NETWORK_DELAY ->
          targets
              .chooseFrom(targets.listAllHosts())
              .delayPackets(random.nextLogUniform(10 * Kernel.MILLISECOND, 2 * Kernel.SECOND));
      case CONNECTION_RESET -> {
        targets.chooseFrom(targets.listAllHosts()).resetConnections(random.nextDouble(0.3, 1));
        yield () -> {};
      }
      case NODE_PAUSE ->
          targets
              .chooseMachine()
              .findInstance()
              .map(instance -> instance.getProcess().pauseThreads())
              .orElse(() -> {});
      case NODE_KILL -> stopMachine(Machine::killProcess);
      case NODE_RESTART ->
          stopMachine(machine -> machine.findInstance().ifPresent(NodeInstance::stopGracefully));
      case POWER_LOSS -> stopMachine(Machine::cutPower);
      // The target returns last, so the others must recover without what only it has.
      case POWER_LOSS_OF_ALL_NODES -> stopMachine(_ -> cutAllPower());
      case CRASH_POINT -> armCrash(targets.chooseMachine(), /* mayAffectAllNodes= */ true);
      case CRASH_POINT_IN_RECOVERY -> {
        Machine machine = targets.chooseMachine();
        chooseCrash(machine).run();
        yield armCrash(machine, /* mayAffectAllNodes= */ false);
      }
      case CLOCK_STEP_FORWARD -> stepClock(targets.chooseFrom(fastClockMachines).getClock(), 1);
      case CLOCK_STEP_BACKWARD -> stepClock(targets.chooseMachine().getClock(), -1);
      case TIME_SKIP -> {
        kernel.skipWallTime(Duration.ofSeconds(random.nextLogUniform(10, 2 * 3600)));
        yield () -> {};
      }
      case SLOW_DISK ->
          chooseDisk().delayTasks(random.nextLogUniform(10 * Kernel.MILLISECOND, Kernel.SECOND));
      case LIMITED_DISK_THROUGHPUT ->
          chooseDisk()
              .limitThroughput(
                  random.nextLogUniform(10, 1000), random.nextLogUniform(32 << 10, 4 << 20));
      case STALLED_DISK -> chooseDisk().stallTasks();
      case FULL_DISK -> chooseDisk().limitFreeSpace(random.nextLogUniform(1 << 10, 1 << 20));
      case SYNC_ERROR ->
          chooseDisk()
              .armIoError(EnumSet.of(Operation.SYNC, Operation.SYNC_DIRECTORY), random.nextInt(50));
      case WRITE_ERROR ->
          chooseDisk()
              .armIoError(
                  EnumSet.of(Operation.WRITE, Operation.RENAME, Operation.DELETE),
                  random.nextInt(50));
      case BIT_FLIP -> dataLossFaults.flipBits(durationNanos);
      case LOST_WRITE -> dataLossFaults.loseWrites(durationNanos);
      case BIT_FLIPS_ON_ALL_REPLICAS -> {
        dataLossFaults.flipBitsOnAllReplicas();
        yield () -> {};
      }
      case WIPED_DISK -> dataLossFaults.wipeDisk(durationNanos);
      case RESTORED_DISK -> dataLossFaults.restoreDisk(durationNanos);
      case ROLLED_BACK_VOLUME -> dataLossFaults.rollBackVolume();
      case CLIENT_PAUSE -> targets.chooseFrom(workload.getClients()).pauseProcess();
      case CLIENT_CLOCK_STEP ->
          stepClock(
              targets.chooseFrom(workload.getClients()).getClock(), random.nextBoolean() ? 1 : -1);
      case PRODUCER_CRASH -> targets.chooseFrom(workload.getProducers()).crashProcess();
      case PRODUCER_RESTART -> targets.chooseFrom(workload.getProducers()).stopGracefully();
      case CONSUMER_CRASH -> targets.chooseFrom(workload.getConsumers()).crashProcess();
      case CONSUMER_RESTART -> targets.chooseFrom(workload.getConsumers()).stopGracefully();
      case BACKLOG_QUOTA -> workload.limitBacklog();
      case FAILING_KEY -> workload.failKey();
    };
  }

  /** A host is on either side, or on neither and then reaches both. */
  private Runnable partitionHosts(BiFunction<List<Host>, List<Host>, UndoList> block) {
    List<List<Host>> sides = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    int sideCount = random.nextInt(2, 4);
    targets.listAllHosts().forEach(host -> sides.get(random.nextInt(sideCount)).add(host));
    kernel.getTrace().recordEvent("fault", "separates " + sides.get(0) + " from " + sides.get(1));
    return block.apply(sides.get(0), sides.get(1));
  }

  private Runnable partitionClients() {
    List<Host> node = List.of(targets.chooseMachine().getHost());
    boolean affectsAll = random.nextBoolean();
    List<Host> clients =
        workload.getClients().stream()
            .map(ClientMachine::getHost)
            .filter(_ -> affectsAll || random.nextBoolean())
            .toList();
    return switch (random.nextInt(3)) {
      case 0 -> new UndoList().blockDirection(clients, node);
      case 1 -> new UndoList().blockDirection(node, clients);
      default -> new UndoList().blockBothDirections(node, clients);
    };
  }

  private Runnable stopMachine(Consumer<Machine> stop) {
    Machine machine = targets.chooseMachine();
    stop.accept(machine);
    return machine.blockRestart();
  }

  private void cutAllPower() {
    targets.beginOutage();
    cluster.getMachines().forEach(Machine::cutPower);
  }

  private Runnable chooseCrash(Machine machine) {
    return random.nextBoolean(0.7) ? machine::cutPower : machine::killProcess;
  }

  /** Counting only one kind of call makes the rare ones, such as a rename, likely crash points. */
  private Runnable armCrash(Machine machine, boolean mayAffectAllNodes) {
    Runnable crash =
        mayAffectAllNodes && random.nextBoolean(0.2) ? this::cutAllPower : chooseCrash(machine);
    return random.nextBoolean()
        ? machine.armCrash(EnumSet.allOf(Operation.class), random.nextInt(150), crash)
        : machine.armCrash(
            EnumSet.of(random.chooseElement(List.of(Operation.values()))),
            random.nextInt(8),
            crash);
  }

  private Runnable stepClock(HostClock clock, int direction) {
    long stepMs = direction * random.nextLogUniform(100, MAX_CLOCK_STEP_MS);
    kernel.getTrace().recordEvent("fault", "steps the clock by " + stepMs + " ms");
    clock.stepWallTime(stepMs);
    return () -> clock.stepWallTime(-stepMs);
  }

  private Disk chooseDisk() {
    return targets.chooseMachine().getDisk();
  }
}
