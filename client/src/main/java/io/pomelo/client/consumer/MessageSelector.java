package io.pomelo.client.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.filter.SqlFilter;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.record.MessageRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which messages of a topic a consumer handles.
 *
 * @param tags empty for all tags
 */
record MessageSelector(List<String> tags, @Nullable SqlFilter condition) {
  static final MessageSelector ALL = new MessageSelector(List.of(), null);

  /** Brokers compare only the tag's hash, and evaluate no condition. */
  boolean matchesRecord(ByteBuf buffer, int index) {
    return (tags.isEmpty() || tags.contains(MessageRecord.getTag(buffer, index)))
        && (condition == null
            || condition.matches(
                MessageRecord.getTag(buffer, index), MessageRecord.getProperties(buffer, index)));
  }

  TopicSubscription toSubscription(int topicId) {
    return new TopicSubscription(
        topicId,
        tags,
        condition == null
            ? KeyHash.NO_KEY
            : KeyHash.hashKey(condition.getExpression().getBytes(UTF_8)));
  }
}
