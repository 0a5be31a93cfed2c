package io.pomelo.client.consumer.source;

import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.consumer.dispatch.HandlerDispatcher;
import io.pomelo.client.consumer.options.SubscribedTopic;
import io.pomelo.client.consumer.queue.KeyLeaseHolder;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.protocol.metadata.QueueIdSet;
import io.pomelo.protocol.metadata.QueueRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The topics that a consumer reads from one broker group, less those deleted since its start. */
public final class TopicSet {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopicSet.class);

  private final Map<Integer, SubscribedTopic> topicsById = new TreeMap<>();

  private final ClusterClient cluster;
  private final OwnedQueues queues;
  private final HandlerDispatcher dispatcher;
  private boolean hasApplicationTopics;

  public TopicSet(ClusterClient cluster, OwnedQueues queues, HandlerDispatcher dispatcher) {

    this.cluster = cluster;
    this.queues = queues;
    this.dispatcher = dispatcher;
  }

  public @Nullable SubscribedTopic findTopic(int topicId) {
    return topicsById.get(topicId);
  }

  public List<SubscribedTopic> listTopics() {
    return List.copyOf(topicsById.values());
  }

  /** Lists the owned queues of a topic. Each is in the topic's last adopted layout. */
  public List<OwnedQueue> listQueues(int topicId) {
    SubscribedTopic topic = topicsById.get(topicId);
    return topic == null ? List.of() : listQueues(topic);
  }

  public boolean hasApplicationTopics() {
    return hasApplicationTopics;
  }

  /**
   * Adopts a layout and drops the queues that it lacks. Returns whether the group has new queues,
   * and may have had none of the topic before them.
   */
  public boolean updateTopic(SubscribedTopic topic) {
    int topicId = topic.metadata().topicId();
    int groupId = queues.getGroupId();
    List<QueueRange> ranges = topic.metadata().listRanges(groupId);
    SubscribedTopic previous =
        ranges.isEmpty() && !topic.targetGroupIds().contains(groupId)
            ? topicsById.remove(topicId)
            : topicsById.put(topicId, topic);
    onTopicsChanged();
    List<QueueRange> previousRanges =
        previous == null ? List.of() : previous.metadata().listRanges(groupId);
    if (ranges.equals(previousRanges)) {
      return false;
    }
    List<QueueRange> changedRanges = new ArrayList<>(previousRanges);
    boolean hasKeptRange = changedRanges.removeAll(Set.copyOf(ranges));
    QueueIdSet keptIds = new QueueIdSet(ranges.stream());
    List<OwnedQueue> departedQueues = queues.listQueues(topicId, changedRanges);
    departedQueues.removeIf(queue -> keptIds.containsQueue(queue.getQueueId()));
    departedQueues.forEach(queue -> queue.setKeyLeaseHolder(KeyLeaseHolder.PENDING));
    dispatcher.dropQueues(departedQueues);
    return !hasKeptRange
        && ranges.stream()
            .anyMatch(
                range ->
                    previous == null
                        || range.openedVersion() > previous.metadata().layoutVersion()
                        || !previous.hasQueue(groupId, range.firstQueueId()));
  }

  /** Forgets a deleted topic and drops its queues. */
  public void removeTopic(int topicId) {
    SubscribedTopic topic = topicsById.remove(topicId);
    if (topic != null) {
      onTopicsChanged();
      LOGGER.warn(
          "Topic {} was deleted, and is no longer read from broker group {}",
          topic.metadata().name(),
          queues.getGroupId());
      dispatcher.dropQueues(listQueues(topic));
    }
  }

  /** Removes the topics that the latest metadata lacks, and then runs {@code completion}. */
  public void removeDeletedTopics(Runnable completion) {
    cluster
        .getMetadataCache()
        .loadLatest(
            cluster.getRequestTimeout(),
            Callback.of(
                metadata -> {
                  for (SubscribedTopic topic : listTopics()) {
                    if (topic.findCurrent(metadata) == null) {
                      removeTopic(topic.metadata().topicId());
                    }
                  }
                  completion.run();
                },
                failure -> completion.run()));
  }

  private List<OwnedQueue> listQueues(SubscribedTopic topic) {
    return queues.listQueues(
        topic.metadata().topicId(), topic.metadata().listRanges(queues.getGroupId()));
  }

  private void onTopicsChanged() {
    hasApplicationTopics = topicsById.values().stream().anyMatch(topic -> !topic.isRetryTopic());
  }
}
