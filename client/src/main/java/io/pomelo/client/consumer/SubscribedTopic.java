package io.pomelo.client.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.util.List;

/**
 * A topic of a consumer, as of the consumer's start.
 *
 * @param tags empty for all messages
 * @param isRetryTopic whether the topic holds the retries of this consumer's group
 */
record SubscribedTopic(TopicMetadata metadata, List<String> tags, boolean isRetryTopic) {
  /** Compares the record's tag itself, because brokers compare only its hash. */
  boolean matchesTag(ByteBuf buffer, int recordIndex) {
    return tags.isEmpty() || tags.contains(MessageRecord.getTag(buffer, recordIndex));
  }

  /** Returns the index in the topic of queue {@code queueId} of group {@code groupId}. */
  int getQueueIndex(int groupId, int queueId) {
    int firstIndex = 0;
    for (QueueRange range : metadata.queueRanges()) {
      if (range.groupId() == groupId
          && range.firstQueueId() <= queueId
          && queueId < range.getEndQueueId()) {
        return firstIndex + queueId - range.firstQueueId();
      }
      firstIndex += range.queueCount();
    }
    throw new IllegalStateException(
        "topic '" + metadata.name() + "' has no queue " + queueId + " in group " + groupId);
  }
}
