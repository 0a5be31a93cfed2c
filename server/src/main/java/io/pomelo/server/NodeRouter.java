package io.pomelo.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.broker.Broker;
import io.pomelo.controller.Controller;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Release;
import io.pomelo.protocol.Units;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.SettingTable;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.ClientHosts;
import io.pomelo.protocol.node.CopyGroupRequest;
import io.pomelo.protocol.node.DataVolume;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeHealthRequest;
import io.pomelo.protocol.node.NodeProbe;
import io.pomelo.protocol.node.NodeReport;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.node.NodeVersion;
import io.pomelo.protocol.node.RelayRequest;
import io.pomelo.protocol.node.SignedCommit;
import io.pomelo.protocol.node.TransferLeadershipRequest;
import io.pomelo.protocol.security.PreviousLogins;
import io.pomelo.raft.Replica;
import io.pomelo.raft.config.RemoteNodeIds;
import io.pomelo.server.backup.BackupJobs;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.environment.NodeEnvironment;
import io.pomelo.server.leadership.LeaderWatch;
import io.pomelo.server.objectstore.NodeStore;
import io.pomelo.server.region.RegionAgent;
import io.pomelo.server.region.RegionHost;
import io.pomelo.server.security.NodeSecurity;
import io.pomelo.server.security.RequestAuthorizer;
import io.pomelo.server.transport.AdapterQueries;
import io.pomelo.server.transport.PeerFrameType;
import io.pomelo.server.transport.PeerHandler;
import io.pomelo.storage.object.ObjectStoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes client requests and peer messages to the node's replicas, and serves the requests that do
 * not need one. Used on the replica thread.
 */
public final class NodeRouter implements RequestHandler, PeerHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRouter.class);

  private final NodeDirectory directory;
  private final ReplicaFactory replicaFactory;
  private final Clock clock;
  private final long processId;
  private final int maxFormatVersion;
  private final LeaderWatch brokerWatch;
  private final LeaderWatch controllerWatch;
  private final GroupFence fence;
  private final GroupAssignment assignment;
  private final SpareStoreCheck storeCheck;
  private final RegionAgent regions;
  private ClientHosts clientHosts = ClientHosts.NONE;
  private AdapterQueries adapters = new AdapterQueries() {};
  private Executor replicaThread = Runnable::run;
  private Function<String, PreviousLogins> previousLogins = _ -> new PreviousLogins(0, List.of());
  private Consumer<List<MetricSample>> processMetrics = _ -> {};
  private @Nullable NodeCredentials credentials;
  private @Nullable DataVolume dataVolume;
  private SettingTable settings = SettingTable.EMPTY;
  private Consumer<SettingTable> settingsListener = _ -> {};
  private volatile @Nullable Runnable stopHandler;
  private volatile boolean mayBeInRoutes;
  private @Nullable BootstrapPlan plan;
  private @Nullable NodeStore objectStore;
  private @Nullable BackupJobs backupJobs;
  private @Nullable NodeReplicas replicas;

  public NodeRouter(NodeDirectory directory, ReplicaLimits limits, NodeEnvironment environment) {
    this.directory = directory;
    replicaFactory = new ReplicaFactory(directory, limits, environment);
    fence = new GroupFence(directory.getDescriptor().groupId());
    storeCheck = new SpareStoreCheck(environment);
    assignment = new GroupAssignment(directory);
    clock = environment.clock();
    processId = environment.processId();
    maxFormatVersion = limits.brokerReplica().maxFormatVersion();
    brokerWatch = new LeaderWatch(clock, () -> getStatus(false));
    controllerWatch = new LeaderWatch(clock, () -> getStatus(false));
    regions = new RegionAgent(new LocalRegionHost(), directory.getPath(), environment);
    try {
      regions.recoverState(directory::discardReplicas);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void connectObjectStore(NodeStore store, BackupJobs jobs) {
    backupJobs = jobs;
    objectStore = store;
  }

  private final class LocalRegionHost implements RegionHost {
    @Override
    public @Nullable BootstrapPlan getPlan() {
      return NodeRouter.this.getPlan();
    }

    @Override
    public void acceptPlan(BootstrapPlan newPlan) {
      NodeRouter.this.acceptPlan(newPlan);
    }

    @Override
    public NodeDescriptor getDescriptor() {
      return directory.getDescriptor();
    }

    @Override
    public Optional<Replica<Broker>> findBrokerReplica() {
      return getReplicas().map(NodeReplicas::getBrokerReplica);
    }

    @Override
    public Optional<Replica<Controller>> findControllerReplica() {
      return getReplicas().flatMap(NodeReplicas::findControllerReplica);
    }

    @Override
    public void restartNode() {
      assignment.getRestartRequest().complete(null);
    }
  }

  void connectSecurity(NodeSecurity security, NodeCredentials credentials) {
    previousLogins = security::listPreviousLogins;
    this.credentials = credentials;
  }

  RegionAgent getRegions() {
    return regions;
  }

  /** Completes when the node must be closed and started again, because its group has changed. */
  public CompletableFuture<Void> getRestartRequest() {
    return assignment.getRestartRequest();
  }

  void setSettingsListener(Consumer<SettingTable> listener) {
    settingsListener = listener;
  }

  @Override
  public int getGroupId() {
    return directory.getDescriptor().groupId();
  }

  void setStopHandler(Runnable stopHandler) {
    this.stopHandler = stopHandler;
  }

  private void handleCopyRequest(Request request, CopyGroupRequest copy) {
    if (backupJobs == null) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, describeNode() + " has no object-store");
    }
    request.sendResponse(backupJobs.handleRequest(getGroupId(), copy));
  }

  private void handleStopRequest(Request request) {
    Runnable handler = stopHandler;
    if (handler == null) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST,
          describeNode() + " is starting, or has no process of its own");
    }
    request.sendResponse(Encodable.EMPTY);
    handler.run();
  }

  /** {@code collector} adds the metrics of the node's threads, sockets and files. */
  void setProcessMetrics(Consumer<List<MetricSample>> collector) {
    processMetrics = collector;
  }

  void setDataVolume(@Nullable DataVolume dataVolume) {
    this.dataVolume = dataVolume;
  }

  void connectAdapters(AdapterQueries adapters, Executor replicaThread) {
    this.adapters = adapters;
    this.replicaThread = replicaThread;
  }

  /**
   * Returns whether a RocketMQ adapter has probed this node for a route. Any thread may call this.
   */
  boolean mayBeInRoutes() {
    return mayBeInRoutes;
  }

  /** Returns nothing until the node has been bootstrapped. */
  public Optional<NodeReplicas> getReplicas() {
    return Optional.ofNullable(replicas);
  }

  @Override
  public @Nullable BootstrapPlan getPlan() {
    if (plan != null && replicas != null) {
      plan = plan.mergeTopology(replicas.getAppliedTopology());
    }
    return plan == null ? null : regions.getLocalPlan(plan);
  }

  @Override
  public @Nullable NodeMetadata findPeer(int peerId) {
    return RemoteNodeIds.isRemote(peerId)
        ? regions.findRemoteNode(peerId)
        : getTopology().findNode(peerId);
  }

  @Override
  public long getAddressVersion() {
    return getTopology().version() + regions.getStore().getChangeCount();
  }

  /** Returns whether the node's credentials are as current as those of a follower. */
  boolean isCurrentStandby() {
    return replicas != null
        && replicas.getBrokerReplica().getRegion().isFollowingPrimary()
        && replicas.getBrokerReplica().getLog().getApplyLagBytes() <= Limits.MAX_COMMAND_BYTES;
  }

  /** Returns the newest topology that a bootstrapped node has applied, or received from a peer. */
  public Topology getTopology() {
    return Objects.requireNonNull(getPlan()).topology();
  }

  /** Blocks on the first plan, which is harmless because no replica is running yet. */
  @Override
  public void acceptPlan(BootstrapPlan receivedPlan) {
    BootstrapPlan newPlan = regions.translatePlan(receivedPlan);
    if (plan == null) {
      checkObjectStore(newPlan);
      if (joinPlan(newPlan)) {
        LOGGER.info("Joining cluster {}", newPlan.clusterId());
        startReplicas(newPlan);
      }
    } else if (plan.hasSameOrigin(newPlan)) {
      newPlan.topology().nodes().forEach(HostPort::checkAddresses);
      BootstrapPlan merged = plan.mergeTopology(newPlan.topology());
      NodeMetadata listed = merged.topology().findNode(directory.getDescriptor().nodeId());
      if (replicas == null && listed != null && listed.hasGroup()) {
        // The spare has been assigned to a group, so it restarts.
        joinPlan(merged);
      } else {
        plan = merged;
      }
    } else {
      throw new PomeloException(
          ErrorCode.CLUSTER_MISMATCH,
          describeNode()
              + " already has the plan of cluster "
              + plan.clusterId()
              + ", and refuses that of cluster "
              + newPlan.clusterId());
    }
  }

  private void checkObjectStore(BootstrapPlan newPlan) {
    try {
      if (objectStore != null) {
        objectStore.checkCluster(newPlan.clusterId());
      }
    } catch (ObjectStoreException e) {
      throw new PomeloException(ErrorCode.CLUSTER_MISMATCH, describeNode() + " " + e.getMessage());
    }
  }

  private boolean joinPlan(BootstrapPlan newPlan) {
    try {
      return assignment.joinPlan(newPlan);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A spare only adopts the plan. */
  public void startReplicas(BootstrapPlan storedPlan) {
    plan = storedPlan;
    if (getGroupId() == NodeMetadata.NO_GROUP) {
      return;
    }
    try {
      replicas = replicaFactory.openReplicas(storedPlan, () -> Objects.requireNonNull(getPlan()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    applyRebuildRate();
    regions.onReplicasOpened();
  }

  @Override
  public void handleRequest(Request request, ByteBuf body) {
    if (!request.connection().getPrincipal().isTrusted()) {
      RequestAuthorizer.authorizeRequest(request, body, () -> requireReplicas().getBroker());
    }
    regions.checkRequest(request.type());
    if (request.type() == FrameType.GET_METADATA && !regions.isMetadataOfOtherRegion()) {
      checkAddressPublished();
    }
    switch (request.type().getTarget()) {
      case BROKER -> {
        fence.checkRequest(request);
        requireMemberReplicas(request).getBroker().handleRequest(request, body);
      }
      case CONTROLLER ->
          requireMemberReplicas(request)
              .findController()
              .orElseThrow(
                  () ->
                      new PomeloException(
                          ErrorCode.NOT_LEADER, describeNode() + " hosts no controller replica"))
              .handleRequest(request, body);
      case NODE, CLIENT -> handleNodeRequest(request, body);
    }
  }

  /**
   * After a restore to other hosts, the old addresses could lead a client to the original cluster.
   */
  private void checkAddressPublished() {
    NodeDescriptor node = directory.getDescriptor();
    NodeMetadata published = requireReplicas().getBroker().getMetadata().findNode(node.nodeId());
    if (published != null && !published.equals(node.toMetadata())) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE,
          published.groupId() == node.groupId()
              ? "the controller has not yet published the new address of " + describeNode()
              : describeNode() + " is joining or leaving group " + node.groupId());
    }
  }

  private void handleNodeRequest(Request request, ByteBuf body) {
    switch (request.type()) {
      case GET_NODE_STATUS ->
          handleStatusRequest(request, request.decodeBody(body, NodeStatusRequest::decode));
      case RELAY -> confirmRelay(request, request.decodeBody(body, RelayRequest::decode));
      case GET_NODE_HEALTH ->
          request.sendResponse(
              getHealth()
                  .restrictToVersion(
                      request.decodeBody(body, NodeHealthRequest::decode).formatVersion()));
      case PROBE_NODE -> handleProbe(request, request.decodeBody(body, NodeProbe::decode));
      case IDENTIFY_GROUP ->
          fence.handleIdentification(request, request.decodeBody(body, ByteBuf::readInt));
      case FINALIZE_UPGRADE ->
          requireReplicas()
              .handleFinalization(request, request.decodeBody(body, ByteBuf::readUnsignedByte));
      case EXCHANGE_REGIONS, CHANGE_REGIONS, READ_UNSHIPPED_DECISIONS ->
          regions.handleRequest(request, body);
      case STOP_NODE -> handleStopRequest(request);
      case COPY_GROUP ->
          handleCopyRequest(request, request.decodeBody(body, CopyGroupRequest::decode));
      case LIST_PREVIOUS_LOGINS ->
          request.sendResponse(previousLogins.apply(request.decodeBody(body, Wire::readString)));
      case FOLLOW_CREDENTIALS -> requireCredentials().handleFollowRequest(request, body);
      case CONFIRM_CREDENTIALS -> requireCredentials().handleConfirmRequest(request, body);
      case READ_CREDENTIALS -> request.sendResponse(requireCredentials().describeTables());
      case EXCHANGE_COMMIT ->
          requireUnfencedReplicas()
              .getWitnesses()
              .handleExchange(request, request.decodeBody(body, SignedCommit::decode));
      case TRANSFER_LEADERSHIP ->
          requireReplicas()
              .handleTransferRequest(
                  request, request.decodeBody(body, TransferLeadershipRequest::decode));
      case LIST_GRPC_PRODUCERS ->
          respondLater(
              request,
              adapters.listGrpcProducers(),
              (target, hashes) -> Wire.writeList(target, hashes, ByteBuf::writeLong));
      case CALL_GRPC_ADAPTER ->
          respondLater(
              request, adapters.callGrpcAdapter(ByteBufUtil.getBytes(body)), Wire::writeList);
      case GET_CLIENT_HOSTS -> {
        mayBeInRoutes = true;
        request.sendResponse(clientHosts);
      }
      case REPORT_CLIENT_HOSTS -> {
        clientHosts = request.decodeBody(body, ClientHosts::decode);
        request.sendResponse(Encodable.EMPTY);
      }
      case DESCRIBE_LOG,
          READ_LOG,
          DESCRIBE_CHECKPOINT,
          READ_CHECKPOINT,
          FORCE_MEMBERSHIP,
          PAUSE_APPLY,
          RESUME_APPLY -> {
        checkNotReleased();
        RecoveryRequests.handleRequest(request, body, requireReplicas());
      }
      case BOOTSTRAP -> {
        acceptPlan(request.decodeBody(body, BootstrapPlan::decode));
        request.sendResponse(_ -> {});
      }
      default ->
          throw new PomeloException(
              ErrorCode.UNSUPPORTED_REQUEST, request.type() + " is not a request");
    }
  }

  private void handleProbe(Request request, NodeProbe probe) {
    NodeDescriptor node = directory.getDescriptor();
    if (probe.nodeId() != node.nodeId()
        || (plan != null && !plan.clusterId().equals(probe.clusterId()))) {
      throw new PomeloException(
          ErrorCode.CLUSTER_MISMATCH,
          describeNode() + " is not node " + probe.nodeId() + " of cluster " + probe.clusterId());
    }
    adoptSettings(probe.settings());
    if (getGroupId() == NodeMetadata.NO_GROUP && credentials != null) {
      credentials.adoptProbedTable(probe.credentials());
    }
    long topologyVersion = plan == null ? 0 : getTopology().version();
    // A later topology may have returned the node to its group, and an earlier one lacks members.
    if (!assignment.isReleased()
        && replicas != null
        && replicas.checkReplicasRedundant()
        && node.directoryId().equals(probe.releasedDirectoryId())
        && probe.topologyVersion() == topologyVersion) {
      try {
        assignment.releaseDirectory(probe.clusterId(), probe.topologyVersion());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    checkNotReleased();
    request.sendResponse(
        replicas == null
            ? new NodeReport(
                directory.getProfile(),
                node.directoryId(),
                topologyVersion,
                NodeMetadata.NO_GROUP,
                /* isVoting= */ false,
                List.of(),
                List.of(),
                maxFormatVersion,
                /* diskStallMs= */ 0,
                /* isDiverged= */ false,
                storeCheck.pollStoreId(),
                NodeReport.NO_ENTRIES)
            : replicas.answerProbe(
                probe,
                directory.getProfile(),
                node.directoryId(),
                topologyVersion,
                maxFormatVersion,
                storeCheck));
  }

  /** Keeps the controller and a promotion from selecting a replica that is about to be erased. */
  private void checkNotReleased() {
    if (assignment.isReleased()) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE, describeNode() + " was replaced, and erases its replicas");
    }
  }

  /** The table comes from probes, region reports and the log, which outlasts a restart. */
  private void adoptSettings(SettingTable candidate) {
    if (candidate.version() > settings.version()) {
      if (!candidate.valuesByKey().equals(settings.valuesByKey())) {
        LOGGER.info("Applying the cluster settings {}", new TreeMap<>(candidate.valuesByKey()));
        settingsListener.accept(candidate);
      }
      settings = candidate;
      applyRebuildRate();
    }
  }

  private void applyRebuildRate() {
    if (replicas != null) {
      replicas
          .getBrokerReplica()
          .setRebuildBytesPerSecond(
              settings.findValue(ClusterSetting.REBUILD_RATE).map(Units::parseSize));
    }
  }

  private <T> void respondLater(
      Request request, CompletableFuture<T> result, BiConsumer<ByteBuf, T> encoder) {
    var _ =
        result.thenAcceptAsync(
            value -> request.sendResponse(target -> encoder.accept(target, value)), replicaThread);
  }

  private void handleStatusRequest(Request request, NodeStatusRequest query) {
    NodeStatusRequest.KnownLeader known = query.knownLeader();
    if (known != null && replicas != null && !query.includePlan()) {
      Replica<?> replica =
          known.controller()
              ? replicas.findControllerReplica().orElse(null)
              : replicas.getBrokerReplica();
      LeaderWatch watch = known.controller() ? controllerWatch : brokerWatch;
      if (replica != null && watch.tryDelayResponse(request, known, replica)) {
        return;
      }
    }
    request.sendResponse(getStatus(query.includePlan()));
  }

  /** The transport has forwarded a valid request for another node. */
  private void confirmRelay(Request request, RelayRequest relay) {
    if (relay.targetNodeId() != directory.getDescriptor().nodeId()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, "RELAY must be the first request of its connection");
    }
    request.sendResponse(Encodable.EMPTY);
  }

  /** Answers the delayed status requests that are due. Call it after polling the replicas. */
  public void poll() {
    regions.poll();
    if (replicas != null) {
      ClusterMetadata metadata = replicas.getBroker().getMetadata();
      if (metadata.getAttributes().version() > settings.version()) {
        adoptSettings(metadata.getSettings());
      }
      brokerWatch.poll(replicas.getBrokerReplica());
      replicas.findControllerReplica().ifPresent(controllerWatch::poll);
    } else {
      adoptSettings(regions.getReportedSettings());
    }
  }

  NodeHealth getHealth() {
    List<HealthIssue> issues = new ArrayList<>();
    List<MetricSample> samples = new ArrayList<>();
    if (replicas != null) {
      issues.addAll(replicas.listHealthIssues());
      samples.addAll(listMetrics(replicas));
      regions.collectHealth(issues, samples);
    }
    return new NodeHealth(getStatus(false), issues, samples, directory.getZone(), dataVolume);
  }

  private List<MetricSample> listMetrics(NodeReplicas openReplicas) {
    List<MetricSample> samples = openReplicas.listMetrics();
    processMetrics.accept(samples);
    return samples;
  }

  private NodeStatus getStatus(boolean includePlan) {
    return new NodeStatus(
        directory.getDescriptor(),
        processId,
        clock.getWallTimeMs(),
        directory.getPath().toString(),
        directory.getRocketMqAddress(),
        directory.getHttpAddress(),
        plan == null ? null : plan.clusterId(),
        replicas == null || assignment.isReleased() ? null : replicas.summarizeBroker(),
        replicas == null ? null : replicas.summarizeController(),
        includePlan && getPlan() != null
            ? regions.describePrimary(Objects.requireNonNull(plan))
            : null,
        getVersion());
  }

  private NodeVersion getVersion() {
    return new NodeVersion(
        Release.getName(),
        maxFormatVersion,
        replicas == null ? maxFormatVersion : replicas.getBrokerReplica().getFormatVersion());
  }

  @Override
  public void onConnectionClosed(ClientConnection connection) {
    fence.removeConnection(connection);
    if (replicas != null) {
      replicas.getBroker().onConnectionClosed(connection);
      replicas.findController().ifPresent(controller -> controller.onConnectionClosed(connection));
    }
  }

  @Override
  public void handlePeerMessage(PeerFrameType type, int sourceNodeId, ByteBuf message) {
    // A spare drops messages until it has restarted with the group that sends them. A released
    // replica runs while the node drains its clients, but must neither vote nor store entries.
    if (replicas != null && !assignment.isReleased()) {
      replicas.handlePeerMessage(type, sourceNodeId, message);
    }
  }

  @Override
  public void onPeerDisconnected(int nodeId) {
    if (replicas != null) {
      replicas.onPeerDisconnected(nodeId);
    }
  }

  @Override
  public void onPeerTransferProgress(int nodeId, long bytesPerSecond) {
    if (replicas != null) {
      replicas.onPeerTransferProgress(nodeId, bytesPerSecond);
    }
  }

  private NodeReplicas requireMemberReplicas(Request request) {
    requireReplicas().checkClusterMembership(request.type());
    return requireReplicas();
  }

  /** A commit of the other region would make a fenced group wait for a unanimous election. */
  private NodeReplicas requireUnfencedReplicas() {
    if (regions.getStore().isFenced()) {
      throw new PomeloException(ErrorCode.REPLICA_UNAVAILABLE, describeNode() + " is fenced");
    }
    return requireReplicas();
  }

  private NodeReplicas requireReplicas() {
    if (replicas == null) {
      throw new PomeloException(
          ErrorCode.NOT_BOOTSTRAPPED,
          describeNode()
              + (getGroupId() == NodeMetadata.NO_GROUP
                  ? " is a spare, and has no replica"
                  : " is not bootstrapped; run 'pomelo cluster bootstrap'"));
    }
    return replicas;
  }

  private NodeCredentials requireCredentials() {
    if (credentials == null) {
      throw new PomeloException(ErrorCode.UNSUPPORTED_REQUEST, describeNode() + " is not secured");
    }
    return credentials;
  }

  private String describeNode() {
    return "node " + directory.getDescriptor().nodeId();
  }
}
