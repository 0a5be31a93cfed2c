package io.pomelo.client.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.record.MessageRecord;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A heap copy of one record, decoded on demand, and a node of a {@link KeyFifo}'s list. */
final class BufferedMessage implements ReceivedMessage {
  private final OwnedQueue queue;
  private final long offset;
  private final long position;
  private final ByteBuf record;

  private final @Nullable MessageOrigin origin;
  private @Nullable BufferedMessage next;
  private boolean refetched;
  private int localFailureCount;

  /** Copies the current record of {@code entries}, which iterates over {@code buffer}. */
  BufferedMessage(OwnedQueue queue, DeliveryEntries entries, ByteBuf buffer, boolean refetched) {
    int index = entries.getRecordIndex();
    this.queue = queue;
    this.offset = entries.getStartOffset();
    this.position = entries.getPosition();
    this.record =
        Unpooled.wrappedBuffer(
            ByteBufUtil.getBytes(buffer, index, MessageRecord.getSize(buffer, index)));
    this.refetched = refetched;
    this.origin =
        queue.getTopic().isRetryTopic()
            ? MessageOrigin.fromProperties(MessageRecord.getProperties(record, 0))
            : null;
  }

  @Override
  public String getMessageId() {
    return origin == null ? queue.formatMessageId(position) : origin.messageId();
  }

  @Override
  public String getTopic() {
    return origin == null ? queue.getTopic().metadata().name() : origin.topic();
  }

  @Override
  public String getKey() {
    String key = MessageRecord.getKey(record, 0);
    return origin == null
        ? key
        : MessageOrigin.getOriginalKey(key, MessageRecord.getProperties(record, 0));
  }

  @Override
  public String getTag() {
    return MessageRecord.getTag(record, 0);
  }

  @Override
  public Map<String, String> getProperties() {
    Map<String, String> properties = MessageRecord.getProperties(record, 0);
    return origin == null ? properties : MessageOrigin.removeOriginProperties(properties);
  }

  @Override
  public byte[] getBody() {
    return MessageRecord.getBody(record, 0);
  }

  @Override
  public ByteBuffer getBodyBuffer() {
    return record
        .nioBuffer(MessageRecord.getBodyIndex(record, 0), MessageRecord.getBodyLength(record, 0))
        .asReadOnlyBuffer();
  }

  @Override
  public String getBodyAsString() {
    return record.toString(
        MessageRecord.getBodyIndex(record, 0), MessageRecord.getBodyLength(record, 0), UTF_8);
  }

  @Override
  public int getQueueIndex() {
    return queue.getQueueIndex();
  }

  @Override
  public long getOffset() {
    return offset;
  }

  @Override
  public long getDeliverAtMs() {
    return origin == null ? MessageRecord.getDeliverAtMs(record, 0) : origin.deliverAtMs();
  }

  @Override
  public long getCreatedAtMs() {
    return origin == null ? MessageRecord.getCreatedAtMs(record, 0) : origin.createdAtMs();
  }

  @Override
  public int getAttempt() {
    return 1 + localFailureCount + (origin == null ? 0 : origin.failureCount());
  }

  @Override
  public String toString() {
    return "message "
        + getMessageId()
        + " (topic "
        + getTopic()
        + ", queue "
        + getQueueIndex()
        + ", offset "
        + offset
        + ")";
  }

  /** Throws if this is a retry of a topic that a consumer with {@code options} does not read. */
  void checkTopicSubscribed(ConsumerOptions options) throws UnsubscribedTopicException {
    if (origin != null && !options.selectorsByTopic().containsKey(origin.topic())) {
      throw new UnsubscribedTopicException(origin.topic());
    }
  }

  long getPosition() {
    return position;
  }

  int getSize() {
    return record.capacity();
  }

  boolean isRefetched() {
    return refetched;
  }

  void clearRefetched() {
    refetched = false;
  }

  @Nullable BufferedMessage getNext() {
    return next;
  }

  void setNext(@Nullable BufferedMessage next) {
    this.next = next;
  }

  void setLocalFailureCount(int localFailureCount) {
    this.localFailureCount = localFailureCount;
  }
}
