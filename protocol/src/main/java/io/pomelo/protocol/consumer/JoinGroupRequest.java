package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * JOIN_GROUP: creates a membership and any missing subscriptions. The response is an {@link
 * AssignmentUpdate} since version 0, and starts a lease.
 *
 * <p>While the membership of {@code memberId} exists, another join returns the same membership id,
 * and adds the topics that the member does not have yet.
 *
 * <p>Errors, after which nothing has changed: METADATA_STALE (retry), TOPIC_NOT_FOUND,
 * LIMIT_EXCEEDED, and SUBSCRIPTION_CONFLICT if a current member reads one of the topics with other
 * tags. A crashed member is current until its lease ends.
 *
 * @param memberId random, and equal in all broker groups, which rank members by it to balance a
 *     topic without coordination
 * @param requiredMetadataVersion a metadata version that contains all of {@code topics}
 */
public record JoinGroupRequest(
    String consumerGroup,
    long memberId,
    long requiredMetadataVersion,
    StartPosition startPosition,
    List<TopicSubscription> topics)
    implements Encodable {

  /**
   * The upper half of the id of a member that a node runs for its clients. It has a shorter lease.
   */
  public static final long NODE_MEMBER_PREFIX = 0x4e4f4445L << Integer.SIZE;

  public JoinGroupRequest {
    Limits.checkName("consumer group", consumerGroup);
    Limits.checkLimit("subscription size", topics.size(), Limits.MAX_SUBSCRIBED_TOPICS, "topics");
    if (topics.isEmpty()
        || topics.stream().map(TopicSubscription::topicId).distinct().count() < topics.size()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "a member of consumer group '"
              + consumerGroup
              + "' must list at least one topic, and each topic once");
    }
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    target
        .writeLong(memberId)
        .writeLong(requiredMetadataVersion)
        .writeBoolean(startPosition == StartPosition.LATEST);
    Wire.writeList(target, topics);
  }

  public static JoinGroupRequest decode(ByteBuf source) {
    return new JoinGroupRequest(
        Wire.readString(source),
        source.readLong(),
        source.readLong(),
        readStartPosition(source),
        Wire.readList(source, Limits.MAX_SUBSCRIBED_TOPICS, TopicSubscription::decode));
  }

  private static StartPosition readStartPosition(ByteBuf source) {
    int code = source.readUnsignedByte();
    return switch (code) {
      case 0 -> StartPosition.EARLIEST;
      case 1 -> StartPosition.LATEST;
      default -> throw Wire.newMalformedException("unknown start position " + code);
    };
  }
}
