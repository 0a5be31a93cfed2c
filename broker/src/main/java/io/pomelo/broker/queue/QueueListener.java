package io.pomelo.broker.queue;

import io.pomelo.protocol.metadata.TopicMetadata;

/** Observes the queue table during apply. */
public interface QueueListener {
  /** Called once per message, after its index entry is appended. */
  void onMessagePublished(
      int queueId, long offset, long position, int size, int checksum, int tagHash);

  /** Like {@link QueueTable#prefetchQueues}, for {@link #onMessagePublished}. */
  default long prefetchQueues(int[] queueIds, int count) {
    return 0;
  }

  /** Returns whether {@link #onMessagePublished} is likely to read the queue's next record. */
  default boolean readsPublishedRecord(int queueId) {
    return false;
  }

  /** Called after the queues of {@code topic} are removed from the table. */
  void onTopicDeleted(TopicMetadata topic);

  /**
   * Called after queues of {@code topic} are opened, sealed or removed, in this group or another.
   */
  default void onLayoutChanged(TopicMetadata topic) {}
}
