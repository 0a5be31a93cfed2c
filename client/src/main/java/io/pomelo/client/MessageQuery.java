package io.pomelo.client;

import java.time.Instant;

/**
 * The conditions of a search. Start from {@link #ALL}. A message's <em>time</em> is its send time,
 * or its due time if that is later.
 *
 * @param topic empty for all topics
 * @param key an order key or an entry of RocketMQ's property {@code KEYS}; empty for all keys
 * @param fromMs the earliest time, in epoch milliseconds
 * @param toMs the exclusive end of the time range
 * @param maxBodyBytes longer bodies are truncated in the results
 */
public record MessageQuery(String topic, String key, long fromMs, long toMs, int maxBodyBytes) {
  /** Matches every message, and returns up to 1 KiB of each body. */
  public static final MessageQuery ALL = new MessageQuery("", "", 0, Long.MAX_VALUE, 1024);

  public MessageQuery {
    if (fromMs < 0 || toMs < fromMs) {
      throw new IllegalArgumentException(
          "the time range from %s to %s ends before it starts, or starts before 1970"
              .formatted(Instant.ofEpochMilli(fromMs), Instant.ofEpochMilli(toMs)));
    }
    if (maxBodyBytes < 0) {
      throw new IllegalArgumentException(
          "maxBodyBytes is " + maxBodyBytes + ", but must not be negative");
    }
  }

  public MessageQuery withTopic(String newTopic) {
    return new MessageQuery(newTopic, key, fromMs, toMs, maxBodyBytes);
  }

  public MessageQuery withKey(String newKey) {
    return new MessageQuery(topic, newKey, fromMs, toMs, maxBodyBytes);
  }

  public MessageQuery withTimeRange(long newFromMs, long newToMs) {
    return new MessageQuery(topic, key, newFromMs, newToMs, maxBodyBytes);
  }

  public MessageQuery withMaxBodyBytes(int newMaxBodyBytes) {
    return new MessageQuery(topic, key, fromMs, toMs, newMaxBodyBytes);
  }
}
