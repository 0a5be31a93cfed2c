package io.pomelo.client.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.util.List;

/**
 * A topic of a consumer, as of one layout version.
 *
 * @param tags empty for all messages
 * @param isRetryTopic whether the topic holds the retries of this consumer's group
 */
record SubscribedTopic(TopicMetadata metadata, List<String> tags, boolean isRetryTopic) {
  /** Compares the record's tag itself, because brokers compare only its hash. */
  boolean matchesTag(ByteBuf buffer, int recordIndex) {
    return tags.isEmpty() || tags.contains(MessageRecord.getTag(buffer, recordIndex));
  }

  boolean hasQueue(int groupId, int queueId) {
    return metadata.findQueue(groupId, queueId) != null;
  }
}
