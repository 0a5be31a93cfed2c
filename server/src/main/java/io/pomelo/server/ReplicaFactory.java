package io.pomelo.server;

import io.pomelo.broker.Broker;
import io.pomelo.broker.core.BrokerEnvironment;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.controller.Controller;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.raft.Membership;
import io.pomelo.raft.Replica;
import io.pomelo.raft.ReplicaEnvironment;
import io.pomelo.raft.ReplicaIdentity;
import io.pomelo.raft.ReplicaOptions;
import io.pomelo.raft.Voter;
import io.pomelo.server.config.Budgets;
import io.pomelo.server.transport.ControllerClient;
import io.pomelo.server.transport.PeerFrameType;
import io.pomelo.server.transport.PeerNetwork;
import io.pomelo.server.transport.ReplicaThread;
import io.pomelo.server.transport.Sockets;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.log.LogOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** Opens the replicas that a bootstrap plan gives this node, and owns their I/O threads. */
final class ReplicaFactory {
  private static final String BROKER_NAME = "broker";
  private static final String CONTROLLER_NAME = "controller";
  private static final long MEBIBYTE = 1 << 20;

  /** The controller's log grows only with topic changes, so it needs a few MiB of each budget. */
  private static final ReplicaOptions CONTROLLER_OPTIONS =
      new ReplicaOptions(
          new LogOptions(
              /* segmentSize= */ MEBIBYTE,
              /* tailCacheBytes= */ MEBIBYTE,
              /* maxRecycledSegments= */ 2,
              /* directIo= */ true),
          /* checkpointIntervalBytes= */ 2 * MEBIBYTE,
          /* catchUpRetentionBytes= */ 4 * MEBIBYTE,
          /* minFreeDiskBytes= */ 8 * MEBIBYTE);

  private final Budgets budgets;
  private final NodeDirectory directory;
  private final NodeDescriptor localNode;
  private final FileSystem fileSystem;
  private final ReplicaThread replicaThread;
  private final PeerNetwork peerNetwork;
  private final StorageThreads brokerThreads;
  private final StorageThreads controllerThreads;

  ReplicaFactory(
      Budgets budgets,
      NodeDirectory directory,
      FileSystem fileSystem,
      ReplicaThread replicaThread,
      PeerNetwork peerNetwork) {
    this.budgets = budgets;
    this.directory = directory;
    this.localNode = directory.getDescriptor();
    this.fileSystem = fileSystem;
    this.replicaThread = replicaThread;
    this.peerNetwork = peerNetwork;
    brokerThreads =
        new StorageThreads(BROKER_NAME, replicaThread, budgets.getColdReadThreadCount());
    controllerThreads = new StorageThreads(CONTROLLER_NAME, replicaThread, 1);
  }

  NodeReplicas openReplicas(BootstrapPlan plan) throws IOException {
    ClusterMetadata initialMetadata =
        ClusterMetadata.createInitial(
            plan.clusterId(),
            plan.nodes().stream()
                .map(
                    node ->
                        new NodeMetadata(
                            node.nodeId(),
                            node.groupId(),
                            node.clientAddress(),
                            node.peerAddress()))
                .toList(),
            plan.controllerNodeIds());
    Replica<Broker> broker = openBroker(plan, initialMetadata);
    Replica<Controller> controller =
        plan.controllerNodeIds().contains(localNode.nodeId())
            ? openController(plan, initialMetadata)
            : null;
    directory.recordAssignment(plan);
    return new NodeReplicas(broker, controller, new ControllerClient(replicaThread, plan));
  }

  /** Returns whether all I/O finished within {@code timeout}. */
  boolean stopThreads(Duration timeout) {
    boolean brokerFinished = brokerThreads.stopThreads(timeout);
    return controllerThreads.stopThreads(timeout) && brokerFinished;
  }

  private Replica<Broker> openBroker(BootstrapPlan plan, ClusterMetadata initialMetadata)
      throws IOException {
    ReplicaEnvironment environment = createEnvironment(brokerThreads, PeerFrameType.BROKER_MESSAGE);
    BrokerEnvironment brokerEnvironment =
        new BrokerEnvironment(
            localNode.groupId(),
            initialMetadata,
            new BrokerOptions(budgets.memoryBytes(), budgets.diskBytes()),
            environment.clock(),
            environment.random(),
            environment.allocator(),
            fileSystem,
            environment.executors());
    return Replica.open(
        directory.resolveReplicaDirectory(BROKER_NAME),
        createIdentity(plan),
        selectVoters(plan, node -> node.groupId() == localNode.groupId()),
        deriveBrokerOptions(budgets),
        environment,
        (log, checkpoint, recordReader, retention, stateDirectory) ->
            new Broker(
                brokerEnvironment, stateDirectory, log, checkpoint, recordReader, retention));
  }

  private Replica<Controller> openController(BootstrapPlan plan, ClusterMetadata initialMetadata)
      throws IOException {
    return Replica.open(
        directory.resolveReplicaDirectory(CONTROLLER_NAME),
        createIdentity(plan),
        selectVoters(plan, node -> plan.controllerNodeIds().contains(node.nodeId())),
        CONTROLLER_OPTIONS,
        createEnvironment(controllerThreads, PeerFrameType.CONTROLLER_MESSAGE),
        (log, checkpoint, _, _, _) ->
            new Controller(log, checkpoint, initialMetadata, Clock.SYSTEM));
  }

  /**
   * The log keeps two checkpoint intervals whatever retention says, so the interval is a small
   * share of the disk budget. Its maximum bounds the replay at a restart. Segments become free
   * about one interval at a time, so as many are kept for reuse.
   */
  private static ReplicaOptions deriveBrokerOptions(Budgets budgets) {
    long segmentSize =
        Math.clamp(Long.highestOneBit(budgets.diskBytes() / 128), 2 * MEBIBYTE, 64 * MEBIBYTE);
    long checkpointIntervalBytes = Math.min(budgets.diskBytes() / 32, 512 * MEBIBYTE);
    int maxRecycledSegments = (int) (checkpointIntervalBytes / segmentSize);
    return new ReplicaOptions(
        new LogOptions(
            segmentSize, budgets.getLogCacheBytes(), maxRecycledSegments, /* directIo= */ true),
        checkpointIntervalBytes,
        /* catchUpRetentionBytes= */ budgets.diskBytes() / 10,
        // The broker refuses sends with less than a tenth free, so leadership moves before that.
        /* minFreeDiskBytes= */ budgets.diskBytes() / 9);
  }

  private ReplicaIdentity createIdentity(BootstrapPlan plan) {
    return new ReplicaIdentity(plan.clusterId(), localNode.nodeId(), localNode.directoryId());
  }

  private static Membership selectVoters(BootstrapPlan plan, Predicate<NodeDescriptor> isMember) {
    return new Membership(
        plan.nodes().stream()
            .filter(isMember)
            .map(node -> new Voter(node.nodeId(), node.directoryId()))
            .toList());
  }

  private ReplicaEnvironment createEnvironment(StorageThreads threads, PeerFrameType messageType) {
    return new ReplicaEnvironment(
        Clock.SYSTEM,
        new SplittableRandom(),
        fileSystem,
        Sockets.ALLOCATOR,
        threads.getExecutors(),
        (nodeId, message) -> peerNetwork.sendMessage(messageType, nodeId, message));
  }
}
