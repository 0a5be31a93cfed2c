package io.pomelo.connector.producer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.producer.AttemptIdentity;
import io.pomelo.protocol.record.MessageRecord;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Computes the hashes by which all nodes recognize a send call or a client. */
public final class Fingerprints {
  /** An element is immutable, so threads share the array without a lock. */
  private static final @Nullable HashedFields[] RECENT_HASHES = new HashedFields[4096];

  /** Longer fields are hashed each time, which bounds the memory of the recent ones. */
  private static final int MAX_RETAINED_LENGTH = 512;

  private record HashedFields(List<String> fields, long hash) {}

  private Fingerprints() {}

  /**
   * Covers what an application has specified, and nothing that changes between attempts.
   *
   * @param callFields distinguish calls whose message ids can be equal
   */
  public static UUID hashMessage(String topic, RocketMqMessage message, String... callFields) {
    List<String> fields = new ArrayList<>(List.of(callFields));
    fields.addAll(List.of(topic, Integer.toString(message.getEnvelope().flag())));
    new TreeMap<>(message.getProperties())
        .forEach(
            (name, value) -> {
              if (!MessageProperties.isUnstored(name)) {
                fields.add(name);
                fields.add(value);
              }
            });
    return computeHash(fields, message.getBody());
  }

  /**
   * Returns null unless the message is a timer. The fingerprint omits the properties, since a
   * tracing hook can change them for each attempt, and one that matches too much only causes doubt.
   *
   * @param senderFields name the sending process, and do not depend on its connection
   */
  static @Nullable AttemptIdentity identifyTimer(
      String topic,
      RocketMqMessage message,
      long dueTimeMs,
      int requestId,
      String... senderFields) {
    if (dueTimeMs == MessageRecord.NOT_DELAYED || message.isTransactional()) {
      return null;
    }
    String sender = String.join("\n", senderFields);
    List<String> fields =
        List.of(
            sender,
            topic,
            message.getProperty(MessageProperties.UNIQUE_KEY),
            message.getProperty(MessageProperties.SHARDING_KEY));
    return new AttemptIdentity(
        computeHash(fields, message.getBody()), KeyHash.hashKey(sender.getBytes(UTF_8)), requestId);
  }

  /** Returns the id of the sends of one client to the key or queue that {@code scope} names. */
  static long hashOrderScope(long clientId, String scope) {
    return clientId ^ KeyHash.hashKey(scope.getBytes(UTF_8));
  }

  /** Remembers recent results, because each send hashes the same fields of its client. */
  public static long hashFields(String... fields) {
    List<String> fieldList = List.of(fields);
    int index = Math.floorMod(fieldList.hashCode(), RECENT_HASHES.length);
    HashedFields recent = RECENT_HASHES[index];
    if (recent != null && recent.fields().equals(fieldList)) {
      return recent.hash();
    }
    long hash = computeHash(fieldList, new byte[0]).getMostSignificantBits();
    if (fieldList.stream().mapToInt(String::length).sum() <= MAX_RETAINED_LENGTH) {
      RECENT_HASHES[index] = new HashedFields(fieldList, hash);
    }
    return hash;
  }

  private static UUID computeHash(List<String> fields, byte[] body) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
    ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
    digest.update(length.putInt(0, fields.size()).array());
    for (String field : fields) {
      byte[] bytes = field.getBytes(UTF_8);
      digest.update(length.putInt(0, bytes.length).array());
      digest.update(bytes);
    }
    ByteBuffer hash = ByteBuffer.wrap(digest.digest(body));
    return new UUID(hash.getLong(), hash.getLong());
  }
}
