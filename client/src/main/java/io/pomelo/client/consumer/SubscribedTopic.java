package io.pomelo.client.consumer;

import io.pomelo.protocol.metadata.TopicMetadata;

/**
 * A topic of a consumer, as of one layout version.
 *
 * @param isRetryTopic whether the topic holds the retries of this consumer's group
 */
record SubscribedTopic(TopicMetadata metadata, MessageSelector selector, boolean isRetryTopic) {

  boolean hasQueue(int groupId, int queueId) {
    return metadata.findQueue(groupId, queueId) != null;
  }
}
