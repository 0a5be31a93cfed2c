package io.pomelo.raft.message;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.log.LogPoint;

/**
 * Replicates entries. Without entries it is a heartbeat or announces the commit position.
 *
 * @param sequence increases with each request that the leader sends in its term
 * @param previous the point that the first entry follows
 * @param startPosition the leader's first retained position. A follower that lacks {@code previous}
 *     at this position restarts its log there.
 * @param catchUpPosition the lowest position that a lagging follower still needs
 * @param completedRestoreId the follower's restore id, once it may vote again
 * @param isResponseRequired false if the follower responds only when it has news
 * @param entries whole entries without padding; they extend to the end of the message
 */
public record AppendRequest(
    long sequence,
    LogPoint previous,
    long commitPosition,
    long startPosition,
    long catchUpPosition,
    long completedRestoreId,
    boolean isResponseRequired,
    ByteBuf entries)
    implements PeerMessage {
  @Override
  public MessageType getType() {
    return MessageType.APPEND_REQUEST;
  }

  /** Encodes all fields except {@code entries}, which the sender attaches without copying. */
  @Override
  public void encode(ByteBuf target) {
    previous.encode(target.writeLong(sequence));
    target
        .writeLong(commitPosition)
        .writeLong(startPosition)
        .writeLong(catchUpPosition)
        .writeLong(completedRestoreId)
        .writeBoolean(isResponseRequired);
  }

  static AppendRequest decode(ByteBuf source) {
    return new AppendRequest(
        source.readLong(),
        LogPoint.decode(source),
        source.readLong(),
        source.readLong(),
        source.readLong(),
        source.readLong(),
        source.readBoolean(),
        source.readSlice(source.readableBytes()));
  }
}
