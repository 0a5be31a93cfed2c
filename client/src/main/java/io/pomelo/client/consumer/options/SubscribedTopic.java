package io.pomelo.client.consumer.options;

import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A topic of a consumer, as of one layout version.
 *
 * @param isRetryTopic whether the topic holds the retries of this consumer's group
 */
public record SubscribedTopic(
    TopicMetadata metadata, MessageSelector selector, boolean isRetryTopic) {

  /** Returns this topic in {@code cluster}, or null if it was deleted or created again. */
  public @Nullable TopicMetadata findCurrent(ClusterMetadata cluster) {
    TopicMetadata current = cluster.findTopic(metadata.name());
    return current != null && current.topicId() == metadata.topicId() ? current : null;
  }

  public boolean hasQueue(int groupId, int queueId) {
    return metadata.findQueue(groupId, queueId) != null;
  }
}
