package io.pomelo.grpc.message;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.DeadLetterQueue;
import apache.rocketmq.v2.Digest;
import apache.rocketmq.v2.DigestType;
import apache.rocketmq.v2.Encoding;
import apache.rocketmq.v2.Message;
import apache.rocketmq.v2.MessageType;
import apache.rocketmq.v2.Resource;
import apache.rocketmq.v2.SystemProperties;
import com.google.protobuf.UnsafeByteOperations;
import io.pomelo.connector.message.Envelope;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.record.MessageRecord;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/**
 * Converts the API's messages to and from the model that the Remoting adapter stores. Thread-safe.
 */
public final class ProtobufMessages {
  private static final String TRACE_CONTEXT = "TRACE_CONTEXT";

  /** The properties that are fields of {@link SystemProperties}, or that steer an adapter. */
  private static final Set<String> SYSTEM_NAMES =
      Set.of(
          MessageProperties.TAGS,
          MessageProperties.KEYS,
          MessageProperties.UNIQUE_KEY,
          MessageProperties.TRANSACTIONAL,
          MessageProperties.PRODUCER_GROUP,
          MessageProperties.RETRY_TOPIC,
          MessageProperties.ORIGIN_MESSAGE_ID,
          TRACE_CONTEXT);

  private static final String INTERNAL_PREFIX = "rocketmq.";
  private static final Pattern KEY_SEPARATOR = Pattern.compile(" ");
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private ProtobufMessages() {}

  /** Converts a sent message, whose decompressed body may have {@code maxBodyBytes}. */
  public static RocketMqMessage fromProtobuf(
      Message message, HostAddress bornHost, int maxBodyBytes) {
    SystemProperties system = message.getSystemProperties();
    if (system.hasLiteTopic() || system.hasPriority()) {
      throw new CallException(
          Code.UNSUPPORTED, "lite topics and message priorities are not supported");
    }
    if (system.getMessageId().isEmpty()) {
      throw new CallException(Code.ILLEGAL_MESSAGE_ID, "message_id is empty");
    }
    Map<String, String> properties = new LinkedHashMap<>(message.getUserPropertiesMap());
    for (String name : properties.keySet()) {
      if (SYSTEM_NAMES.contains(name)
          || MessageProperties.isUnstored(name)
          || name.startsWith(INTERNAL_PREFIX)) {
        throw new CallException(
            Code.ILLEGAL_MESSAGE_PROPERTY_KEY, "property name '" + name + "' is reserved");
      }
    }
    properties.put(MessageProperties.UNIQUE_KEY, system.getMessageId());
    putUnlessEmpty(properties, MessageProperties.TAGS, system.getTag());
    putUnlessEmpty(properties, MessageProperties.KEYS, String.join(" ", system.getKeysList()));
    putUnlessEmpty(properties, MessageProperties.SHARDING_KEY, system.getMessageGroup());
    putUnlessEmpty(properties, TRACE_CONTEXT, system.getTraceContext());
    return new RocketMqMessage(
        new Envelope(ProtobufTimes.toMillis(system.getBornTimestamp()), bornHost, 0, 0),
        properties,
        restoreBody(message, maxBodyBytes));
  }

  /** Starts the API's form of a stored message of {@code topic}. It shares the body's array. */
  public static Message.Builder toProtobuf(
      RocketMqMessage message, String topic, long createdAtMs, long deliverAtMs) {
    Message.Builder result =
        Message.newBuilder()
            .setTopic(Resource.newBuilder().setName(topic))
            .setBody(UnsafeByteOperations.unsafeWrap(message.getBody()));
    SystemProperties.Builder system =
        result
            .getSystemPropertiesBuilder()
            .setMessageType(MessageType.NORMAL)
            .setBodyEncoding(Encoding.IDENTITY)
            .setBodyDigest(computeDigest(message.getBody()))
            .setBornTimestamp(ProtobufTimes.toTimestamp(message.getEnvelope().bornAtMs()))
            .setBornHost(message.getEnvelope().bornHost().formatHost())
            .setStoreTimestamp(ProtobufTimes.toTimestamp(Math.max(createdAtMs, deliverAtMs)));
    message
        .getProperties()
        .forEach(
            (name, value) -> {
              switch (name) {
                case MessageProperties.UNIQUE_KEY -> system.setMessageId(value);
                case MessageProperties.TAGS -> system.setTag(value);
                case MessageProperties.KEYS ->
                    KEY_SEPARATOR.splitAsStream(value).forEach(system::addKeys);
                case MessageProperties.SHARDING_KEY ->
                    system.setMessageGroup(value).setMessageType(MessageType.FIFO);
                case TRACE_CONTEXT -> system.setTraceContext(value);
                default -> {
                  if (!SYSTEM_NAMES.contains(name)) {
                    result.putUserProperties(name, value);
                  }
                }
              }
            });
    if (deliverAtMs != MessageRecord.NOT_DELAYED) {
      system
          .setDeliveryTimestamp(ProtobufTimes.toTimestamp(deliverAtMs))
          .setMessageType(MessageType.DELAY);
    }
    if (TopicNames.isDeadLetterTopic(topic)) {
      system.setDeadLetterQueue(
          DeadLetterQueue.newBuilder()
              .setTopic(message.getProperty(MessageProperties.RETRY_TOPIC))
              .setMessageId(system.getMessageId()));
    }
    return result;
  }

  /** Completes the result of {@link #toProtobuf} for one delivery. */
  public static Message addReceipt(
      Message.Builder message, String receiptHandle, int attempt, long invisibleMs) {
    message
        .getSystemPropertiesBuilder()
        .setReceiptHandle(receiptHandle)
        .setDeliveryAttempt(attempt)
        .setInvisibleDuration(ProtobufTimes.toDuration(invisibleMs));
    return message.build();
  }

  private static void putUnlessEmpty(Map<String, String> properties, String name, String value) {
    if (!value.isEmpty()) {
      properties.put(name, value);
    }
  }

  private static byte[] restoreBody(Message message, int maxBodyBytes) {
    byte[] body;
    if (message.getSystemProperties().getBodyEncoding() == Encoding.GZIP) {
      try (InputStream stream = new GZIPInputStream(message.getBody().newInput())) {
        body = stream.readNBytes(maxBodyBytes + 1);
      } catch (IOException e) {
        throw new CallException(
            Code.MESSAGE_CORRUPTED, "cannot decompress the body: " + e.getMessage());
      }
    } else {
      body = message.getBody().toByteArray();
    }
    if (body.length > maxBodyBytes) {
      throw new CallException(
          Code.MESSAGE_BODY_TOO_LARGE,
          "the bodies of the request exceed the limit of " + Limits.MAX_BODY_BYTES + " bytes");
    }
    return body;
  }

  /**
   * Clients disagree on the text form of a CRC32, and dead-letter a message whose digest differs.
   */
  private static Digest computeDigest(byte[] body) {
    try {
      return Digest.newBuilder()
          .setType(DigestType.MD5)
          .setChecksum(HEX.formatHex(MessageDigest.getInstance("MD5").digest(body)))
          .build();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
