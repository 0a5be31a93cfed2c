package io.pomelo.broker.consumer.group;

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
    long version = queueTable.getMetadata().getVersion();
    if (version < requiredMetadataVersion) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the request needs metadata version %d, and the replica has version %d"
              .formatted(requiredMetadataVersion, version));
    }
    TopicMetadata topic = queueTable.findTopicById(topicId);
    if (topic == null) {
      throw new PomeloException(ErrorCode.TOPIC_NOT_FOUND, "no topic has id " + topicId);
    }
    return topic;
  }
}
