package io.pomelo.client.consumer.origin;

import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the topic of a retry's original, whose name a later topic can have too. Dead letters
 * omit it, so that an operator can redeliver them to such a topic.
 */
public record OriginTopic(String name, int topicId) {
  public static final String PROPERTY = MessageOrigin.PREFIX + "topic_id";

  public static OriginTopic of(TopicMetadata topic) {
    return new OriginTopic(topic.name(), topic.topicId());
  }

  /** Returns null unless {@code properties} have an id for the topic {@code name}. */
  public static @Nullable OriginTopic fromProperties(String name, Map<String, String> properties) {
    String value = properties.get(PROPERTY);
    try {
      return value != null && value.startsWith(name + " ")
          ? new OriginTopic(name, Integer.parseInt(value.substring(name.length() + 1)))
          : null;
    } catch (NumberFormatException e) {
      return null;
    }
  }

  public String formatProperty() {
    return name + " " + topicId;
  }

  /** Topic ids increase, so outdated metadata cannot make this true. */
  public boolean isReplacedIn(ClusterMetadata metadata) {
    TopicMetadata current = metadata.findTopic(name);
    return current != null && current.topicId() > topicId;
  }
}
