package io.pomelo.client.consumer.source;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The keys that wait for a transaction in the sealed queues that a consumer polls. */
final class HeldKeys {
  private record TopicKey(int topicId, int key) {}

  private final Map<TopicKey, Integer> queueCountsByKey = new HashMap<>();

  boolean containsKey(int topicId, int key) {
    return queueCountsByKey.containsKey(new TopicKey(topicId, key));
  }

  /** Replaces the keys of one queue. */
  void replaceKeys(int topicId, List<Integer> previousKeys, List<Integer> keys) {
    keys.forEach(key -> queueCountsByKey.merge(new TopicKey(topicId, key), 1, Integer::sum));
    for (int key : previousKeys) {
      queueCountsByKey.computeIfPresent(
          new TopicKey(topicId, key), (topicKey, count) -> count == 1 ? null : count - 1);
    }
  }
}
