package io.pomelo.connector.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.consumer.origin.OriginTopic;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * A message in the format that consumers receive. It is immutable, so all consumer groups share it.
 *
 * <pre>
 * i32 size | i32 magic | i32 body CRC-32 | i32 queue number | i32 flag | i64 offset | i64 position
 * i32 system flags | i64 born ms | born host | i64 stored ms | store host | i32 reconsume count
 * i64 position of the half message | i32 + body | i8 + topic | i16 + properties
 * </pre>
 */
public final class EncodedMessage {
  private static final int MAGIC = 0xDAA320A7;

  /** All fields except the hosts, and the lengths of the last three. */
  private static final int FIXED_SIZE = 75;

  private static final int OFFSET_INDEX = 20;

  private static final int COMMITTED_FLAG = 8;
  private static final int BORN_HOST_IPV6_FLAG = 16;
  private static final int STORE_HOST_IPV6_FLAG = 32;

  private final long offset;
  private final long recordId;
  private final long keyHash;
  private final long storedAtMs;
  private final String tag;
  private final byte[] bytes;
  private final int propertiesLength;
  private final @Nullable OriginTopic originTopic;

  private final @Nullable String addressee;

  /**
   * Encodes a stored message.
   *
   * @param origin null unless a consumer may receive the message
   * @param addressee null unless the message is a copy for that consumer group alone
   */
  public EncodedMessage(
      RocketMqMessage stored,
      StoreLocation location,
      long recordId,
      long keyHash,
      @Nullable DeliveryOrigin origin,
      @Nullable String addressee) {
    this.addressee = addressee;
    checkTopicLength(location.topic());
    boolean isRetry = TopicNames.isRetryTopic(location.topic());
    RocketMqMessage message = isRetry ? stored.toDeliveredRetry() : stored;
    originTopic = isRetry ? stored.findOriginTopic() : null;
    this.keyHash = keyHash;
    Envelope envelope = message.getEnvelope();
    byte[] body = message.getBody();
    byte[] topic = location.topic().getBytes(UTF_8);
    byte[] properties = MessageProperties.encodeForDelivery(message.getProperties(), origin);
    offset = location.offset();
    this.recordId = recordId;
    storedAtMs = location.storedAtMs();
    tag = message.getProperty(MessageProperties.TAGS);
    propertiesLength = properties.length;
    bytes =
        new byte
            [FIXED_SIZE
                + envelope.bornHost().getSize()
                + location.storeHost().getSize()
                + body.length
                + topic.length
                + properties.length];
    CRC32 checksum = new CRC32();
    checksum.update(body);
    int systemFlags =
        (message.isTransactional() && offset != StoreLocation.NO_OFFSET ? COMMITTED_FLAG : 0)
            | (envelope.bornHost().isIpv6() ? BORN_HOST_IPV6_FLAG : 0)
            | (location.storeHost().isIpv6() ? STORE_HOST_IPV6_FLAG : 0);

    ByteBuffer target = ByteBuffer.wrap(bytes);
    target.putInt(bytes.length).putInt(MAGIC).putInt((int) checksum.getValue() & Integer.MAX_VALUE);
    target.putInt(location.queueNumber()).putInt(envelope.flag());
    target.putLong(offset).putLong(location.position()).putInt(systemFlags);
    envelope.bornHost().writeTo(target.putLong(envelope.bornAtMs()));
    location.storeHost().writeTo(target.putLong(location.storedAtMs()));
    target
        .putInt(envelope.reconsumeCount())
        .putLong(message.isTransactional() ? location.position() : 0);
    target.putInt(body.length).put(body).put((byte) topic.length).put(topic);
    target.putShort((short) properties.length).put(properties);
  }

  /**
   * Throws if the length field cannot describe {@code topic}. A client would fail to decode the
   * messages, and continue behind them.
   */
  public static void checkTopicLength(String topic) {
    Limits.checkLimit(
        "topic name length for a RocketMQ client", topic.length(), Byte.MAX_VALUE, "characters");
  }

  /** Returns whether this is a retry whose topic was deleted and created again. */
  public boolean isOfReplacedTopic(ClusterMetadata metadata) {
    return originTopic != null && originTopic.isReplacedIn(metadata);
  }

  /** Returns the only consumer group that may receive this message, or null if all may. */
  public @Nullable String getAddressee() {
    return addressee;
  }

  public long getOffset() {
    return offset;
  }

  public long getStoredAtMs() {
    return storedAtMs;
  }

  public long getKeyHash() {
    return keyHash;
  }

  public long getRecordId() {
    return recordId;
  }

  /** Returns the tag, or an empty string. */
  public String getTag() {
    return tag;
  }

  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the bytes for a Remoting client, which sees offsets from {@code offsetBase}. */
  public byte[] getBytes(long offsetBase) {
    return offsetBase == 0 || offset == StoreLocation.NO_OFFSET
        ? bytes
        : ByteBuffer.wrap(bytes.clone()).putLong(OFFSET_INDEX, offsetBase + offset).array();
  }

  public int getPropertiesLength() {
    return propertiesLength;
  }

  public Map<String, String> decodeProperties() {
    return MessageProperties.parseProperties(
        new String(bytes, bytes.length - propertiesLength, propertiesLength, UTF_8));
  }
}
