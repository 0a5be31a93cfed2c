package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import org.jspecify.annotations.Nullable;

/**
 * The conditions that a message must all meet.
 *
 * @param topicId or {@link #ANY}
 * @param keyHash or {@link KeyHash#NO_KEY} for all keys. The client must still compare keys.
 * @param position the log position of the record, or {@link #ANY}
 * @param fromMs the earliest {@linkplain #getTimeMs time}
 * @param toMs the exclusive end of the time range
 */
public record MessageFilter(int topicId, long keyHash, long position, long fromMs, long toMs)
    implements Encodable {
  public static final int ANY = -1;

  /** A record is assumed to be stored within this time of its creation, retries included. */
  public static final long MAX_SEND_MS = 60_000;

  public MessageFilter {
    if (position < ANY || fromMs < 0 || toMs < 0) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "position %d, fromMs %d and toMs %d must not be negative"
              .formatted(position, fromMs, toMs));
    }
  }

  /** Returns the time of the record at {@code index}; see {@link #computeTimeMs}. */
  public static long getTimeMs(ByteBuf buffer, int index) {
    return computeTimeMs(
        MessageRecord.getCreatedAtMs(buffer, index), MessageRecord.getDeliverAtMs(buffer, index));
  }

  /**
   * Returns the later of a message's creation time and its due time, which is 0 unless it is
   * delayed. A search relies on no record being stored long after its time.
   */
  public static long computeTimeMs(long createdAtMs, long deliverAtMs) {
    return Math.max(0, Math.max(createdAtMs, deliverAtMs));
  }

  public MessageFilter withPosition(long newPosition) {
    return new MessageFilter(topicId, keyHash, newPosition, fromMs, toMs);
  }

  public static MessageFilter decode(ByteBuf source) {
    return new MessageFilter(
        source.readInt(),
        source.readLong(),
        source.readLong(),
        source.readLong(),
        source.readLong());
  }

  /** Checks the fields that a reference has: the position, and the low 32 bits of the key hash. */
  public boolean matchesReference(long recordPosition, int shortKeyHash) {
    return (keyHash == KeyHash.NO_KEY || (int) keyHash == shortKeyHash)
        && (position == ANY || position == recordPosition);
  }

  /** Returns false for a null {@code topic}, which stands for a deleted one. */
  public boolean matchesTopic(@Nullable TopicMetadata topic) {
    return topic != null && (topicId == ANY || topicId == topic.topicId());
  }

  public boolean matchesTime(long timeMs) {
    return timeMs >= fromMs && timeMs < toMs;
  }

  @Override
  public void encode(ByteBuf target) {
    target
        .writeInt(topicId)
        .writeLong(keyHash)
        .writeLong(position)
        .writeLong(fromMs)
        .writeLong(toMs);
  }
}
