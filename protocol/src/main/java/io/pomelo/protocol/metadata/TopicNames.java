package io.pomelo.protocol.metadata;

import io.pomelo.protocol.Limits;
import java.util.List;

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

  public static String getDeadLetterTopic(String consumerGroup) {
    return DEAD_LETTER_PREFIX + consumerGroup;
  }

  /**
   * Checks a topic name. A retry or dead-letter prefix does not count toward the length limit, so
   * that every valid consumer group can have both topics.
   */
  public static void checkName(String name) {
    for (String prefix : List.of(RETRY_PREFIX, DEAD_LETTER_PREFIX)) {
      if (name.startsWith(prefix)) {
        Limits.checkName("consumer group", name.substring(prefix.length()));
        return;
      }
    }
    Limits.checkName("topic", name);
  }
}
