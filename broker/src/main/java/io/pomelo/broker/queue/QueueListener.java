package io.pomelo.broker.queue;

import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.queue.Prefetch;

/** Observes the queue table during apply. */
public interface QueueListener {
  /** Called once per message, after its index entry is appended. */
  void onMessagePublished(int queueId, long offset, long position, int size, int tagHash);

  /** Announces likely calls of {@link #onMessagePublished}. */
  default void prefetchQueues(Prefetch prefetch) {}

  /** Called after the queues of {@code topic} are removed from the table. */
  void onTopicDeleted(TopicMetadata topic);

  /**
   * Called after queues of {@code topic} are opened, sealed or removed, in this group or another.
   */
  default void onLayoutChanged(TopicMetadata topic) {}
}
