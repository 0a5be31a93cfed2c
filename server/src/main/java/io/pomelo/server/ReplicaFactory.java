package io.pomelo.server;

import io.pomelo.broker.Broker;
import io.pomelo.broker.core.BrokerEnvironment;
import io.pomelo.controller.Controller;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.raft.Membership;
import io.pomelo.raft.Replica;
import io.pomelo.raft.ReplicaEnvironment;
import io.pomelo.raft.ReplicaIdentity;
import io.pomelo.raft.Voter;
import io.pomelo.server.transport.PeerFrameType;
import io.pomelo.storage.StorageExecutors;
import java.io.IOException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Opens the replicas that a bootstrap plan gives this node. */
public final class ReplicaFactory {
  public static final String BROKER_NAME = "broker";
  public static final String CONTROLLER_NAME = "controller";

  private final NodeDirectory directory;
  private final NodeDescriptor localNode;
  private final ReplicaLimits limits;
  private final NodeEnvironment environment;

  ReplicaFactory(NodeDirectory directory, ReplicaLimits limits, NodeEnvironment environment) {
    this.directory = directory;
    this.localNode = directory.getDescriptor();
    this.limits = limits;
    this.environment = environment;
  }

  NodeReplicas openReplicas(BootstrapPlan plan, Supplier<Topology> topology) throws IOException {
    ClusterMetadata initialMetadata = plan.createInitialMetadata();
    Replica<Broker> broker = openBroker(plan, initialMetadata);
    Replica<Controller> controller =
        plan.controllerNodeIds().contains(localNode.nodeId())
            ? openController(plan, initialMetadata)
            : null;
    directory.recordAssignment(plan);
    broker.addScrubTask(() -> directory.repairFiles(plan));
    return new NodeReplicas(
        broker, controller, environment.clock(), topology, environment.requestSender());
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
            environment.brokerExecutors());
    return Replica.open(
        directory.resolveReplicaDirectory(BROKER_NAME),
        createIdentity(plan),
        selectVoters(plan, node -> node.groupId() == localNode.groupId()),
        limits.brokerReplica(),
        createEnvironment(environment.brokerExecutors(), PeerFrameType.BROKER_MESSAGE),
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
        limits.controllerReplica(),
        createEnvironment(environment.controllerExecutors(), PeerFrameType.CONTROLLER_MESSAGE),
        (log, checkpoint, _, _, _) ->
            new Controller(log, checkpoint, initialMetadata, environment.clock()));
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
