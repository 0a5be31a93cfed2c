package io.pomelo.connector.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.record.LookupKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The property names that have a meaning, and the text form: name, 0x01, value, 0x02, repeated. */
public final class MessageProperties {
  public static final String TAGS = "TAGS";
  public static final String KEYS = "KEYS";
  public static final String UNIQUE_KEY = LookupKeys.UNIQUE_KEY_NAME;
  public static final String SHARDING_KEY = "__SHARDINGKEY";
  public static final String TRANSACTIONAL = "TRAN_MSG";
  public static final String PRODUCER_GROUP = "PGROUP";
  public static final String CHECK_IMMUNITY_SECONDS = "CHECK_IMMUNITY_TIME_IN_SECONDS";
  public static final String RETRY_TOPIC = "RETRY_TOPIC";
  public static final String ORIGIN_MESSAGE_ID = "ORIGIN_MESSAGE_ID";

  public static final String CHECK_COUNT = "TRANSACTION_CHECK_TIMES";
  public static final String REPLY_TO_CLIENT = "REPLY_TO_CLIENT";
  public static final String DELAY_LEVEL = "DELAY";
  static final String WAIT_FOR_STORE = "WAIT";

  /** The length field of the text form is a signed 16-bit integer. */
  static final int MAX_ENCODED_BYTES = Short.MAX_VALUE;

  /** Counts the properties that {@link #encodeProperties} had to omit. */
  private static final String OMITTED_COUNT = "pomelo.omitted_property_count";

  private static final int OMITTED_COUNT_BYTES = 64;
  private static final List<String> ESSENTIAL_NAMES =
      List.of(UNIQUE_KEY, PRODUCER_GROUP, TAGS, SHARDING_KEY, KEYS, RETRY_TOPIC, ORIGIN_MESSAGE_ID);
  private static final char NAME_END = 1;
  private static final char VALUE_END = 2;

  /** A client discards the trace record of a delivered message that has no region. */
  private static final byte[] BROKER_PROPERTIES =
      "CLUSTER\1DefaultCluster\2MSG_REGION\1DefaultRegion\2TRACE_ON\1true\2".getBytes(UTF_8);

  private MessageProperties() {}

  /** Returns whether the property only steers a Remoting send. */
  public static boolean isUnstored(String name) {
    return name.equals(WAIT_FOR_STORE) || name.equals(DELAY_LEVEL);
  }

  /**
   * Encodes {@code properties} behind what a broker adds to each message, if that fits. They
   * override it, except for {@link DeliveryOrigin#PROPERTY}.
   */
  static byte[] encodeForDelivery(Map<String, String> properties, @Nullable DeliveryOrigin origin) {
    Map<String, String> stored = properties;
    if (stored.containsKey(DeliveryOrigin.PROPERTY)) {
      stored = new LinkedHashMap<>(properties);
      stored.remove(DeliveryOrigin.PROPERTY);
    }
    byte[] encoded = encodeProperties(stored);
    byte[] originEntry =
        origin == null
            ? new byte[0]
            : encodeProperties(Map.of(DeliveryOrigin.PROPERTY, origin.formatProperty()));
    int length = BROKER_PROPERTIES.length + originEntry.length + encoded.length;
    return length > MAX_ENCODED_BYTES
        ? encoded
        : ByteBuffer.allocate(length).put(BROKER_PROPERTIES).put(originEntry).put(encoded).array();
  }

  /** Throws LIMIT_EXCEEDED if {@code properties} are too long for the text form. */
  public static void checkEncodedSize(Map<String, String> properties) {
    Limits.checkLimit(
        "properties size for a RocketMQ client",
        properties.entrySet().stream().mapToLong(MessageProperties::getEncodedSize).sum(),
        MAX_ENCODED_BYTES,
        "bytes");
  }

  private static int getEncodedSize(Map.Entry<String, String> property) {
    return ByteBufUtil.utf8Bytes(property.getKey())
        + ByteBufUtil.utf8Bytes(property.getValue())
        + 2;
  }

  /** Returns a mutable map. Like RocketMQ, it skips an entry with an empty name or value. */
  public static Map<String, String> parseProperties(String text) {
    Map<String, String> properties = new LinkedHashMap<>();
    int end;
    for (int start = 0; start < text.length(); start = end + 1) {
      end = text.indexOf(VALUE_END, start);
      end = end < 0 ? text.length() : end;
      int nameEnd = text.indexOf(NAME_END, start, end);
      if (nameEnd > start && nameEnd + 1 < end) {
        properties.put(text.substring(start, nameEnd), text.substring(nameEnd + 1, end));
      }
    }
    return properties;
  }

  /**
   * Returns the text form. A native producer can store properties that are too long for it or
   * contain its separators. Those are omitted, since a client drops a message that it cannot
   * decode.
   */
  static byte[] encodeProperties(Map<String, String> properties) {
    StringBuilder text = new StringBuilder(256);
    for (Map.Entry<String, String> property : properties.entrySet()) {
      if (containsSeparator(property)) {
        return encodeProperties(selectEncodable(properties));
      }
      text.append(property.getKey()).append(NAME_END).append(property.getValue()).append(VALUE_END);
    }
    byte[] bytes = text.toString().getBytes(UTF_8);
    return bytes.length <= MAX_ENCODED_BYTES
        ? bytes
        : encodeProperties(selectEncodable(properties));
  }

  private static Map<String, String> selectEncodable(Map<String, String> properties) {
    List<Map.Entry<String, String>> candidates = new ArrayList<>(properties.entrySet());
    candidates.sort(Comparator.comparing(property -> !ESSENTIAL_NAMES.contains(property.getKey())));
    Map<String, String> selected = new LinkedHashMap<>();
    int freeBytes = MAX_ENCODED_BYTES - OMITTED_COUNT_BYTES;
    for (Map.Entry<String, String> property : candidates) {
      int size = getEncodedSize(property);
      if (size <= freeBytes && !containsSeparator(property)) {
        selected.put(property.getKey(), property.getValue());
        freeBytes -= size;
      }
    }
    selected.put(OMITTED_COUNT, Integer.toString(properties.size() - selected.size()));
    return selected;
  }

  private static boolean containsSeparator(Map.Entry<String, String> property) {
    return property.getKey().indexOf(NAME_END) >= 0
        || property.getKey().indexOf(VALUE_END) >= 0
        || property.getValue().indexOf(VALUE_END) >= 0;
  }
}
