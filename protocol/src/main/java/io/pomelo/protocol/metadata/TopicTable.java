package io.pomelo.protocol.metadata;

import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The topics of one version of the metadata, by name. Immutable and thread-safe. */
interface TopicTable {
  @Nullable TopicMetadata findTopic(String name);

  /** Like {@link #findTopic}, but the topic does not count as used. */
  default @Nullable TopicMetadata peekTopic(String name) {
    return findTopic(name);
  }

  int getTopicCount();

  /** Returns all topics, in no particular order. */
  Collection<TopicMetadata> getAllTopics();

  /** Returns at least the topics that {@link #findTopic} has returned. */
  Collection<TopicMetadata> getUsedTopics();

  /** Returns a table of the same kind with {@code changes}, by name; a null value is a deletion. */
  TopicTable applyChanges(Map<String, @Nullable TopicMetadata> changes);

  /** Returns a table of the same kind without topics. */
  TopicTable createEmpty();
}
