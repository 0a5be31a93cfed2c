package io.pomelo.client.consumer.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.consumer.options.ConsumerOptions;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.client.consumer.origin.OriginTopic;
import io.pomelo.client.consumer.origin.UnsubscribedTopicException;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.record.AddressedCopy;
import io.pomelo.protocol.record.MessageRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A heap copy of one record, decoded on demand, and a node of a {@link KeyFifo}'s list. */
public final class BufferedMessage implements ReceivedMessage {
  private static final int CACHE_LINE_BYTES = 64;

  private final OwnedQueue queue;
  private final long offset;
  private final long position;
  private byte[] record;

  // Decoded or copied while they are in the event loop's cache. Each would cost a handler thread a
  // cache miss.
  private int size;
  private final int keyLength;
  private final int bodyIndex;
  private final int queueIndex;
  private final String topicName;

  /** The id of a record that has moved here from another group. */
  private final @Nullable String importedId;

  private final @Nullable MessageOrigin origin;
  private final @Nullable OriginTopic originTopic;
  private @Nullable BufferedMessage next;
  private @Nullable String releasedKey;
  private boolean refetched;
  private int localFailureCount;

  /**
   * Copies the current record of {@code entries}, which iterates over {@code buffer}. A record
   * above {@code maxBytes} is copied without its body.
   */
  public BufferedMessage(
      OwnedQueue queue, DeliveryEntries entries, ByteBuf buffer, boolean refetched, int maxBytes) {
    int index = entries.getRecordIndex();
    this.queue = queue;
    this.offset = entries.getStartOffset();
    this.position = entries.getPosition();
    this.size = MessageRecord.getSize(buffer, index);
    this.keyLength = MessageRecord.getKeyLength(buffer, index);
    this.bodyIndex = MessageRecord.getBodyIndex(buffer, index) - index;
    this.record = new byte[size > maxBytes ? bodyIndex : size];
    buffer.getBytes(index, record);
    this.queueIndex = queue.getQueueIndex();
    this.topicName = queue.getTopicName();
    this.refetched = refetched;
    this.importedId =
        MessageRecord.hasFlag(buffer, index, MessageRecord.FLAG_IMPORTED)
            ? new MessageId(queue.getClusterMetadata().getClusterId(), 0, position)
                .toOriginalId(buffer, index)
                .toString()
            : null;
    boolean isAddressed = AddressedCopy.findAddressee(buffer, index) != null;
    Map<String, String> retryProperties =
        queue.isRetryQueue() || isAddressed ? MessageRecord.getProperties(buffer, index) : Map.of();
    this.origin =
        retryProperties.isEmpty()
            ? null
            : MessageOrigin.fromRetry(
                retryProperties, formatRecordId(), MessageRecord.getCreatedAtMs(buffer, index));
    this.originTopic =
        origin == null || isAddressed
            ? null
            : OriginTopic.fromProperties(origin.topic(), retryProperties);
  }

  /** Returns null for a retry that an earlier release or an operator has stored. */
  public @Nullable OriginTopic findOriginTopic() {
    return origin == null || !queue.isRetryQueue()
        ? OriginTopic.of(queue.getTopic().metadata())
        : originTopic;
  }

  /** Returns whether this is a retry whose topic was deleted and created again. */
  public boolean isOfReplacedTopic() {
    return originTopic != null && originTopic.isReplacedIn(queue.getClusterMetadata());
  }

  @Override
  public String getMessageId() {
    return origin == null ? formatRecordId() : origin.messageId();
  }

  private String formatRecordId() {
    return importedId == null ? queue.formatMessageId(position) : importedId;
  }

  @Override
  public String getTopic() {
    return origin == null || !queue.isRetryQueue() ? topicName : origin.topic();
  }

  @Override
  public String getKey() {
    if (releasedKey != null) {
      return releasedKey;
    }
    String key = new String(record, MessageRecord.HEADER_SIZE, keyLength, UTF_8);
    return origin == null
        ? key
        : MessageOrigin.getOriginalKey(key, MessageRecord.getProperties(wrapRecord(), 0));
  }

  @Override
  public String getTag() {
    String tag = MessageRecord.getTag(wrapRecord(), 0);
    return origin == null
        ? tag
        : AddressedCopy.getOriginalTag(tag, MessageRecord.getProperties(wrapRecord(), 0));
  }

  @Override
  public Map<String, String> getProperties() {
    Map<String, String> properties = MessageRecord.getProperties(wrapRecord(), 0);
    return origin == null ? properties : MessageOrigin.removeOriginProperties(properties);
  }

  @Override
  public byte[] getBody() {
    if (!hasBody()) {
      throw new IllegalStateException("the body of " + this + " is not buffered");
    }
    return Arrays.copyOfRange(record, bodyIndex, size);
  }

  @Override
  public ByteBuffer getBodyBuffer() {
    return ByteBuffer.wrap(record, bodyIndex, size - bodyIndex).slice().asReadOnlyBuffer();
  }

  @Override
  public String getBodyAsString() {
    return new String(record, bodyIndex, size - bodyIndex, UTF_8);
  }

  @Override
  public int getQueueIndex() {
    return queueIndex;
  }

  @Override
  public long getOffset() {
    return offset;
  }

  @Override
  public long getDeliverAtMs() {
    return origin == null ? MessageRecord.getDeliverAtMs(wrapRecord(), 0) : origin.deliverAtMs();
  }

  @Override
  public long getCreatedAtMs() {
    return origin == null ? MessageRecord.getCreatedAtMs(wrapRecord(), 0) : origin.createdAtMs();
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
  public void checkTopicSubscribed(ConsumerOptions options) throws UnsubscribedTopicException {
    if (origin != null
        && queue.isRetryQueue()
        && !options.isEmbedded()
        && !options.selectorsByTopic().containsKey(origin.topic())) {
      throw new UnsubscribedTopicException(origin.topic());
    }
  }

  OwnedQueue getQueue() {
    return queue;
  }

  public long getKeyHash() {
    return MessageRecord.getKeyHash(wrapRecord(), 0);
  }

  public long getPosition() {
    return position;
  }

  public boolean hasBody() {
    return record.length == size;
  }

  /** Keeps only what describes a blocked key. The message must be refetched for another call. */
  void releaseRecord() {
    releasedKey = getKey();
    record = Arrays.copyOf(record, MessageRecord.HEADER_SIZE);
    size = 0;
  }

  public boolean isReleased() {
    return releasedKey != null;
  }

  /** Returns the bytes that count against the prefetch budget, including an omitted body. */
  public int getSize() {
    return size;
  }

  boolean isRefetched() {
    return refetched;
  }

  void clearRefetched() {
    refetched = false;
  }

  public @Nullable BufferedMessage getNext() {
    return next;
  }

  void setNext(@Nullable BufferedMessage next) {
    this.next = next;
  }

  void setLocalFailureCount(int localFailureCount) {
    this.localFailureCount = localFailureCount;
  }

  /**
   * Reads the key and the start of the body, and returns a meaningless value that depends on both.
   */
  public int loadIntoCache() {
    return record[Math.min(MessageRecord.HEADER_SIZE, record.length - 1)]
        + record[Math.min(bodyIndex + CACHE_LINE_BYTES, record.length - 1)];
  }

  private ByteBuf wrapRecord() {
    return Unpooled.wrappedBuffer(record);
  }
}
