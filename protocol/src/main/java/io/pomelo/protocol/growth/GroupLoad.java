package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * A group's recent traffic, estimated from a random sample of the messages that became visible.
 *
 * @param windowMs the time that the samples cover; at least 1
 * @param sampleCount the samples on which {@code keys} are based
 * @param storedShares empty unless all topics were requested, and the disk is about half full
 */
public record GroupLoad(
    long windowMs,
    int sampleCount,
    long diskUsedBytes,
    long diskCapacityBytes,
    List<KeyLoad> keys,
    List<StoredShare> storedShares)
    implements Encodable {
  /**
   * A sample of the stored messages, which stands for {@code byteCount} around one hash of a topic.
   */
  public record StoredShare(int topicId, long routingHash, long byteCount) implements Encodable {
    public static StoredShare decode(ByteBuf source) {
      return new StoredShare(
          Wire.readVarInt(source), Wire.readVarLong(source), Wire.readVarLong(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, topicId);
      Wire.writeVarLong(target, routingHash);
      Wire.writeVarLong(target, byteCount);
    }
  }

  /**
   * The estimated traffic of one key in the window, or of one queue's keyless messages.
   *
   * @param routingHash for keyless messages, the first hash of their queue
   * @param key empty unless this is one of the hottest keys of the requested topic
   */
  public record KeyLoad(
      int topicId, int queueId, long routingHash, long messageCount, long byteCount, String key)
      implements Encodable {
    public static KeyLoad decode(ByteBuf source) {
      return new KeyLoad(
          Wire.readVarInt(source),
          Wire.readVarInt(source),
          Wire.readVarLong(source),
          Wire.readVarLong(source),
          Wire.readVarLong(source),
          Wire.readString(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, topicId);
      Wire.writeVarInt(target, queueId);
      Wire.writeVarLong(target, routingHash);
      Wire.writeVarLong(target, messageCount);
      Wire.writeVarLong(target, byteCount);
      Wire.writeString(target, key);
    }
  }

  public static GroupLoad decode(ByteBuf source) {
    return new GroupLoad(
        Wire.readVarLong(source),
        Wire.readVarInt(source),
        source.readLong(),
        source.readLong(),
        Wire.readList(source, DescribeLoadRequest.MAX_SAMPLE_COUNT, KeyLoad::decode),
        Wire.readList(source, DescribeLoadRequest.MAX_SAMPLE_COUNT, StoredShare::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, windowMs);
    Wire.writeVarInt(target, sampleCount);
    Wire.writeList(target.writeLong(diskUsedBytes).writeLong(diskCapacityBytes), keys);
    Wire.writeList(target, storedShares);
  }

  /** Converts a count in the window to a rate per second. */
  public double computeRate(long count) {
    return count * 1000.0 / windowMs;
  }
}
