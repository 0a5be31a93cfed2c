package io.pomelo.broker.timer;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.schedule.TargetFilter;

/**
 * Selects the timers whose key has a queue in this group, which may be hidden. One without a
 * routing hash counts while any part of its split queue is here.
 */
record PresentQueues(QueueTable queues) implements TargetFilter {
  @Override
  public boolean test(int queueId, long position, int checksum, long keyHash) {
    return EntryBatch.hasRoutingHash(checksum, keyHash)
        ? queues.getResolver().resolveQueue(queueId, position, keyHash) != QueueTable.NO_QUEUE
        : queues.findTopic(queueId, position) != null;
  }

  @Override
  public boolean hasHiddenQueues() {
    return queues.getMoves().getHiddenCount() > 0;
  }

  @Override
  public boolean isHidden(int queueId) {
    return hasHiddenQueues() && queues.getMoves().isHidden(queueId);
  }
}
