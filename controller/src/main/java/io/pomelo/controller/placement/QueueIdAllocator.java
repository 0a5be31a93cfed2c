package io.pomelo.controller.placement;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Allocates queue ids, and enforces the limits on queues. */
public final class QueueIdAllocator implements Encodable {
  /** Counts open queues only, so that retention never delays a split or a move. */
  static final int MAX_QUEUES_PER_GROUP = 400_000;

  /** Bounds the work of one command that creates, subscribes to or deletes a topic. */
  public static final int MAX_TOPIC_QUEUES_PER_GROUP = 100_000;

  /**
   * Applies to a group without a replicated memory budget. It cannot reuse rows, so each id, live
   * or deleted, costs every replica about 100 bytes.
   */
  public static final int MAX_QUEUE_IDS_PER_GROUP = 2_000_000;

  /** Together with {@code MetadataCatalog.MAX_TOPICS}, keeps a full metadata image below 10 MiB. */
  private static final int MAX_QUEUE_RANGES = 200_000;

  /**
   * The totals of one metadata version. It must not reference that metadata, which may be large.
   */
  private record Counts(
      long version,
      Map<Integer, Integer> openCountsByGroup,
      Map<Integer, Integer> endRowsByGroup,
      int rangeCount) {}

  private final Map<Integer, Integer> nextQueueIdsByGroup = new TreeMap<>();
  private final GroupBudgets budgets;

  /** Spares the next change a visit to every range, as when many topics are created. */
  private @Nullable Counts lastCommitted;

  QueueIdAllocator(GroupBudgets budgets) {
    this.budgets = budgets;
  }

  static QueueIdAllocator decode(ByteBuf source, GroupBudgets budgets) {
    QueueIdAllocator allocator = new QueueIdAllocator(budgets);
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      allocator.nextQueueIdsByGroup.put(Wire.readVarInt(source), Wire.readVarInt(source));
    }
    return allocator;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, nextQueueIdsByGroup.size());
    nextQueueIdsByGroup.forEach(
        (groupId, nextQueueId) -> {
          Wire.writeVarInt(target, groupId);
          Wire.writeVarInt(target, nextQueueId);
        });
  }

  GroupBudgets getBudgets() {
    return budgets;
  }

  /**
   * Skips the ids that were used after {@code knownVersion}, and two generations for the queues
   * that were created and deleted unseen. A group without a budget has no generations.
   */
  void skipLostIds(long knownVersion, ClusterMetadata metadata) {
    metadata
        .streamTopics()
        .flatMap(topic -> topic.listAllRanges().stream())
        .filter(range -> range.openedVersion() > knownVersion)
        .sorted(
            Comparator.comparingLong(QueueRange::openedVersion)
                .thenComparingInt(QueueRange::firstQueueId))
        .forEach(range -> nextQueueIdsByGroup.put(range.groupId(), range.getEndQueueId()));
    for (GroupMetadata group : metadata.getGroups()) {
      int generation =
          QueueIds.getGeneration(nextQueueIdsByGroup.getOrDefault(group.groupId(), 0)) + 2;
      if (budgets.hasBudget(group.groupId())) {
        nextQueueIdsByGroup.put(
            group.groupId(), QueueIds.of(generation % QueueIds.GENERATION_COUNT, 0));
      }
    }
  }

  /** Returns the ranges whose ids the moves hold in the groups that do not own their queues. */
  private static Stream<QueueRange> streamReservedRanges(ClusterMetadata metadata) {
    return metadata.getShards().moves().stream()
        .flatMap(
            move ->
                move.mappings().stream()
                    .map(
                        mapping ->
                            move.isPending()
                                ? move.getTargetRange(mapping)
                                : mapping.sourceRange()));
  }

  /** Starts the allocations of the change that makes the version after {@code metadata}. */
  Allocation beginAllocation(ClusterMetadata metadata) {
    return new Allocation(metadata);
  }

  /** Uses no id before {@link #commitIds}, so that a refused change has no effect. */
  final class Allocation implements LayoutEditor.QueueIdSource {
    private final Map<Integer, Integer> nextQueueIds = new TreeMap<>(nextQueueIdsByGroup);
    private final Map<Integer, Integer> openCountsByGroup = new HashMap<>();

    /** All rows from these on are free. */
    private final Map<Integer, Integer> endRowsByGroup = new HashMap<>();

    private final List<QueueRange> allocatedRanges = new ArrayList<>();

    /** Empty until an allocation has to skip occupied rows, since filling it visits every range. */
    private final Map<Integer, GroupRows> rowsByGroup = new HashMap<>();

    private final ClusterMetadata metadata;
    private int rangeCount;

    private Allocation(ClusterMetadata metadata) {
      this.metadata = metadata;
      if (lastCommitted != null && lastCommitted.version() == metadata.getVersion()) {
        openCountsByGroup.putAll(lastCommitted.openCountsByGroup());
        endRowsByGroup.putAll(lastCommitted.endRowsByGroup());
        rangeCount = lastCommitted.rangeCount();
        return;
      }
      for (TopicMetadata topic : metadata.listTopics()) {
        topic.queueRanges().forEach(this::countOpenRange);
        topic.sealedRanges().forEach(this::countRange);
      }
      streamReservedRanges(metadata).forEach(this::countOpenRange);
    }

    QueueRange allocateRange(HashShare share, int queueCount) {
      QueueRange range =
          new QueueRange(
              share.groupId(),
              findFirstQueueId(share.groupId(), queueCount),
              queueCount,
              share.hashRange());
      nextQueueIds.put(share.groupId(), range.getEndQueueId());
      allocatedRanges.add(range);
      if (!rowsByGroup.isEmpty()) {
        getRows(range.groupId()).addRange(range);
      }
      countOpenRange(range);
      return range;
    }

    @Override
    public int allocateIds(int groupId, int queueCount) {
      return allocateRange(new HashShare(groupId, HashRange.ALL), queueCount).firstQueueId();
    }

    /** As the other overload, for a change to {@code next} that has divided existing ranges. */
    void commitIds(ClusterMetadata next) {
      rangeCount =
          (int)
              (next.streamTopics()
                      .mapToLong(topic -> topic.queueRanges().size() + topic.sealedRanges().size())
                      .sum()
                  + streamReservedRanges(next).count());
      // The gate has admitted a split or move by its layouts, and an abandonment must not fail.
      commitIds(/* countsLayouts= */ false);
      lastCommitted = null;
    }

    void countSeal(QueueRange range) {
      openCountsByGroup.merge(range.groupId(), -range.queueCount(), Integer::sum);
    }

    /** Marks the allocated ids as used, or throws LIMIT_EXCEEDED. */
    void commitIds() {
      commitIds(/* countsLayouts= */ true);
    }

    private void commitIds(boolean countsLayouts) {
      Limits.checkLimit(
          "count of open and sealed queue ranges in all topics",
          rangeCount,
          MAX_QUEUE_RANGES,
          "ranges");
      nextQueueIds.forEach(
          (groupId, nextQueueId) -> {
            Limits.checkLimit(
                "total queue count of group " + groupId,
                openCountsByGroup.getOrDefault(groupId, 0),
                MAX_QUEUES_PER_GROUP,
                "queues");
            Limits.checkLimit(
                "count of queues ever created in group " + groupId,
                budgets.hasBudget(groupId) ? 0 : nextQueueId,
                MAX_QUEUE_IDS_PER_GROUP,
                "queues");
          });
      // Every group holds the metadata of all topics.
      budgets.checkMetadataBytes(
          metadata.getGroups(),
          MemoryUse.computeMetadataBytes(metadata.getTopicCount() + 1L, rangeCount)
              + metadata.getSubscriptions().getMemoryBytes(),
          countsLayouts);
      rowsByGroup.clear();
      nextQueueIdsByGroup.putAll(nextQueueIds);
      lastCommitted =
          new Counts(metadata.getVersion() + 1, openCountsByGroup, endRowsByGroup, rangeCount);
    }

    private int findFirstQueueId(int groupId, int queueCount) {
      int nextQueueId = nextQueueIds.getOrDefault(groupId, 0);
      long budgetBytes = budgets.getBudgetBytes(groupId);
      if (!budgets.hasBudget(groupId)
          || (nextQueueId >= endRowsByGroup.getOrDefault(groupId, 0)
              && nextQueueId
                  <= Math.min(GroupRows.MIN_GENERATION_ROWS, GroupRows.computeRowLimit(budgetBytes))
                      - queueCount)) {
        return nextQueueId;
      }
      if (rowsByGroup.isEmpty()) {
        Stream.concat(
                metadata.streamTopics().flatMap(topic -> topic.listAllRanges().stream()),
                Stream.concat(streamReservedRanges(metadata), allocatedRanges.stream()))
            .forEach(range -> getRows(range.groupId()).addRange(range));
      }
      return getRows(groupId).findFirstQueueId(nextQueueId, queueCount, budgetBytes);
    }

    private GroupRows getRows(int groupId) {
      return rowsByGroup.computeIfAbsent(groupId, GroupRows::new);
    }

    private void countOpenRange(QueueRange range) {
      openCountsByGroup.merge(range.groupId(), range.queueCount(), Integer::sum);
      countRange(range);
    }

    private void countRange(QueueRange range) {
      endRowsByGroup.merge(
          range.groupId(), QueueIds.getRow(range.firstQueueId()) + range.queueCount(), Math::max);
      rangeCount++;
    }
  }
}
