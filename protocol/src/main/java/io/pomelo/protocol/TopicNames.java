package io.pomelo.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Topic name validation, and the names of a consumer group's retry and dead-letter topics. */
public final class TopicNames {
  private static final String RETRY_PREFIX = "%RETRY%";
  private static final String DEAD_LETTER_PREFIX = "%DLQ%";

  private TopicNames() {}

  public static String getRetryTopic(String consumerGroup) {
    return RETRY_PREFIX + consumerGroup;
  }

  public static boolean isRetryTopic(String name) {
    return name.startsWith(RETRY_PREFIX);
  }

  public static String getGroupOfRetryTopic(String retryTopic) {
    return retryTopic.substring(RETRY_PREFIX.length());
  }

  public static boolean isDeadLetterTopic(String name) {
    return name.startsWith(DEAD_LETTER_PREFIX);
  }

  public static String getDeadLetterTopic(String consumerGroup) {
    return DEAD_LETTER_PREFIX + consumerGroup;
  }

  /**
   * Checks a topic name. A retry or dead-letter prefix does not count toward the length limit, so
   * that every valid consumer group can have both topics.
   */
  public static void checkName(String name) {
    String consumerGroup = findConsumerGroup(name);
    if (consumerGroup == null) {
      Limits.checkName("topic", name);
    } else {
      Limits.checkName("consumer group", consumerGroup);
    }
  }

  /** Returns the group of a retry or dead-letter topic, or null for any other topic. */
  public static @Nullable String findConsumerGroup(String topic) {
    for (String prefix : List.of(RETRY_PREFIX, DEAD_LETTER_PREFIX)) {
      if (topic.startsWith(prefix)) {
        return topic.substring(prefix.length());
      }
    }
    return null;
  }
}
