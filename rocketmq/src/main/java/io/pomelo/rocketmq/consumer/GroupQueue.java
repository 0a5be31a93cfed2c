package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.LocalQueue;

/** One queue, by its {@link LocalQueue#getStableId}, as one consumer group reads it. */
record GroupQueue(String group, long stableId) {
  GroupQueue(String group, LocalQueue queue) {
    this(group, queue.getStableId());
  }
}
