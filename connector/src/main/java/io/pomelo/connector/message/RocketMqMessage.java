package io.pomelo.connector.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.client.Message;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.client.consumer.origin.OriginTopic;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.connector.request.RefusalException.Reason;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.record.AddressedCopy;
import io.pomelo.protocol.record.MessageRecord;
import java.time.Instant;
import java.util.AbstractList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A message as RocketMQ models it, in which the tag and the order key are properties. */
public final class RocketMqMessage {
  /** The size, magic number and checksum of a batch item, of which clients set only the first. */
  private static final int BATCH_ITEM_PREFIX_SIZE = 3 * Integer.BYTES;

  private static final int MAX_BATCH_MESSAGES = 1 << 16;

  private final Envelope envelope;
  private final Map<String, String> properties;
  private final byte[] body;

  /** Takes ownership of the mutable map {@code properties}. */
  public RocketMqMessage(Envelope envelope, Map<String, String> properties, byte[] body) {
    this.envelope = envelope;
    this.properties = properties;
    this.body = body;
  }

  /**
   * Converts the native record at {@code index}, which has the id {@code messageId}. A retry shows
   * the id of its original instead, and an {@link AddressedCopy} becomes its original.
   */
  public static RocketMqMessage fromRecord(
      ByteBuf buffer, int index, MessageId messageId, boolean isRetry) {
    Map<String, String> properties = MessageRecord.getProperties(buffer, index);
    String tag = MessageRecord.getTag(buffer, index);
    boolean isAddressed = AddressedCopy.findAddressee(tag, properties) != null;
    String originalId = isRetry || isAddressed ? properties.get(MessageOrigin.MESSAGE_ID) : null;
    return fromNative(
        () -> originalId == null ? messageId.toString() : originalId,
        MessageRecord.getKey(buffer, index),
        AddressedCopy.getOriginalTag(tag, properties),
        isAddressed ? MessageOrigin.removeOriginProperties(properties) : properties,
        MessageRecord.getCreatedAtMs(buffer, index),
        MessageRecord.getBody(buffer, index));
  }

  /** Converts a native message that is already decoded. */
  public static RocketMqMessage fromNative(
      Supplier<String> messageId,
      String key,
      String tag,
      Map<String, String> nativeProperties,
      long createdAtMs,
      byte[] body) {
    Map<String, String> properties = new LinkedHashMap<>(nativeProperties);
    Envelope envelope = Envelope.tryParse(properties.remove(Envelope.PROPERTY));
    if (!tag.isEmpty()) {
      properties.put(MessageProperties.TAGS, tag);
    }
    if (!key.isEmpty()) {
      properties.put(MessageProperties.SHARDING_KEY, key);
      if (envelope == null) {
        properties.putIfAbsent(MessageProperties.KEYS, key);
      }
    }
    // A redelivered dead letter of a native tool shows its original topic too.
    String originTopic = properties.get(MessageOrigin.TOPIC);
    if (originTopic != null) {
      properties.putIfAbsent(MessageProperties.RETRY_TOPIC, originTopic);
    }
    properties.computeIfAbsent(MessageProperties.UNIQUE_KEY, _ -> messageId.get());
    if (envelope == null) {
      envelope = new Envelope(createdAtMs, HostAddress.UNKNOWN, 0, 0);
    }
    return new RocketMqMessage(envelope, properties, body);
  }

  /**
   * Returns a view of the messages in the body of a batch. It decodes an element at each access,
   * because all of them together can take 30 times the memory of the body.
   *
   * <pre>
   * item: i32 size | i32 0 | i32 0 | i32 flag | i32 + body | i16 + properties
   * </pre>
   */
  public List<RocketMqMessage> splitBatch() {
    ByteBuf source = Unpooled.wrappedBuffer(body);
    IntStream.Builder itemIndexes = IntStream.builder();
    int itemCount = 0;
    try {
      do {
        Limits.checkLimit("batch size", itemCount + 1L, MAX_BATCH_MESSAGES, "messages");
        itemIndexes.add(source.skipBytes(BATCH_ITEM_PREFIX_SIZE).readerIndex());
        source.skipBytes(Integer.BYTES).skipBytes(source.readInt()).skipBytes(source.readShort());
        itemCount++;
      } while (source.isReadable());
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new RefusalException(
          Reason.ILLEGAL_MESSAGE,
          "message " + itemCount + " of the batch is truncated or has a negative length");
    }
    int[] flagIndexes = itemIndexes.build().toArray();
    return new AbstractList<>() {
      @Override
      public RocketMqMessage get(int index) {
        return decodeBatchItem(source.readerIndex(flagIndexes[index]));
      }

      @Override
      public int size() {
        return flagIndexes.length;
      }
    };
  }

  private RocketMqMessage decodeBatchItem(ByteBuf source) {
    int flag = source.readInt();
    byte[] itemBody = ByteBufUtil.getBytes(source.readSlice(source.readInt()));
    return new RocketMqMessage(
        new Envelope(envelope.bornAtMs(), envelope.bornHost(), flag, 0),
        MessageProperties.parseProperties(source.readSlice(source.readShort()).toString(UTF_8)),
        itemBody);
  }

  public Envelope getEnvelope() {
    return envelope;
  }

  public Map<String, String> getProperties() {
    return properties;
  }

  /** Returns the property {@code name}, or an empty string. */
  public String getProperty(String name) {
    return properties.getOrDefault(name, "");
  }

  public boolean isTransactional() {
    return Boolean.parseBoolean(properties.get(MessageProperties.TRANSACTIONAL));
  }

  /**
   * Returns the copy to store after a consumer has failed to handle this message of {@code topic}.
   * The message may be a forwarded retry or a dead letter, whose properties name another original.
   */
  RocketMqMessage createRetryCopy(String topic, int failureCount) {
    Map<String, String> copied = MessageOrigin.escapeOriginProperties(properties);
    if (!topic.isEmpty()) {
      copied.put(MessageProperties.RETRY_TOPIC, topic);
    }
    copied.putIfAbsent(
        MessageProperties.ORIGIN_MESSAGE_ID, getProperty(MessageProperties.UNIQUE_KEY));
    return new RocketMqMessage(
        new Envelope(envelope.bornAtMs(), envelope.bornHost(), envelope.flag(), failureCount),
        copied,
        body);
  }

  /** Returns the original topic of this stored retry, or an empty string. */
  public String getRetriedTopic() {
    return properties.getOrDefault(MessageOrigin.TOPIC, getProperty(MessageProperties.RETRY_TOPIC));
  }

  /** Returns the original topic of this stored retry, if it records the topic's id. */
  public @Nullable OriginTopic findOriginTopic() {
    return OriginTopic.fromProperties(getRetriedTopic(), properties);
  }

  /** Returns this stored retry as a consumer receives it. */
  public RocketMqMessage toDeliveredRetry() {
    Map<String, String> restored =
        new LinkedHashMap<>(MessageOrigin.removeOriginProperties(properties));
    restored.replace(MessageProperties.RETRY_TOPIC, getRetriedTopic());
    return new RocketMqMessage(envelope, restored, body);
  }

  /** Starts the native message. A tag that is too long for a native record stays a property. */
  public Message.Builder toBuilder(String topic, long dueTimeMs) {
    Message.Builder builder = Message.builder(topic).body(body);
    properties.forEach(
        (name, value) -> {
          if (name.equals(MessageProperties.SHARDING_KEY)) {
            builder.key(value);
          } else if (name.equals(MessageProperties.TAGS)
              && ByteBufUtil.utf8Bytes(value) <= Limits.MAX_TAG_BYTES) {
            builder.tag(value);
          } else if (!name.equals(MessageProperties.WAIT_FOR_STORE)) {
            builder.property(name, value);
          }
        });
    builder.property(Envelope.PROPERTY, envelope.formatProperty());
    return dueTimeMs == MessageRecord.NOT_DELAYED
        ? builder
        : builder.deliverAt(Instant.ofEpochMilli(dueTimeMs));
  }

  public byte[] getBody() {
    return body;
  }
}
