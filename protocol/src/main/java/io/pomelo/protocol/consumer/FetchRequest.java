package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * FETCH: reads part of one queue from any replica, without waiting for new messages. The response
 * is {@link DeliveryEntries} that cover a prefix of the range: continue from the last entry's end.
 * It is empty only if the range is, or if this replica has applied no message at {@code
 * startOffset} yet.
 *
 * <p>Errors: OVERLOADED (retry); REPLICA_UNAVAILABLE and STORAGE_FAILURE (use another replica);
 * TOPIC_NOT_FOUND if the replica has no such queue; UNKNOWN_MEMBER and STALE_EPOCH.
 *
 * @param membershipId the owner of the queue at {@code epoch}, whose tag filter then applies, or
 *     {@link #NO_MEMBERSHIP}
 * @param endOffset exclusive; Long.MAX_VALUE reads to the queue's end
 * @param keyHash {@link KeyHash#NO_KEY} for all messages; otherwise other keys become gaps. The
 *     broker compares 32 bits of the hash, so the client must compare keys.
 * @param maxBytes the response ends with the record that reaches this size; the broker may use less
 * @param hashRange null, or the range that the queue must have; otherwise the error is
 *     METADATA_STALE. After a split, a reader would take the keys of other queues for gaps
 */
public record FetchRequest(
    long membershipId,
    int epoch,
    int queueId,
    long startOffset,
    long endOffset,
    long keyHash,
    int maxBytes,
    @Nullable HashRange hashRange)
    implements Encodable {
  /** The membership id of a reader without a consumer group. */
  public static final long NO_MEMBERSHIP = 0;

  /**
   * With {@link #NO_MEMBERSHIP}, this epoch of a fetch or of a stream's queue also selects the
   * addressed copies of every consumer group. Any other makes them gaps.
   */
  public static final int ALL_COPIES_EPOCH = 1;

  /**
   * With {@link #NO_MEMBERSHIP}, this epoch lets a response from the archive begin with a
   * {@linkplain DeliveryEntries#readRank rank}.
   */
  public static final int RANKED_EPOCH = 2;

  public FetchRequest(
      long membershipId,
      int epoch,
      int queueId,
      long startOffset,
      long endOffset,
      long keyHash,
      int maxBytes) {
    this(membershipId, epoch, queueId, startOffset, endOffset, keyHash, maxBytes, null);
  }

  public FetchRequest withHashRange(HashRange range) {
    return new FetchRequest(
        membershipId, epoch, queueId, startOffset, endOffset, keyHash, maxBytes, range);
  }

  public FetchRequest withEpoch(int newEpoch) {
    return new FetchRequest(
        membershipId, newEpoch, queueId, startOffset, endOffset, keyHash, maxBytes, hashRange);
  }

  /** Returns a request for all messages from {@code startOffset}, without a consumer group. */
  public static FetchRequest withoutGroup(int queueId, long startOffset, int maxBytes) {
    return new FetchRequest(
        NO_MEMBERSHIP, 0, queueId, startOffset, Long.MAX_VALUE, KeyHash.NO_KEY, maxBytes);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(membershipId);
    Wire.writeVarInt(target, epoch);
    Wire.writeVarInt(target, queueId);
    Wire.writeVarLong(target, startOffset);
    Wire.writeVarLong(target, endOffset);
    target.writeLong(keyHash);
    Wire.writeVarInt(target, maxBytes);
    if (hashRange != null) {
      hashRange.encode(target);
    }
  }

  public static FetchRequest decode(ByteBuf source) {
    return new FetchRequest(
        source.readLong(),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        QueueProgress.readOffset(source),
        QueueProgress.readOffset(source),
        source.readLong(),
        Wire.readVarInt(source),
        source.isReadable() ? HashRange.decode(source) : null);
  }
}
