package io.pomelo.server;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.Broker;
import io.pomelo.controller.Controller;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.protocol.security.CredentialUpdate;
import io.pomelo.protocol.security.FollowCredentialsRequest;
import io.pomelo.protocol.security.NodeCredentialTables;
import io.pomelo.server.environment.NodeEnvironment;
import io.pomelo.server.region.RegionAgent;
import io.pomelo.server.security.CredentialConfirmations;
import io.pomelo.server.security.CredentialFollower;
import io.pomelo.server.security.CredentialSnapshot;
import io.pomelo.server.security.CredentialVersionFile;
import io.pomelo.server.security.FailoverCredentialFile;
import io.pomelo.server.security.NodeSecurity;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Decides which credentials a secured node enforces. Once a change has returned, the old right must
 * work on no node that the command has not named. Used on the replica thread. See
 * journal/credential-following.md.
 */
final class NodeCredentials {
  private static final long STANDING_INTERVAL_MS = 50;

  /** The node's relation to the groups that serve clients. */
  private enum Standing {
    /** It serves with the credentials that it has, even while it is cut off. */
    MEMBER(/* needsLease= */ false, /* hasOwnHistory= */ false),
    /** A spare, or a removed node. */
    UNASSIGNED(/* needsLease= */ true, /* hasOwnHistory= */ false),
    FENCED(/* needsLease= */ true, /* hasOwnHistory= */ true),
    /** The cluster was restored without the node's group, maybe at addresses that it lacks. */
    EXCLUDED(/* needsLease= */ false, /* hasOwnHistory= */ true);

    /** Whether the node accepts only {@code admin} unless a member has just answered it. */
    final boolean needsLease;

    /** Whether the node's log may have changes that the serving groups lack. */
    final boolean hasOwnHistory;

    Standing(boolean needsLease, boolean hasOwnHistory) {
      this.needsLease = needsLease;
      this.hasOwnHistory = hasOwnHistory;
    }
  }

  /** The node permits what both tables permit. */
  private record Selection(CredentialTable table, CredentialTable restriction) {
    static final Selection NONE = new Selection(CredentialTable.EMPTY, CredentialTable.EMPTY);
  }

  private final NodeDescriptor node;
  private final NodeRouter router;
  private final RegionAgent regions;
  private final NodeSecurity security;
  private final CredentialVersionFile versionFile;
  private final FailoverCredentialFile failoverFile;
  private final Clock clock;
  private final CredentialFollower follower;
  private final CredentialConfirmations confirmations;

  /** From the node's log or, on a spare, from the controller's probes. */
  private CredentialSnapshot own = CredentialSnapshot.NONE;

  private Selection enforced = Selection.NONE;
  private Standing standing = Standing.MEMBER;
  private long nextStandingTimeMs = Long.MIN_VALUE;

  /** Whether {@link #own} is current, so that other nodes may follow it. */
  private boolean isSource;

  NodeCredentials(
      NodeDirectory directory,
      NodeRouter router,
      NodeSecurity security,
      NodeEnvironment environment) {
    this.router = router;
    this.security = security;
    node = directory.getDescriptor();
    clock = environment.clock();
    regions = router.getRegions();
    versionFile =
        new CredentialVersionFile(
            directory.getPath(), environment.fileSystem(), environment.controllerExecutors());
    failoverFile =
        new FailoverCredentialFile(
            directory.getPath(), environment.fileSystem(), environment.controllerExecutors());
    follower =
        new CredentialFollower(
            node.nodeId(), node.clientAddress(), environment.requestSender(), clock);
    confirmations =
        new CredentialConfirmations(
            clock,
            address -> streamListedNodes().anyMatch(peer -> peer.clientAddress().equals(address)),
            () -> regions.listRemoteNodes().stream().map(NodeMetadata::clientAddress).toList());
  }

  /** Blocks. */
  void loadFiles() throws IOException {
    versionFile.loadVersion();
    failoverFile.loadTable();
  }

  /** Call it before responses are flushed, so that a version is enforced once a client sees it. */
  void poll() {
    NodeReplicas replicas = router.getReplicas().orElse(null);
    boolean isDue = clock.getMonotonicMs() >= nextStandingTimeMs;
    BootstrapPlan plan = isDue ? router.getPlan() : null;
    if (plan != null) {
      nextStandingTimeMs = clock.getMonotonicMs() + STANDING_INTERVAL_MS;
      standing = determineStanding(plan);
    }
    boolean mayHaveLostMetadata = replicas != null && mayHaveLostMetadata(replicas);
    isSource = replicas != null && !mayHaveLostMetadata && pollLog(replicas);
    if (plan != null && isSource) {
      follower.renewLease();
    } else if (plan != null && (standing != Standing.MEMBER || !mayHaveLostMetadata)) {
      follower.poll(plan.clusterId(), this::listSourcePeerIds);
    }
    if (replicas != null && standing == Standing.MEMBER && getFenceTerm() != 0) {
      failoverFile.recordMetadata(getFenceTerm(), getNewestMetadata(replicas));
    }
    enforceCredentials();
    confirmations.poll(getNewestSnapshot().metadataVersion());
  }

  private Standing determineStanding(BootstrapPlan plan) {
    NodeReplicas replicas = router.getReplicas().orElse(null);
    if (regions.getStore().isFenced()) {
      return Standing.FENCED;
    }
    if (replicas != null && replicas.isExcluded()) {
      return Standing.EXCLUDED;
    }
    return replicas == null
            || replicas.isRemoved()
            || regions.isRemovedStandby()
            || plan.topology().findGroup(node.groupId()) == null
        ? Standing.UNASSIGNED
        : Standing.MEMBER;
  }

  /** A backup may have credentials that were deleted since. */
  private boolean mayHaveLostMetadata(NodeReplicas replicas) {
    versionFile.scanLog(replicas.getBrokerReplica().getExport()::scanCommands);
    return replicas.getBrokerReplica().isRestored()
        || replicas.getBroker().getQueues().getConfirmation().isPending();
  }

  /** Adopts the applied credentials, and returns whether they are current. */
  private boolean pollLog(NodeReplicas replicas) {
    Broker broker = replicas.getBroker();
    ClusterMetadata metadata = broker.getMetadata();
    boolean isCurrent = broker.isCurrent() || router.isCurrentStandby();
    if (!versionFile.tryAdoptVersion(metadata.getCredentials(), isCurrent)) {
      return false;
    }
    if (metadata.getVersion() > own.metadataVersion()) {
      own = new CredentialSnapshot(metadata.getVersion(), metadata.getCredentials());
      enforceCredentials();
    }
    if (standing == Standing.MEMBER) {
      security.updateMetadata(metadata, isCurrent);
    } else {
      security.publishMetadata(metadata);
    }
    return isCurrent && standing == Standing.MEMBER && own.metadataVersion() > 0;
  }

  /** A probe has no metadata version, but the table's own is a lower bound. */
  void adoptProbedTable(CredentialTable table) {
    if (table.version() > own.metadataVersion()) {
      own = new CredentialSnapshot(table.version(), table);
    }
    if (standing != Standing.FENCED) {
      follower.renewLease();
    }
  }

  private CredentialSnapshot getNewestSnapshot() {
    CredentialSnapshot followed = follower.getSnapshot();
    return followed.metadataVersion() > own.metadataVersion() ? followed : own;
  }

  private void enforceCredentials() {
    CredentialTable newest = getNewestSnapshot().table();
    boolean isSuspended = standing.needsLease && !follower.hasLease();
    CredentialTable restriction = isSuspended ? CredentialTable.EMPTY : newest;
    CredentialTable table = standing.hasOwnHistory ? own.table() : restriction;
    if (table.version() != enforced.table().version()
        || restriction.version() != enforced.restriction().version()) {
      enforced = new Selection(table, restriction);
      security.replaceCredentials(table.restrictTo(restriction));
      if (standing == Standing.MEMBER && newest.version() > own.table().version()) {
        // After a restart, the node must not return to the credentials of its log.
        versionFile.raiseVersion(newest.version());
      }
    }
    if (standing != Standing.MEMBER) {
      // A credential that such a node lacks may be valid in the serving groups.
      security.setCredentialsComplete(!isSuspended && !standing.hasOwnHistory);
    }
  }

  private List<Integer> listSourcePeerIds() {
    return (standing == Standing.FENCED ? regions.listRemoteNodes().stream() : streamListedNodes())
        .filter(peer -> peer.hasGroup() && !peer.clientAddress().equals(node.clientAddress()))
        .map(NodeMetadata::nodeId)
        .toList();
  }

  private Stream<NodeMetadata> streamListedNodes() {
    return Stream.concat(router.getTopology().nodes().stream(), regions.listRemoteNodes().stream());
  }

  void handleFollowRequest(Request request, ByteBuf body) {
    FollowCredentialsRequest follow = request.decodeBody(body, FollowCredentialsRequest::decode);
    if (!isSource
        || !follow.clusterId().equals(Objects.requireNonNull(router.getPlan()).clusterId())) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the node has no current credentials of cluster " + follow.clusterId());
    }
    if (own.metadataVersion() >= follow.metadataVersion()) {
      confirmations.recordFollower(follow);
    }
    request.sendResponse(
        new CredentialUpdate(
            own.metadataVersion(),
            own.table().version() == follow.tableVersion() ? null : own.table()));
  }

  NodeCredentialTables describeTables() {
    return new NodeCredentialTables(
        router
            .getReplicas()
            .map(replicas -> getNewestMetadata(replicas).getCredentials())
            .orElse(CredentialTable.EMPTY),
        failoverFile.findTable(getFenceTerm()));
  }

  private long getFenceTerm() {
    return regions.getStore().getPlan().fenceTerm();
  }

  private static ClusterMetadata getNewestMetadata(NodeReplicas replicas) {
    ClusterMetadata brokerMetadata = replicas.getBroker().getMetadata();
    return replicas
        .findController()
        .map(Controller::getMetadata)
        .filter(metadata -> metadata.getVersion() > brokerMetadata.getVersion())
        .orElse(brokerMetadata);
  }

  void handleConfirmRequest(Request request, ByteBuf body) {
    confirmations.addRequest(request, request.decodeBody(body, ByteBuf::readLong));
  }
}
