package io.pomelo.protocol.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * One topic of a consumer.
 *
 * @param tags the tags to deliver, or empty for all messages; stored sorted and distinct. Brokers
 *     compare tag hashes, so the client must compare the tags of the records that it receives.
 * @param conditionHash the hash of the SQL condition that the client applies, or 0 if it has none
 */
public record TopicSubscription(int topicId, List<String> tags, long conditionHash)
    implements Encodable {
  public static final int MAX_TAG_COUNT = 64;

  public TopicSubscription {
    tags = tags.stream().distinct().sorted().toList();
    Limits.checkLimit("tag filter size", tags.size(), MAX_TAG_COUNT, "tags");
    for (String tag : tags) {
      Limits.checkLimit("tag size", tag.getBytes(UTF_8).length, Limits.MAX_TAG_BYTES, "bytes");
    }
  }

  public TopicSubscription(int topicId, List<String> tags) {
    this(topicId, tags, 0);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    Wire.writeList(target, tags, Wire::writeString);
    Wire.writeVarLong(target, conditionHash);
  }

  public static TopicSubscription decode(ByteBuf source) {
    return new TopicSubscription(
        Wire.readVarInt(source),
        Wire.readList(source, MAX_TAG_COUNT, Wire::readString),
        Wire.readVarLong(source));
  }
}
