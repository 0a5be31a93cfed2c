package io.pomelo.client.inspection;

import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.inspection.VersionedQuery;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One version of the metadata, with lookups from the brokers' ids to the names that users see. */
final class MetadataLookup {
  /** A queue and its topic. */
  record TopicQueue(TopicMetadata topic, QueueMetadata queue) {}

  private record QueueKey(int groupId, int queueId) {}

  private final ClusterMetadata metadata;
  private final Map<Integer, TopicMetadata> topicsById = new HashMap<>();
  private final Map<QueueKey, TopicQueue> queuesByKey = new HashMap<>();

  MetadataLookup(ClusterMetadata metadata) {
    this.metadata = metadata;
    metadata.listTopics().forEach(topic -> topicsById.put(topic.topicId(), topic));
  }

  /** Returns the broker groups that hold a queue of {@code topic}. */
  static List<Integer> listGroupIds(TopicMetadata topic) {
    return topic.listQueues().stream().map(QueueMetadata::groupId).distinct().toList();
  }

  /**
   * Returns the element of a topic's sorted {@code queues} with the given index, or throws
   * INVALID_ARGUMENT. The removal of sealed queues leaves gaps in the indexes.
   */
  static QueueMetadata getQueueByIndex(List<QueueMetadata> queues, int index) {
    int low = 0;
    int high = queues.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (queues.get(middle).index() < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (queues.get(low).index() != index) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "queue %d does not exist: the topic has %d queues with indexes from %d to %d"
              .formatted(
                  index,
                  queues.size(),
                  queues.get(0).index(),
                  queues.get(queues.size() - 1).index()));
    }
    return queues.get(low);
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns {@code query} as a {@link VersionedQuery} of this version. */
  Encodable appendVersion(Encodable query) {
    return VersionedQuery.appendVersion(query, metadata.getVersion());
  }

  List<Integer> listAllGroupIds() {
    return metadata.getGroups().stream().map(GroupMetadata::groupId).toList();
  }

  /** Returns null for a topic that was created or deleted since a broker answered. */
  @Nullable TopicMetadata findTopic(int topicId) {
    return topicsById.get(topicId);
  }

  /** Like {@link #findTopic}. The first call indexes all queues. */
  synchronized Optional<TopicQueue> findQueue(int groupId, int queueId) {
    if (queuesByKey.isEmpty()) {
      for (TopicMetadata topic : topicsById.values()) {
        topic
            .listQueues()
            .forEach(
                queue ->
                    queuesByKey.put(
                        new QueueKey(queue.groupId(), queue.queueId()),
                        new TopicQueue(topic, queue)));
      }
    }
    return Optional.ofNullable(queuesByKey.get(new QueueKey(groupId, queueId)));
  }

  MessageId toMessageId(int groupId, long position) {
    return new MessageId(metadata.getClusterId(), groupId, position);
  }
}
