package io.pomelo.simulation.scenario;

import io.netty.buffer.ByteBuf;
import io.pomelo.bench.checker.Outage;
import io.pomelo.broker.Broker;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.raft.Replica;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.server.NodeReplicas;
import io.pomelo.server.ReplicaLimits;
import io.pomelo.server.layout.ClusterShape;
import io.pomelo.simulation.Simulation;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.ClusterSettings;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.fault.UndoList;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.stock.StockSettings;
import io.pomelo.simulation.workload.SimulatedWorkload;
import io.pomelo.simulation.workload.WorkloadSettings;
import io.pomelo.storage.log.LogOptions;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A simulated cluster under the checked workload, to which a test adds its own clients and faults.
 * The system property {@code scenario.seed} selects another interleaving.
 */
final class Scenario {
  private static final long SEED = Long.getLong("scenario.seed", 1);
  private static final int KIBIBYTE = 1 << 10;
  private static final int MEBIBYTE = 1 << 20;
  private static final BrokerOptions BROKER_OPTIONS = new BrokerOptions(64 * MEBIBYTE, 1L << 30);
  private static final long TIMEOUT_NANOS = 60 * Kernel.SECOND;
  static final ReplicaOptions REPLICA_OPTIONS =
      new ReplicaOptions(
          new LogOptions(
              256 * KIBIBYTE, MEBIBYTE, /* maxRecycledSegments= */ 4, /* directIo= */ true),
          /* checkpointIntervalBytes= */ 512 * KIBIBYTE,
          /* catchUpRetentionBytes= */ 8 * MEBIBYTE,
          /* minFreeDiskBytes= */ MEBIBYTE);
  private static final WorkloadSettings WORKLOAD =
      new WorkloadSettings(
          /* producerCount= */ 2,
          /* consumerGroupCount= */ 1,
          /* membersPerGroup= */ 2,
          /* unorderedMemberCount= */ 0,
          /* queuesPerGroup= */ 4,
          /* keyCount= */ 50,
          /* meanIntervalNanos= */ 50 * Kernel.MILLISECOND,
          /* burstShare= */ 0.02,
          /* maxBodyBytes= */ 1000,
          /* transactionShare= */ 0.2,
          /* timerShare= */ 0.2,
          /* distantTimerShare= */ 0,
          /* handlerFailureShare= */ 0,
          /* retention= */ Duration.ofSeconds(1));

  private final StringWriter trace = new StringWriter();
  final Kernel kernel;
  final SimulatedCluster cluster;
  final SimulatedWorkload workload;
  private final Simulation simulation;

  Scenario() {
    this(1);
  }

  Scenario(int groupCount) {
    this(groupCount, BROKER_OPTIONS, REPLICA_OPTIONS);
  }

  Scenario(int groupCount, BrokerOptions brokerOptions, ReplicaOptions brokerReplicaOptions) {
    this(
        ClusterShape.ofGroups(groupCount),
        brokerOptions,
        brokerReplicaOptions,
        FormatVersion.CURRENT,
        SEED,
        /* spareGroupCount= */ 0);
  }

  Scenario(ClusterShape shape) {
    this(shape, FormatVersion.CURRENT);
  }

  Scenario(ClusterShape shape, int formatVersion) {
    this(shape, BROKER_OPTIONS, REPLICA_OPTIONS, formatVersion, SEED, /* spareGroupCount= */ 0);
  }

  private Scenario(
      ClusterShape shape,
      BrokerOptions brokerOptions,
      ReplicaOptions brokerReplicaOptions,
      int formatVersion,
      long seed,
      int spareGroupCount) {
    kernel = new Kernel(seed, new PrintWriter(trace));
    ReplicaLimits limits = new ReplicaLimits(brokerOptions, brokerReplicaOptions, REPLICA_OPTIONS);
    simulation =
        new Simulation(
            kernel,
            new ClusterSettings(
                    shape.groupCount(),
                    500 * Kernel.MICROSECOND,
                    Kernel.MILLISECOND,
                    MEBIBYTE,
                    limits)
                .withNodes(shape.replicaCount(), shape.spareCount()),
            WORKLOAD,
            spareGroupCount);
    cluster = simulation.getCluster();
    workload = simulation.getWorkload();
    cluster.getMachines().forEach(machine -> machine.setMaxFormatVersion(formatVersion));
    simulation.startCluster();
    runForMs(1000);
  }

  static Scenario startAtFormatVersion(int formatVersion) {
    return startAtFormatVersion(formatVersion, 1);
  }

  static Scenario startAtFormatVersion(int formatVersion, int groupCount) {
    return startWithSeed(SEED, formatVersion, groupCount);
  }

  static Scenario startWithSeed(long seed, int formatVersion, int groupCount) {
    return startWithSpareGroups(seed, formatVersion, groupCount, /* spareGroupCount= */ 0);
  }

  /** The nodes of {@code spareGroupCount} further groups run, and can be added to the cluster. */
  static Scenario startWithSpareGroups(
      long seed, int formatVersion, int groupCount, int spareGroupCount) {
    return new Scenario(
        ClusterShape.ofGroups(groupCount),
        BROKER_OPTIONS,
        REPLICA_OPTIONS,
        formatVersion,
        seed,
        spareGroupCount);
  }

  void changeSetting(ClusterSetting setting, String value) {
    simulation.getClusterOperator().changeSetting(setting, value);
  }

  /** By default, an upgrade is finalized as soon as the controller's nodes support it. */
  void setFinalizing(boolean isFinalizing) {
    simulation.getClusterOperator().setFinalizing(isFinalizing);
  }

  void runForMs(long durationMs) {
    kernel.runFor(durationMs * Kernel.MILLISECOND);
  }

  void runUntil(String description, BooleanSupplier condition) {
    kernel.runUntil(description, TIMEOUT_NANOS, condition);
  }

  /** Returns the result of a client call, or throws a CompletionException. */
  <T> T awaitResult(CompletableFuture<T> call) {
    runUntil("a client call completes", call::isDone);
    return call.join();
  }

  /** Returns the leader of group 0, once there is one. */
  Machine awaitLeader() {
    ReplicaGroup group = cluster.getBrokerGroups().getFirst();
    runUntil("group 0 has a leader", () -> group.findLeader().isPresent());
    return group.findLeader().orElseThrow();
  }

  List<Machine> listFollowers() {
    Machine leader = awaitLeader();
    return cluster.getBrokerGroups().getFirst().getMachines().stream()
        .filter(machine -> !machine.equals(leader))
        .toList();
  }

  void awaitRecovery() {
    // After a restart of all nodes, only a new leader knows what is committed.
    runUntil("every group has a leader", cluster::isHealthy);
    cluster.raiseRecoveryPositions();
    runUntil("all replicas have caught up", cluster::isHealthy);
  }

  /** Kills the leader, and restarts it once another node leads. */
  void replaceLeader() {
    Runnable restart = stopNode(awaitLeader());
    awaitLeader();
    restart.run();
    awaitRecovery();
  }

  /** Runs {@code observer} before a node handles a request of {@code observedType}. */
  void observeRequests(FrameType observedType, Consumer<ByteBuf> observer) {
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onRequest(Machine machine, FrameType type, ByteBuf body) {
            if (type == observedType) {
              observer.accept(body);
            }
          }
        });
  }

  /** Runs {@code observer} after each poll of each node. */
  void observeBrokers(BiConsumer<Machine, Broker> observer) {
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onPolled(Machine machine, NodeReplicas replicas) {
            observer.accept(machine, replicas.getBrokerReplica().getStateMachine());
          }
        });
  }

  List<String> listLogLines(String text) {
    return trace.toString().lines().filter(line -> line.contains(text)).toList();
  }

  long countErrors(ErrorCode errorCode) {
    return countEvents(errorCode);
  }

  long countEvents(Enum<?> event) {
    return kernel.getTrace().getCounts().getOrDefault(event, 0L);
  }

  void startStockClients(StockSettings settings, BooleanSupplier isSending) {
    simulation.startStockClients(settings, isSending);
  }

  /**
   * Ends the run. Checks the four promises for the workload, and that all replicas have equal
   * state.
   */
  void checkPromises() {
    awaitRecovery();
    // The final phase skips time, which excuses lateness, so late timers must show before it.
    runForMs(6000);
    simulation.finishRun();
  }

  /** Excuses late timers until the result is closed. */
  Outage beginMajorityOutage() {
    return workload.getChecker().beginMajorityOutage();
  }

  /** Kills the node. It stays down until the result is run. */
  static Runnable stopNode(Machine machine) {
    machine.killProcess();
    return machine.blockRestart();
  }

  /** Blocks both directions between {@code machine} and {@code peers} until the result is run. */
  static Runnable blockLinks(Machine machine, List<Machine> peers) {
    return new UndoList()
        .blockBothDirections(
            List.of(machine.getHost()), peers.stream().map(Machine::getHost).toList());
  }

  static Replica<Broker> getReplica(Machine machine) {
    return machine.findReplicas().orElseThrow().getBrokerReplica();
  }
}
