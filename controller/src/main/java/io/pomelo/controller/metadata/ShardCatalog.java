package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.controller.placement.QueuePlacer;
import io.pomelo.controller.placement.RebalancePlanner;
import io.pomelo.controller.placement.ShardAssignment;
import io.pomelo.controller.placement.ShardPlacer;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.growth.GroupLoad;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Applies the changes to shards and moves, and holds the requests that the metadata does not show
 * yet. A method returns the next metadata, or throws and changes nothing.
 */
public final class ShardCatalog {
  private static final String SECTION = "shard-requests";

  private final QueuePlacer queuePlacer;
  private final ShardPlacer placer;

  /** Counts the requests for a rebalance, so that a plan answers only those that preceded it. */
  private long requestCount;

  private boolean isPlanRequested;
  private boolean needsAlignment;

  ShardCatalog(QueuePlacer queuePlacer) {
    this.queuePlacer = queuePlacer;
    placer = new ShardPlacer(queuePlacer);
  }

  /** Returns a copy, on which a change can be tried without taking effect. */
  ShardCatalog createCopy() {
    ShardCatalog copy = new ShardCatalog(queuePlacer.createCopy());
    copy.requestCount = requestCount;
    return copy;
  }

  public void restoreCheckpoint(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      requestCount = section.readLong();
      isPlanRequested = section.readBoolean();
      needsAlignment = section.readBoolean();
    }
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    if (requestCount > 0 || needsAlignment) {
      builder.addSection(
          SECTION,
          Unpooled.buffer()
              .writeLong(requestCount)
              .writeBoolean(isPlanRequested)
              .writeBoolean(needsAlignment));
    }
  }

  public long getRequestCount() {
    return requestCount;
  }

  /** Returns whether a rebalance awaits its plan, or no plan empties a draining group. */
  public boolean needsPlan(ClusterMetadata metadata) {
    return isPlanRequested
        || metadata.getShards().shards().stream()
            .anyMatch(shard -> !isActive(metadata, shard.plannedGroupId()));
  }

  /** Returns whether a co-located topic may have queues outside the shards of their hashes. */
  public boolean needsAlignment() {
    return needsAlignment;
  }

  public RebalancePlanner planRebalance(ClusterMetadata metadata, Map<Integer, GroupLoad> loads) {
    return RebalancePlanner.createPlan(metadata, placer::isColocated, loads);
  }

  ClusterMetadata createTopic(ClusterMetadata metadata, int topicId, CreateTopicRequest request) {
    return placer.createTopic(metadata, topicId, request);
  }

  ClusterMetadata splitQueues(ClusterMetadata metadata, TopicMetadata topic, int queueCount) {
    if (!topic.sealedRanges().isEmpty()) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST,
          "topic '%s' cannot be split until its sealed queues of an earlier release are converted; see 'pomelo cluster progress'"
              .formatted(topic.name()));
    }
    if (!listMovesOfTopic(metadata, topic.name()).isEmpty()) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "topic '%s' is not split until the moves of its queues have ended"
              .formatted(topic.name()));
    }
    boolean wasColocated = placer.isColocated(topic.topicId());
    ClusterMetadata next = placer.splitQueues(metadata, topic, queueCount);
    needsAlignment |= wasColocated != placer.isColocated(topic.topicId());
    return next;
  }

  /** Returns the moves that must end before a split of the topic {@code name}. */
  public static List<ShardMove> listMovesOfTopic(ClusterMetadata metadata, String name) {
    return metadata.getShards().moves().stream()
        .filter(
            move -> move.mappings().stream().anyMatch(mapping -> mapping.topicName().equals(name)))
        .toList();
  }

  /**
   * Returns the groups that have queues of topic {@code name}, or that a move may give some without
   * the controller.
   */
  public static List<Integer> listOwnerGroupIds(ClusterMetadata metadata, String name) {
    return Stream.concat(
            Stream.ofNullable(metadata.findTopic(name))
                .flatMap(topic -> topic.listGroupIds().stream()),
            listMovesOfTopic(metadata, name).stream().map(ShardMove::targetGroupId))
        .distinct()
        .toList();
  }

  void requestRebalance() {
    requestCount++;
    isPlanRequested = true;
  }

  /** A controller that has lost versions has lost its requests too. */
  void onMetadataAdopted(ClusterMetadata metadata) {
    needsAlignment = metadata.getShards().isEnabled();
  }

  /** Withdraws the moves that a group's new status contradicts, and requests a rebalance. */
  ClusterMetadata applyGroupStatus(ClusterMetadata metadata, int groupId) {
    boolean isActive = isActive(metadata, groupId);
    LayoutEditor editor = new LayoutEditor(metadata);
    for (Shard shard : metadata.getShards().shards()) {
      if (groupId == (isActive ? shard.groupId() : shard.plannedGroupId())) {
        editor.planOwner(shard.shardId(), shard.groupId());
        ShardMove move = metadata.getShards().findMoveOfShard(shard.shardId());
        if (move != null && move.isPending()) {
          editor.cancelMove(move.moveId());
        }
      }
    }
    requestRebalance();
    return buildIfChanged(editor, metadata);
  }

  /** After a restore, a target may have imported what its source has lost, so the copy restarts. */
  static ClusterMetadata cancelEarlierMoves(ClusterMetadata metadata) {
    LayoutEditor editor = new LayoutEditor(metadata);
    for (ShardMove move : metadata.getShards().moves()) {
      if (move.isPending() && isOfEarlierGeneration(metadata, move)) {
        editor.cancelMove(move.moveId());
      }
    }
    return buildIfChanged(editor, metadata);
  }

  public static boolean isOfEarlierGeneration(ClusterMetadata metadata, ShardMove move) {
    return RestoreGeneration.getGeneration(move.moveId())
        < RestoreGeneration.getGeneration(metadata.getVersion());
  }

  /**
   * Takes all shards from groups that no longer exist. The target of their move keeps what it has
   * imported, and the source of a move to them stays the owner.
   */
  ClusterMetadata abandonGroups(ClusterMetadata metadata, List<Integer> groupIds) {
    LayoutEditor editor = new LayoutEditor(metadata);
    for (ShardMove move : metadata.getShards().moves()) {
      if (groupIds.contains(move.targetGroupId())) {
        editor.endMove(move.moveId());
      } else if (groupIds.contains(move.sourceGroupId()) && move.isPending()) {
        editor.publishHandover(move.moveId());
      }
    }
    ClusterMetadata next = placer.replaceLostShards(editor.build(), groupIds);
    requestRebalance();
    return updateGroupRanges(next);
  }

  /** Returns {@code metadata} itself if {@code step} is outdated. */
  ClusterMetadata applyStep(ClusterMetadata metadata, ShardStep step, int formatVersion) {
    ShardTable shards = metadata.getShards();
    boolean isCurrent = step.shardsVersion() == shards.version();
    ShardMove move = shards.findMove(step.id());
    ShardMove.State state = move == null ? null : move.state();
    LayoutEditor editor = new LayoutEditor(metadata);
    return switch (step.action()) {
      case ENABLE_SHARDS -> isCurrent ? enableShards(metadata) : metadata;
      case APPLY_PLAN ->
          isCurrent && step.id() == requestCount
              ? applyPlan(metadata, step.plan(), formatVersion)
              : metadata;
      case ALIGN_TOPICS -> isCurrent ? alignTopics(metadata, formatVersion) : metadata;
      case BEGIN_MOVE ->
          isCurrent ? placer.beginMove(metadata, shards.getShard((int) step.id())) : metadata;
      case SPLIT_SEALED -> isCurrent ? placer.splitSealedQueues(metadata) : metadata;
      case BEGIN_GATHER -> {
        ShardStep.Gather gather = ShardStep.Gather.ofStepId(step.id());
        yield isCurrent
            ? placer.beginGather(metadata, gather.shardId(), gather.sourceGroupId())
            : metadata;
      }
      case CANCEL_MOVE ->
          state == ShardMove.State.COPYING ? editor.cancelMove(step.id()).build() : metadata;
      case PUBLISH_HANDOVER ->
          move != null && move.isPending()
              ? updateGroupRanges(editor.publishHandover(step.id()).build())
              : metadata;
      case END_CANCELLED_MOVE ->
          state == ShardMove.State.CANCELLING ? editor.endMove(step.id()).build() : metadata;
      case END_MOVE ->
          state == ShardMove.State.HANDED_OVER ? editor.endMove(step.id()).build() : metadata;
    };
  }

  private ClusterMetadata enableShards(ClusterMetadata metadata) {
    if (!queuePlacer.listPendingMoves(metadata).isEmpty()) {
      requestRebalance();
    }
    return updateGroupRanges(placer.enableShards(metadata));
  }

  private ClusterMetadata applyPlan(
      ClusterMetadata metadata, List<ShardAssignment> plan, int formatVersion) {
    ClusterMetadata next = placer.applyPlan(metadata, plan, formatVersion);
    isPlanRequested = false;
    needsAlignment = true;
    return next;
  }

  /**
   * Topics become co-located only after the moves, whose shards' boundaries would otherwise split
   * their queues. A copy goes first, so that a refusal changes nothing.
   */
  private ClusterMetadata alignTopics(ClusterMetadata metadata, int formatVersion) {
    ShardPlacer trial = new ShardPlacer(queuePlacer.createCopy());
    trial.colocateTopics(metadata);
    var _ = trial.alignTopics(metadata, formatVersion);
    placer.colocateTopics(metadata);
    ClusterMetadata next = placer.alignTopics(metadata, formatVersion);
    needsAlignment = placer.hasDetachedQueues(next);
    return next;
  }

  /** Readers of {@link GroupMetadata#hashRange} need to know which groups have co-located keys. */
  private static ClusterMetadata updateGroupRanges(ClusterMetadata metadata) {
    Map<Integer, HashRange> rangesByGroupId = new HashMap<>();
    metadata
        .getShards()
        .listColocatedShards()
        .forEach(shard -> rangesByGroupId.putIfAbsent(shard.groupId(), shard.hashRange()));
    List<GroupMetadata> groups =
        metadata.getGroups().stream()
            .map(
                group ->
                    new GroupMetadata(
                        group.groupId(),
                        rangesByGroupId.get(group.groupId()),
                        group.status(),
                        group.initialDirectoryIds()))
            .toList();
    return groups.equals(metadata.getGroups())
        ? metadata
        : metadata.changeTopology(metadata.getNodes(), groups, metadata.getControllerNodeIds());
  }

  private static ClusterMetadata buildIfChanged(LayoutEditor editor, ClusterMetadata metadata) {
    return editor.getShards().equals(metadata.getShards()) ? metadata : editor.build();
  }

  private static boolean isActive(ClusterMetadata metadata, int groupId) {
    GroupMetadata group = metadata.getTopology().findGroup(groupId);
    return group != null && group.isActive();
  }
}
