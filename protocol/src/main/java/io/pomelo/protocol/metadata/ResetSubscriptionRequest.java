package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.Wire;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;

/**
 * RESET_SUBSCRIPTION: gives each queue within one of {@code targets} that target's offset. Offsets
 * survive splits and moves, so the request does too.
 *
 * @param layoutVersion that of the topic when the offsets were chosen
 * @param targets in ascending hash order
 */
public record ResetSubscriptionRequest(
    UUID operationId,
    String consumerGroup,
    String topicName,
    int topicId,
    long layoutVersion,
    List<Target> targets)
    implements OperationRequest {

  /** The new watermark of the queue that had {@code hashRange}. */
  public record Target(HashRange hashRange, long offset) implements Encodable {
    public static Target decode(ByteBuf source) {
      return new Target(HashRange.decode(source), Wire.readVarLong(source));
    }

    @Override
    public void encode(ByteBuf target) {
      hashRange.encode(target);
      Wire.writeVarLong(target, offset);
    }
  }

  public ResetSubscriptionRequest {
    Limits.checkName("consumer group", consumerGroup);
    targets =
        targets.stream()
            .sorted(Comparator.comparingLong(target -> target.hashRange().start()))
            .toList();
  }

  public static ResetSubscriptionRequest decode(ByteBuf source) {
    return new ResetSubscriptionRequest(
        Wire.readUuid(source),
        Wire.readString(source),
        Wire.readString(source),
        Wire.readVarInt(source),
        Wire.readVarLong(source),
        Wire.readList(source, Target::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    Wire.writeString(target, consumerGroup);
    Wire.writeString(target, topicName);
    Wire.writeVarInt(target, topicId);
    Wire.writeVarLong(target, layoutVersion);
    Wire.writeList(target, targets);
  }

  /** Returns the current layout, or throws if the offsets may name other messages in it. */
  public TopicMetadata getTopic(ClusterMetadata metadata) {
    TopicMetadata topic = metadata.getTopic(topicName);
    if (topic.topicId() != topicId
        || topic.layoutVersion() < layoutVersion
        || RestoreGeneration.getGeneration(topic.layoutVersion())
            != RestoreGeneration.getGeneration(layoutVersion)) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the queues of topic '%s' have changed since the reset was planned; plan it again"
              .formatted(topicName));
    }
    return topic;
  }

  @Override
  public Kind getKind() {
    return Kind.RESET;
  }

  @Override
  public String describeSubject() {
    return OperationRequest.describeConsumerGroup(consumerGroup);
  }

  @Override
  public int countItems() {
    return targets.size();
  }
}
