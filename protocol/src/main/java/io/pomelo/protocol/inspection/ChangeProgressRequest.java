package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * CHANGE_PROGRESS: changes a subscription's progress, whether or not it has members. Either all of
 * {@code offsets} take effect or none does. Repeating a request can only cause duplicates. The
 * response is empty, or SUBSCRIPTION_NOT_FOUND, INVALID_ARGUMENT or LIMIT_EXCEEDED.
 *
 * @param createsSubscription whether a missing subscription is first created, at the earliest
 *     offsets
 * @param acceptedAtMs for a redelivery, a time at which the subscription's SQL filter accepted the
 *     messages, or {@link #ALWAYS_ACCEPTED}
 */
public record ChangeProgressRequest(
    SubscriptionId subscription,
    boolean createsSubscription,
    Action action,
    List<QueueOffset> offsets,
    long acceptedAtMs)
    implements Encodable {
  public static final int MAX_OFFSETS = 512;
  public static final long ALWAYS_ACCEPTED = Long.MAX_VALUE;

  /** What happens at each offset. */
  public enum Action {
    /** All lower offsets of the queue become acknowledged, and all others unacknowledged. */
    RESET,
    /** One offset becomes acknowledged. */
    ACKNOWLEDGE,
    /** One offset becomes unacknowledged, so its message is delivered again. */
    REDELIVER
  }

  /** An offset in one queue of the subscription. */
  public record QueueOffset(int queueId, long offset) implements Encodable {
    public static QueueOffset decode(ByteBuf source) {
      return new QueueOffset(Wire.readVarInt(source), Wire.readVarLong(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, queueId);
      Wire.writeVarLong(target, offset);
    }
  }

  public ChangeProgressRequest(
      SubscriptionId subscription,
      boolean createsSubscription,
      Action action,
      List<QueueOffset> offsets) {
    this(subscription, createsSubscription, action, offsets, ALWAYS_ACCEPTED);
  }

  public static ChangeProgressRequest decode(ByteBuf source) {
    return new ChangeProgressRequest(
        SubscriptionId.decode(source),
        source.readBoolean(),
        EnumCodec.readConstant(source, Action.class),
        Wire.readList(source, MAX_OFFSETS, QueueOffset::decode),
        source.isReadable() ? source.readLong() : ALWAYS_ACCEPTED);
  }

  @Override
  public void encode(ByteBuf target) {
    subscription.encode(target);
    target.writeBoolean(createsSubscription);
    EnumCodec.writeConstant(target, action);
    Wire.writeList(target, offsets);
    if (acceptedAtMs != ALWAYS_ACCEPTED) {
      target.writeLong(acceptedAtMs);
    }
  }
}
