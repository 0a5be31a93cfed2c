package io.pomelo.client.consumer.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.filter.SqlFilter;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.record.AddressedCopy;
import io.pomelo.protocol.record.MessageRecord;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which messages of a topic a consumer handles: those that have one of the tags or satisfy one of
 * the conditions, or all if both lists are empty.
 */
public record MessageSelector(List<String> tags, List<SqlFilter> conditions) {
  public static final MessageSelector ALL = new MessageSelector(List.of(), List.of());

  public MessageSelector {
    // The wire message sorts the tags and checks their limits; its topic id is not known yet.
    tags = new TopicSubscription(0, tags).tags();
  }

  public MessageSelector unionWith(MessageSelector other) {
    return selectsAll() || other.selectsAll()
        ? ALL
        : new MessageSelector(
            Stream.concat(tags.stream(), other.tags.stream()).toList(),
            Stream.concat(conditions.stream(), other.conditions.stream()).toList());
  }

  /** Brokers compare only the tag's hash, and evaluate no condition. */
  public boolean matchesRecord(ByteBuf buffer, int index) {
    if (selectsAll() || AddressedCopy.findAddressee(buffer, index) != null) {
      return true;
    }
    String tag = MessageRecord.getTag(buffer, index);
    if (tags.contains(tag)) {
      return true;
    }
    if (conditions.isEmpty()) {
      return false;
    }
    Map<String, String> properties = MessageRecord.getProperties(buffer, index);
    return conditions.stream().anyMatch(condition -> condition.matches(tag, properties));
  }

  /** A condition may select any tag, so the tags beside one are only part of its hash. */
  public TopicSubscription toSubscription(int topicId) {
    if (conditions.isEmpty()) {
      return new TopicSubscription(topicId, tags);
    }
    String description =
        Stream.concat(
                conditions.stream().map(SqlFilter::getExpression).distinct().sorted(),
                tags.stream())
            .collect(Collectors.joining("\0"));
    return new TopicSubscription(topicId, List.of(), KeyHash.hashKey(description.getBytes(UTF_8)));
  }

  public boolean selectsAll() {
    return tags.isEmpty() && conditions.isEmpty();
  }
}
