package io.pomelo.protocol.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.RecordContent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * MOVE_DEAD_LETTERS: delivers messages elsewhere, and then acknowledges each where it was. The
 * result of an addition is the group id and the record id of its dead letter, joined by a hyphen.
 *
 * @param isAddition whether the only source is a message of the consumer group. Otherwise, the
 *     sources are its dead letters
 * @param metadataVersion the version that the sender had when it read the messages
 */
public record MoveDeadLettersRequest(
    UUID operationId,
    String consumerGroup,
    boolean isAddition,
    long metadataVersion,
    List<Transfer> transfers)
    implements OperationRequest {

  /**
   * A visible message, in terms that survive splits and moves.
   *
   * @param placementHash its key's hash or, without a key, one whose routing hash is its queue's
   *     first
   */
  public record Location(String topicName, int topicId, long placementHash, long offset)
      implements Encodable {
    public static Location decode(ByteBuf source) {
      return new Location(
          Wire.readString(source),
          Wire.readVarInt(source),
          source.readLong(),
          Wire.readVarLong(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeString(target, topicName);
      Wire.writeVarInt(target, topicId);
      Wire.writeVarLong(target.writeLong(placementHash), offset);
    }

    /** Returns null if the topic has been deleted. */
    public @Nullable TopicMetadata findTopic(ClusterMetadata metadata) {
      TopicMetadata topic = metadata.findTopic(topicName);
      return topic != null && topic.topicId() == topicId ? topic : null;
    }
  }

  /**
   * A new message, without its body.
   *
   * @param placementHash selects the queue if {@code key} is empty
   */
  public record Copy(
      String topicName, long placementHash, String key, String tag, Map<String, String> properties)
      implements Encodable {
    public static Copy decode(ByteBuf source) {
      Map<String, String> properties = new LinkedHashMap<>();
      for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
        properties.put(Wire.readString(source), Wire.readString(source));
      }
      return new Copy(
          Wire.readString(source),
          source.readLong(),
          Wire.readString(source),
          Wire.readString(source),
          properties);
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, properties.size());
      properties.forEach(
          (name, value) -> {
            Wire.writeString(target, name);
            Wire.writeString(target, value);
          });
      Wire.writeString(target, topicName);
      Wire.writeString(target.writeLong(placementHash), key);
      Wire.writeString(target, tag);
    }

    /** Throws LIMIT_EXCEEDED if a field is too large. */
    public RecordContent toContent(byte[] body) {
      boolean holdsCopies =
          TopicNames.isRetryTopic(topicName) || TopicNames.isDeadLetterTopic(topicName);
      return new RecordContent(
          key,
          tag,
          properties,
          body,
          holdsCopies ? Limits.MAX_COPY_PROPERTIES_BYTES : Limits.MAX_PROPERTIES_BYTES);
    }

    /** Returns the hash that selects the queue. */
    public long computeKeyHash() {
      return key.isEmpty() ? placementHash : KeyHash.hashKey(key.getBytes(UTF_8));
    }
  }

  /**
   * What happens before {@code source} is acknowledged. A copy gets the body of {@code original},
   * or else of {@code source}. Without a copy, {@code original} becomes unacknowledged. Without
   * either, the source is discarded.
   */
  public record Transfer(Location source, @Nullable Location original, @Nullable Copy copy)
      implements Encodable {
    public static Transfer decode(ByteBuf buffer) {
      return new Transfer(
          Location.decode(buffer),
          buffer.readBoolean() ? Location.decode(buffer) : null,
          buffer.readBoolean() ? Copy.decode(buffer) : null);
    }

    @Override
    public void encode(ByteBuf target) {
      source.encode(target);
      target.writeBoolean(original != null);
      if (original != null) {
        original.encode(target);
      }
      target.writeBoolean(copy != null);
      if (copy != null) {
        copy.encode(target);
      }
    }

    public List<Location> listLocations() {
      return original == null ? List.of(source) : List.of(source, original);
    }
  }

  public MoveDeadLettersRequest {
    Limits.checkName("consumer group", consumerGroup);
  }

  public static MoveDeadLettersRequest decode(ByteBuf source) {
    return new MoveDeadLettersRequest(
        Wire.readUuid(source),
        Wire.readString(source),
        source.readBoolean(),
        Wire.readVarLong(source),
        Wire.readList(source, Transfer::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    Wire.writeString(target, consumerGroup);
    Wire.writeVarLong(target.writeBoolean(isAddition), metadataVersion);
    Wire.writeList(target, transfers);
  }

  @Override
  public Kind getKind() {
    return Kind.DEAD_LETTER_MOVE;
  }

  @Override
  public String describeSubject() {
    return OperationRequest.describeConsumerGroup(consumerGroup);
  }

  @Override
  public int countItems() {
    return transfers.size();
  }
}
