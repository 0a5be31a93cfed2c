package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.RecordOrigin;
import java.util.List;

/**
 * FIND_MESSAGES: searches one source. The response is a {@link Page} of {@link FoundMessage}s.
 *
 * @param queueId the queue to search if {@code source} is QUEUE; otherwise ignored
 * @param maxCount the page size; the broker may use less
 * @param maxBodyBytes longer bodies are truncated
 * @param includesLateMessages whether a QUEUE search also returns the messages whose time is before
 *     the filter's range, but which became visible since its start
 * @param omitsCancelledTimers whether a TIMERS search skips them. An older broker ignores this
 * @param consumerGroup a group whose delivery is listed even if a message has more than {@link
 *     FoundMessage#MAX_DELIVERIES}, or empty. An older broker ignores this
 * @param recordSizes the sizes of the matching records in bytes, or empty for any size. An older
 *     broker ignores this
 * @param metadataVersion the version from which the sender has selected its sources. The broker
 *     fails with QUEUE_SEALED if a later split or move may have taken results elsewhere. An older
 *     broker ignores this
 */
public record FindMessagesRequest(
    Source source,
    int queueId,
    MessageFilter filter,
    Cursor cursor,
    int maxCount,
    int maxBodyBytes,
    boolean includesLateMessages,
    boolean omitsCancelledTimers,
    String consumerGroup,
    List<Integer> recordSizes,
    long metadataVersion)
    implements Encodable {
  /** The {@code metadataVersion} that disables the check. */
  public static final long ANY_VERSION = 0;

  private static final int MAX_RECORD_SIZES = 8;

  /** Where a message is referenced. It moves through the sources in this order only. */
  public enum Source {
    /** Half messages and the messages that wait behind them, in no particular order. */
    TRANSACTIONS,
    /** Pending timers, by due time and then by position. */
    TIMERS,
    /** The visible messages of one queue, by offset. */
    QUEUE
  }

  public FindMessagesRequest(
      Source source,
      int queueId,
      MessageFilter filter,
      Cursor cursor,
      int maxCount,
      int maxBodyBytes) {
    this(
        source,
        queueId,
        filter,
        cursor,
        maxCount,
        maxBodyBytes,
        /* includesLateMessages= */ false,
        /* omitsCancelledTimers= */ false,
        "",
        List.of(),
        ANY_VERSION);
  }

  /** Asks for the first message that a consumer must read to miss none since {@code timeMs}. */
  public static FindMessagesRequest ofFirstMessageSince(int queueId, long timeMs) {
    return new FindMessagesRequest(
        Source.QUEUE,
        queueId,
        new MessageFilter(
            MessageFilter.ANY, KeyHash.NO_KEY, MessageFilter.ANY, timeMs, Long.MAX_VALUE),
        Cursor.START,
        1,
        0,
        /* includesLateMessages= */ true,
        /* omitsCancelledTimers= */ false,
        "",
        List.of(),
        ANY_VERSION);
  }

  /** Returns this search for another page. */
  public FindMessagesRequest withPage(Cursor start, int pageSize) {
    return new FindMessagesRequest(
        source,
        queueId,
        filter,
        start,
        pageSize,
        maxBodyBytes,
        includesLateMessages,
        omitsCancelledTimers,
        consumerGroup,
        recordSizes,
        metadataVersion);
  }

  public FindMessagesRequest withoutCancelledTimers() {
    return new FindMessagesRequest(
        source,
        queueId,
        filter,
        cursor,
        maxCount,
        maxBodyBytes,
        includesLateMessages,
        /* omitsCancelledTimers= */ true,
        consumerGroup,
        recordSizes,
        metadataVersion);
  }

  public FindMessagesRequest withFilter(MessageFilter newFilter) {
    return new FindMessagesRequest(
        source,
        queueId,
        newFilter,
        cursor,
        maxCount,
        maxBodyBytes,
        includesLateMessages,
        omitsCancelledTimers,
        consumerGroup,
        recordSizes,
        metadataVersion);
  }

  public FindMessagesRequest withConsumerGroup(String newGroup) {
    return new FindMessagesRequest(
        source,
        queueId,
        filter,
        cursor,
        maxCount,
        maxBodyBytes,
        includesLateMessages,
        omitsCancelledTimers,
        newGroup,
        recordSizes,
        metadataVersion);
  }

  /** Returns this search for a queue of the layout at {@code version}. */
  public FindMessagesRequest withQueue(int newQueueId, long version) {
    return new FindMessagesRequest(
        source,
        newQueueId,
        filter,
        cursor,
        maxCount,
        maxBodyBytes,
        includesLateMessages,
        omitsCancelledTimers,
        consumerGroup,
        recordSizes,
        version);
  }

  /** Checks the fields that a reference has, so that no other record must be read. */
  public boolean matchesReference(long position, int shortKeyHash, int size) {
    return filter.matchesReference(position, shortKeyHash)
        && (recordSizes.isEmpty()
            || recordSizes.contains(size)
            || recordSizes.contains(size - RecordOrigin.PROPERTY_SIZE));
  }

  public static FindMessagesRequest decode(ByteBuf buffer) {
    return new FindMessagesRequest(
        EnumCodec.readConstant(buffer, Source.class),
        Wire.readVarInt(buffer),
        MessageFilter.decode(buffer),
        Cursor.decode(buffer),
        Wire.readVarInt(buffer),
        Wire.readVarInt(buffer),
        buffer.isReadable() && buffer.readBoolean(),
        buffer.isReadable() && buffer.readBoolean(),
        buffer.isReadable() ? Wire.readString(buffer) : "",
        buffer.isReadable() ? Wire.readList(buffer, MAX_RECORD_SIZES, Wire::readVarInt) : List.of(),
        buffer.isReadable() ? buffer.readLong() : ANY_VERSION);
  }

  @Override
  public void encode(ByteBuf target) {
    EnumCodec.writeConstant(target, source);
    Wire.writeVarInt(target, queueId);
    filter.encode(target);
    cursor.encode(target);
    Wire.writeVarInt(target, maxCount);
    Wire.writeVarInt(target, maxBodyBytes);
    target.writeBoolean(includesLateMessages).writeBoolean(omitsCancelledTimers);
    Wire.writeString(target, consumerGroup);
    Wire.writeList(target, recordSizes, Wire::writeVarInt);
    target.writeLong(metadataVersion);
  }
}
