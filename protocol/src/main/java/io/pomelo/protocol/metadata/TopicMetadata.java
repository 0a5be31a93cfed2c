package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A topic and the placement of its queues.
 *
 * @param topicId never reused, even when a deleted topic's name is
 * @param version the metadata version of the last change that no {@link LayoutChange} describes
 * @param layoutVersion the metadata version of the last change to the ranges
 * @param queueRanges the open ranges, in ascending hash order; they contain every routing hash once
 * @param sealedRanges the replaced ranges that still hold, or may yet publish, messages; by index
 * @param retiredNumbers set once sealed ranges with the highest numbers have been removed
 */
public record TopicMetadata(
    int topicId,
    String name,
    TopicConfig config,
    long version,
    long layoutVersion,
    List<QueueRange> queueRanges,
    List<QueueRange> sealedRanges,
    UsedNumbers retiredNumbers)
    implements Encodable {
  public TopicMetadata {
    queueRanges = IndexedRanges.copyOf(queueRanges);
    sealedRanges = IndexedRanges.copyOf(sealedRanges);
    long coveredEnd = 0;
    for (QueueRange range : queueRanges) {
      coveredEnd = range.hashRange().start() == coveredEnd ? range.hashRange().end() : -1;
    }
    if (coveredEnd != KeyHash.ROUTING_HASH_COUNT) {
      throw Wire.newMalformedException("hash ranges of topic '" + name + "' have a gap or overlap");
    }
  }

  /** Creates a topic without retired numbers. */
  public TopicMetadata(
      int topicId,
      String name,
      TopicConfig config,
      long version,
      long layoutVersion,
      List<QueueRange> queueRanges,
      List<QueueRange> sealedRanges) {
    this(
        topicId, name, config, version, layoutVersion, queueRanges, sealedRanges, UsedNumbers.NONE);
  }

  /** Creates a topic whose queues are all opened at {@code layoutVersion}, with indexes from 0. */
  public TopicMetadata(
      int topicId,
      String name,
      TopicConfig config,
      long version,
      long layoutVersion,
      List<QueueRange> queueRanges) {
    this(
        topicId,
        name,
        config,
        version,
        layoutVersion,
        openRanges(List.of(), queueRanges, layoutVersion),
        List.of());
  }

  public static TopicMetadata decode(ByteBuf source) {
    return new TopicMetadata(
        Wire.readVarInt(source),
        Wire.readString(source),
        TopicConfig.decode(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readList(source, QueueRange::decode),
        Wire.readList(source, QueueRange::decode));
  }

  /** Reads no more than the name of an encoded topic. */
  static String decodeName(ByteBuf source) {
    Wire.readVarInt(source);
    return Wire.readString(source);
  }

  /** Writes the prefix of {@link #encode} that {@link #decodeName} reads. */
  void encodeName(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    Wire.writeString(target, name);
  }

  @Override
  public void encode(ByteBuf target) {
    encodeName(target);
    config.encode(target);
    Wire.writeVarLong(target, version);
    Wire.writeVarLong(target, layoutVersion);
    Wire.writeList(target, queueRanges);
    Wire.writeList(target, sealedRanges);
  }

  /** Restores the setting that {@link #encode} omits. */
  public TopicMetadata withMinRetentionMs(long ageMs) {
    return ageMs == config.minRetentionMs()
        ? this
        : new TopicMetadata(
            topicId,
            name,
            config.withMinRetentionMs(ageMs),
            version,
            layoutVersion,
            queueRanges,
            sealedRanges,
            retiredNumbers);
  }

  /**
   * Returns the range that owns a 64-bit key hash, without allocating. {@link
   * QueueRange#getQueueId} then gives the queue.
   */
  public QueueRange routeKey(long keyHash) {
    return queueRanges.get(findRangeIndex(KeyHash.getRoutingHash(keyHash)));
  }

  /** Returns the open ranges that {@code next}, a later version of this topic, lacks. */
  public List<QueueRange> listRangesReplacedIn(TopicMetadata next) {
    List<QueueRange> replaced = new ArrayList<>();
    int nextIndex = 0;
    for (QueueRange range : queueRanges) {
      while (next.queueRanges.get(nextIndex).hashRange().end() <= range.hashRange().start()) {
        nextIndex++;
      }
      if (!range.equals(next.queueRanges.get(nextIndex))) {
        replaced.add(range);
      }
    }
    return replaced;
  }

  private int findRangeIndex(long routingHash) {
    int low = 0;
    int high = queueRanges.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (queueRanges.get(middle).hashRange().end() <= routingHash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns whether a split or a move has followed metadata version {@code knownVersion}. */
  public boolean hasQueueOpenedAfter(long knownVersion) {
    return queueRanges.stream().anyMatch(range -> range.openedVersion() > knownVersion);
  }

  /**
   * Returns the metadata version from which group {@code groupId} has this topic and all its own
   * queues of it. A request that demands no more is served even if the group has missed the changes
   * of other groups' queues.
   */
  public long computeRequiredVersion(int groupId) {
    if (!sealedRanges.isEmpty()) {
      // A split or gathered sealed queue keeps its opened version.
      return layoutVersion;
    }
    long firstVersion = layoutVersion;
    long groupVersion = 0;
    for (QueueRange range : queueRanges) {
      firstVersion = Math.min(firstVersion, range.openedVersion());
      if (range.groupId() == groupId) {
        groupVersion = Math.max(groupVersion, range.openedVersion());
      }
    }
    // A leader recognizes the topic ids from before a restore by the version's generation.
    return Math.max(
        Math.max(firstVersion, groupVersion),
        RestoreGeneration.getFirstValue(RestoreGeneration.getGeneration(layoutVersion)));
  }

  /** Returns the number of open queues. */
  public int getQueueCount() {
    return queueRanges.stream().mapToInt(QueueRange::queueCount).sum();
  }

  /** Returns the sealed ranges, followed by the open ones. */
  public List<QueueRange> listAllRanges() {
    return sealedRanges.isEmpty()
        ? queueRanges
        : Stream.concat(sealedRanges.stream(), queueRanges.stream()).toList();
  }

  /** Returns the open and sealed ranges in group {@code groupId}, by index. */
  public List<QueueRange> listRanges(int groupId) {
    List<QueueRange> ranges = new ArrayList<>();
    for (QueueRange range : listAllRanges()) {
      if (range.groupId() == groupId) {
        ranges.add(range);
      }
    }
    ranges.sort(Comparator.comparingInt(QueueRange::firstIndex));
    return Collections.unmodifiableList(ranges);
  }

  /** Returns the ids of the groups that have an open or a sealed queue, in ascending order. */
  public List<Integer> listGroupIds() {
    Set<Integer> groupIds = new TreeSet<>();
    int lastGroupId = -1;
    for (QueueRange range : listAllRanges()) {
      if (range.groupId() != lastGroupId) {
        lastGroupId = range.groupId();
        groupIds.add(lastGroupId);
      }
    }
    return List.copyOf(groupIds);
  }

  /** Returns a new list of all open and sealed queues, by index. */
  public List<QueueMetadata> listQueues() {
    return expandRanges(listAllRanges(), HashRange.ALL);
  }

  /** Returns a new list of the open and sealed queues in group {@code groupId}, by index. */
  public List<QueueMetadata> listQueues(int groupId) {
    return expandRanges(listRanges(groupId), HashRange.ALL);
  }

  /** Returns a new list of the open queues that own any of {@code hashes}, by index. */
  public List<QueueMetadata> listOpenQueues(HashRange hashes) {
    return expandRanges(
        queueRanges.subList(findRangeIndex(hashes.start()), findRangeIndex(hashes.end() - 1) + 1),
        hashes);
  }

  /** Returns the open or sealed queue with these ids, or null if it is not one of this topic. */
  public @Nullable QueueMetadata findQueue(int groupId, int queueId) {
    QueueMetadata queue = IndexedRanges.findQueue(queueRanges, groupId, queueId);
    return queue != null ? queue : IndexedRanges.findQueue(sealedRanges, groupId, queueId);
  }

  /** Returns the sealed queues that can hold earlier messages of the keys of {@code queue}. */
  public List<QueueMetadata> listPredecessors(QueueMetadata queue) {
    return expandRanges(
        sealedRanges.stream()
            .filter(range -> range.sealedVersion() <= queue.openedVersion())
            .toList(),
        queue.hashRange());
  }

  /** Returns whether {@link #listPredecessors} has any element. */
  public boolean hasPredecessors(QueueMetadata queue) {
    return !sealedRanges.isEmpty()
        && sealedRanges.stream()
            .anyMatch(
                range ->
                    range.sealedVersion() <= queue.openedVersion()
                        && range.hashRange().findOverlap(queue.hashRange()) != null);
  }

  /** Returns whether a sealed queue of any group is {@code queue}, or was split from it. */
  public boolean hasSealedPartOf(QueueMetadata queue) {
    return sealedRanges.stream()
        .anyMatch(
            range ->
                range.openedVersion() == queue.openedVersion()
                    && range.hashRange().findOverlap(queue.hashRange()) != null);
  }

  /** Returns the number above the index of every queue that the topic has had. */
  public int getEndIndex() {
    return getUsedNumbers().endIndex();
  }

  UsedNumbers getUsedNumbers() {
    return retiredNumbers.addRanges(listAllRanges());
  }

  /** Returns the topic in which no later queue gets a number of {@code previous}. */
  TopicMetadata retireNumbersOf(TopicMetadata previous) {
    UsedNumbers used = previous.getUsedNumbers();
    return used.equals(getUsedNumbers()) ? this : withRetiredNumbers(used);
  }

  private TopicMetadata withRetiredNumbers(UsedNumbers numbers) {
    return numbers.equals(retiredNumbers)
        ? this
        : new TopicMetadata(
            topicId, name, config, version, layoutVersion, queueRanges, sealedRanges, numbers);
  }

  TopicMetadata withRanges(long newVersion, long newLayoutVersion, List<QueueRange> ranges) {
    return new TopicMetadata(
        topicId, name, config, newVersion, newLayoutVersion, ranges, sealedRanges, retiredNumbers);
  }

  /** Returns the topic with the target's ranges for those that {@code mappings} name. */
  TopicMetadata applyMappings(ShardMove move, List<QueueMapping> mappings) {
    List<QueueRange> open = new ArrayList<>(queueRanges);
    List<QueueRange> sealed = new ArrayList<>(sealedRanges);
    for (QueueMapping mapping : mappings) {
      QueueRange source = mapping.sourceRange();
      List<QueueRange> ranges = source.isSealed() ? sealed : open;
      int index =
          source.isSealed() ? sealed.indexOf(source) : findRangeIndex(source.hashRange().start());
      if (index >= 0 && ranges.get(index).equals(source)) {
        ranges.set(index, move.getTargetRange(mapping));
      }
    }
    return new TopicMetadata(
        topicId,
        name,
        config,
        version,
        Math.max(layoutVersion, move.moveId()),
        open,
        sealed,
        retiredNumbers);
  }

  /** Returns the topic with {@code ranges}, which are its open and sealed ones in any order. */
  TopicMetadata withAllRanges(long newVersion, long newLayoutVersion, List<QueueRange> ranges) {
    List<QueueRange> open = new ArrayList<>();
    List<QueueRange> sealed = new ArrayList<>();
    ranges.forEach(range -> (range.isSealed() ? sealed : open).add(range));
    open.sort(Comparator.comparingLong(range -> range.hashRange().start()));
    sealed.sort(Comparator.comparingInt(QueueRange::firstIndex));
    return new TopicMetadata(
        topicId, name, config, newVersion, newLayoutVersion, open, sealed, retiredNumbers);
  }

  /**
   * Returns whether {@link #decode} alone does not restore the fields of {@link #encodeShardIds}.
   */
  boolean needsShardIds() {
    return !retiredNumbers.equals(UsedNumbers.NONE)
        || listAllRanges().stream().anyMatch(QueueRange::hasPlacement);
  }

  /**
   * Writes the index, shard and home group of each range for which {@link #decode} omits them, and
   * the retired numbers.
   */
  void encodeShardIds(ByteBuf target) {
    List<QueueRange> ranges = listAllRanges();
    Wire.writeList(
        target,
        IntStream.range(0, ranges.size())
            .filter(index -> ranges.get(index).hasPlacement())
            .boxed()
            .toList(),
        (buffer, index) -> {
          Wire.writeVarInt(buffer, index);
          ranges.get(index).encodePlacement(buffer);
        });
    retiredNumbers.encode(target);
  }

  /** Returns the topic with the fields that {@link #encodeShardIds} wrote. */
  TopicMetadata decodeShardIds(ByteBuf source) {
    int count = Wire.readCount(source);
    if (count == 0) {
      return withRetiredNumbers(UsedNumbers.decode(source));
    }
    List<QueueRange> ranges = new ArrayList<>(listAllRanges());
    for (; count > 0; count--) {
      int index = Wire.readVarInt(source);
      if (index < 0 || index >= ranges.size()) {
        throw Wire.newMalformedException(
            "topic '%s' has %d ranges, but a shard id for range %d"
                .formatted(name, ranges.size(), index));
      }
      ranges.set(index, ranges.get(index).decodePlacement(source));
    }
    return withAllRanges(version, layoutVersion, ranges)
        .withRetiredNumbers(UsedNumbers.decode(source));
  }

  /** Returns the change that seals {@code predecessors} and opens {@code successors}. */
  public LayoutChange createLayoutChange(
      long newVersion, List<QueueRange> predecessors, List<QueueRange> successors) {
    List<QueueRange> ranges = openRanges(listAllRanges(), successors, newVersion);
    predecessors.forEach(range -> ranges.add(range.sealAt(newVersion)));
    return new LayoutChange(name, newVersion, ranges);
  }

  LayoutChange getLayoutChangeSince(long baseVersion) {
    return new LayoutChange(
        name,
        layoutVersion,
        listAllRanges().stream()
            .filter(range -> Math.max(range.openedVersion(), range.sealedVersion()) > baseVersion)
            .toList());
  }

  TopicMetadata applyLayoutChange(LayoutChange change) {
    Set<Integer> changedIndexes =
        change.ranges().stream().map(QueueRange::firstIndex).collect(Collectors.toSet());
    return withAllRanges(
        version,
        change.layoutVersion(),
        Stream.concat(
                listAllRanges().stream()
                    .filter(range -> !changedIndexes.contains(range.firstIndex())),
                change.ranges().stream())
            .toList());
  }

  /** The highest index belongs to an open range, so removing sealed ones frees none for reuse. */
  private static List<QueueRange> openRanges(
      List<QueueRange> existing, List<QueueRange> added, long openedVersion) {
    UsedNumbers used = UsedNumbers.NONE.addRanges(existing);
    int nextIndex = used.endIndex();
    Map<Integer, Integer> nextOrdinalsByHome = new HashMap<>(used.endOrdinalsByHomeGroupId());
    List<QueueRange> opened = new ArrayList<>();
    for (QueueRange range : added) {
      opened.add(
          range.openAt(
              openedVersion, nextIndex, nextOrdinalsByHome.getOrDefault(range.homeGroupId(), 0)));
      nextIndex += range.queueCount();
      nextOrdinalsByHome.merge(range.homeGroupId(), range.queueCount(), Integer::sum);
    }
    return opened;
  }

  private static List<QueueMetadata> expandRanges(List<QueueRange> ranges, HashRange hashes) {
    List<QueueMetadata> queues = new ArrayList<>();
    ranges.forEach(range -> range.collectQueues(hashes, queues));
    queues.sort(Comparator.comparingInt(QueueMetadata::index));
    return queues;
  }
}
