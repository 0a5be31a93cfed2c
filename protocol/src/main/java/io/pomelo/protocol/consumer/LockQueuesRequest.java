package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * LOCK_QUEUES: acquires, renews or releases locks for a consumer that chooses its queues itself,
 * and creates missing subscriptions. A queue is refused while another holder has it or its
 * subscription has members. The response is a {@link LockQueuesResponse}, METADATA_STALE or
 * LIMIT_EXCEEDED.
 *
 * @param holderId identifies the consumer, whichever connection it uses
 * @param sequence increases with each of the holder's requests, and may wrap. A release that a
 *     later renewal has overtaken is ignored.
 * @param successors further queues to lock, which have predecessors; ignored below format version 3
 * @param subscriptionVersion that of a response which preceded the checks of the {@code successors}
 * @param isFinal whether the holder has shut down, so that its release ignores {@code sequence}
 * @param precedingPosition a {@link LockQueuesResponse#position} that was committed before the
 *     holder sent this release, or 0. No renewal up to it has overtaken the release
 */
public record LockQueuesRequest(
    String consumerGroup,
    long requiredMetadataVersion,
    long holderId,
    int sequence,
    boolean release,
    List<Integer> queueIds,
    List<Successor> successors,
    long subscriptionVersion,
    boolean isFinal,
    long precedingPosition)
    implements Encodable {
  public static final int MAX_QUEUES = 2048;

  /**
   * The minimum time from a request to the expiry of its locks. A RocketMQ client uses a lock for
   * 30 s from the response, for which it waits up to 1 s.
   */
  public static final int LEASE_MS = 33_000;

  /** What the sender knows of a queue's predecessors, in ascending order of their progress. */
  public enum Handover {
    /** The lock needs a stored completion. */
    UNCHECKED,
    /** Some keys have unacknowledged messages. The lock can only be renewed. */
    PENDING_KEYS,
    /** Only keys with an undecided transaction remain. */
    HELD_KEYS,
    /** The completion is stored with the lock. */
    COMPLETE
  }

  /** A queue that has replaced others. */
  public record Successor(int queueId, Handover handover) implements Encodable {
    private static final List<Handover> HANDOVERS = List.of(Handover.values());

    static Successor decode(ByteBuf source) {
      return new Successor(Wire.readVarInt(source), Wire.readEnum(source, HANDOVERS));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, queueId);
      target.writeByte(HANDOVERS.indexOf(handover));
    }
  }

  public LockQueuesRequest(
      String consumerGroup,
      long requiredMetadataVersion,
      long holderId,
      int sequence,
      boolean release,
      List<Integer> queueIds) {
    this(
        consumerGroup,
        requiredMetadataVersion,
        holderId,
        sequence,
        release,
        queueIds,
        List.of(),
        0,
        false,
        0);
  }

  public LockQueuesRequest {
    Limits.checkName("consumer group", consumerGroup);
  }

  public static LockQueuesRequest decode(ByteBuf source) {
    return new LockQueuesRequest(
        Wire.readString(source),
        source.readLong(),
        source.readLong(),
        source.readInt(),
        source.readBoolean(),
        Wire.readList(source, MAX_QUEUES, Wire::readVarInt),
        source.isReadable() ? Wire.readList(source, MAX_QUEUES, Successor::decode) : List.of(),
        source.isReadable() ? source.readLong() : 0,
        source.isReadable() && source.readBoolean(),
        source.isReadable() ? source.readLong() : 0);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    target
        .writeLong(requiredMetadataVersion)
        .writeLong(holderId)
        .writeInt(sequence)
        .writeBoolean(release);
    Wire.writeList(target, queueIds, Wire::writeVarInt);
    Wire.writeList(target, successors);
    target.writeLong(subscriptionVersion).writeBoolean(isFinal).writeLong(precedingPosition);
  }
}
