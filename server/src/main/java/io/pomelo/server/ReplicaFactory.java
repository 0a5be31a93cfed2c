package io.pomelo.server;

import io.pomelo.broker.Broker;
import io.pomelo.broker.core.BrokerEnvironment;
import io.pomelo.controller.Controller;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.raft.Replica;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.ReplicaEnvironment;
import io.pomelo.raft.config.ReplicaIdentity;
import io.pomelo.raft.config.Voter;
import io.pomelo.server.environment.NodeEnvironment;
import io.pomelo.server.metadata.ReleaseCheck;
import io.pomelo.server.transport.PeerFrameType;
import io.pomelo.server.witness.NodeWitnesses;
import io.pomelo.storage.StorageExecutors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Opens the replicas that a bootstrap plan gives this node. */
public final class ReplicaFactory {
  public static final String BROKER_NAME = "broker";
  public static final String CONTROLLER_NAME = "controller";

  private final NodeDirectory directory;
  private final NodeDescriptor localNode;
  private final ReplicaLimits limits;
  private final LogWritePriority logWritePriority;
  private final NodeEnvironment environment;

  ReplicaFactory(NodeDirectory directory, ReplicaLimits limits, NodeEnvironment environment) {
    this.directory = directory;
    this.localNode = directory.getDescriptor();
    this.limits = limits;
    this.logWritePriority = new LogWritePriority(environment);
    this.environment = logWritePriority.getEnvironment();
  }

  NodeReplicas openReplicas(BootstrapPlan plan, Supplier<BootstrapPlan> newestPlan)
      throws IOException {
    Supplier<Topology> topology = () -> newestPlan.get().topology();
    ClusterMetadata initialMetadata = plan.createInitialMetadata();
    Replica<Broker> broker = openBroker(plan, initialMetadata);
    Replica<Controller> existingController =
        NodeDirectory.hasController(
                directory.getPath(), environment.fileSystem(), plan, localNode.nodeId())
            ? openController(
                directory.resolveReplicaDirectory(CONTROLLER_NAME), plan, initialMetadata)
            : null;
    ControllerHost controller =
        new ControllerHost(
            localNode.nodeId(),
            newestPlan,
            environment.clock(),
            environment.requestSender(),
            existingController,
            () -> addController(plan, initialMetadata));
    directory.recordAssignment(plan);
    broker.addScrubTask(() -> directory.repairFiles(plan));
    return new NodeReplicas(
        localNode.nodeId(),
        localNode.groupId(),
        broker,
        controller,
        environment.clock(),
        newestPlan,
        environment.requestSender(),
        new NodeWitnesses(
            plan.clusterId(),
            localNode,
            directory.getPath(),
            directory.getWitnessDirectory(),
            topology,
            environment),
        logWritePriority,
        new ReleaseCheck(
            limits.brokerReplica().getMinServingVersion(),
            localNode.groupId(),
            newestPlan,
            environment.requestSender(),
            environment.clock()));
  }

  private Replica<Broker> openBroker(BootstrapPlan plan, ClusterMetadata initialMetadata)
      throws IOException {
    BrokerEnvironment brokerEnvironment =
        new BrokerEnvironment(
            localNode.groupId(),
            initialMetadata,
            limits.broker(),
            environment.clock(),
            environment.random(),
            environment.allocator(),
            environment.fileSystem(),
            environment.brokerExecutors(),
            environment.objectStore());
    return Replica.open(
        directory.resolveReplicaDirectory(BROKER_NAME),
        createIdentity(plan),
        selectBrokerVoters(plan),
        limits.brokerReplica(),
        createEnvironment(environment.brokerExecutors(), PeerFrameType.BROKER_MESSAGE),
        (log, checkpoint, recordReader, retention, stateDirectory) ->
            new Broker(
                brokerEnvironment, stateDirectory, log, checkpoint, recordReader, retention));
  }

  /** The files of an interrupted attempt have never taken part in Raft, and are discarded. */
  private Replica<Controller> addController(BootstrapPlan plan, ClusterMetadata initialMetadata)
      throws IOException {
    Path replicaDirectory = directory.getPath().resolve(CONTROLLER_NAME);
    environment.fileSystem().deleteRecursively(replicaDirectory);
    Replica<Controller> replica = openController(replicaDirectory, plan, initialMetadata);
    try {
      directory.recordController();
    } catch (IOException e) {
      replica.close();
      throw e;
    }
    return replica;
  }

  private Replica<Controller> openController(
      Path replicaDirectory, BootstrapPlan plan, ClusterMetadata initialMetadata)
      throws IOException {
    return Replica.open(
        replicaDirectory,
        createIdentity(plan),
        selectVoters(plan, node -> plan.controllerNodeIds().contains(node.nodeId())),
        limits.controllerReplica(),
        createEnvironment(environment.controllerExecutors(), PeerFrameType.CONTROLLER_MESSAGE),
        (log, checkpoint, _, _, _) ->
            new Controller(log, checkpoint, initialMetadata, environment.clock()));
  }

  private ReplicaIdentity createIdentity(BootstrapPlan plan) {
    return new ReplicaIdentity(plan.clusterId(), localNode.nodeId(), localNode.directoryId());
  }

  /** The first voters of a group that was added later are in the topology instead. */
  private Membership selectBrokerVoters(BootstrapPlan plan) {
    List<UUID> directoryIds =
        Objects.requireNonNull(plan.topology().findGroup(localNode.groupId()))
            .initialDirectoryIds();
    if (directoryIds.isEmpty()) {
      return selectVoters(plan, node -> node.groupId() == localNode.groupId());
    }
    List<NodeMetadata> nodes = plan.topology().listGroupNodes(localNode.groupId());
    return new Membership(
        IntStream.range(0, nodes.size())
            .mapToObj(index -> new Voter(nodes.get(index).nodeId(), directoryIds.get(index)))
            .toList());
  }

  private static Membership selectVoters(BootstrapPlan plan, Predicate<NodeDescriptor> isMember) {
    return new Membership(
        plan.nodes().stream()
            .filter(isMember)
            .map(node -> new Voter(node.nodeId(), node.directoryId()))
            .toList());
  }

  private ReplicaEnvironment createEnvironment(
      StorageExecutors executors, PeerFrameType messageType) {
    return new ReplicaEnvironment(
        environment.clock(),
        environment.random(),
        environment.fileSystem(),
        environment.allocator(),
        executors,
        environment.transportFactory().apply(messageType));
  }
}
