package io.pomelo.simulation.check;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.storage.index.IndexEntries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The keyed messages that any broker group has shown at each offset of a topic. After splits and
 * moves, the queue with a message's routing hash must have it at the same offset.
 */
final class OffsetHistory {
  private record TopicOffset(int topicId, long offset) {}

  private record KeyedEntry(long routingHash, int lowKeyHash, int tagHash) {}

  private final Kernel kernel;
  private final Map<TopicOffset, List<KeyedEntry>> entriesByOffset = new HashMap<>();
  private boolean isEnabled;

  OffsetHistory(Kernel kernel) {
    this.kernel = kernel;
  }

  void enableChecks() {
    isEnabled = true;
  }

  boolean isEnabled() {
    return isEnabled;
  }

  void checkEntries(Machine machine, QueueTable queues, int queueId, IndexEntries entries) {
    TopicMetadata topic = queues.findTopic(queueId);
    // The merge of sealed queues changes offsets.
    if (!isEnabled || topic == null || !topic.sealedRanges().isEmpty()) {
      return;
    }
    QueueMetadata queue = topic.findQueue(machine.getConfig().groupId(), queueId);
    if (queue == null) {
      return;
    }
    for (int index = findFirstCheckedIndex(entries); index < entries.getCount(); index++) {
      // An expired entry is absent. GroupHistory checks the zeros that a repair writes.
      if (entries.getVisiblePosition(index) >= Math.max(1, queues.getExpiredPosition(queueId))) {
        checkEntry(machine, topic, queue, entries, index);
      }
    }
  }

  /** The source of a move expires messages itself, which leaves leading absent entries. */
  private static int findFirstCheckedIndex(IndexEntries entries) {
    return entries.findRemoteSource() == null
        ? 0
        : IntStream.range(0, entries.getCount())
            .filter(entries::isPresent)
            .findFirst()
            .orElse(entries.getCount());
  }

  private void checkEntry(
      Machine machine, TopicMetadata topic, QueueMetadata queue, IndexEntries entries, int index) {
    long offset = entries.getFirstOffset() + index;
    List<KeyedEntry> knownEntries =
        entriesByOffset.computeIfAbsent(
            new TopicOffset(topic.topicId(), offset), _ -> new ArrayList<>());
    boolean isPresent = entries.isPresent(index);
    // The source can expire messages between two pages of a copy.
    if (!isPresent && entries.isImported()) {
      return;
    }
    for (KeyedEntry expected : knownEntries) {
      if (queue.hashRange().contains(expected.routingHash())) {
        if (!isPresent
            || entries.getLowKeyHash(index) != expected.lowKeyHash()
            || entries.getTagHash(index) != expected.tagHash()) {
          kernel.failRun(
              "I2: %s has %s at offset %d of %s of %s, where %s was seen"
                  .formatted(
                      machine,
                      isPresent ? "another message" : "no message",
                      offset,
                      queue,
                      topic.name(),
                      expected));
        }
        return;
      }
    }
    if (isPresent
        && entries.getLowKeyHash(index) != 0
        && entries.hasRoutingHash(index)
        && queue.hashRange().contains(entries.getRoutingHash(index))) {
      knownEntries.add(
          new KeyedEntry(
              entries.getRoutingHash(index),
              entries.getLowKeyHash(index),
              entries.getTagHash(index)));
    }
  }
}
