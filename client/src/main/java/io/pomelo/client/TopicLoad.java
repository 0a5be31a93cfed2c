package io.pomelo.client;

import java.util.List;

/**
 * A topic's traffic in up to the last 30 s, estimated from a sample of each broker group's
 * messages.
 *
 * @param queues by queue number; it lacks the queues of groups that did not answer
 * @param hottestKeys at most 10, the busiest first
 */
public record TopicLoad(List<QueueRate> queues, List<KeyRate> hottestKeys) {
  public record QueueRate(int queue, int groupId, double messagesPerSecond, long bytesPerSecond) {}

  public record KeyRate(String key, int queue, double messagesPerSecond, long bytesPerSecond) {}
}
