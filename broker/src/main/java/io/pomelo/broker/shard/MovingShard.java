package io.pomelo.broker.shard;

import java.util.List;

/** The queues of a pending move, as this group's metadata has them. A queue keeps its offsets. */
public record MovingShard(long moveId, int sourceGroupId, int targetGroupId, List<Queue> queues) {
  /** One queue, with its id in each of the two groups. */
  public record Queue(int topicId, int sourceQueueId, int targetQueueId) {}
}
