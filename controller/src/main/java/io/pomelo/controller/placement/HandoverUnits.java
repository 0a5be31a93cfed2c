package io.pomelo.controller.placement;

import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.SubscriptionTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Divides the hashes that a plan moves into shards of few queues. A handover blocks both groups'
 * replica threads for a time that is proportional to its queues, and its freeze exports each of
 * their subscriptions. See journal/move-cost.md.
 */
final class HandoverUnits {
  /** A unit has up to twice as many. Below this, the costs for each topic dominate a handover. */
  private static final int MIN_QUEUES = 2000;

  /** A cut may split a queue of each topic, which then adds at most a quarter to the queues. */
  private static final int MIN_QUEUES_PER_TOPIC = 4;

  /** A queue with more subscriptions counts as several, so that the freeze fits its timeout. */
  private static final int SUBSCRIPTIONS_PER_QUEUE = 8;

  private HandoverUnits() {}

  /** Returns the ascending routing hashes inside {@code hashes} at which a new shard starts. */
  static List<Long> listCuts(
      List<TopicMetadata> colocatedTopics, SubscriptionTable subscriptions, HashRange hashes) {
    NavigableMap<Long, Integer> queueCountsByStart = new TreeMap<>();
    long topicWeightSum = 0;
    for (TopicMetadata topic : colocatedTopics) {
      int weight =
          Math.max(
              1,
              Math.ceilDiv(
                  subscriptions.getTopic(topic.topicId()).byConsumerGroup().size(),
                  SUBSCRIPTIONS_PER_QUEUE));
      topicWeightSum += weight;
      for (QueueMetadata queue : topic.listOpenQueues(hashes)) {
        queueCountsByStart.merge(
            Math.max(hashes.start(), queue.hashRange().start()), weight, Integer::sum);
      }
    }
    int queueCount = queueCountsByStart.values().stream().mapToInt(Integer::intValue).sum();
    int unitCount =
        (int) (queueCount / Math.max(MIN_QUEUES, MIN_QUEUES_PER_TOPIC * topicWeightSum));
    // A cut may shift by half a unit, to the hash at which most topics have a queue boundary.
    Map<Integer, List<Boundary>> boundariesByCut = new TreeMap<>();
    long precedingCount = 0;
    for (Map.Entry<Long, Integer> entry : queueCountsByStart.entrySet()) {
      double position = (double) precedingCount * unitCount / queueCount;
      int cutIndex = (int) Math.round(position);
      if (cutIndex > 0 && cutIndex < unitCount) {
        boundariesByCut
            .computeIfAbsent(cutIndex, _ -> new ArrayList<>())
            .add(new Boundary(entry.getKey(), entry.getValue(), Math.abs(position - cutIndex)));
      }
      precedingCount += entry.getValue();
    }
    return boundariesByCut.values().stream().map(HandoverUnits::selectCut).toList();
  }

  /** {@code shift} is the distance from an equal division, in units. */
  private record Boundary(long routingHash, int topicCount, double shift) {}

  private static long selectCut(List<Boundary> boundaries) {
    return boundaries.stream()
        .max(Comparator.comparingDouble(boundary -> boundary.topicCount() * (1 - boundary.shift())))
        .orElseThrow()
        .routingHash();
  }
}
