package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.LocalQueue;

/** One queue as one consumer group reads it. */
record GroupQueue(String group, int queueId) {
  GroupQueue(String group, LocalQueue queue) {
    this(group, queue.getQueueId());
  }
}
