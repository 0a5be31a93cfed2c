package io.pomelo.broker.consumer.state;

import io.pomelo.protocol.metadata.TopicMetadata;

/** The reasons for which an earlier release's queues keep the messages of others from expiring. */
public interface ExpiryDelays {
  /** Returns for how long no message of the topic has had to wait for another queue. */
  long getReleaseAgeMs(int topicId);

  /** Like {@link #getReleaseAgeMs(int)}, for one queue. */
  long getReleaseAgeMs(TopicMetadata topic, int queueId);

  /** Returns whether another queue may still have earlier messages of the queue's keys. */
  boolean hasRetainedPredecessor(TopicMetadata topic, int queueId);
}
