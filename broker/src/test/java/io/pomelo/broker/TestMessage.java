package io.pomelo.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import java.util.Map;

/** A message for a {@link TestProducer}. */
public record TestMessage(
    int queueId,
    String key,
    String tag,
    String body,
    long deliverAtMs,
    int flags,
    Map<String, String> properties) {
  public TestMessage(
      int queueId, String key, String tag, String body, long deliverAtMs, int flags) {
    this(queueId, key, tag, body, deliverAtMs, flags, Map.of());
  }

  /** Returns a plain message, routed by {@code key}. */
  public static TestMessage of(TopicMetadata topic, String key, String body) {
    long keyHash = KeyHash.hashKey(key.getBytes(UTF_8));
    return new TestMessage(
        topic.routeKey(keyHash).getQueueId(keyHash), key, "", body, MessageRecord.NOT_DELAYED, 0);
  }

  public TestMessage withQueueId(int newQueueId) {
    return new TestMessage(newQueueId, key, tag, body, deliverAtMs, flags, properties);
  }

  public TestMessage withTag(String newTag) {
    return new TestMessage(queueId, key, newTag, body, deliverAtMs, flags, properties);
  }

  public TestMessage withDeliverAtMs(long newDeliverAtMs) {
    return new TestMessage(queueId, key, tag, body, newDeliverAtMs, flags, properties);
  }

  public TestMessage withFlags(int newFlags) {
    return new TestMessage(queueId, key, tag, body, deliverAtMs, newFlags, properties);
  }

  void writeRecord(ByteBuf target, long createdAtMs) {
    new RecordContent(key, tag, properties, body.getBytes(UTF_8))
        .writeRecord(target, queueId, flags, deliverAtMs, createdAtMs);
  }
}
