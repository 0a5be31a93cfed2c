package io.pomelo.broker.history;

import io.pomelo.broker.queue.ResumedHistories;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.history.RetainedHistory;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The open queues that other groups have handed over to a group between two metadata versions,
 * including those that may have left it again.
 */
final class LostMoves {
  private record QueueKey(int topicId, int queueIndex) {}

  private final int groupId;
  private final Map<Integer, TopicMetadata> topicsById = new HashMap<>();
  private final Set<QueueKey> queueKeys = new HashSet<>();
  private final Set<Integer> sourceGroupIds = new TreeSet<>();

  LostMoves(int groupId, ClusterMetadata previous, ClusterMetadata next) {
    this.groupId = groupId;
    for (TopicMetadata topic : next.listTopicsChangedSince(previous)) {
      TopicMetadata old = previous.findTopic(topic.name());
      for (QueueRange range : topic.queueRanges()) {
        Shard shard = next.getShards().findShard(range.shardId());
        Shard oldShard = previous.getShards().findShard(range.shardId());
        if (shard != null
            && mayHaveReceived(oldShard, shard)
            && addQueues(
                old != null && old.topicId() == topic.topicId() ? old : null, topic, range)) {
          sourceGroupIds.addAll(listRecentOwners(oldShard, shard));
        }
      }
    }
    sourceGroupIds.removeIf(id -> id == groupId || next.getTopology().findGroup(id) == null);
  }

  /** Returns the groups that may have handed those queues over. */
  Set<Integer> listSourceGroupIds() {
    return sourceGroupIds;
  }

  /**
   * Gives each queue the longest history that has its hashes. That is an ancestor's if the queue
   * was split after its move.
   */
  ResumedHistories matchHistories(List<RetainedHistory> histories) {
    List<ResumedHistories.Queue> resumedQueues = new ArrayList<>();
    List<ResumedHistories.Relay> relays = new ArrayList<>();
    Set<QueueKey> unmatchedKeys = new HashSet<>(queueKeys);
    Map<Integer, Set<Integer>> sealedIndexesByTopicId = new HashMap<>();
    List<RetainedHistory> longestFirst = new ArrayList<>(histories);
    longestFirst.sort(Comparator.comparingLong(RetainedHistory::endOffset).reversed());
    for (RetainedHistory history : longestFirst) {
      HistorySource source = history.source();
      TopicMetadata topic = topicsById.get(source.id().topicId());
      if (topic == null
          || sealedIndexesByTopicId
              .computeIfAbsent(topic.topicId(), _ -> listSealedIndexes(topic))
              .contains(source.id().queueIndex())) {
        continue;
      }
      Set<Integer> relayOwnerIds = new HashSet<>();
      for (QueueMetadata queue : topic.listOpenQueues(source.hashRange())) {
        HashRange range = queue.hashRange();
        if (!range.equals(source.hashRange().findOverlap(range))
            || !unmatchedKeys.remove(new QueueKey(topic.topicId(), queue.index()))) {
          continue;
        }
        if (queue.groupId() == groupId) {
          HistorySource part =
              new HistorySource(source.groupId(), source.metadataVersion(), source.id(), range);
          resumedQueues.add(
              new ResumedHistories.Queue(
                  queue.queueId(),
                  new RetainedHistory(part, history.startOffset(), history.endOffset())));
        } else if (relayOwnerIds.add(queue.groupId())) {
          relays.add(new ResumedHistories.Relay(queue.groupId(), queue.index(), history));
        }
      }
    }
    return new ResumedHistories(resumedQueues, relays);
  }

  private boolean mayHaveReceived(@Nullable Shard previous, Shard next) {
    return next.groupId() == groupId
        ? !next.formerGroupIds().isEmpty()
        : next.formerGroupIds().contains(groupId)
            && (previous == null || next.epoch() > previous.epoch() + 1);
  }

  /** Adds the queues whose hashes this group did not have, and returns whether there are any. */
  private boolean addQueues(@Nullable TopicMetadata old, TopicMetadata topic, QueueRange range) {
    boolean hasAdded = false;
    for (QueueMetadata queue : range.listQueues()) {
      QueueRange oldRange =
          old == null ? null : old.routeKey(queue.hashRange().start() << Integer.SIZE);
      if (oldRange == null || oldRange.groupId() != groupId) {
        hasAdded = true;
        topicsById.put(topic.topicId(), topic);
        queueKeys.add(new QueueKey(topic.topicId(), queue.index()));
        if (oldRange != null) {
          sourceGroupIds.add(oldRange.groupId());
        }
      }
    }
    return hasAdded;
  }

  private static Set<Integer> listSealedIndexes(TopicMetadata topic) {
    return topic.sealedRanges().stream()
        .flatMap(range -> range.listQueues().stream())
        .map(QueueMetadata::index)
        .collect(Collectors.toSet());
  }

  /** Omits, where that is certain, the former owners that had the shard only before a version. */
  private static List<Integer> listRecentOwners(@Nullable Shard previous, Shard next) {
    return previous == null || next.epoch() > previous.epoch() + 1
        ? next.formerGroupIds()
        : next.formerGroupIds().stream()
            .filter(id -> id == previous.groupId() || !previous.formerGroupIds().contains(id))
            .toList();
  }
}
