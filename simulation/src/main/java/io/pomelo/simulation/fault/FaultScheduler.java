package io.pomelo.simulation.fault;

import io.netty.buffer.ByteBuf;
import io.pomelo.bench.checker.Outage;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.move.ReadShardRequest;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.workload.SimulatedWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Starts and ends random faults, and tells the checker when they excuse a late timer. */
public final class FaultScheduler implements ClusterObserver {
  /** A consumer dates its retries by its own clock, which up to six steps can have advanced. */
  private static final Duration MAX_TIMER_DISTANCE = Duration.ofDays(13);

  private static final long HEALTH_CHECK_INTERVAL_NANOS = 100 * Kernel.MILLISECOND;

  private static final long RECOVERY_TIMEOUT_NANOS = 90 * Kernel.SECOND;

  /** Covers the lease of a crashed consumer. */
  private static final long CONSUMER_RECOVERY_NANOS = 5 * Kernel.SECOND;

  // Of the requests between the groups of a move, those that a fault on a participant follows.
  private static final double HANDOVER_FAULT_SHARE = 0.3;
  private static final double COPY_FAULT_SHARE = 0.02;

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final SimulatedWorkload workload;

  private final Targets targets;
  private final DataLossFaults dataLossFaults;
  private final FaultActions actions;

  /** Null outside {@link #runRandomFaults}. */
  private @Nullable FaultSettings currentSettings;

  private @Nullable Outage outage;

  /** Long.MAX_VALUE until the cluster has recovered from the faults that began the outage. */
  private long outageEndNanos;

  /** Whether a consumer has stopped during {@link #outage}, possibly without leaving. */
  private boolean hasConsumerStopped;

  private int activeCount;
  private boolean isHealthy = true;

  public FaultScheduler(Kernel kernel, SimulatedCluster cluster, SimulatedWorkload workload) {
    this.kernel = kernel;
    this.cluster = cluster;
    this.workload = workload;

    targets = new Targets(kernel, cluster, workload, this::beginOutage);
    dataLossFaults = new DataLossFaults(kernel, cluster, targets);
    actions = new FaultActions(kernel, cluster, workload, targets, dataLossFaults);
  }

  public void startHealthChecks() {
    checkHealth();
  }

  /**
   * Runs the simulation while it starts faults. Those that are still active end at their own time.
   */
  public void runRandomFaults(FaultSettings settings, long durationNanos) {
    long endNanos = kernel.getTimeNanos() + durationNanos;
    currentSettings = settings;
    while (kernel.getTimeNanos() < endNanos) {
      kernel.runFor(kernel.getRandom().nextLong(2 * settings.meanIntervalNanos()));
      injectRandomFault(null);
    }
    currentSettings = null;
    if (settings.types().contains(FaultType.BIT_FLIPS_ON_ALL_REPLICAS)) {
      awaitRecovery();
      injectFault(
          FaultType.BIT_FLIPS_ON_ALL_REPLICAS, settings.drawDurationNanos(kernel.getRandom()));
    }
  }

  @Override
  public void onPathReached(Machine machine, RecoveryPath path) {
    if (path == RecoveryPath.ELECTION_WON && hasConsumerStopped) {
      // Each new leader restarts the lease of a crashed consumer.
      beginOutage();
    }
    if (currentSettings == null) {
      return;
    }
    // A transfer is short, and must also survive the loss of its sender.
    boolean isTransfer = path == RecoveryPath.SNAPSHOT_REQUESTED;
    if (kernel.getRandom().nextBoolean(isTransfer ? 0.7 : currentSettings.reactionShare())) {
      Machine target =
          cluster
              .findBrokerGroup(machine)
              .flatMap(ReplicaGroup::findLeader)
              .filter(_ -> isTransfer && kernel.getRandom().nextBoolean(0.7))
              .orElse(machine);
      kernel.scheduleEvent(
          kernel.getRandom().nextLogUniform(100 * Kernel.MICROSECOND, 50 * Kernel.MILLISECOND),
          () -> injectRandomFault(target));
    }
  }

  /** The steps of a move take milliseconds, which a fault at a random time would rarely hit. */
  @Override
  public void onRequest(Machine machine, FrameType type, ByteBuf body) {
    boolean isHandover =
        type == FrameType.DECIDE_MOVE
            || (type == FrameType.READ_SHARD
                && ReadShardRequest.decode(body.duplicate()).mayFreeze());
    if (currentSettings == null
        || machine.findReplicas().isEmpty()
        || !(isHandover || type == FrameType.READ_SHARD || type == FrameType.READ_HISTORY_MESSAGES)
        || !kernel.getRandom().nextBoolean(isHandover ? HANDOVER_FAULT_SHARE : COPY_FAULT_SHARE)) {
      return;
    }
    List<ReplicaGroup> participants = new ArrayList<>(List.of(cluster.getControllerGroup()));
    for (ShardMove move :
        machine
            .findReplicas()
            .orElseThrow()
            .getBrokerReplica()
            .getStateMachine()
            .getMetadata()
            .getShards()
            .moves()) {
      participants.add(cluster.getBrokerGroups().get(move.sourceGroupId()));
      participants.add(cluster.getBrokerGroups().get(move.targetGroupId()));
    }
    Machine target = kernel.getRandom().chooseElement(participants).findLeader().orElse(machine);
    kernel.scheduleEvent(
        kernel.getRandom().nextLogUniform(100 * Kernel.MICROSECOND, 50 * Kernel.MILLISECOND),
        () -> injectRandomFault(target));
  }

  private void injectRandomFault(@Nullable Machine target) {
    FaultSettings settings = currentSettings;
    if (settings == null) {
      return;
    }
    boolean mustRecover = settings.maxActiveCount() == 1 || dataLossFaults.isRollbackPending();
    if (mustRecover ? isHealthy : activeCount < settings.maxActiveCount()) {
      targets.forceMachine(target);
      injectFault(
          kernel.getRandom().chooseElement(settings.types()),
          settings.drawDurationNanos(kernel.getRandom()));
    }
  }

  /** Runs until no fault is active, and all nodes and clients have recovered from the last one. */
  public void awaitRecovery() {
    kernel.runUntil(
        "all nodes and clients have recovered", RECOVERY_TIMEOUT_NANOS, () -> isHealthy);
  }

  /** Restarts each node that {@code needsUpgrade}, as its operator would; repeats regularly. */
  public void restartOutdatedNodes(Predicate<Machine> needsUpgrade) {
    for (Machine machine : cluster.getMachines()) {
      if (needsUpgrade.test(machine)) {
        beginOutage();
        machine.killProcess();
      }
    }
    kernel.scheduleEvent(Kernel.SECOND, () -> restartOutdatedNodes(needsUpgrade));
  }

  /** Advances all wall clocks until every timer is due. */
  public void skipToLastTimer() {
    beginOutage();
    kernel.skipWallTime(MAX_TIMER_DISTANCE);
  }

  private void injectFault(FaultType type, long durationNanos) {
    if (!isWithinFaultModel(type)) {
      return;
    }
    if (!type.keepsTimerBound()) {
      beginOutage();
    }

    hasConsumerStopped |= type == FaultType.CONSUMER_CRASH || type == FaultType.CONSUMER_RESTART;
    kernel.getTrace().countEvent(type);
    kernel
        .getTrace()
        .recordEvent("fault", type + " begins, for " + durationNanos / Kernel.MILLISECOND + " ms");
    cluster.raiseRecoveryPositions();
    isHealthy = false;
    activeCount++;
    Runnable undo = actions.injectFault(type, durationNanos);
    kernel.scheduleEvent(
        durationNanos,
        () -> {
          kernel.getTrace().recordEvent("fault", type + " ends");
          undo.run();
          activeCount--;
          cluster.raiseRecoveryPositions();
        });
  }

  private boolean isWithinFaultModel(FaultType type) {
    return switch (type) {
      case ROLLED_BACK_VOLUME -> isHealthy && dataLossFaults.canRollBack();
      case BIT_FLIPS_ON_ALL_REPLICAS -> currentSettings == null && !cluster.mayHoldDamage();
      default -> true;
    };
  }

  private void beginOutage() {
    outageEndNanos = Long.MAX_VALUE;
    if (outage == null) {
      outage = workload.getChecker().beginMajorityOutage();
    }
  }

  private void checkHealth() {
    isHealthy = activeCount == 0 && cluster.isHealthy() && workload.areClientsRunning();
    if (isHealthy) {
      targets.onClusterHealthy();
      dataLossFaults.onClusterHealthy();
      outageEndNanos = Math.min(outageEndNanos, kernel.getTimeNanos() + CONSUMER_RECOVERY_NANOS);
    }
    if (outage != null && kernel.getTimeNanos() >= outageEndNanos) {
      outage.close();
      outage = null;
      hasConsumerStopped = false;
    }
    kernel.scheduleEvent(HEALTH_CHECK_INTERVAL_NANOS, this::checkHealth);
  }
}
