package io.pomelo.broker.queue;

import io.pomelo.protocol.metadata.TopicMetadata;

/** Observes the queue table during apply. */
public interface QueueListener {
  /** Called once per message, after its index entry is appended. */
  void onMessagePublished(int queueId);

  /** Called after the queues of {@code topic} are removed from the table. */
  void onTopicDeleted(TopicMetadata topic);
}
