package io.pomelo.simulation.cluster;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.server.NodeDirectory;
import io.pomelo.server.NodeReplicas;
import io.pomelo.server.ReplicaLimits;
import io.pomelo.server.config.Budgets;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.IoOptions;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.SecurityOptions;
import io.pomelo.server.support.Failures;
import io.pomelo.simulation.kernel.HostClock;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.network.Host;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A machine that runs one node, with a supervisor that restarts the process whenever it ends. */
public final class Machine implements SimulatedProcess.Observer {
  public static final int CLIENT_PORT = 7400;
  static final int PEER_PORT = 7401;
  private static final int ZONE_COUNT = 3;

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final int number;
  private final NodeConfig storedConfig;
  private final Host host;
  private final HostClock clock;
  private final Disk disk;
  private NodeConfig config;
  private @Nullable NodeInstance instance;
  private int maxFormatVersion = FormatVersion.CURRENT;
  private int processFormatVersion;
  private int restartBlockCount;
  private long drainNanos;
  private boolean isFetchingSnapshot;

  Machine(
      Kernel kernel,
      SimulatedCluster cluster,
      ClusterSettings settings,
      int nodeId,
      int groupId,
      int number) {
    this.number = number;
    String name = "node-" + nodeId + (number == nodeId ? "" : "-" + number);
    this.kernel = kernel;
    this.cluster = cluster;

    BrokerOptions options = settings.limits().broker();
    storedConfig =
        new NodeConfig(
            nodeId,
            groupId,
            settings.spareCount() == 0 ? "" : "zone-" + nodeId % ZONE_COUNT,
            Disk.DATA_DIRECTORY,
            Disk.WITNESS_DIRECTORY,
            name,
            new HostPort(name, CLIENT_PORT),
            new HostPort(name, PEER_PORT),
            null,
            null,
            Duration.ZERO,
            null,
            new Budgets(options.memoryBudgetBytes(), options.diskBudgetBytes(), 1),
            settings.limits().brokerReplica().scrub(),
            IoOptions.DEFAULT,
            SecurityOptions.DEFAULT,
            /* objectStore= */ null);
    config = storedConfig;
    host = new Host(kernel, name, settings.maxNetworkLatencyNanos());
    clock = new HostClock(kernel);
    disk =
        new Disk(
            kernel,
            settings.maxDiskLatencyNanos(),
            () -> cluster.getMachines().forEach(Machine::markCopiedDamage));
  }

  /** Unlike the node id, this tells a replacement from the machine that it replaces. */
  int getNumber() {
    return number;
  }

  /** Returns the configuration of the last process, with the group that it has had. */
  public NodeConfig getConfig() {
    return config;
  }

  NodeConfig loadConfig() throws IOException {
    config = NodeDirectory.applyStoredGroup(storedConfig, disk.getFileSystem());
    return config;
  }

  /** Returns whether a restart would raise the format version that the process supports. */
  public boolean isOutdated() {
    return instance != null && processFormatVersion < maxFormatVersion;
  }

  /** Returns whether a removal may wait until the process supports the controller's version. */
  public boolean needsUpgrade() {
    return instance != null
        && !cluster.getTopology().groups().stream().allMatch(GroupMetadata::isActive)
        && cluster
            .getControllerGroup()
            .findLeader()
            .flatMap(Machine::findReplicas)
            .flatMap(NodeReplicas::findControllerReplica)
            .filter(replica -> replica.getFormatVersion() > processFormatVersion)
            .isPresent();
  }

  public Host getHost() {
    return host;
  }

  public HostClock getClock() {
    return clock;
  }

  public Disk getDisk() {
    return disk;
  }

  /** Sets the version that the node supports from its next start on. */
  public void setMaxFormatVersion(int maxFormatVersion) {
    this.maxFormatVersion = maxFormatVersion;
  }

  /** Delays each restart that the node requests, as the drain of RocketMQ clients does. */
  public void setDrainNanos(long drainNanos) {
    this.drainNanos = drainNanos;
  }

  long getDrainNanos() {
    return drainNanos;
  }

  ReplicaLimits getLimits() {
    ReplicaLimits limits = cluster.getSettings().limits();
    return new ReplicaLimits(
        limits.broker(),
        limits.brokerReplica().withMaxFormatVersion(maxFormatVersion),
        limits.controllerReplica().withMaxFormatVersion(maxFormatVersion));
  }

  /** Returns the current process, or nothing while the node is down. */
  public Optional<NodeInstance> findInstance() {
    return Optional.ofNullable(instance);
  }

  /** Returns the replicas of the current process, if it has opened them. */
  public Optional<NodeReplicas> findReplicas() {
    return findInstance().flatMap(NodeInstance::findReplicas);
  }

  /** Keeps the supervisor from starting a process until the result is run. */
  public Runnable blockRestart() {
    restartBlockCount++;
    return () -> {
      restartBlockCount--;
      startProcess();
    };
  }

  /** Ends the process. Its connections close, and its unsynced writes stay in the page cache. */
  public void killProcess() {
    endProcess();
    host.closeSockets();
    disk.getFileSystem().simulateProcessKill();
  }

  /** Ends the process. Peers get no signal, and unsynced blocks are kept, lost, torn or damaged. */
  public void cutPower() {
    endProcess();
    host.cutPower();
    if (kernel.getRandom().nextBoolean()) {
      disk.getFileSystem().damageUnsyncedBlocks(kernel.getRandom());
    }
    disk.getFileSystem().simulatePowerLoss(kernel.getRandom());
  }

  /**
   * Ends the process before a call of {@code operations}, after {@code skippedCount} others, and
   * then runs {@code crash}, which must kill it or cut its power. The result disarms the crash.
   */
  public Runnable armCrash(Set<Operation> operations, int skippedCount, Runnable crash) {
    CrashPoint crashPoint = new CrashPoint(this, operations, skippedCount, crash);
    return crashPoint::disarm;
  }

  void startProcess() {
    if (instance == null && restartBlockCount == 0) {
      kernel.getTrace().recordEvent(host.getName(), "starts");
      cluster.getObservers().forEach(observer -> observer.onStarting(this));
      host.restorePower();
      processFormatVersion = maxFormatVersion;
      instance =
          new NodeInstance(new SimulatedProcess(kernel, host.getName(), this), this, cluster);
    }
  }

  /** The sender's bits may be flipped before or during the transfer. */
  private void markCopiedDamage() {
    if (isFetchingSnapshot && cluster.mayHoldDamage()) {
      disk.markDamaged();
    }
  }

  private void endProcess() {
    if (instance != null) {
      instance.terminate();
      instance = null;
      kernel.scheduleEvent(
          kernel.getRandom().nextLogUniform(10 * Kernel.MILLISECOND, Kernel.SECOND),
          this::startProcess);
    }
  }

  /**
   * A running node may stop only at an injected I/O error. A full or damaged disk may prevent a
   * start.
   */
  @Override
  public void onUncaughtException(Throwable failure) {
    kernel.getTrace().recordEvent(host.getName(), "stops: " + Failures.describeFailure(failure));
    boolean hasRecovered = findReplicas().isPresent();
    killProcess();
    if (hasCause(failure, Disk.InjectedIoException.class)
        || (!hasRecovered && hasCause(failure, DiskFullException.class))) {
      kernel.getTrace().countEvent(RecoveryPath.STOPPED_BY_IO_ERROR);
    } else if (hasRecovered
        || !disk.mayHoldDamage()
        || !hasCause(failure, CorruptionException.class)) {
      kernel.failRun(this + " stopped: " + failure, failure);

    } else {
      // The operator's remedy for a node that refuses to start.
      kernel.getTrace().countEvent(RecoveryPath.ERASED_AFTER_REFUSED_START);
      disk.eraseFiles();
    }
  }

  /**
   * Repair from a peer would hide that a crash has damaged synced data, so it is a failure itself.
   */
  @Override
  public void onPathReached(RecoveryPath path, String message) {
    cluster.getObservers().forEach(observer -> observer.onPathReached(this, path));
    if (path == RecoveryPath.SNAPSHOT_REQUESTED || path == RecoveryPath.SNAPSHOT_INSTALLED) {
      isFetchingSnapshot = path == RecoveryPath.SNAPSHOT_REQUESTED;
      markCopiedDamage();
    }
    if (path.isRepair() && !disk.mayHoldDamage()) {
      kernel.failRun("I3: " + this + " found damage on an intact disk: " + message);
    }
  }

  /**
   * Returns whether {@code failure} is the expected result of an injected I/O error or bit flip.
   */
  public boolean isInjectedFailure(Throwable failure) {
    return hasCause(failure, Disk.InjectedIoException.class)
        || (disk.mayHoldDamage() && hasCause(failure, CorruptionException.class));
  }

  private static boolean hasCause(@Nullable Throwable failure, Class<? extends Throwable> type) {
    return failure != null && (type.isInstance(failure) || hasCause(failure.getCause(), type));
  }

  @Override
  public String toString() {
    return host.getName();
  }
}
