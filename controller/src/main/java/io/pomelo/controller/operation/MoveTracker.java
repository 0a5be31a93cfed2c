package io.pomelo.controller.operation;

import io.pomelo.controller.metadata.ShardCatalog;
import io.pomelo.controller.metadata.ShardStep;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.growth.MoveProgress;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.protocol.move.MoveReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives each running move's next step and its progress from the groups' reports. */
final class MoveTracker {
  /** What this leader has seen of a move. */
  private static final class Observation {
    long firstCopiedBytes = -1;
    long firstCopyMs;

    /** A metadata version that has the published handover; 0 before. */
    long handoverVersion;
  }

  private final GroupReports reports;
  private final Clock clock;
  private final Map<Long, Observation> observationsByMoveId = new HashMap<>();

  MoveTracker(GroupReports reports, Clock clock) {
    this.reports = reports;
    this.clock = clock;
  }

  void removeEndedMoves(ShardTable shards) {
    observationsByMoveId.keySet().removeIf(moveId -> shards.findMove(moveId) == null);
  }

  /** Returns null while the move waits for its groups. */
  ShardStep.@Nullable Action findNextAction(ClusterMetadata metadata, ShardMove move) {
    Observation observation = getObservation(move);
    MoveReport source = reports.findMoveReport(move.sourceGroupId(), move.moveId());
    MoveReport target = reports.findMoveReport(move.targetGroupId(), move.moveId());
    if (!move.isPending()) {
      if (observation.handoverVersion == 0) {
        observation.handoverVersion = metadata.getVersion();
      }
      boolean isKnown =
          IntStream.of(move.sourceGroupId(), move.targetGroupId())
              .allMatch(
                  groupId ->
                      metadata.getTopology().findGroup(groupId) == null
                          || reports.hasApplied(groupId, observation.handoverVersion));
      return isKnown ? ShardStep.Action.END_MOVE : null;
    }
    if (target != null
        && (observation.firstCopiedBytes < 0
            || target.copiedBytes() < observation.firstCopiedBytes)) {
      observation.firstCopiedBytes = target.copiedBytes();
      observation.firstCopyMs = clock.getMonotonicMs();
    }
    if (hasStage(source, MoveReport.Stage.HANDED_OVER)
        || hasStage(target, MoveReport.Stage.ACTIVE)) {
      return ShardStep.Action.PUBLISH_HANDOVER;
    }
    // A restored source may have lost a handover that its target has acted on.
    boolean isTargetKnown =
        !ShardCatalog.isOfEarlierGeneration(metadata, move)
            || reports.hasApplied(move.targetGroupId(), move.moveId());
    return move.state() == ShardMove.State.CANCELLING
            && hasStage(source, MoveReport.Stage.CANCELLED)
            && isTargetKnown
        ? ShardStep.Action.END_CANCELLED_MOVE
        : null;
  }

  /** Returns the running moves, followed by the planned ones. */
  List<MoveProgress> listProgress(ClusterMetadata metadata) {
    ShardTable shards = metadata.getShards();
    Map<Integer, String> namesByTopicId = new HashMap<>();
    if (!shards.shards().stream().allMatch(Shard::isColocated)) {
      metadata.streamTopics().forEach(topic -> namesByTopicId.put(topic.topicId(), topic.name()));
    }
    List<MoveProgress> progress = new ArrayList<>();
    for (ShardMove move : shards.moves()) {
      progress.add(
          describeMove(
              move, namesByTopicId.getOrDefault(shards.getShard(move.shardId()).topicId(), "")));
    }
    for (Shard shard : shards.shards()) {
      if (shard.plannedGroupId() != shard.groupId()
          && shards.findMoveOfShard(shard.shardId()) == null) {
        progress.add(
            new MoveProgress(
                shard.shardId(),
                namesByTopicId.getOrDefault(shard.topicId(), ""),
                shard.groupId(),
                shard.plannedGroupId(),
                MoveProgress.State.PLANNED,
                0,
                0,
                MoveProgress.UNKNOWN_TIME));
      }
    }
    return progress;
  }

  private MoveProgress describeMove(ShardMove move, String topicName) {
    MoveReport report =
        Objects.requireNonNullElse(
            reports.findMoveReport(move.targetGroupId(), move.moveId()),
            new MoveReport(move.moveId(), MoveReport.Stage.COPYING));
    Observation observation = getObservation(move);
    long observedBytes =
        observation.firstCopiedBytes < 0 ? 0 : report.copiedBytes() - observation.firstCopiedBytes;
    return new MoveProgress(
        move.shardId(),
        topicName,
        move.sourceGroupId(),
        move.targetGroupId(),
        MoveProgress.State.valueOf(move.state().name()),
        report.copiedBytes(),
        report.remainingBytes(),
        observedBytes <= 0
            ? MoveProgress.UNKNOWN_TIME
            : (long)
                ((double) report.remainingBytes()
                    / observedBytes
                    * (clock.getMonotonicMs() - observation.firstCopyMs)));
  }

  private Observation getObservation(ShardMove move) {
    return observationsByMoveId.computeIfAbsent(move.moveId(), _ -> new Observation());
  }

  private static boolean hasStage(@Nullable MoveReport report, MoveReport.Stage stage) {
    return report != null && report.stage() == stage;
  }
}
