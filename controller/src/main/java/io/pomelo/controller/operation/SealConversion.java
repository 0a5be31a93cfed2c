package io.pomelo.controller.operation;

import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.ShardStep;
import io.pomelo.controller.metadata.ShardStep.Action;
import io.pomelo.controller.metadata.ShardStep.Gather;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.growth.GrowthWait.Cause;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.SealedLayout;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives, from the metadata and the reports, the steps that bring each sealed queue of release 0.3
 * to the group that has its hashes. That group then merges it by itself, and reports it as
 * finished. See journal/seal-migration.md.
 */
final class SealConversion {
  /** A {@link ShardStep} without its versions. */
  record Step(Action action, long id) {}

  /** What remains in one metadata version. */
  private static final class Work {
    final long metadataVersion;
    final List<TopicMetadata> topics;
    final boolean needsSplit;
    final Set<Gather> gathers = new LinkedHashSet<>();

    Work(ClusterMetadata metadata) {
      metadataVersion = metadata.getVersion();
      topics =
          metadata.listTopics().stream().filter(topic -> !topic.sealedRanges().isEmpty()).toList();
      needsSplit = topics.stream().anyMatch(SealedLayout::spansGroups);
      for (TopicMetadata topic : topics) {
        for (QueueRange range : SealedLayout.listMisplacedRanges(topic)) {
          gathers.add(
              new Gather(range.groupId(), SealedLayout.getSuccessor(topic, range).shardId()));
        }
      }
    }
  }

  private final MetadataCatalog catalog;
  private final GroupReports reports;
  private Work work;

  SealConversion(MetadataCatalog catalog, GroupReports reports) {
    this.catalog = catalog;
    this.reports = reports;
    work = new Work(catalog.getMetadata());
  }

  boolean isComplete() {
    return getWork().topics.isEmpty();
  }

  /** Returns null if no step remains, or the next has to wait. The metadata must have shards. */
  @Nullable Step findNextStep() {
    Work remaining = getWork();
    ShardTable shards = catalog.getMetadata().getShards();
    if ((!remaining.needsSplit && remaining.gathers.isEmpty()) || !areGroupsPrepared()) {
      return null;
    }
    if (remaining.needsSplit) {
      return shards.moves().isEmpty() ? new Step(Action.SPLIT_SEALED, 0) : null;
    }
    return remaining.gathers.stream()
        .filter(
            gather ->
                IntStream.of(gather.sourceGroupId(), shards.getShard(gather.shardId()).groupId())
                    .noneMatch(groupId -> isInMove(shards, groupId)))
        .map(gather -> new Step(Action.BEGIN_GATHER, gather.toStepId()))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the metadata still needs a step with {@code action}. */
  boolean needsStep(Action action) {
    return action == Action.SPLIT_SEALED ? getWork().needsSplit : !getWork().gathers.isEmpty();
  }

  /** Describes the sealed queues of each group that has any. */
  List<GrowthWait> listWaits() {
    Map<Integer, List<TopicMetadata>> topicsByGroupId = new TreeMap<>();
    for (TopicMetadata topic : getWork().topics) {
      topic.sealedRanges().stream()
          .map(QueueRange::groupId)
          .distinct()
          .forEach(
              groupId ->
                  topicsByGroupId.computeIfAbsent(groupId, _ -> new ArrayList<>()).add(topic));
    }
    return topicsByGroupId.entrySet().stream()
        .map(entry -> describeQueues(entry.getKey(), entry.getValue()))
        .toList();
  }

  private GrowthWait describeQueues(int groupId, List<TopicMetadata> topics) {
    long queueCount =
        topics.stream()
            .flatMap(topic -> topic.sealedRanges().stream())
            .filter(range -> range.groupId() == groupId)
            .mapToLong(QueueRange::queueCount)
            .sum();
    String state;
    if (!catalog.getMetadata().getShards().isEnabled()) {
      state = "are converted once the upgrade is finished";
    } else if (topics.stream().allMatch(SealedLayout::isGathered)) {
      state = "are being merged into their successors";
    } else {
      state = "are being gathered in the groups of their successors, and are then merged";
    }
    return new GrowthWait(
        groupId,
        Cause.SEALED_QUEUES,
        topics.size() == 1 ? topics.getFirst().name() : "",
        "%d sealed queues of an earlier release %s; no shard moves until then"
            .formatted(queueCount, state));
  }

  /**
   * Every group of a sealed topic must have its subscriptions, and no consumer of release 0.3 that
   * would take a moved predecessor for a finished one.
   */
  private boolean areGroupsPrepared() {
    long shardsVersion = catalog.getMetadata().getShards().version();
    List<QueueRange> ranges =
        getWork().topics.stream().flatMap(topic -> topic.listAllRanges().stream()).toList();
    return ranges.stream()
            .map(QueueRange::groupId)
            .distinct()
            .allMatch(
                groupId ->
                    reports.isAvailable(groupId, shardsVersion)
                        && reports.listWaits(groupId).stream()
                            .noneMatch(wait -> wait.cause() == Cause.SEALED_QUEUES))
        && ranges.stream().allMatch(reports::hasInherited);
  }

  private static boolean isInMove(ShardTable shards, int groupId) {
    return shards.moves().stream()
        .anyMatch(move -> move.sourceGroupId() == groupId || move.targetGroupId() == groupId);
  }

  private Work getWork() {
    if (work.metadataVersion != catalog.getMetadata().getVersion()) {
      work = new Work(catalog.getMetadata());
    }
    return work;
  }
}
