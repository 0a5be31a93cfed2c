package io.pomelo.migration;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;

/**
 * Copies one topic's queues to the target's queues of the same index, and translates offsets. The
 * target routes a message with a sharding key by that key, so each copy names its origin.
 */
final class TopicMirror {
  private static final String ORIGIN_PROPERTY = "MIGRATED_FROM";
  private static final int MAX_MARKS = 256;

  /** The target's messages below {@code targetOffsets} are from below {@code sourceOffsets}. */
  private record Mark(List<Long> sourceOffsets, List<Long> targetOffsets) {}

  private final RemoteCluster source;
  private final RemoteCluster target;
  private final String topic;
  private final List<MessageQueue> sourceQueues;
  private final List<MessageQueue> targetQueues;
  private final List<Integer> indexes;

  /** The first mark and the newest ones, at which a search for a group's offsets can start. */
  private final List<Mark> marks = new ArrayList<>();

  private List<Long> readOffsets = List.of();
  private List<Long> endOffsets = List.of();

  TopicMirror(RemoteCluster source, RemoteCluster target, String topic) {
    this.source = source;
    this.target = target;
    this.topic = topic;
    sourceQueues = source.listQueues(topic);
    targetQueues = target.listQueues(topic);
    indexes = IntStream.range(0, sourceQueues.size()).boxed().toList();
    List<Long> targetOffsets = fetchTargetEnds();
    if (targetQueues.size() != sourceQueues.size() || Collections.max(targetOffsets) > 0) {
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
    endOffsets = sourceQueues.stream().map(source::fetchEndOffset).toList();
  }

  /** Returns the number of copied messages. */
  long copyMessages(PendingTimers timers) {
    LongAdder copiedCount = new LongAdder();
    ConcurrentRequests.runForEach(
        indexes,
        index -> {
          MessageQueue queue = sourceQueues.get(index);
          long firstNeededOffset = marks.getFirst().sourceOffsets().get(index);
          long offset =
              readOffsets.isEmpty()
                  ? Math.min(firstNeededOffset, source.searchOffset(queue, timers.getHorizonMs()))
                  : readOffsets.get(index);
          source
              .streamBatches(queue, offset, endOffsets.get(index))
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
    readOffsets = endOffsets;
    if (copiedCount.sum() > 0) {
      marks.add(new Mark(endOffsets, fetchTargetEnds()));
    }
    if (marks.size() > MAX_MARKS) {
      marks.remove(1);
    }
    return copiedCount.sum();
  }

  /** Starts each group at the first copy that it has not consumed, and returns the groups. */
  Set<String> transferOffsets() {
    Map<String, List<Long>> offsetsByGroup = fetchGroupOffsets();
    offsetsByGroup.forEach(
        (group, offsets) -> {
          Mark start =
              marks.reversed().stream()
                  .filter(
                      mark ->
                          indexes.stream()
                              .allMatch(
                                  index -> mark.sourceOffsets().get(index) <= offsets.get(index)))
                  .findFirst()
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
              index -> {
                long endOffset = marks.getLast().targetOffsets().get(index);
                MessageQueue queue = targetQueues.get(index);
                target.commitOffset(
                    group,
                    queue,
                    target
                        .streamBatches(queue, start.targetOffsets().get(index), endOffset)
                        .flatMap(List::stream)
                        .filter(copy -> !isConsumed(copy, offsets))
                        .mapToLong(MessageExt::getQueueOffset)
                        .findFirst()
                        .orElse(endOffset));
              });
        });
    return offsetsByGroup.keySet();
  }

  /** Subscribes the groups at the target, which then keeps the copies until they are consumed. */
  void createSubscriptions() {
    fetchGroupOffsets()
        .keySet()
        .forEach(
            group ->
                ConcurrentRequests.runForEach(
                    targetQueues, queue -> target.commitOffset(group, queue, 0)));
  }

  /** Omits groups without any offset, such as broadcast consumers. */
  private Map<String, List<Long>> fetchGroupOffsets() {
    Set<String> brokerNames = new HashSet<>();
    Map<String, List<Long>> offsetsByGroup = new TreeMap<>();
    sourceQueues.stream()
        .filter(queue -> brokerNames.add(queue.getBrokerName()))
        .flatMap(queue -> source.listConsumerGroups(queue).stream())
        .distinct()
        .forEach(
            group -> {
              List<OptionalLong> offsets =
                  sourceQueues.stream()
                      .map(queue -> source.findCommittedOffset(group, queue))
                      .toList();
              if (offsets.stream().anyMatch(OptionalLong::isPresent)) {
                offsetsByGroup.put(
                    group, offsets.stream().map(offset -> offset.orElse(0)).toList());
              }
            });
    return offsetsByGroup;
  }

  private List<Long> fetchTargetEnds() {
    return targetQueues.stream().map(target::fetchEndOffset).toList();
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
