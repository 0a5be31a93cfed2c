package io.pomelo.simulation;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.node.ClusterIds;
import io.pomelo.simulation.administration.AdministeredWorkload;
import io.pomelo.simulation.administration.SubscriptionWorkload;
import io.pomelo.simulation.check.ArchiveChecker;
import io.pomelo.simulation.check.ArchivePins;
import io.pomelo.simulation.check.DiskChecker;
import io.pomelo.simulation.check.InvariantChecker;
import io.pomelo.simulation.check.PendingWork;
import io.pomelo.simulation.check.StaleCommitProbe;
import io.pomelo.simulation.cluster.ClusterOperator;
import io.pomelo.simulation.cluster.ClusterSettings;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.NodeInstance;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.cluster.SimulatedStore;
import io.pomelo.simulation.fault.FaultScheduler;
import io.pomelo.simulation.fault.FaultSettings;
import io.pomelo.simulation.growth.GrowthOperator;
import io.pomelo.simulation.growth.SealedWorkload;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.LogCapture;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.restore.ClusterRestores;
import io.pomelo.simulation.selfassignment.SelfAssignedConsumers;
import io.pomelo.simulation.stock.StockSettings;
import io.pomelo.simulation.stock.StockWorkload;
import io.pomelo.simulation.workload.ClientMachine;
import io.pomelo.simulation.workload.SimulatedWorkload;
import io.pomelo.simulation.workload.WorkloadSettings;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run: load under faults, then recovery, then the delivery of everything that was promised. */
public final class Simulation {
  private static final long FAULT_PHASE_NANOS = 25 * Kernel.SECOND;
  private static final long PROGRESS_TIMEOUT_NANOS = 90 * Kernel.SECOND;

  /** Each seed that is one less than a multiple of this has an object store. */
  private static final int OBJECT_STORE_PERIOD = 4;

  private static final double UPGRADE_SHARE = 0.2;
  private static final double SPARE_SHARE = 0.25;
  private static final double FIVE_REPLICA_SHARE = 0.12;
  private static final double RESTORE_SHARE = 0.2;
  private static final double RESTORE_SHARE_WITH_GROWTH = 0.4;
  private static final double SELF_ASSIGNMENT_SHARE = 0.25;
  private static final double SUBSCRIPTION_SHARE = 0.5;
  private static final double ADMINISTRATION_SHARE = 0.4;
  private static final double SLOW_HANDLER_SHARE = 0.2;
  private static final double SLOW_HANDLER_SHARE_WITH_GROWTH = 0.6;

  /**
   * Of the runs with one broker group. All others have stock clients, whose retries change groups.
   */
  private static final double STOCK_CLIENT_SHARE = 0.35;

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final SimulatedWorkload workload;
  private final FaultScheduler faults;
  private final InvariantChecker invariants;
  private final DiskChecker disks;
  private final ClusterOperator clusterOperator;
  private @Nullable GrowthOperator operator;

  /** Undoes the last stop of all nodes. */
  private Runnable restartNodes = () -> {};

  private @Nullable SelfAssignedConsumers selfAssignedConsumers;
  private @Nullable AdministeredWorkload administration;
  private @Nullable StockWorkload stockClients;
  private @Nullable SubscriptionWorkload subscriptions;
  private @Nullable SealedWorkload sealedTopic;

  /** Creates a run that starts with {@link #startCluster} and ends with {@link #finishRun}. */
  public Simulation(
      Kernel kernel, ClusterSettings clusterSettings, WorkloadSettings workloadSettings) {
    this(kernel, clusterSettings, workloadSettings, 0);
  }

  /** The nodes of {@code spareGroupCount} further groups run, and can be added to the cluster. */
  public Simulation(
      Kernel kernel,
      ClusterSettings clusterSettings,
      WorkloadSettings workloadSettings,
      int spareGroupCount) {
    LogCapture.installFilter();
    this.kernel = kernel;
    cluster = new SimulatedCluster(kernel, clusterSettings, spareGroupCount);
    workload = new SimulatedWorkload(kernel, cluster, workloadSettings);
    faults = new FaultScheduler(kernel, cluster, workload);
    invariants = new InvariantChecker(kernel, clusterSettings.replicaCount());
    disks = new DiskChecker(kernel, cluster);
    clusterOperator = new ClusterOperator(kernel, cluster);
    cluster.addObserver(disks);
    cluster.addObserver(faults);
    cluster.addObserver(invariants);
    cluster.addObserver(new StaleCommitProbe(kernel));
  }

  /**
   * Runs {@code seed} on the calling thread, and prints its trace to {@code traceOutput} unless
   * that is null.
   */
  public static SeedResult runSeed(long seed, @Nullable PrintWriter traceOutput) {
    return runSeed(seed, /* hasGrowth= */ false, traceOutput);
  }

  /**
   * With {@code hasGrowth}, queues are also split, and groups added and removed, during the faults.
   */
  public static SeedResult runSeed(
      long seed, boolean hasGrowth, @Nullable PrintWriter traceOutput) {
    Kernel kernel = new Kernel(seed, traceOutput);
    boolean isUpgrade = kernel.getRandom().nextBoolean(UPGRADE_SHARE);
    Simulation simulation =
        new Simulation(
            kernel,
            drawSettings(kernel, random -> drawClusterSettings(random, isUpgrade)),
            drawSettings(kernel, WorkloadSettings::drawSettings),
            hasGrowth ? kernel.getRandom().nextInt(1, 3) : 0);
    RuntimeException failure = null;
    try {
      if (Math.floorMod(seed + 1, OBJECT_STORE_PERIOD) == 0) {
        simulation.addObjectStore(hasGrowth);
      }
      int initialVersion =
          isUpgrade ? simulation.scheduleUpgrade(hasGrowth) : FormatVersion.CURRENT;
      simulation.startCluster();
      if (initialVersion == FormatVersion.V3 && hasGrowth) {
        simulation.sealedTopic =
            new SealedWorkload(kernel, simulation.cluster, simulation.workload);
      }
      if (simulation.hasSpares()) {
        simulation.enableReplacement();
      }
      if (!isUpgrade && kernel.getRandom().nextBoolean(ADMINISTRATION_SHARE)) {
        simulation.startAdministration();
      }
      if (!isUpgrade && !hasGrowth && kernel.getRandom().nextBoolean(SELF_ASSIGNMENT_SHARE)) {
        simulation.selfAssignedConsumers = new SelfAssignedConsumers(kernel, simulation.cluster);
        simulation.selfAssignedConsumers.startContests(simulation.workload);
      }
      if (simulation.cluster.getBrokerGroups().size() > 1
          || kernel.getRandom().nextBoolean(STOCK_CLIENT_SHARE)) {
        simulation.startStockClients(
            StockSettings.createDefault(/* isTracked= */ !isUpgrade),
            simulation.workload::isSending);
      }
      if (kernel
          .getRandom()
          .nextBoolean(hasGrowth ? SLOW_HANDLER_SHARE_WITH_GROWTH : SLOW_HANDLER_SHARE)) {
        simulation.workload.delayHandlerCalls(FAULT_PHASE_NANOS);
      }
      if (kernel.getRandom().nextBoolean(SUBSCRIPTION_SHARE)) {
        simulation.subscriptions =
            new SubscriptionWorkload(
                kernel, simulation.workload, 2 * simulation.cluster.getSettings().groupCount());
      }
      simulation.disks.scheduleChecks(FAULT_PHASE_NANOS);
      if (hasGrowth) {
        simulation.startGrowth();
      }
      simulation.faults.runRandomFaults(
          drawSettings(kernel, FaultSettings::drawSettings), FAULT_PHASE_NANOS);
      simulation.finishRun();
      if (!simulation.hasSpares()
          && kernel
              .getRandom()
              .nextBoolean(hasGrowth ? RESTORE_SHARE_WITH_GROWTH : RESTORE_SHARE)) {
        simulation.runRestores();
      }
    } catch (RuntimeException e) {
      failure = e;
      kernel
          .getTrace()
          .recordEvent(
              "simulator",
              "failed with these replicas:\n"
                  + simulation.cluster.describeReplicas()
                  + PendingWork.describeCluster(simulation.cluster)
                  + (hasGrowth ? "\n  " + simulation.operator : ""));
    }
    SeedResult result =
        new SeedResult(
            seed,
            hasGrowth,
            kernel.getTrace().getHash(),
            kernel.getTimeNanos(),
            new LinkedHashMap<>(kernel.getTrace().getCounts()),
            failure);
    kernel.getBlockingThreads().close();
    return result;
  }

  /** Spares and five replicas need the current format version. */
  private static ClusterSettings drawClusterSettings(SeededRandom random, boolean isUpgrade) {
    ClusterSettings settings = ClusterSettings.drawSettings(random);
    return isUpgrade
        ? settings
        : settings.withNodes(
            random.nextBoolean(FIVE_REPLICA_SHARE) ? 5 : settings.replicaCount(),
            random.nextBoolean(SPARE_SHARE) ? random.nextInt(1, 4) : 0);
  }

  /** The delay is shorter than many faults, so that nodes which only look dead are replaced too. */
  private void enableReplacement() {
    clusterOperator.changeSetting(
        ClusterSetting.REPLACEMENT_DELAY, kernel.getRandom().nextInt(1000, 2500) + "ms");
    if (kernel.getRandom().nextBoolean()) {
      clusterOperator.changeSetting(ClusterSetting.MAX_MISSING_PERCENT, "100");
    }
    if (kernel.getRandom().nextBoolean()) {
      clusterOperator.changeSetting(ClusterSetting.SPARE_REUSE, ClusterSetting.ANY_GROUP);
    }
  }

  public ClusterOperator getClusterOperator() {
    return clusterOperator;
  }

  /** A group that is added while the store is substituted would adopt the substitute. */
  private void addObjectStore(boolean hasGrowth) {
    SimulatedStore store = cluster.addObjectStore();
    ArchiveChecker checker = new ArchiveChecker(kernel, cluster, store.getStore());
    store.scheduleFaults(FAULT_PHASE_NANOS, () -> !hasGrowth && checker.isOpenInAllGroups());
    new ArchivePins(kernel, cluster, store.getStore()).scheduleChecks(FAULT_PHASE_NANOS);
  }

  private boolean hasSpares() {
    return cluster.getSettings().spareCount() > 0;
  }

  private static <T> T drawSettings(Kernel kernel, Function<SeededRandom, T> generator) {
    T settings = generator.apply(kernel.getRandom());
    kernel.getTrace().recordEvent("simulator", settings.toString());
    return settings;
  }

  public Kernel getKernel() {
    return kernel;
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  public SimulatedWorkload getWorkload() {
    return workload;
  }

  /** Bootstraps the nodes and starts the load. */
  public void startCluster() {
    cluster.bootstrapNodes();
    runUntil("every group has a leader", cluster::isHealthy);
    clusterOperator.registerSpares();
    if (ClusterIds.getInitialFormatVersion(cluster.getClusterId()) < FormatVersion.CURRENT) {
      clusterOperator.repeatFinalization();
    }
    workload.startApplications();
    faults.startHealthChecks();
  }

  /**
   * Nodes begin at a released format version, and support the current one after a later restart.
   * Returns the released version.
   */
  private int scheduleUpgrade(boolean hasGrowth) {
    List<Machine> machines = cluster.getMachines();
    int releasedVersion =
        kernel.getRandom().nextInt(FormatVersion.MIN_SERVING, FormatVersion.CURRENT);
    machines.forEach(machine -> machine.setMaxFormatVersion(releasedVersion));
    // Shards move only once all nodes are upgraded.
    kernel.scheduleEvent(
        FAULT_PHASE_NANOS,
        () -> faults.restartOutdatedNodes(hasGrowth ? Machine::isOutdated : Machine::needsUpgrade));
    kernel.scheduleEvent(
        kernel.getRandom().nextLong(FAULT_PHASE_NANOS / 2),
        () -> machines.forEach(machine -> machine.setMaxFormatVersion(FormatVersion.CURRENT)));
    kernel.scheduleEvent(
        FAULT_PHASE_NANOS,
        () -> {
          if (machines
              .getFirst()
              .findReplicas()
              .filter(replicas -> replicas.getBrokerReplica().getFormatVersion() > releasedVersion)
              .isPresent()) {
            kernel.getTrace().countEvent(RecoveryPath.UPGRADED_DURING_FAULTS);
          }
        });
    return releasedVersion;
  }

  public void startStockClients(StockSettings settings, BooleanSupplier isSending) {
    stockClients = new StockWorkload(kernel, cluster, workload, settings, isSending);
  }

  private void startAdministration() {
    administration =
        new AdministeredWorkload(kernel, workload, 2 * cluster.getSettings().groupCount());
  }

  private void startGrowth() {
    workload.getChecker().expectSplits();
    invariants.enableOffsetChecks();
    operator = new GrowthOperator(kernel, cluster, workload);
    operator.startOperations();
  }

  /**
   * Checks that the cluster recovers, delivers everything, agrees on its state and stops cleanly.
   */
  public void finishRun() {
    awaitRecovery();
    awaitDeliveries();
    cluster
        .findObjectStore()
        .ifPresent(store -> new ArchiveChecker(kernel, cluster, store.getStore()).checkObjects());
    stopProcesses();
  }

  /** Continues a finished run with restores of the whole cluster from one backup. */
  public void runRestores() {
    new ClusterRestores(kernel, cluster, this::stopNodes, /* hasGrowth= */ operator != null)
        .runRestores(restartNodes);
  }

  /** The load continues, since recovery must not depend on an idle cluster. */
  private void awaitRecovery() {
    faults.awaitRecovery();
    runUntil("all replaced nodes are spares", clusterOperator::areReplacedNodesReleased);
    // Pending timers may fill the disk budget, and so may their history for an hour after firing.
    faults.skipToLastTimer();
    kernel.scheduleEvent(PROGRESS_TIMEOUT_NANOS / 3, faults::skipToLastTimer);
    runUntil("every producer has a new acknowledgement", workload.expectAcknowledgements());
  }

  private void awaitDeliveries() {
    workload.stopSending();
    if (selfAssignedConsumers != null) {
      selfAssignedConsumers.endContests(PROGRESS_TIMEOUT_NANOS);
    }
    if (administration != null) {
      runUntil("all dead letters are resolved", administration::isFinished);
    }
    if (subscriptions != null) {
      runUntil("all subscribers have started again", subscriptions::isFinished);
    }
    StockWorkload stock = stockClients;
    if (stock != null) {
      runUntil("all calls of stock clients have ended", () -> !stock.hasIncompleteCalls());
    }
    faults.skipToLastTimer();
    runUntil(
        "no transaction is open",
        () -> cluster.allBrokersMatch(broker -> broker.getTransactions().getOpenCount() == 0));
    runUntil(
        "all brokers have the acknowledged topic changes",
        () -> cluster.allBrokersMatch(broker -> workload.isMetadataCurrent(broker.getMetadata())));
    runUntil(
        "all timers have fired and all queues are consumed",
        () ->
            !workload.hasIncompleteCalls()
                && cluster.isIdle()
                && cluster.allBrokersMatch(broker -> PendingWork.listItems(broker).isEmpty()));
    if (sealedTopic != null) {
      sealedTopic.awaitConversion();
      sealedTopic.checkCompleteHistory();
    }
    if (operator != null) {
      runUntil("all moves and removals are complete", operator::isSettled);
    }
    // The checker does not miss a timer that could still be on time.
    faults.skipToLastTimer();
    workload.checkCompleteHistory();
    if (administration != null) {
      administration.checkCompleteHistory();
    }
    if (subscriptions != null) {
      subscriptions.checkCompleteHistory();
    }
    if (stock != null) {
      stock.checkCompleteHistory();
    }
  }

  private void stopProcesses() {
    workload.getClients().forEach(ClientMachine::stopGracefully);
    runUntil("all clients have closed", workload::haveClientsExited);
    disks.awaitRepairs();
    runUntil("the cluster is idle", cluster::isIdle);
    invariants.checkFinalState(cluster.listMachinesInService());
    Runnable restart = stopNodes();
    if (cluster.listMachinesInService().stream().anyMatch(DiskChecker::hasUnrepairedDamage)) {
      // The verifier sees a file only once a checkpoint lists it, which may be the last one.
      restart.run();
      runUntil("all nodes have restarted", cluster::isHealthy);
      disks.awaitRepairs();
      stopNodes();
    }
    cluster.listMachinesInService().forEach(disks::checkDisk);
    kernel.runFor(0);
  }

  /** Closes all nodes before they can capture another checkpoint. The result starts them again. */
  private Runnable stopNodes() {
    List<Runnable> restarts = cluster.getMachines().stream().map(Machine::blockRestart).toList();
    cluster
        .getMachines()
        .forEach(machine -> machine.findInstance().ifPresent(NodeInstance::closeReplicas));
    runUntil(
        "all nodes have stopped",
        () -> cluster.getMachines().stream().allMatch(machine -> machine.findInstance().isEmpty()));
    restartNodes = () -> restarts.forEach(Runnable::run);
    return restartNodes;
  }

  private void runUntil(String description, BooleanSupplier condition) {
    kernel.runUntil(description, PROGRESS_TIMEOUT_NANOS, condition);
  }
}
