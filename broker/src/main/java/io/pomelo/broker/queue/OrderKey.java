package io.pomelo.broker.queue;

/**
 * Identifies the scope of ordering, a topic and a key, by one number. A split does not change it.
 */
public final class OrderKey {
  private OrderKey() {}

  /**
   * Combines a queue id and a 64-bit key hash into a non-negative number. Two keys that collide
   * wait for each other, which costs time but breaks no order.
   */
  private static long of(int queueId, long keyHash) {
    return (keyHash + queueId * 0x9e3779b97f4a7c15L) & Long.MAX_VALUE;
  }

  /** Returns the order key of a record of the command that is being applied. */
  public static long ofRecord(QueueTable queues, int queueId, long keyHash) {
    return of(queues.getResolver().getRootQueueId(queueId), keyHash);
  }

  /** Returns the order key of an accepted record, which is constant while the record is held. */
  public static long ofStoredRecord(QueueTable queues, int queueId, long position, long keyHash) {
    return of(queues.getResolver().getRootQueueId(queueId, position, keyHash), keyHash);
  }
}
