package io.pomelo.protocol.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.Map;

/** The user's part of a record, checked against the {@link Limits} and ready to be written. */
public final class RecordContent {
  private static final byte[] NO_BYTES = {};

  private final byte[] key;
  private final byte[] tag;
  private final byte[] properties;
  private final byte[] body;
  private final long keyHash;

  /**
   * An empty {@code key} or {@code tag} means none. {@code body} is not copied.
   *
   * @throws PomeloException if a field exceeds its limit
   */
  public RecordContent(String key, String tag, Map<String, String> properties, byte[] body) {
    this(key, tag, properties, body, Limits.MAX_PROPERTIES_BYTES);
  }

  public RecordContent(
      String key, String tag, Map<String, String> properties, byte[] body, int maxPropertiesBytes) {
    this.key = key.getBytes(UTF_8);
    this.tag = tag.isEmpty() ? NO_BYTES : tag.getBytes(UTF_8);
    this.properties = properties.isEmpty() ? NO_BYTES : encodeProperties(properties);
    this.body = body;
    Limits.checkLimit("properties size", this.properties.length, maxPropertiesBytes, "bytes");
    MessageRecord.checkLengths(
        this.key.length, this.tag.length, this.properties.length, body.length);
    this.keyHash = KeyHash.hashKey(this.key);
  }

  public long getKeyHash() {
    return keyHash;
  }

  public int getPropertiesSize() {
    return properties.length;
  }

  public int getRecordSize() {
    return MessageRecord.HEADER_SIZE + key.length + tag.length + properties.length + body.length;
  }

  /** Appends a whole {@link MessageRecord} to {@code target}. */
  public void writeRecord(
      ByteBuf target, int queueId, int flags, long deliverAtMs, long createdAtMs) {
    int index = target.writerIndex();
    int size = getRecordSize();
    target.ensureWritable(size).writeInt(size).writeInt(0).writeInt(queueId);
    target.writeByte(flags).writeByte(tag.length).writeShort(key.length);
    target.writeLong(keyHash).writeLong(deliverAtMs).writeLong(createdAtMs);
    target.writeInt(KeyHash.hashTag(tag)).writeInt(properties.length);
    target.writeBytes(key).writeBytes(tag).writeBytes(properties).writeBytes(body);
    target.setInt(
        index + MessageRecord.CHECKSUM_OFFSET, MessageRecord.computeChecksum(target, index));
  }

  private static byte[] encodeProperties(Map<String, String> properties) {
    ByteBuf target = Unpooled.buffer();
    properties.forEach(
        (name, value) -> {
          Wire.writeString(target, name);
          Wire.writeString(target, value);
        });
    return ByteBufUtil.getBytes(target);
  }
}
