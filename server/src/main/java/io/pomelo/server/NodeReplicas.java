package io.pomelo.server;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.Broker;
import io.pomelo.broker.queue.GroupExclusion;
import io.pomelo.controller.Controller;
import io.pomelo.controller.healing.NodeMonitor;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.move.MoveReport;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.node.NodeProbe;
import io.pomelo.protocol.node.NodeProfile;
import io.pomelo.protocol.node.NodeReport;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.ReplicaSummary;
import io.pomelo.protocol.node.SignedCommit;
import io.pomelo.protocol.node.TransferLeadershipRequest;
import io.pomelo.raft.Replica;
import io.pomelo.raft.ReplicaStatus;
import io.pomelo.raft.Role;
import io.pomelo.raft.config.Membership;
import io.pomelo.server.leadership.LeaderBalancer;
import io.pomelo.server.leadership.TransferHandler;
import io.pomelo.server.metadata.ExclusionProbe;
import io.pomelo.server.metadata.GroupRemovalGuard;
import io.pomelo.server.metadata.MetadataRequests;
import io.pomelo.server.metadata.MetadataSynchronizer;
import io.pomelo.server.metadata.ReleaseCheck;
import io.pomelo.server.metadata.RemovalProbe;
import io.pomelo.server.transport.PeerFrameType;
import io.pomelo.server.witness.NodeWitnesses;
import io.pomelo.storage.log.LogPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The broker replica of a node, and its controller replica if it has one. */
public final class NodeReplicas {
  private static final int ANY_NODE = -1;

  private final int nodeId;
  private final Replica<Broker> broker;
  private final ControllerHost controllerHost;
  private final NodeRequestSender requestSender;
  private final List<Replica<?>> replicas = new ArrayList<>();
  private final MetadataSynchronizer synchronizer;
  private final int brokerGroupId;
  private List<MoveReport.Stage> reportedStages = List.of();
  private final Supplier<Topology> topology;
  private long targetTopologyVersion = -1;
  private final GroupRemovalGuard guard;
  private final ExclusionProbe exclusionProbe;
  private final RemovalProbe removalProbe;
  private final ReleaseCheck releaseCheck;
  private final LeaderBalancer balancer;
  private final UpgradeGate upgradeGate;
  private final NodeWitnesses witnesses;
  private final LogWritePriority logWritePriority;

  NodeReplicas(
      int nodeId,
      int groupId,
      Replica<Broker> broker,
      ControllerHost controllerHost,
      Clock clock,
      Supplier<BootstrapPlan> plan,
      NodeRequestSender requestSender,
      NodeWitnesses witnesses,
      LogWritePriority logWritePriority,
      ReleaseCheck releaseCheck) {
    this.releaseCheck = releaseCheck;
    this.logWritePriority = logWritePriority;
    this.witnesses = witnesses;
    this.broker = broker;
    this.nodeId = nodeId;
    this.controllerHost = controllerHost;
    this.requestSender = requestSender;
    addReplica(groupId, broker);
    Optional.ofNullable(controllerHost.getOpenReplica())
        .ifPresent(controller -> addReplica(SignedCommit.CONTROLLER, controller));

    topology = () -> plan.get().topology();
    brokerGroupId = groupId;
    upgradeGate = new UpgradeGate(plan.get().clusterId(), clock);
    balancer = new LeaderBalancer(broker, groupId, topology, clock);
    exclusionProbe =
        new ExclusionProbe(groupId, plan, () -> getBroker().getMetadata(), requestSender, clock);
    removalProbe =
        new RemovalProbe(
            nodeId, plan, () -> broker.getLog().hasRecentLeaderContact(), requestSender, clock);
    guard =
        new GroupRemovalGuard(
            groupId,
            () -> getBroker().getMetadata(),
            this::proposeMetadataUpdate,
            () -> getBroker().getQueues().getExclusion().isExcluded(),
            () -> getBroker().getQueues().getExclusion().proposeExclusion());
    synchronizer =
        new MetadataSynchronizer(
            clock,
            () ->
                broker.isLeader()
                    || getBroker().getQueues().getConfirmation().isRequiredByFollower(),
            () -> getBroker().getMetadata(),
            () -> topology.get().controllerNodeIds(),
            new MetadataRequests(
                groupId,
                requestSender,
                plan,
                () -> getBroker().createReport(),
                guard,
                exclusionProbe,
                () -> getBroker().getQueues().getConfirmation().needsProposal(),
                () -> getBroker().getQueues().getConfirmation().proposeConfirmation()),
            guard);
  }

  /** Another group may offer shards before all replicas of this one can store them. */
  private void proposeMetadataUpdate(MetadataUpdate update) {
    if (update.shards() == null || broker.getFormatVersion() >= FormatVersion.V4) {
      getBroker().proposeMetadataUpdate(update);
    }
  }

  /** Clients of release 0.3.0 wait for the controller to publish a handover. */
  private void detectMoveDecisions() {
    List<MoveReport.Stage> stages =
        broker.isLeader() && !getBroker().getMetadata().getShards().moves().isEmpty()
            ? getBroker().listMoveReports().stream().map(MoveReport::stage).toList()
            : List.of();
    if (!stages.equals(reportedStages)) {
      reportedStages = stages;
      synchronizer.renewReport();
    }
  }

  /** The group's Raft membership follows the topology, in which the controller replaces nodes. */
  private void updateTargetMembers() {
    if (broker.isLeader() && topology.get().version() != targetTopologyVersion) {
      targetTopologyVersion = topology.get().version();
      broker.setTargetNodeIds(listMemberIds());
    }
  }

  /**
   * Returns whether the topology has replaced this node, and all members of its group and of the
   * controller have stored the entries of its replicas. Call it at each probe: it evaluates their
   * answers to the previous call.
   */
  boolean checkReplicasRedundant() {
    List<Integer> memberIds = listMemberIds();
    if (memberIds.contains(nodeId)) {
      return false;
    }
    boolean isBrokerRedundant = broker.getLogComparison().compareWithMembers(memberIds);
    return findFormerControllerReplica()
            .map(Replica::getLogComparison)
            .map(comparison -> comparison.compareWithMembers(topology.get().controllerNodeIds()))
            .orElse(true)
        && isBrokerRedundant;
  }

  private List<Integer> listMemberIds() {
    return topology.get().listGroupNodes(brokerGroupId).stream().map(NodeMetadata::nodeId).toList();
  }

  /** Returns the controller replica if the topology no longer lists it, so no leader checks it. */
  private Optional<Replica<Controller>> findFormerControllerReplica() {
    return Optional.ofNullable(controllerHost.getOpenReplica())
        .filter(_ -> controllerHost.getListedReplica() == null);
  }

  NodeReport answerProbe(
      NodeProbe probe,
      NodeProfile profile,
      UUID directoryId,
      long topologyVersion,
      int maxFormatVersion,
      SpareStoreCheck storeCheck) {
    balancer.setPreferredNodeIds(probe.preferredLeaderIds());
    upgradeGate.recordClusterVersion(probe.formatVersion());
    Optional<Membership> membership = broker.getLeadership().findCommittedMembership();
    LogPoint last = broker.describeLog().last();
    return new NodeReport(
        profile,
        directoryId,
        topologyVersion,
        brokerGroupId,
        broker.getStatus().role() != Role.LEARNER,
        membership.map(Membership::getVoterIds).orElse(List.of()),
        membership.map(Membership::getNodeIds).orElse(List.of()).stream()
            .map(
                memberId ->
                    new NodeReport.Silence(
                        memberId, broker.getLeadership().getFollowerSilenceMs(memberId)))
            .toList(),
        maxFormatVersion,
        TimeUnit.NANOSECONDS.toMillis(broker.getDiskWaitNanos()),
        broker.getLogComparison().findHealthIssue().isPresent(),
        listMemberIds().contains(nodeId)
            ? getBroker().getArchive().findStoreIdInUse()
            : storeCheck.pollStoreId(),
        last.index() == 0 ? NodeReport.NO_ENTRIES : RestoreGeneration.getGeneration(last.term()));
  }

  private Optional<NodeMonitor> findMonitor() {
    return findController().flatMap(Controller::findMonitor);
  }

  private void addReplica(int groupId, Replica<?> replica) {
    replicas.add(replica);
    witnesses.addReplica(groupId, replica);
  }

  public int getGroupId() {
    return brokerGroupId;
  }

  NodeWitnesses getWitnesses() {
    return witnesses;
  }

  /** The result must not be kept, since installing a snapshot replaces it. */
  Broker getBroker() {
    return broker.getStateMachine();
  }

  /** Returns the newer of the two replicas' topologies. */
  Topology getAppliedTopology() {
    Topology brokerTopology = getBroker().getMetadata().getTopology();
    Replica<Controller> controller = controllerHost.getOpenReplica();
    Topology controllerTopology =
        controller == null
            ? brokerTopology
            : controller.getStateMachine().getMetadata().getTopology();
    return controllerTopology.version() > brokerTopology.version()
        ? controllerTopology
        : brokerTopology;
  }

  Optional<Controller> findController() {
    return Optional.ofNullable(controllerHost.getOpenReplica()).map(Replica::getStateMachine);
  }

  public Replica<Broker> getBrokerReplica() {
    return broker;
  }

  public Optional<Replica<Controller>> findControllerReplica() {
    return Optional.ofNullable(controllerHost.getListedReplica());
  }

  public void poll() {
    if (controllerHost.poll()) {
      addReplica(SignedCommit.CONTROLLER, Objects.requireNonNull(controllerHost.getOpenReplica()));
    }
    boolean isFenced = broker.getRegion().isFenced();
    boolean isServing = broker.getRegion().isActive() && !isFenced;
    if (isServing) {
      sendBrokerRequests();
    }
    if (!isFenced) {
      findController().ifPresent(controller -> controller.sendRequests(requestSender));
    }
    replicas.forEach(Replica::poll);
    if (isServing) {
      witnesses.poll();
    }
    logWritePriority.poll(broker);
  }

  private void sendBrokerRequests() {
    releaseCheck.poll(broker.getFormatVersion());
    upgradeGate.updateLimits(broker, controllerHost.getOpenReplica());
    exclusionProbe.poll();
    removalProbe.poll();
    if (exclusionProbe.isExcluded()
        && broker.isLeader()
        && !getBroker().getQueues().getExclusion().isExcluded()) {
      guard.excludeGroup();
    }
    detectMoveDecisions();
    synchronizer.poll();
    getBroker().getPeers().setSender(requestSender);
    getBroker().getMigration().sendRequests(requestSender);
    getBroker().getBudgets().sendReport(nodeId, requestSender);
    updateTargetMembers();
    balancer.poll();
  }

  /**
   * Refuses a request to either replica if the cluster continues without this node's group. A
   * leader that has just started serves only metadata until it has checked that.
   */
  void checkClusterMembership(FrameType type) {
    if (exclusionProbe.isExcluded() && !GroupExclusion.isAdoptionRead(type)) {
      throw getBroker().getQueues().getExclusion().createRefusal();
    }
    if (type == FrameType.GET_METADATA && removalProbe.isRemoved()) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "node " + nodeId + " has been removed from the cluster, so its metadata is outdated");
    }
    if ((type == FrameType.PRODUCE
            || type == FrameType.DECIDE_TRANSACTIONS
            || type == FrameType.CANCEL_TIMERS)
        && getBroker().getMetadata().getTopology().findGroup(brokerGroupId) == null) {
      // A removed group's leader can commit nothing, so the request's outcome would stay unknown.
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE, "group " + brokerGroupId + " is not part of the cluster");
    }
    if (exclusionProbe.isPending()
        && broker.isLeader()
        && type.getTarget() == FrameType.Target.BROKER
        && type != FrameType.GET_METADATA) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the node has just started, and checks that the cluster still has its group");
    }
  }

  /** Returns whether the cluster was restored or promoted without this node's group. */
  boolean isExcluded() {
    return exclusionProbe.isExcluded() || getBroker().getQueues().getExclusion().isExcluded();
  }

  boolean isRemoved() {
    return removalProbe.isRemoved();
  }

  long getMaxPollDelayMs() {
    Replica<Controller> controller = controllerHost.getOpenReplica();
    long delayMs = broker.getMaxPollDelayMs();
    return controller == null ? delayMs : Math.min(delayMs, controller.getMaxPollDelayMs());
  }

  void handleFinalization(Request request, int formatVersion) {
    upgradeGate.handleRequest(request, formatVersion, controllerHost.getListedReplica());
  }

  void handleTransferRequest(Request request, TransferLeadershipRequest transfer) {
    Replica<?> replica = transfer.controller() ? controllerHost.getListedReplica() : broker;
    if (replica == null) {
      request.sendError(ErrorCode.NOT_LEADER, "the node hosts no controller replica");
    } else if (TransferHandler.handleRequest(request, replica, transfer.targetNodeId())
        && !transfer.controller()) {
      balancer.pinLeadership();
    }
  }

  public List<HealthIssue> listHealthIssues() {
    List<HealthIssue> issues = new ArrayList<>();
    broker.collectHealthIssues(issues);
    findControllerReplica().ifPresent(replica -> replica.collectHealthIssues(issues));
    findFormerControllerReplica()
        .filter(_ -> !listMemberIds().contains(nodeId))
        .flatMap(replica -> replica.getLogComparison().findHealthIssue())
        .ifPresent(issues::add);
    issues.addAll(getBroker().listHealthIssues());
    findMonitor().ifPresent(monitor -> issues.addAll(monitor.listHealthIssues()));
    return issues;
  }

  List<MetricSample> listMetrics() {
    List<MetricSample> samples = new ArrayList<>();
    broker.collectMetrics(samples);
    getBroker().collectMetrics(samples);
    findMonitor().ifPresent(monitor -> monitor.collectMetrics(samples));
    samples.add(
        MetricSample.ofFlag(
            Metric.CONTROLLER_IS_LEADER,
            findControllerReplica().filter(Replica::isLeader).isPresent()));
    return samples;
  }

  void handlePeerMessage(PeerFrameType type, int sourceNodeId, ByteBuf message) {
    Replica<Controller> controller = controllerHost.getOpenReplica();
    if (type == PeerFrameType.BROKER_MESSAGE) {
      broker.handlePeerMessage(sourceNodeId, message);
    } else if (controller != null) {
      controller.handlePeerMessage(sourceNodeId, message);
    }
  }

  void onPeerTransferProgress(int nodeId, long bytesPerSecond) {
    replicas.forEach(replica -> replica.onPeerTransferProgress(nodeId, bytesPerSecond));
  }

  void onPeerDisconnected(int nodeId) {
    replicas.forEach(replica -> replica.onPeerDisconnected(nodeId));
  }

  /** Completes when each replica that leads has a successor, or has failed to get one. */
  public CompletableFuture<Void> transferLeadership() {
    List<CompletableFuture<Boolean>> transfers = new ArrayList<>();
    for (Replica<?> replica : replicas) {
      if (replica.isLeader()) {
        CompletableFuture<Boolean> transfer = new CompletableFuture<>();
        replica.transferLeadership(ANY_NODE, transfer::complete);
        transfers.add(transfer);
      }
    }
    return CompletableFuture.allOf(transfers.toArray(CompletableFuture[]::new));
  }

  ReplicaSummary summarizeBroker() {
    return summarizeReplica(broker);
  }

  @Nullable ReplicaSummary summarizeController() {
    return findControllerReplica().map(NodeReplicas::summarizeReplica).orElse(null);
  }

  public void close() {
    logWritePriority.close();
    witnesses.close();
    replicas.forEach(Replica::close);
  }

  private static ReplicaSummary summarizeReplica(Replica<?> replica) {
    ReplicaStatus status = replica.getStatus();
    boolean isStandby = !replica.getRegion().isActive() || replica.getRegion().isFenced();
    NodeRole role =
        switch (status.role()) {
          case LEADER -> NodeRole.LEADER;
          case FOLLOWER -> NodeRole.FOLLOWER;
          case CANDIDATE -> NodeRole.CANDIDATE;
          case LEARNER -> NodeRole.LEARNER;
        };
    return new ReplicaSummary(
        isStandby ? NodeRole.STANDBY : role,
        status.term(),
        status.leaderId(),
        status.appliedPosition(),
        status.commitPosition());
  }
}
