package io.pomelo.protocol.metadata;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The table of a node, which uses all topics. Successive versions share the unchanged ones. */
final class DecodedTopicTable implements TopicTable {
  static final DecodedTopicTable EMPTY = new DecodedTopicTable(Map.of());

  private final Map<String, TopicMetadata> topicsByName;

  private DecodedTopicTable(Map<String, TopicMetadata> topicsByName) {
    this.topicsByName = topicsByName;
  }

  @Override
  public @Nullable TopicMetadata findTopic(String name) {
    return topicsByName.get(name);
  }

  @Override
  public int getTopicCount() {
    return topicsByName.size();
  }

  @Override
  public Collection<TopicMetadata> getAllTopics() {
    return topicsByName.values();
  }

  @Override
  public Collection<TopicMetadata> getUsedTopics() {
    return getAllTopics();
  }

  @Override
  public TopicTable applyChanges(Map<String, @Nullable TopicMetadata> changes) {
    Map<String, TopicMetadata> newTopics = new HashMap<>(topicsByName);
    changes.forEach(
        (name, topic) -> {
          if (topic == null) {
            newTopics.remove(name);
          } else {
            newTopics.put(name, topic);
          }
        });
    return new DecodedTopicTable(newTopics);
  }

  @Override
  public TopicTable createEmpty() {
    return EMPTY;
  }
}
