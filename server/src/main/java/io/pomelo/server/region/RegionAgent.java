package io.pomelo.server.region;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.Broker;
import io.pomelo.broker.queue.GroupExclusion;
import io.pomelo.controller.Controller;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.SettingTable;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.ChangeRegionsRequest;
import io.pomelo.protocol.region.ExchangeRegionsRequest;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.raft.Replica;
import io.pomelo.raft.config.RemoteNodeIds;
import io.pomelo.raft.config.Voter;
import io.pomelo.raft.message.RegionEpoch;
import io.pomelo.raft.standby.RegionRole;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.environment.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a node's replicas follow the region plan, and answers for them. It does nothing on a node
 * of a cluster that has never had a standby. Used on the replica thread. See journal/standby.md.
 */
public final class RegionAgent {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegionAgent.class);
  private static final long POLL_INTERVAL_MS = 20;
  private static final long REFRESH_INTERVAL_MS = 500;

  /** Sets a node's replicas aside before they are opened. */
  @FunctionalInterface
  public interface ReplicaDiscarder {
    void discardReplicas() throws IOException;
  }

  private final RegionHost host;
  private final Clock clock;
  private final RegionStore store;
  private final RegionGossip gossip;
  private final RegionStatus status;
  private @Nullable RegionCoordinator coordinator;
  private @Nullable BootstrapPlan localPlan;
  private long localPlanVersion;
  private long polledChangeCount;
  private long nextPollTimeMs = Long.MIN_VALUE;
  private long nextRefreshTimeMs = Long.MIN_VALUE;
  private boolean isRestarting;

  public RegionAgent(RegionHost host, Path dataDirectory, NodeEnvironment environment) {
    this.host = host;
    clock = environment.clock();
    store = new RegionStore(host.getDescriptor().clientAddress(), dataDirectory, environment);
    gossip = new RegionGossip(store, host, environment.requestSender(), clock);
    status = new RegionStatus(store, host);
  }

  public RegionStore getStore() {
    return store;
  }

  /** Loads the stored plan, before the node opens its replicas. Blocks. */
  public void recoverState(ReplicaDiscarder discarder) throws IOException {
    store.loadState();
    if (store.isDiscardDue()) {
      discarder.discardReplicas();
      store.endFence();
    }
  }

  /** Called once the replicas are open, before their first poll. */
  public void onReplicasOpened() {
    gossip.beginStartupCheck();
    nextPollTimeMs = Long.MIN_VALUE;
    poll();
  }

  /** As {@link #translatePlan}, for the node's own plan, which every peer message needs. */
  public BootstrapPlan getLocalPlan(BootstrapPlan plan) {
    if (store.getChangeCount() == 0) {
      return plan;
    }
    long version = plan.topology().version() + store.getChangeCount();
    if (localPlan == null || version != localPlanVersion) {
      localPlan = translatePlan(plan);
      localPlanVersion = version;
    }
    return localPlan;
  }

  /** Returns {@code plan} with the nodes of this node's region. The logs name the primary's. */
  public BootstrapPlan translatePlan(BootstrapPlan plan) {
    Region region = store.getLocalRegion();
    // Until the publication, a plan with this region's nodes is an earlier translation. A fenced
    // region may have changed its nodes after the last revision that the failover knew.
    if (region.nodes().isEmpty()
        || isUnlistedFencedMember(plan.topology())
        || ((store.isPrimary() || store.isFenced())
            && status.isBrokerPublished()
            && region.isPublishedIn(plan.topology()))) {
      return plan;
    }
    Topology topology = region.translateTopology(plan.topology());
    // After a failover, a group without nodes here is about to be abandoned.
    List<GroupMetadata> groups =
        topology.groups().stream()
            .filter(group -> !store.isPrimary() || !region.listMembers(group.groupId()).isEmpty())
            .toList();
    return plan.withTopology(
        new Topology(topology.version(), topology.nodes(), groups, topology.controllerNodeIds()));
  }

  /** The region plan may list a successor's nodes, which a fenced node must not take for peers. */
  private boolean isUnlistedFencedMember(Topology topology) {
    String address = host.getDescriptor().clientAddress();
    return store.isFenced()
        && !store.isListed()
        && topology.nodes().stream().anyMatch(node -> node.clientAddress().equals(address));
  }

  /**
   * Returns {@code plan} with the primary's nodes, so that a command which asks here goes there.
   */
  public BootstrapPlan describePrimary(BootstrapPlan plan) {
    return store.isPrimary() && !store.isFenced()
        ? translatePlan(plan)
        : plan.withTopology(store.getPlan().getPrimary().translateTopology(plan.topology()));
  }

  /** Returns the nodes of the other region, with their remote ids. */
  public List<NodeMetadata> listRemoteNodes() {
    return store.getRemoteRegion().nodes().stream().map(RegionAgent::toRemoteNode).toList();
  }

  private static NodeMetadata toRemoteNode(NodeDescriptor node) {
    return new NodeMetadata(
        RemoteNodeIds.toRemoteId(node.nodeId()),
        node.groupId(),
        node.clientAddress(),
        node.peerAddress());
  }

  public boolean isRemovedStandby() {
    return store.getChangeCount() > 0 && isStandbyReplica() && !store.isListed();
  }

  /** Returns the node of the other region, with {@code remoteId} as its id. */
  public @Nullable NodeMetadata findRemoteNode(int remoteId) {
    return store
        .getRemoteRegion()
        .findNode(RemoteNodeIds.toLocalId(remoteId))
        .map(RegionAgent::toRemoteNode)
        .orElse(null);
  }

  /**
   * Returns whether the broker's metadata names the other region. It is served all the same: after
   * a failover, the controller may have to copy it before it can publish this region.
   */
  public boolean isMetadataOfOtherRegion() {
    return !status.isBrokerPublished();
  }

  /** Refuses a request that only the region which extends the log may serve. */
  public void checkRequest(FrameType type) {
    if (store.getChangeCount() == 0 || type.getTarget() == FrameType.Target.NODE) {
      return;
    }
    if (store.isFenced()) {
      if (!GroupExclusion.isAdoptionRead(type)) {
        throw newRefusal(type, "a failover has fenced this region");
      }
    } else if (gossip.isStartupCheckPending() && type.getTarget() == FrameType.Target.BROKER) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the node has just started, and checks that the other region has not taken over");
    } else if (type == FrameType.GET_METADATA) {
      // A standby names the primary's nodes, which is how a client finds them.
      if (!store.isPrimary() && status.isBrokerPublished()) {
        throw newRefusal(type, "the node's metadata does not name the primary region yet");
      }
      if (isRemovedStandby()) {
        throw newRefusal(type, "the node has been removed from the standby region");
      }
    } else if (type.getTarget() == FrameType.Target.BROKER && isStandbyReplica()) {
      throw newRefusal(type, "the node is a standby");
    }
  }

  private boolean isStandbyReplica() {
    return host.findBrokerReplica().filter(broker -> !broker.getRegion().isActive()).isPresent();
  }

  /** NOT_LEADER makes a client search, and a search without a result reloads the metadata. */
  private static PomeloException newRefusal(FrameType type, String reason) {
    return new PomeloException(
        type == FrameType.GET_METADATA ? ErrorCode.REPLICA_UNAVAILABLE : ErrorCode.NOT_LEADER,
        reason);
  }

  /** Serves EXCHANGE_REGIONS, CHANGE_REGIONS and READ_UNSHIPPED_DECISIONS. */
  public void handleRequest(Request request, ByteBuf body) {
    if (request.type() == FrameType.READ_UNSHIPPED_DECISIONS) {
      Replica<Broker> leader =
          host.findBrokerReplica()
              .filter(Replica::isLeader)
              .filter(
                  replica ->
                      store.isFenced()
                          || replica.getStateMachine().getQueues().getExclusion().isExcluded())
              .orElseThrow(
                  () ->
                      new PomeloException(
                          ErrorCode.NOT_LEADER, "the node leads no fenced or excluded group"));
      new UnshippedDecisionRead(request, body, leader).startRead();
    } else if (request.type() == FrameType.CHANGE_REGIONS) {
      ChangeRegionsRequest change = request.decodeBody(body, ChangeRegionsRequest::decode);
      change.standbyNodes().forEach(node -> HostPort.checkAddresses(node.toMetadata()));
      findCoordinator()
          .orElseThrow(
              () ->
                  new PomeloException(
                      ErrorCode.NOT_LEADER, "the node does not lead the primary's controller"))
          .changeRegions(change);
      request.sendResponse(Encodable.EMPTY);
    } else {
      ExchangeRegionsRequest exchange = request.decodeBody(body, ExchangeRegionsRequest::decode);
      handleExchange(exchange);
      request.sendResponse(status.createReport(exchange));
    }
  }

  private void handleExchange(ExchangeRegionsRequest exchange) {
    BootstrapPlan known = host.getPlan();
    RegionPlan plan = exchange.plan();
    if (plan != null) {
      Stream.concat(plan.first().nodes().stream(), plan.second().nodes().stream())
          .forEach(node -> HostPort.checkAddresses(node.toMetadata()));
    }
    if (known == null) {
      if (plan != null && exchange.bootstrapPlan() != null) {
        joinStandby(plan, exchange.bootstrapPlan());
      }
    } else if (known.clusterId().equals(exchange.clusterId())) {
      if (plan != null && mayBeOfOriginalCluster(plan, known.topology())) {
        gossip.queryAllNodes();
      } else if (plan != null) {
        store.adoptPlan(plan);
      }
    } else if (exchange.clusterId() != null) {
      throw new PomeloException(
          ErrorCode.CLUSTER_MISMATCH,
          "the node belongs to cluster " + known.clusterId() + ", not " + exchange.clusterId());
    }
  }

  /**
   * A restored cluster has the original's id, and may have addresses that its plan lists. So a node
   * with another restore generation takes its first plan only from the nodes of its own topology. A
   * standby replica's topology names the other region.
   */
  private boolean mayBeOfOriginalCluster(RegionPlan plan, Topology topology) {
    long generation = RestoreGeneration.getGeneration(topology.version());
    return store.getChangeCount() == 0
        && !isStandbyReplica()
        && generation != 0
        && generation != RestoreGeneration.getGeneration(plan.failoverTerm());
  }

  /** The region's file comes first, so the node never runs as a member of the primary. */
  private void joinStandby(RegionPlan plan, BootstrapPlan bootstrapPlan) {
    if (plan.getStandby().hasAddress(host.getDescriptor().clientAddress())) {
      try {
        store.adoptFirstPlan(plan);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      host.acceptPlan(translatePlan(bootstrapPlan));
    }
  }

  private Optional<RegionCoordinator> findCoordinator() {
    Replica<Controller> leader =
        host.findControllerReplica().filter(Replica::isLeader).orElse(null);
    if (leader == null || !store.isPrimary() || store.isFenced()) {
      coordinator = null;
    } else if (coordinator == null || !coordinator.isCurrent()) {
      coordinator = new RegionCoordinator(leader, store, gossip, clock);
    }
    return Optional.ofNullable(coordinator);
  }

  /** Returns the newest settings of other nodes, for a spare that no controller probes. */
  public SettingTable getReportedSettings() {
    return gossip.getReportedSettings();
  }

  public void poll() {
    if (store.getChangeCount() == 0) {
      return;
    }
    long nowMs = clock.getMonotonicMs();
    boolean isChanged = polledChangeCount != store.getChangeCount();
    if ((nowMs < nextPollTimeMs && !isChanged) || host.getPlan() == null) {
      return;
    }
    nextPollTimeMs = nowMs + POLL_INTERVAL_MS;
    polledChangeCount = store.getChangeCount();
    host.findBrokerReplica()
        .ifPresent(replica -> driveReplica(replica, host.getDescriptor().groupId()));
    host.findControllerReplica().ifPresent(replica -> driveReplica(replica, Region.CONTROLLER));
    Optional<RegionCoordinator> current = findCoordinator();
    current.ifPresent(RegionCoordinator::publishRegion);
    if (nowMs >= nextRefreshTimeMs) {
      nextRefreshTimeMs = nowMs + REFRESH_INTERVAL_MS;
      current.ifPresent(RegionCoordinator::refreshPlan);
    }
    gossip.poll(current.isPresent());
    if (store.isDiscardDue() && !isRestarting) {
      isRestarting = true;
      LOGGER.info("Restarting, to set the fenced replicas aside");
      host.restartNode();
    }
  }

  private void driveReplica(Replica<?> replica, int groupId) {
    RegionRole role = replica.getRegion();
    if (store.mayHaveMissedRejoin()
        && store.isListed()
        && replica.isDivergedFromLeader()
        && replica.describeLog().last().term() < store.getPlan().failoverTerm()) {
      LOGGER.warn("The region has rejoined without this node, whose log has the fenced history");
      store.resumeFence();
    }
    if (store.isFenced()) {
      role.fenceReplica();
      return;
    }
    RegionEpoch epoch = role.getEpoch();
    // A failover has a plan of its own, without which its epoch would pass for a switchover's.
    if (epoch.number() > store.getPlan().getEpoch()
        && epoch.failoverTerm() == store.getPlan().failoverTerm()
        && store.adoptPlan(store.getPlan().raiseEpoch(epoch.number()))) {
      gossip.broadcastPlan();
    }
    RegionPlan plan = store.getPlan();
    Region local = store.getLocalRegion();
    Region remote = store.getRemoteRegion();
    boolean isLinked = store.isListed() && !plan.isStandbyFenced();
    role.setRegionNodeIds(
        listNodeIds(local, groupId), isLinked ? listNodeIds(remote, groupId) : List.of());
    role.setStandbyExpected(plan.hasStandby() && !plan.isStandbyFenced());
    if (store.isPrimary()) {
      if (plan.isFailover()
          && isSubjectToFailover(role, groupId)
          && listNodeIds(local, groupId).contains(host.getDescriptor().nodeId())
          && store.isListed()
          && replica.getStatus().term() < plan.failoverTerm()) {
        role.failOver(plan.getEpoch(), plan.failoverTerm(), listVoters(local, groupId));
      }
    } else {
      role.joinStandby();
      if (epoch.number() < plan.getEpoch()
          && !plan.isFailover()
          && !remote.listMembers(groupId).isEmpty()) {
        // A group that was added after the failover has lower terms. With the failover's term, a
        // replica that misses the handover would take itself for one that the failover has left.
        long failoverTerm =
            replica.getStatus().term() < plan.failoverTerm()
                ? epoch.failoverTerm()
                : plan.failoverTerm();
        replica.handOver(plan.getEpoch(), failoverTerm, listVoters(remote, groupId));
      }
    }
  }

  /**
   * A failover names the directories that it was decided for. Any other replica that takes part in
   * Raft was added, rebuilt or restored since, and has voters of its own.
   */
  private boolean isSubjectToFailover(RegionRole role, int groupId) {
    NodeDescriptor node = host.getDescriptor();
    return !role.isActive()
        || role.isFenced()
        || listVoters(store.getLocalRegion(), groupId)
            .contains(new Voter(node.nodeId(), node.directoryId()));
  }

  private static List<Integer> listNodeIds(Region region, int groupId) {
    return region.listMembers(groupId).stream().map(NodeDescriptor::nodeId).toList();
  }

  static List<Voter> listVoters(Region region, int groupId) {
    return region.listMembers(groupId).stream()
        .map(node -> new Voter(node.nodeId(), node.directoryId()))
        .toList();
  }

  /** Adds the problems and the metrics of the standby region that this node knows. */
  public void collectHealth(List<HealthIssue> issues, List<MetricSample> samples) {
    if (store.getChangeCount() > 0) {
      status.collectHealth(
          findCoordinator().map(RegionCoordinator::listProblems).orElse(List.of()),
          issues,
          samples);
    }
  }
}
