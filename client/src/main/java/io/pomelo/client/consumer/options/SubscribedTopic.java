package io.pomelo.client.consumer.options;

import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A topic of a consumer, as of one layout version.
 *
 * @param isRetryTopic whether the topic holds the retries of this consumer's group
 * @param targetGroupIds the groups to which queues are about to move, and which a member joins
 *     ahead
 */
public record SubscribedTopic(
    TopicMetadata metadata,
    MessageSelector selector,
    boolean isRetryTopic,
    Set<Integer> targetGroupIds) {
  public SubscribedTopic(TopicMetadata metadata, MessageSelector selector, boolean isRetryTopic) {
    this(metadata, selector, isRetryTopic, Set.of());
  }

  /** Lists the groups that have queues of the topic, or will have. */
  public List<Integer> listGroupIds() {
    Set<Integer> groupIds = new TreeSet<>(metadata.listGroupIds());
    groupIds.addAll(targetGroupIds);
    return List.copyOf(groupIds);
  }

  /** A restore returns to an earlier layout version, and a handover may keep the version. */
  public boolean hasSameLayout(SubscribedTopic other) {
    return metadata.layoutVersion() == other.metadata.layoutVersion()
        && metadata.queueRanges().equals(other.metadata.queueRanges())
        && targetGroupIds.equals(other.targetGroupIds);
  }

  /** Returns this topic in {@code cluster}, or null if it was deleted or created again. */
  public @Nullable TopicMetadata findCurrent(ClusterMetadata cluster) {
    TopicMetadata current = cluster.findTopic(metadata.name());
    return current != null && current.topicId() == metadata.topicId() ? current : null;
  }

  public boolean hasQueue(int groupId, int queueId) {
    return metadata.findQueue(groupId, queueId) != null;
  }
}
