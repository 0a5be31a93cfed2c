package io.pomelo.broker.consumer.state;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.TopicMetadata;

/** Resolves the topic id of a consumer's request. */
public final class TopicLookup {
  private TopicLookup() {}

  /**
   * Returns the topic, or throws METADATA_STALE if it may not be known yet, else TOPIC_NOT_FOUND.
   */
  public static TopicMetadata getTopic(
      QueueTable queueTable, int topicId, long requiredMetadataVersion) {
    checkVersion(queueTable, requiredMetadataVersion);
    TopicMetadata topic = queueTable.findTopicById(topicId);
    if (topic == null) {
      throw new PomeloException(ErrorCode.TOPIC_NOT_FOUND, "no topic has id " + topicId);
    }
    return topic;
  }

  /**
   * Throws METADATA_STALE while the group copies the subscriptions of a topic that has moved here.
   */
  public static void checkInherited(QueueTable queueTable, TopicMetadata topic) {
    if (queueTable.getSeals().isInheriting(topic.topicId())) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the group is still copying the subscriptions of topic '"
              + topic.name()
              + "' from the group that had its keys");
    }
  }

  /**
   * Returns whether a split or a move of open or sealed queues may have followed {@code version}.
   */
  public static boolean hasNewQueuesAfter(
      QueueTable queueTable, TopicMetadata topic, long version) {
    // A split or gathered sealed queue keeps its opened version, but changes the layout's.
    return topic.hasQueueOpenedAfter(version)
        || (version < topic.layoutVersion()
            && queueTable.getMetadata().getShards().isEnabled()
            && !topic.sealedRanges().isEmpty());
  }

  /** Throws METADATA_STALE unless the replica has applied {@code requiredMetadataVersion}. */
  public static void checkVersion(QueueTable queueTable, long requiredMetadataVersion) {
    long version = queueTable.getMetadata().getVersion();
    if (version < requiredMetadataVersion) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the request needs metadata version %d, and the replica has version %d"
              .formatted(requiredMetadataVersion, version));
    }
  }
}
