package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.QueueMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The header fields at a log position. They are unverified, because the position may not be a
 * record's: only FIND_MESSAGES shows that the message exists.
 *
 * @param queueId the queue that has the record now, which after a split is not the one that it
 *     names
 * @param move optional, and only in the response to a request with a group
 */
public record MessageLocation(int queueId, long deliverAtMs, @Nullable Move move)
    implements Encodable {
  /** Where a move has taken the message. */
  public sealed interface Move {}

  /** The group has a copy of the record, with another id. */
  public record Imported(long recordId) implements Move {}

  /**
   * The group has handed the message over. It has its offset in the queue with the number {@code
   * queueIndex} or, after a split of that one, in the queue of its key.
   */
  public record HandedOver(int topicId, int queueIndex, long keyHash, long offset) implements Move {
    /** Returns whether {@code queue}, which is one of the topic's, may have the message. */
    public boolean mayBeIn(QueueMetadata queue) {
      return queue.index() == queueIndex
          || (keyHash != KeyHash.NO_KEY
              && queue.hashRange().contains(KeyHash.getRoutingHash(keyHash)));
    }
  }

  public MessageLocation(int queueId, long deliverAtMs) {
    this(queueId, deliverAtMs, null);
  }

  public static MessageLocation decode(ByteBuf source) {
    int queueId = source.readInt();
    long deliverAtMs = source.readLong();
    if (!source.isReadable()) {
      return new MessageLocation(queueId, deliverAtMs);
    }
    return new MessageLocation(
        queueId,
        deliverAtMs,
        source.readBoolean()
            ? new HandedOver(
                source.readInt(), source.readInt(), source.readLong(), source.readLong())
            : new Imported(source.readLong()));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(queueId).writeLong(deliverAtMs);
    if (move instanceof Imported imported) {
      target.writeBoolean(false).writeLong(imported.recordId());
    } else if (move instanceof HandedOver moved) {
      target.writeBoolean(true).writeInt(moved.topicId()).writeInt(moved.queueIndex());
      target.writeLong(moved.keyHash()).writeLong(moved.offset());
    }
  }
}
