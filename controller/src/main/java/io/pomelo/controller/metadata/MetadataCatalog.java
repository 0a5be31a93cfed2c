package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.controller.placement.GroupBudgets;
import io.pomelo.controller.placement.QueuePlacer;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.growth.UnconvertedQueues;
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
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.MetadataChangeRequest;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest;
import io.pomelo.protocol.metadata.OperationRequest;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.RebalanceRequest;
import io.pomelo.protocol.metadata.RemoveSpareRequest;
import io.pomelo.protocol.metadata.ReplaceNodeRequest;
import io.pomelo.protocol.metadata.ResetSubscriptionRequest;
import io.pomelo.protocol.metadata.SetGroupStatusRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.metadata.UnconfirmedSeal;
import io.pomelo.protocol.metadata.UpdateNodeRequest;
import io.pomelo.protocol.operation.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The controller's replicated state: the metadata, id counters and recent operations' results.
 *
 * <p>Until the metadata has shards, commands have the effects that they had in release 0.3.0. That
 * release gave the version which seals a group's queues to that group alone until it was applied.
 */
public final class MetadataCatalog implements Encodable {
  static final int MAX_REMEMBERED_OPERATIONS = 10_000;
  static final int MAX_TOPICS = 20_000;

  /** A move that its source group has yet to apply. No other change can follow before that. */
  public record UnpublishedMove(int groupId, ClusterMetadata metadata) {}

  private final QueuePlacer placer;
  private final ShardCatalog shards;
  private final TopologyEditor topologyEditor;
  private final SequencedMap<UUID, Long> versionsByOperationId = new LinkedHashMap<>();
  private final ChangeHistory history = new ChangeHistory();
  private final UnappliedDeletions deletions = new UnappliedDeletions();
  private final OperationCatalog operations = new OperationCatalog();
  private final NodeRegistry registry = new NodeRegistry();
  private ClusterMetadata metadata;
  private @Nullable UnpublishedMove unpublishedMove;
  private int nextTopicId;

  public MetadataCatalog(ClusterMetadata initialMetadata) {
    this(initialMetadata, new QueuePlacer(initialMetadata.getGroups()), new TopologyEditor(), 0);
  }

  private MetadataCatalog(
      ClusterMetadata metadata,
      QueuePlacer placer,
      TopologyEditor topologyEditor,
      int nextTopicId) {
    this.metadata = metadata;
    this.placer = placer;
    shards = new ShardCatalog(placer);
    this.topologyEditor = topologyEditor;
    this.nextTopicId = nextTopicId;
  }

  public static MetadataCatalog decode(ByteBuf source) {
    MetadataCatalog catalog =
        new MetadataCatalog(
            ClusterMetadata.decode(source),
            QueuePlacer.decode(source),
            TopologyEditor.decode(source),
            Wire.readVarInt(source));
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      catalog.versionsByOperationId.put(Wire.readUuid(source), Wire.readVarLong(source));
    }
    if (source.readBoolean()) {
      catalog.unpublishedMove =
          new UnpublishedMove(
              source.readInt(), catalog.metadata.applyUpdate(MetadataUpdate.decode(source)));
    }
    return catalog;
  }

  @Override
  public void encode(ByteBuf target) {
    metadata.encode(target);
    placer.encode(target);
    topologyEditor.encode(target);
    Wire.writeVarInt(target, nextTopicId);
    Wire.writeVarInt(target, versionsByOperationId.size());
    versionsByOperationId.forEach(
        (operationId, version) -> {
          Wire.writeUuid(target, operationId);
          Wire.writeVarLong(target, version);
        });
    target.writeBoolean(unpublishedMove != null);
    if (unpublishedMove != null) {
      unpublishedMove
          .metadata()
          .getUpdateSince(metadata.getVersion())
          .encode(target.writeInt(unpublishedMove.groupId()));
    }
  }

  /** Returns the newest version that every group and client may have. */
  public ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns the newest version that group {@code groupId} may have. */
  public ClusterMetadata getMetadataForGroup(int groupId) {
    return unpublishedMove != null && unpublishedMove.groupId() == groupId
        ? unpublishedMove.metadata()
        : metadata;
  }

  boolean isGroupRemoved(int groupId) {
    return topologyEditor.isGroupRemoved(groupId);
  }

  public ChangeHistory getHistory() {
    return history;
  }

  public UnappliedDeletions getDeletions() {
    return deletions;
  }

  public OperationCatalog getOperations() {
    return operations;
  }

  public NodeRegistry getRegistry() {
    return registry;
  }

  public GroupBudgets getBudgets() {
    return placer.getBudgets();
  }

  public ShardCatalog getShards() {
    return shards;
  }

  /** Returns the metadata after {@code raise}; the current one if applying it would refuse it. */
  public ClusterMetadata previewSplit(RaiseQueueCountRequest raise) {
    return previewChange(
        copy -> copy.splitQueues(metadata, metadata.getTopic(raise.name()), raise.queueCount()));
  }

  /** The same as {@link #previewSplit}, for a step. */
  public ClusterMetadata previewStep(ShardStep step) {
    return previewChange(copy -> copy.applyStep(metadata, step, FormatVersion.CURRENT));
  }

  public @Nullable UnpublishedMove getUnpublishedMove() {
    return unpublishedMove;
  }

  /** See {@link QueuePlacer#listPendingMoves}. An unpublished move is not included. */
  public Map<Integer, Set<Integer>> listPendingMoves() {
    return placer.listPendingMoves(unpublishedMove == null ? metadata : unpublishedMove.metadata());
  }

  /**
   * Applies {@code change} unless it is a retry, and returns the first version that contains it.
   *
   * @throws PomeloException if the change is refused; the state is then unchanged
   */
  public long applyChange(MetadataChangeRequest change, int formatVersion) {
    Long originalVersion = versionsByOperationId.get(change.operationId());
    if (originalVersion != null) {
      return originalVersion;
    }
    checkNoUnpublishedMove();
    long previousVersion = metadata.getVersion();
    boolean hasBaseVersion =
        formatVersion >= FormatVersion.V4 && history.checkChange(change, previousVersion);
    metadata =
        switch (change) {
          case CreateTopicRequest create -> createTopic(create);
          case AlterTopicRequest alter -> metadata.alterTopic(alter, formatVersion);
          case RaiseQueueCountRequest raise ->
              raiseQueueCount(metadata.getTopic(raise.name()), raise.queueCount());
          case DeleteTopicRequest delete -> deleteTopic(delete, formatVersion);
          case UpdateNodeRequest update -> topologyEditor.updateNode(metadata, update.node());
          case ChangeCredentialRequest credential ->
              CredentialEditor.applyChange(metadata, credential);
          case AddGroupRequest add -> topologyEditor.addGroup(metadata, add);
          case AddSpareRequest add -> topologyEditor.addSpare(metadata, add.node());
          case RemoveSpareRequest remove -> topologyEditor.removeSpare(metadata, remove.nodeId());
          case ChangeSettingsRequest settings -> changeSettings(settings, formatVersion);
          case RebalanceRequest _ -> requestRebalance();
          case OperationRequest operation -> startOperation(operation);
          case AbandonGroupsRequest abandon -> {
            checkAbandonment(abandon.groupIds());
            yield abandonGroups(abandon.groupIds(), placer, shards, topologyEditor);
          }
          case SetGroupStatusRequest set -> setGroupStatus(set);
        };
    if (formatVersion >= FormatVersion.V3
        && !metadata.getShards().isEnabled()
        && (change instanceof RebalanceRequest || change instanceof SetGroupStatusRequest)
        && placer.colocateTopics(metadata)
        && metadata.getVersion() == previousVersion) {
      // The pending moves are computed once for each version.
      metadata = metadata.changeLayouts(List.of());
    }
    if (hasBaseVersion && metadata.getVersion() == previousVersion) {
      // A change without an effect must supersede the earlier ones too.
      metadata = metadata.changeLayouts(List.of());
    }
    if (formatVersion >= FormatVersion.V4) {
      history.recordChange(change, previousVersion, metadata.getVersion());
    }
    versionsByOperationId.put(change.operationId(), metadata.getVersion());
    if (versionsByOperationId.size() > MAX_REMEMBERED_OPERATIONS) {
      versionsByOperationId.pollFirstEntry();
    }
    return metadata.getVersion();
  }

  /** Throws the retryable METADATA_STALE while a move waits for its source group. */
  public void checkNoUnpublishedMove() {
    if (unpublishedMove != null) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the controller waits for group "
              + unpublishedMove.groupId()
              + " to seal the queues that it hands over");
    }
  }

  /**
   * Applies {@code step} unless it is outdated.
   *
   * @throws PomeloException if a move exceeds a limit; the state is then unchanged
   */
  public void applyStep(CatalogStep step) {
    boolean isPublication =
        step.action() == CatalogStep.Action.PUBLISH_MOVE
            || step.action() == CatalogStep.Action.PUBLISH_UNCONFIRMED_MOVE;
    if (step.baseVersion() != metadata.getVersion() || isPublication != (unpublishedMove != null)) {
      return;
    }
    switch (step.action()) {
      case MOVE_QUEUES -> {
        int groupId = step.ids().getFirst();
        unpublishedMove =
            new UnpublishedMove(
                groupId,
                metadata.changeLayouts(
                    placer.moveQueues(groupId, topologyEditor.getRebalanceVersion(), metadata)));
      }
      case PUBLISH_MOVE -> {
        metadata = Objects.requireNonNull(unpublishedMove).metadata();
        unpublishedMove = null;
      }
      case PUBLISH_UNCONFIRMED_MOVE -> {
        UnpublishedMove move = Objects.requireNonNull(unpublishedMove);
        metadata =
            move.metadata()
                .changeUnconfirmedSeal(
                    new UnconfirmedSeal(move.groupId(), move.metadata().getVersion()));
        unpublishedMove = null;
      }
      case CONFIRM_SEAL -> metadata = metadata.changeUnconfirmedSeal(null);
      case BEGIN_GENERATION ->
          metadata =
              ShardCatalog.cancelEarlierMoves(
                  metadata.skipToVersion(
                      RestoreGeneration.getFirstValue(
                          (long) step.ids().getFirst() << Short.SIZE | step.ids().getLast())));
      case REMOVE_RANGES -> metadata = removeRanges(step.ids());
      case SET_CONTROLLER_NODES ->
          metadata = metadata.changeTopology(metadata.getNodes(), metadata.getGroups(), step.ids());
      case EXCHANGE_NODES ->
          metadata =
              TopologyEditor.exchangeNodes(metadata, step.ids().getFirst(), step.ids().getLast());
      case REMOVE_GROUP -> {
        // Only a replaced node, which has no group, can still have a replica of it.
        if (!metadata.getTopology().listSpareNodes().isEmpty()) {
          registry.recordDrainedGroup(step.ids().getFirst());
        }
        metadata = topologyEditor.removeGroup(metadata, step.ids().getFirst());
      }
    }
  }

  /**
   * Applies {@code step} unless it is outdated.
   *
   * @throws PomeloException if it exceeds a limit; the state is then unchanged
   */
  public void applyShardStep(ShardStep step, int formatVersion) {
    if (unpublishedMove == null) {
      boolean hadShards = metadata.getShards().isEnabled();
      metadata = shards.applyStep(metadata, step, formatVersion);
      // Both need format version 4 in every group, so one version enables them.
      if (!hadShards && metadata.getShards().isEnabled()) {
        metadata = SubscriptionCatalog.enableTable(metadata);
      }
    }
  }

  /**
   * Applies {@code update} unless it is outdated. A refusal of its addresses ends the operation.
   */
  public void applyOperationUpdate(OperationUpdate update) {
    if (!operations.isCurrent(update.baseStepId())) {
      return;
    }
    try {
      if (update.node() != null) {
        metadata = topologyEditor.updateNode(metadata, update.node());
      }
    } catch (PomeloException refusal) {
      operations.applyUpdate(
          new OperationUpdate(
              update.baseStepId(), 0, new byte[0], Outcome.fromFailure(refusal), null));
      return;
    }
    operations.applyUpdate(update);
  }

  /** Throws LIMIT_EXCEEDED if the table would not fit; the state is then unchanged. */
  public void changeSubscriptions(ChangeSubscriptionsRequest request, long timestampMs) {
    metadata = SubscriptionCatalog.applyChange(metadata, request, timestampMs, getBudgets());
  }

  /** Throws LIMIT_EXCEEDED if the attributes would not fit; the state is then unchanged. */
  public void applyAnnouncements(SplitAnnouncements announcements) {
    metadata =
        metadata.replaceAnnouncements(
            announcements.entries().stream()
                .collect(
                    Collectors.toMap(
                        SplitAnnouncements.Entry::topic, SplitAnnouncements.Entry::value)));
  }

  public void applyRegionChange(RegionChange change) {
    if (unpublishedMove == null) {
      metadata =
          metadata.changeTopology(change.nodes(), metadata.getGroups(), change.controllerNodeIds());
    }
  }

  public void applyRelocation(Relocation relocation) {
    if (unpublishedMove == null) {
      metadata = ShardCatalog.cancelEarlierMoves(relocation.applyTo(metadata));
    }
  }

  /** Continues from a version that this controller has published and then lost. */
  public void adoptMetadata(ClusterMetadata newer) {
    long lostVersionCount = newer.getVersion() - metadata.getVersion();
    if (lostVersionCount <= 0) {
      return;
    }
    // Each lost version may have created a topic that has been deleted since.
    nextTopicId =
        Math.max(nextTopicId, newer.streamTopics().mapToInt(TopicMetadata::topicId).max().orElse(0))
            + (int) Math.min(lostVersionCount, MAX_TOPICS);
    placer.adoptMetadata(metadata, newer);
    topologyEditor.adoptTopology(metadata.getTopology(), newer.getTopology());
    unpublishedMove = null;
    metadata = newer;
    shards.onMetadataAdopted(newer);
  }

  /** Throws what an abandonment of {@code groupIds} would throw, and changes nothing. */
  void checkAbandonment(List<Integer> groupIds) {
    var _ = abandonGroups(groupIds, placer.createCopy(), shards.createCopy(), new TopologyEditor());
  }

  /** Takes all steps of a removal at once, since the groups will confirm none of them. */
  private ClusterMetadata abandonGroups(
      List<Integer> groupIds,
      QueuePlacer queuePlacer,
      ShardCatalog shardCatalog,
      TopologyEditor editor) {
    ClusterMetadata next = metadata;
    UnconfirmedSeal seal = next.getUnconfirmedSeal();
    if (seal != null && groupIds.contains(seal.groupId())) {
      next = next.changeUnconfirmedSeal(null);
    }
    for (int groupId : groupIds) {
      next = editor.setGroupStatus(next, groupId, GroupStatus.DRAINING);
    }
    if (next.getShards().isEnabled()) {
      next = shardCatalog.abandonGroups(next, groupIds);
    } else {
      for (int groupId : groupIds) {
        next =
            next.changeLayouts(queuePlacer.moveQueues(groupId, editor.getRebalanceVersion(), next));
      }
    }
    next = next.removeSealedRanges(range -> groupIds.contains(range.groupId()));
    for (int groupId : groupIds) {
      next = editor.removeGroup(next, groupId);
    }
    Topology remaining = next.getTopology();
    List<Integer> controllerNodeIds =
        remaining.controllerNodeIds().stream()
            .filter(id -> remaining.findNode(id) != null)
            .toList();
    if (controllerNodeIds.isEmpty()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, "groups " + groupIds + " have all members of the controller");
    }
    return next.changeTopology(remaining.nodes(), remaining.groups(), controllerNodeIds);
  }

  private ClusterMetadata previewChange(Function<ShardCatalog, ClusterMetadata> change) {
    try {
      return change.apply(shards.createCopy());
    } catch (PomeloException _) {
      // Only apply may refuse a change, because a deposed leader's state can be outdated.
      return metadata;
    }
  }

  private ClusterMetadata startOperation(OperationRequest request) {
    switch (request) {
      case MoveDeadLettersRequest move -> DeadLetterRules.checkRequest(move, metadata);
      case ReplaceNodeRequest replacement -> {
        var _ = topologyEditor.updateNode(metadata, replacement.node());
      }
      case ResetSubscriptionRequest reset ->
          UnconvertedQueues.checkNone(reset.getTopic(metadata), "a reset");
    }
    ClusterMetadata next = metadata.changeLayouts(List.of());
    operations.addOperation(next.getVersion(), request);
    return next;
  }

  private ClusterMetadata changeSettings(ChangeSettingsRequest request, int formatVersion) {
    String zone =
        request
            .normalizeValues()
            .valuesByKey()
            .getOrDefault(ClusterSetting.LEADER_ZONE.getKey(), "");
    if (formatVersion >= FormatVersion.V5 && !zone.isEmpty()) {
      registry.checkLeaderZone(zone, metadata.getTopology());
    }
    return metadata.changeSettings(request);
  }

  private ClusterMetadata requestRebalance() {
    if (!metadata.getShards().isEnabled()) {
      return topologyEditor.divideHashes(metadata, metadata.getGroups());
    }
    shards.requestRebalance();
    return metadata;
  }

  private ClusterMetadata setGroupStatus(SetGroupStatusRequest request) {
    ClusterMetadata next =
        topologyEditor.setGroupStatus(metadata, request.groupId(), request.status());
    return next.getShards().isEnabled() && next.getVersion() != metadata.getVersion()
        ? shards.applyGroupStatus(next, request.groupId())
        : next;
  }

  private ClusterMetadata createTopic(CreateTopicRequest request) {
    if (metadata.findTopic(request.name()) != null) {
      throw new PomeloException(
          ErrorCode.TOPIC_EXISTS, "topic '" + request.name() + "' already exists");
    }
    Limits.checkLimit("cluster topic count", metadata.getTopicCount() + 1L, MAX_TOPICS, "topics");
    ClusterMetadata next =
        metadata.getShards().isEnabled()
            ? shards.createTopic(metadata, nextTopicId, request)
            : metadata.createTopic(
                nextTopicId,
                request.name(),
                request.config(),
                placer.placeQueues(nextTopicId, request.queueCount(), metadata));
    nextTopicId++;
    return next;
  }

  private ClusterMetadata raiseQueueCount(TopicMetadata topic, int queueCount) {
    if (queueCount < topic.getQueueCount()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "topic '%s' has %d queues, which cannot be lowered to %d"
              .formatted(topic.name(), topic.getQueueCount(), queueCount));
    }
    if (queueCount == topic.getQueueCount()) {
      return metadata;
    }
    return metadata.getShards().isEnabled()
        ? shards.splitQueues(metadata, topic, queueCount)
        : metadata.changeLayouts(List.of(placer.splitQueues(topic, queueCount, metadata)));
  }

  private ClusterMetadata deleteTopic(DeleteTopicRequest request, int formatVersion) {
    TopicMetadata topic = metadata.getTopic(request.name());
    if (formatVersion >= FormatVersion.V3
        && request.topicId() != null
        && request.topicId() != topic.topicId()) {
      throw new PomeloException(
          ErrorCode.TOPIC_EXISTS,
          "topic '%s' is newer than the request to delete it, and was kept"
              .formatted(topic.name()));
    }
    placer.removeTopic(topic.topicId());
    ClusterMetadata next = metadata.deleteTopic(topic.name());
    deletions.addDeletion(
        next.getVersion(),
        topic.name(),
        ShardCatalog.listOwnerGroupIds(metadata, topic.name()),
        formatVersion);
    return next;
  }

  private ClusterMetadata removeRanges(List<Integer> idPairs) {
    Set<List<Integer>> removed =
        idPairs.stream().gather(Gatherers.windowFixed(2)).collect(Collectors.toSet());
    return metadata.removeSealedRanges(
        range -> removed.contains(List.of(range.groupId(), range.firstQueueId())));
  }
}
