package io.pomelo.controller;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.controller.healing.NodeMonitor;
import io.pomelo.controller.metadata.CatalogStep;
import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.MetadataRecovery;
import io.pomelo.controller.metadata.MetadataWatches;
import io.pomelo.controller.metadata.NodeRegistry;
import io.pomelo.controller.metadata.OperationUpdate;
import io.pomelo.controller.metadata.RegionChange;
import io.pomelo.controller.metadata.Relocation;
import io.pomelo.controller.metadata.ShardStep;
import io.pomelo.controller.metadata.SplitAnnouncements;
import io.pomelo.controller.metadata.SubscriptionRequests;
import io.pomelo.controller.metadata.UnappliedDeletions;
import io.pomelo.controller.operation.OperationDriver;
import io.pomelo.controller.placement.GroupBudgets;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.SynchronizeGroupRequest;
import io.pomelo.protocol.metadata.AbandonGroupsRequest;
import io.pomelo.protocol.metadata.AddGroupRequest;
import io.pomelo.protocol.metadata.AddSpareRequest;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.ChangeCredentialRequest;
import io.pomelo.protocol.metadata.ChangeSettingsRequest;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.MetadataChangeRequest;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest;
import io.pomelo.protocol.metadata.OperationRequest;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.RebalanceRequest;
import io.pomelo.protocol.metadata.RemoveSpareRequest;
import io.pomelo.protocol.metadata.ReplaceNodeRequest;
import io.pomelo.protocol.metadata.ResetSubscriptionRequest;
import io.pomelo.protocol.metadata.SetGroupStatusRequest;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.metadata.UpdateNodeRequest;
import io.pomelo.protocol.metadata.WatchMetadataRequest;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.operation.DescribeOperationsRequest;
import io.pomelo.protocol.operation.OperationStatus;
import io.pomelo.protocol.security.CredentialDescription;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.StoredCredential;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.machine.StateMachine;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves metadata changes and watches, and drives the moves of shards. A command is a {@link
 * CatalogStep} or a {@link ShardStep}, or else its type is the code of a {@link FrameType} and its
 * body is the request.
 */
public final class Controller implements StateMachine, RequestHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);
  private static final String CHECKPOINT_SECTION = "controller";

  /** The group id under which clients watch. */
  private static final int NO_GROUP = -1;

  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Clock clock;
  private final MetadataCatalog catalog;
  private final MetadataWatches watches;
  private final SubscriptionRequests subscriptions;

  /** Present while this replica leads. */
  private @Nullable OperationDriver driver;

  /**
   * Restores the state from {@code checkpoint}, or starts at {@code initialMetadata} without one.
   */
  public Controller(
      ReplicatedLog log, Checkpoint checkpoint, ClusterMetadata initialMetadata, Clock clock) {
    ByteBuf section = checkpoint.getSection(CHECKPOINT_SECTION);
    this.log = log;
    this.proposer = new Proposer(log);
    this.clock = clock;
    this.catalog =
        section == null ? new MetadataCatalog(initialMetadata) : MetadataCatalog.decode(section);
    catalog.getBudgets().restoreCheckpoint(checkpoint);
    catalog.getHistory().restoreCheckpoint(checkpoint);
    catalog.getDeletions().restoreCheckpoint(checkpoint);
    catalog.getShards().restoreCheckpoint(checkpoint);
    catalog.getOperations().restoreCheckpoint(checkpoint);
    catalog.getRegistry().restoreCheckpoint(checkpoint);
    this.watches = new MetadataWatches(clock, catalog::getMetadataForGroup);
    this.subscriptions = new SubscriptionRequests(catalog, log, proposer);
  }

  public ClusterMetadata getMetadata() {
    return catalog.getMetadata();
  }

  /**
   * Proposes a new list of controller nodes on the leader. The caller repeats it until it takes
   * effect.
   */
  public void proposeControllerNodes(List<Integer> nodeIds) {
    if (driver != null
        && !driver.getRecovery().isPending()
        && catalog.getUnpublishedMove() == null) {
      driver.proposeStep(CatalogStep.Action.SET_CONTROLLER_NODES, nodeIds);
    }
  }

  /**
   * Proposes, on the leader, that the nodes of {@code topology} replace all others. The caller
   * repeats it until it takes effect.
   */
  public void proposeRegionChange(Topology topology) {
    if (driver != null
        && !driver.getRecovery().isPending()
        && catalog.getUnpublishedMove() == null) {
      proposer.proposeCommand(
          RegionChange.COMMAND_TYPE,
          new RegionChange(topology.nodes(), topology.controllerNodeIds()));
    }
  }

  /** On the leader, refuses {@code feature} unless all groups have format version 4. */
  public void checkGroupsUpgraded(String feature) {
    Objects.requireNonNull(driver).getReassignments().checkUpgraded(feature);
  }

  public boolean isReplacingNodes() {
    return catalog.getOperations().getRunningOperations().stream()
        .anyMatch(operation -> operation.request() instanceof ReplaceNodeRequest);
  }

  /** On the leader, sends the requests to broker groups that are due. */
  public void sendRequests(NodeRequestSender sender) {
    if (driver != null) {
      driver.sendRequests(sender);
    }
  }

  /** On the leader, continues after a restore or a promotion. Call it a few times a second. */
  public void recoverMetadata(NodeRequestSender sender, Topology newestTopology) {
    if (driver != null) {
      driver.getRecovery().poll(sender, newestTopology);
    }
  }

  /** On the leader, probes the nodes and replaces lost ones. Call it a few times a second. */
  public void monitorNodes(NodeRequestSender sender, BootstrapPlan newestPlan) {
    // Until new addresses are published, the old ones may be those of another copy of the cluster.
    if (driver != null
        && !driver.getRecovery().isPending()
        && newestPlan.topology().version() <= getMetadata().getTopology().version()) {
      driver.getMonitor().poll(sender, newestPlan);
    }
  }

  /** Returns nothing unless this replica leads. */
  public Optional<NodeMonitor> findMonitor() {
    return Optional.ofNullable(driver).map(OperationDriver::getMonitor);
  }

  @Override
  public void handleRequest(Request request, ByteBuf body) {
    switch (request.type()) {
      case WATCH_METADATA ->
          handleWatch(request, request.decodeBody(body, WatchMetadataRequest::decode));
      case SYNCHRONIZE_GROUP ->
          handleSynchronization(request, request.decodeBody(body, SynchronizeGroupRequest::decode));
      case DESCRIBE_GROWTH -> {
        if (proposer.checkLeadership(request)) {
          request.sendResponse(Objects.requireNonNull(driver).describeGrowth());
        }
      }
      case PLAN_REBALANCE -> {
        if (proposer.checkLeadership(request)) {
          checkRecovered();
          Objects.requireNonNull(driver).getReassignments().submitDryRun(request);
        }
      }
      case DESCRIBE_OPERATIONS -> {
        DescribeOperationsRequest query =
            request.decodeBody(body, DescribeOperationsRequest::decode);
        if (proposer.checkLeadership(request)) {
          List<OperationStatus> statuses =
              Objects.requireNonNull(driver).getScheduler().describeOperations(query);
          request.sendResponse(target -> Wire.writeList(target, statuses));
        }
      }
      case CHANGE_SUBSCRIPTIONS -> {
        ChangeSubscriptionsRequest change =
            request.decodeBody(body, ChangeSubscriptionsRequest::decode);
        if (admitGroupRequest(request, change.clusterId())) {
          subscriptions.handleChange(request, change);
        }
      }
      case CONFIRM_SUBSCRIPTIONS -> {
        if (admitGroupRequest(request, request.decodeBody(body, Wire::readUuid))) {
          subscriptions.handleConfirmation(request);
        }
      }
      case LIST_CREDENTIALS -> listCredentials(request);
      default -> {
        MetadataChangeRequest change =
            request.decodeBody(body, source -> decodeChange(request.type(), source));
        if (change instanceof ChangeCredentialRequest) {
          checkSecured(request);
        }
        if (proposer.checkLeadership(request)) {

          catalog.checkNoUnpublishedMove();
          if (change instanceof AbandonGroupsRequest abandon) {
            Objects.requireNonNull(driver).getRecovery().finishWithoutGroups(abandon.groupIds());
          } else {
            checkRecovered();
          }
          submitChange(request, change);
        }
      }
    }
  }

  @Override
  public void onConnectionClosed(ClientConnection connection) {
    watches.removeWatch(connection);
  }

  @Override
  public boolean apply(int commandType, ByteBuf body, long position, long timestampMs) {
    Topology previousTopology = getMetadata().getTopology();
    switch (commandType) {
      case CatalogStep.COMMAND_TYPE -> applyStep(CatalogStep.decode(body));
      case ShardStep.COMMAND_TYPE -> applyShardStep(ShardStep.decode(body));
      case MetadataRecovery.ADOPTION_COMMAND_TYPE ->
          catalog.adoptMetadata(ClusterMetadata.decode(body));
      case OperationUpdate.COMMAND_TYPE ->
          catalog.applyOperationUpdate(OperationUpdate.decode(body));
      case SplitAnnouncements.COMMAND_TYPE -> applyAnnouncements(SplitAnnouncements.decode(body));
      case RegionChange.COMMAND_TYPE -> catalog.applyRegionChange(RegionChange.decode(body));
      case Relocation.COMMAND_TYPE -> catalog.applyRelocation(Relocation.decode(body));
      case SubscriptionRequests.COMMAND_TYPE ->
          subscriptions.applyChange(
              ChangeSubscriptionsRequest.decode(body), timestampMs, proposer.takeRequest(position));
      case NodeRegistry.COMMAND_TYPE ->
          catalog.getRegistry().applyCommand(body, getMetadata().getTopology());
      case UnappliedDeletions.COMMAND_TYPE ->
          catalog.getDeletions().removeDeletions(Wire.readList(body, Wire::readVarLong));
      case GroupBudgets.COMMAND_TYPE -> catalog.getBudgets().readBudget(body);
      default ->
          applyChange(
              decodeChange(FrameType.fromCode(commandType), body), proposer.takeRequest(position));
    }
    if (log.getFormatVersion() >= FormatVersion.V5) {
      catalog.getRegistry().recordDepartures(previousTopology, getMetadata().getTopology());
    }
    watches.requestScan();
    return true;
  }

  @Override
  public void poll() {
    watches.answerDueWatches();
    if (driver != null) {
      driver.poll();
    }
  }

  @Override
  public void onLeadershipGained() {
    driver = new OperationDriver(catalog, log, proposer, clock);
  }

  @Override
  public void onLeadershipLost() {
    if (driver != null) {
      driver.getReassignments().failRequests();
      driver.getTopicChanges().failRequests();
    }
    driver = null;
    proposer.failPendingRequests();
    watches.failAllWatches();
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    ByteBuf section = Unpooled.buffer();
    catalog.encode(section);
    builder.addSection(CHECKPOINT_SECTION, section);
    catalog.getBudgets().captureCheckpoint(builder);
    catalog.getHistory().captureCheckpoint(builder);
    catalog.getDeletions().captureCheckpoint(builder);
    catalog.getShards().captureCheckpoint(builder);
    catalog.getOperations().captureCheckpoint(builder);
    catalog.getRegistry().captureCheckpoint(builder);
  }

  @Override
  public long getRetainedPosition() {
    return Long.MAX_VALUE;
  }

  @Override
  public void close() {
    // All state is on the heap.
  }

  /** Returns false if {@code request} was redirected. */
  private boolean admitGroupRequest(Request request, UUID clusterId) {
    checkClusterId(clusterId);
    checkRecovered();
    return proposer.checkLeadership(request);
  }

  private void checkRecovered() {
    if (driver != null && driver.getRecovery().isPending()) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the controller was restored, and waits for the metadata of groups "
              + driver.getRecovery().listAwaitedGroupIds()
              + "; start them, or if they no longer exist, run 'pomelo cluster abandon-groups'");
    }
  }

  /** A replica below format version 4 would drop the setting, and expire what it protects. */
  private void checkMinRetentionSupport() {
    if (log.getFormatVersion() < FormatVersion.V4) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST,
          "min-retention needs format version 4 in the controller; finish the upgrade with 'pomelo cluster finalize-upgrade'");
    }
    Objects.requireNonNull(driver).getReassignments().checkUpgraded("min-retention");
  }

  private void checkFormatSupport(String feature) {
    checkFormatSupport(feature, FormatVersion.V4);
  }

  private void checkFormatSupport(String feature, int formatVersion) {
    if (log.getFormatVersion() < formatVersion) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST,
          "%s needs format version %d in the controller; finish the upgrade with 'pomelo cluster finalize-upgrade'"
              .formatted(feature, formatVersion));
    }
  }

  private void checkOperationSupport(OperationRequest operation) {
    checkFormatSupport("the operation");
    // A replacement sends no step to a group, and its lost node may be what delays the upgrade.
    if (!(operation instanceof ReplaceNodeRequest)) {
      Objects.requireNonNull(driver).getReassignments().checkUpgraded("the operation");
    }
  }

  private void submitChange(Request request, MetadataChangeRequest change) {
    if ((change instanceof CreateTopicRequest create && create.config().minRetentionMs() > 0)
        || (change instanceof AlterTopicRequest alter
            && Objects.requireNonNullElse(alter.minRetentionMs(), 0L) > 0)) {
      checkMinRetentionSupport();
    }
    if (change instanceof ChangeSettingsRequest settings) {
      checkFormatSupport("a cluster setting");
      for (String key : settings.valuesByKey().keySet()) {
        checkFormatSupport(key, ClusterSetting.fromKey(key).getFirstFormatVersion());
      }
    }
    if (change instanceof AddSpareRequest || change instanceof RemoveSpareRequest) {
      checkFormatSupport("a spare");
    }
    if (change instanceof AddGroupRequest add
        && add.nodes().size() > AddGroupRequest.GROUP_SIZES.getFirst()) {
      checkFormatSupport("a group of " + add.nodes().size() + " nodes");
    }
    if (change instanceof OperationRequest operation) {
      checkOperationSupport(operation);
    }
    if (change instanceof CreateTopicRequest create) {
      Objects.requireNonNull(driver).getTopicChanges().checkCreation(create.name());
    }
    if (change instanceof RaiseQueueCountRequest raise) {
      Objects.requireNonNull(driver).getReassignments().submitSplit(request, raise);
    } else {
      proposer.proposeRequest(request, request.type().getCode(), change);
    }
  }

  private void listCredentials(Request request) {
    checkSecured(request);
    if (proposer.checkLeadership(request)) {
      List<CredentialDescription> descriptions =
          getMetadata().getCredentials().credentials().stream()
              .map(StoredCredential::toDescription)
              .toList();
      request.sendResponse(target -> Wire.writeList(target, descriptions));
    }
  }

  /** Otherwise, anyone could create a credential that takes effect when the cluster is secured. */
  private static void checkSecured(Request request) {
    if (request.connection().getPrincipal().equals(Principal.UNSECURED)) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST,
          "the cluster is not secured, and has no credentials; see 'pomelo cluster secure'");
    }
  }

  private void applyStep(CatalogStep step) {
    try {
      catalog.applyStep(step);
    } catch (PomeloException _) {
      // A limit has refused a move that release 0.3.0 proposed. It is planned again with shards.
    }
    if (driver != null) {
      driver.onStepApplied();
    }
  }

  private void applyShardStep(ShardStep step) {
    String refusal = null;
    try {
      catalog.applyShardStep(step, log.getFormatVersion());
    } catch (PomeloException e) {
      refusal = e.getMessage();
    }
    if (driver != null) {
      driver.getReassignments().onStepApplied(step, refusal);
    }
  }

  private void applyAnnouncements(SplitAnnouncements announcements) {
    try {
      catalog.applyAnnouncements(announcements);
    } catch (PomeloException e) {
      LOGGER.warn(
          "Queues are split without an announcement to Remoting consumers: {}", e.getMessage());
    }
  }

  private void applyChange(MetadataChangeRequest change, @Nullable Request request) {
    try {
      long version = catalog.applyChange(change, log.getFormatVersion());
      if (request != null) {
        Objects.requireNonNull(driver).getTopicChanges().sendResponse(request, change, version);
      }
    } catch (PomeloException e) {
      if (request != null) {
        Objects.requireNonNull(driver).getTopicChanges().sendRefusal(request, change, e);
      }
    }
  }

  private void handleWatch(Request request, WatchMetadataRequest watch) {
    checkClusterId(watch.clusterId());
    if (proposer.checkLeadership(request)) {
      addWatchAfterConfirmation(request, watch, NO_GROUP);
    }
  }

  private void handleSynchronization(Request request, SynchronizeGroupRequest synchronization) {
    WatchMetadataRequest watch = synchronization.watch();
    GroupReport report = synchronization.report();
    checkClusterId(watch.clusterId());
    if (!proposer.checkLeadership(request)) {
      return;
    }
    Objects.requireNonNull(driver).addReport(report, watch.knownVersion());
    driver.getRecovery().checkGroupRecoverable(report.groupId());
    if (log.getFormatVersion() >= FormatVersion.V2) {
      catalog.getBudgets().proposeBudget(report, proposer, log.getFormatVersion());
    }
    if (getMetadata().getShards().isEnabled() && report.formatVersion() < FormatVersion.V4) {
      // Its replicas could drop the shards, or be unable to read each other's checkpoints.
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "group " + report.groupId() + " gets no metadata until it has format version 4");
    }
    if (!synchronization.requestsConfirmation()) {
      watches.addWatch(request, watch, report.groupId());
      return;
    }
    // An update confirms nothing, and the recovery may have to wait until a move is applied.
    if (watch.knownVersion() >= catalog.getMetadataForGroup(report.groupId()).getVersion()) {
      checkRecovered();
    }
    addWatchAfterConfirmation(request, watch, report.groupId());
  }

  private void checkClusterId(UUID requestedId) {
    UUID clusterId = getMetadata().getClusterId();
    if (!requestedId.equals(clusterId)) {
      throw new PomeloException(
          ErrorCode.CLUSTER_MISMATCH,
          "the controller belongs to cluster " + clusterId + ", not " + requestedId);
    }
  }

  /**
   * A client concludes from the response that a topic does not exist, and a restored group that its
   * metadata is current, so a deposed leader must not send one.
   */
  private void addWatchAfterConfirmation(Request request, WatchMetadataRequest watch, int groupId) {
    log.confirmLeadership(
        isConfirmed -> {
          if (isConfirmed) {
            watches.addWatch(request, watch, groupId);
          } else {
            request.sendError(ErrorCode.NOT_LEADER, "the node no longer leads the controller");
          }
        });
  }

  private static MetadataChangeRequest decodeChange(FrameType type, ByteBuf body) {
    return switch (type) {
      case CREATE_TOPIC -> CreateTopicRequest.decode(body);
      case ALTER_TOPIC -> AlterTopicRequest.decode(body);
      case RAISE_QUEUE_COUNT -> RaiseQueueCountRequest.decode(body);
      case DELETE_TOPIC -> DeleteTopicRequest.decode(body);
      case UPDATE_NODE -> UpdateNodeRequest.decode(body);
      case CHANGE_CREDENTIAL -> ChangeCredentialRequest.decode(body);
      case ADD_SPARE -> AddSpareRequest.decode(body);
      case REMOVE_SPARE -> RemoveSpareRequest.decode(body);
      case CHANGE_SETTINGS -> ChangeSettingsRequest.decode(body);
      case ADD_GROUP -> AddGroupRequest.decode(body);
      case ABANDON_GROUPS -> AbandonGroupsRequest.decode(body);
      case REBALANCE -> RebalanceRequest.decode(body);
      case REPLACE_NODE -> ReplaceNodeRequest.decode(body);
      case MOVE_DEAD_LETTERS -> MoveDeadLettersRequest.decode(body);
      case RESET_SUBSCRIPTION -> ResetSubscriptionRequest.decode(body);
      case SET_GROUP_STATUS -> SetGroupStatusRequest.decode(body);
      default ->
          throw new PomeloException(
              ErrorCode.UNSUPPORTED_REQUEST, "the controller does not serve " + type);
    };
  }
}
