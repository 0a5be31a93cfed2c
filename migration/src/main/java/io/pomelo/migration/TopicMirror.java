package io.pomelo.migration;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.jspecify.annotations.Nullable;

/**
 * Copies one topic's queues to the target's queues of the same index, and translates offsets. The
 * target routes a message with a sharding key by that key, so each copy names its origin.
 */
final class TopicMirror {
  /** A new queue of the target begins at a multiple of this offset. */
  private static final long OFFSET_BASE_STEP = 10_000_000;

  private static final String ORIGIN_PROPERTY = "MIGRATED_FROM";
  private static final int MAX_MARKS = 256;

  /** The offsets of one queue that are read between two marks. */
  private static final int MAX_SLICE_SIZE = 10_000;

  private static final Duration RELEASE_INTERVAL = Duration.ofMillis(500);

  /** The target's messages below {@code targetOffsets} are from below {@code sourceOffsets}. */
  private record Mark(long number, List<Long> sourceOffsets, List<Long> targetOffsets) {}

  private final RemoteCluster source;
  private final RemoteCluster target;
  private final String topic;
  private final List<MessageQueue> sourceQueues;
  private final List<MessageQueue> targetQueues;
  private final List<Integer> indexes;

  /** The marks at which a search for a group's offsets can start, from the oldest. */
  private final List<Mark> marks = new ArrayList<>();

  /**
   * The newest mark that each group has passed in the source. Its offsets in the target are there.
   */
  private final Map<String, Mark> marksByGroup = new ConcurrentSkipListMap<>();

  /** The source offsets at the switch. Afterward, the target's offsets belong to the consumers. */
  private @Nullable Map<String, List<Long>> transferredOffsets;

  private long releaseTimeNanos;

  private List<Long> readOffsets = List.of();
  private List<Long> endOffsets = List.of();

  TopicMirror(RemoteCluster source, RemoteCluster target, String topic) {
    this.source = source;
    this.target = target;
    this.topic = topic;
    sourceQueues = source.listQueuesWithRetries(topic);
    targetQueues = target.listQueuesWithRetries(topic);
    indexes = IntStream.range(0, sourceQueues.size()).boxed().toList();
    List<Long> targetOffsets = fetchTargetEnds();
    if (targetQueues.size() != sourceQueues.size()
        || indexes.stream()
            .anyMatch(index -> hasHadMessages(targetQueues.get(index), targetOffsets.get(index)))) {
      throw new MigrationException(
          "the target's topic '"
              + topic
              + "' must be new, and have "
              + sourceQueues.size()
              + " queues");
    }
    Collection<List<Long>> groupOffsets = fetchGroupOffsets().values();
    marks.add(
        new Mark(
            0,
            indexes.stream()
                .map(
                    index ->
                        groupOffsets.stream()
                            .mapToLong(offsets -> offsets.get(index))
                            .min()
                            .orElse(0))
                .toList(),
            targetOffsets));
  }

  private boolean hasHadMessages(MessageQueue targetQueue, long endOffset) {
    return endOffset > 0
        && (endOffset % OFFSET_BASE_STEP != 0
            || endOffset > target.fetchStartOffsetWithBase(targetQueue));
  }

  String getFirstTargetBroker() {
    return targetQueues.getFirst().getBrokerName();
  }

  Set<String> getGroups() {
    return marksByGroup.keySet();
  }

  /** Returns whether a message of the source lies below the transferred offset of {@code group}. */
  boolean isSkipped(String group, MessageQueue queue, long offset) {
    List<Long> offsets = transferredOffsets == null ? null : transferredOffsets.get(group);
    int index = sourceQueues.indexOf(queue);
    return offsets != null && index >= 0 && offset < offsets.get(index);
  }

  /**
   * Throws if the source has a queue that is not copied. Copying it would not suffice, because a
   * selector would then pick another queue in the target than the one with a key's backlog. After
   * the switch, only a queue with messages matters.
   */
  void checkSourceQueues() {
    Set<MessageQueue> addedQueues = new TreeSet<>(source.listRoutedQueues(topic));
    addedQueues.removeAll(Set.copyOf(sourceQueues));
    if (transferredOffsets != null) {
      addedQueues.removeIf(queue -> source.fetchEndOffset(queue) == 0);
    }
    if (!addedQueues.isEmpty()) {
      throw new MigrationException(
          "the queues of topic '"
              + topic
              + "' have changed in RocketMQ, and nothing was copied from "
              + addedQueues);
    }
  }

  List<MessageQueue> getSourceQueues() {
    return sourceQueues;
  }

  /** Returns the counterpart of a source queue, or the first queue if the source has lost it. */
  MessageQueue findTargetQueue(String brokerName, int queueId) {
    return targetQueues.get(
        Math.max(0, sourceQueues.indexOf(new MessageQueue(topic, brokerName, queueId))));
  }

  /** Sets how far the next {@link #copyMessages} reads. */
  void fetchSourceEnds() {
    endOffsets = ConcurrentRequests.mapEach(sourceQueues, source::fetchEndOffset);
  }

  /** Returns the number of copied messages. */
  long copyMessages(PendingTimers timers) {
    if (readOffsets.isEmpty()) {
      readOffsets =
          indexes.stream()
              .map(
                  index ->
                      Math.min(
                          marks.getFirst().sourceOffsets().get(index),
                          source.searchOffset(sourceQueues.get(index), timers.getHorizonMs())))
              .toList();
    }
    long copiedCount = 0;
    do {
      if (transferredOffsets == null
          && System.nanoTime() - releaseTimeNanos > RELEASE_INTERVAL.toNanos()) {
        releaseConsumedCopies();
      }
      List<Long> sliceEnds =
          indexes.stream()
              .map(
                  index -> Math.min(endOffsets.get(index), readOffsets.get(index) + MAX_SLICE_SIZE))
              .toList();
      long sliceCount = copySlice(sliceEnds, timers);
      readOffsets = sliceEnds;
      copiedCount += sliceCount;
      if (transferredOffsets == null && sliceCount > 0) {
        addMark();
      }
    } while (!readOffsets.equals(endOffsets));
    return copiedCount;
  }

  private long copySlice(List<Long> sliceEnds, PendingTimers timers) {
    LongAdder copiedCount = new LongAdder();
    ConcurrentRequests.runForEach(
        indexes,
        index -> {
          long firstNeededOffset = marks.getFirst().sourceOffsets().get(index);
          source
              .streamBatches(sourceQueues.get(index), readOffsets.get(index), sliceEnds.get(index))
              .forEach(
                  batch -> {
                    List<Message> copies =
                        batch.stream()
                            .filter(
                                message ->
                                    timers.recordArrival(message)
                                        && message.getQueueOffset() >= firstNeededOffset)
                            .map(message -> createCopy(index, message))
                            .toList();
                    target.sendMessages(copies, targetQueues.get(index));
                    copiedCount.add(copies.size());
                  });
        });
    return copiedCount.sum();
  }

  /** The distance between marks grows with their age, so that a group with any lag passes some. */
  private void addMark() {
    long number = marks.getLast().number() + 1;
    marks.add(new Mark(number, readOffsets, fetchTargetEnds()));
    if (marks.size() > MAX_MARKS) {
      IntStream.range(1, marks.size() - 1)
          .boxed()
          .filter(index -> !marksByGroup.containsValue(marks.get(index)))
          .min(
              Comparator.comparingDouble(
                  index ->
                      (double) (marks.get(index + 1).number() - marks.get(index - 1).number())
                          / (number - marks.get(index).number())))
          .ifPresent(index -> marks.remove(index.intValue()));
    }
  }

  /**
   * Moves each group in the target to the newest mark that it has passed in the source. The target
   * then keeps the later copies, and only those count toward its backlog quota. Returns the groups'
   * source offsets.
   */
  Map<String, List<Long>> releaseConsumedCopies() {
    Map<String, List<Long>> offsetsByGroup = fetchGroupOffsets();
    ConcurrentRequests.runForEach(
        offsetsByGroup.keySet(),
        group -> {
          // A group that is starting has no offsets for some queues yet.
          Mark mark =
              findPassedMark(Objects.requireNonNull(offsetsByGroup.get(group)))
                  .orElse(marks.getFirst());
          if (!mark.equals(marksByGroup.put(group, mark))) {
            ConcurrentRequests.runForEach(
                indexes,
                index ->
                    target.commitOffset(
                        group, targetQueues.get(index), mark.targetOffsets().get(index)));
          }
        });
    releaseTimeNanos = System.nanoTime();
    return offsetsByGroup;
  }

  private Optional<Mark> findPassedMark(List<Long> offsets) {
    return marks.reversed().stream()
        .filter(
            mark ->
                indexes.stream()
                    .allMatch(index -> mark.sourceOffsets().get(index) <= offsets.get(index)))
        .findFirst();
  }

  /** Starts each group at the first copy that it has not consumed. */
  void transferOffsets() {
    source.checkQueues(topic, sourceQueues);
    target.checkQueues(topic, targetQueues);
    transferredOffsets = releaseConsumedCopies();
    transferredOffsets.forEach(
        (group, offsets) -> {
          Mark start =
              findPassedMark(offsets)
                  .orElseThrow(
                      () ->
                          new MigrationException(
                              "consumer group '"
                                  + group
                                  + "' has moved back in topic '"
                                  + topic
                                  + "' since the copy began"));
          ConcurrentRequests.runForEach(
              indexes,
              index -> transferOffset(group, offsets, index, start.targetOffsets().get(index)));
        });
  }

  private void transferOffset(String group, List<Long> groupOffsets, int index, long startOffset) {
    MessageQueue queue = targetQueues.get(index);
    long endOffset = marks.getLast().targetOffsets().get(index);
    long offset =
        target
            .streamMessages(queue, startOffset, endOffset)
            .filter(copy -> !isConsumed(copy, groupOffsets))
            .mapToLong(MessageExt::getQueueOffset)
            .findFirst()
            .orElse(endOffset);
    if (target.fetchStartOffsetWithBase(queue) > startOffset) {
      throw new MigrationException(
          "the target has deleted copies in topic '"
              + topic
              + "' that consumer group '"
              + group
              + "' may need, because the group has moved back or the backlog policy is 'drop'");
    }
    target.commitOffset(group, queue, offset);
  }

  /** Omits groups without any offset, such as broadcast consumers. */
  private Map<String, List<Long>> fetchGroupOffsets() {
    Set<String> brokerNames = new HashSet<>();
    Map<String, List<Long>> offsetsByGroup = new ConcurrentSkipListMap<>();
    List<String> groups =
        sourceQueues.stream()
            .filter(queue -> brokerNames.add(queue.getBrokerName()))
            .flatMap(queue -> source.listConsumerGroups(queue).stream())
            .distinct()
            .toList();
    ConcurrentRequests.runForEach(
        groups,
        group -> {
          List<OptionalLong> offsets =
              ConcurrentRequests.mapEach(
                  sourceQueues, queue -> source.findCommittedOffset(group, queue));
          if (offsets.stream().anyMatch(OptionalLong::isPresent)) {
            offsetsByGroup.put(group, offsets.stream().map(offset -> offset.orElse(0)).toList());
          }
        });
    return offsetsByGroup;
  }

  private List<Long> fetchTargetEnds() {
    return ConcurrentRequests.mapEach(targetQueues, target::fetchEndOffset);
  }

  private Message createCopy(int queueIndex, MessageExt message) {
    Message copy = MessageCopies.copyMessage(message, topic);
    copy.putUserProperty(ORIGIN_PROPERTY, queueIndex + ":" + message.getQueueOffset());
    return copy;
  }

  private boolean isConsumed(MessageExt copy, List<Long> groupOffsets) {
    String origin = copy.getProperty(ORIGIN_PROPERTY);
    if (origin == null) {
      throw new MigrationException(
          "an application has sent to the target's topic '" + topic + "' too early");
    }
    String[] parts = origin.split(":", 2);
    return Long.parseLong(parts[1]) < groupOffsets.get(Integer.parseInt(parts[0]));
  }
}
