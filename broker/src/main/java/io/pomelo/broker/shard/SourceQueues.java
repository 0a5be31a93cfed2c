package io.pomelo.broker.shard;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.schedule.StoredTimer;
import org.agrona.collections.Int2IntHashMap;

/** Tells, on the source of a move, which stored records belong to the moving shard. */
public final class SourceQueues {
  private final QueueTable queues;
  private final Int2IntHashMap targetIdsBySourceId = new Int2IntHashMap(QueueTable.NO_QUEUE);

  public SourceQueues(QueueTable queues, MovingShard shard) {
    this.queues = queues;
    shard
        .queues()
        .forEach(queue -> targetIdsBySourceId.put(queue.sourceQueueId(), queue.targetQueueId()));
  }

  /**
   * Returns the target's id of the queue that owns a record, or {@link QueueTable#NO_QUEUE} if the
   * record stays. {@code queueId} is the one that the record was sent to, and may have been split.
   */
  public int findTargetQueueId(int queueId, long position, long keyHash) {
    int ownerId = queues.getResolver().resolveQueue(queueId, position, keyHash);
    return ownerId == QueueTable.NO_QUEUE ? ownerId : targetIdsBySourceId.get(ownerId);
  }

  public boolean containsRecord(int queueId, long position, long keyHash) {
    return findTargetQueueId(queueId, position, keyHash) != QueueTable.NO_QUEUE;
  }

  /** Also returns true if only the timer's record can tell. */
  public boolean mayContainTimer(StoredTimer timer) {
    return (!EntryBatch.hasRoutingHash(timer.checksum(), timer.keyHash())
            && queues.getResolver().isSplit(timer.queueId(), timer.position())
            && queues.findTopic(timer.queueId(), timer.position()) != null)
        || containsRecord(timer.queueId(), timer.position(), timer.keyHash());
  }
}
