package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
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
 * @param acceptedAtMs only a broker of version 0.2 reads it, and refuses a redelivery if the SQL
 *     filter has changed since
 * @param checkedOffsets offsets that stay unchanged, but for which the leader refuses the request
 *     if it would refuse {@code action}. A broker before version 0.3 ignores them
 * @param layoutVersion that of the sender's layout. The response is QUEUE_SEALED if the topic has
 *     opened a queue since. A broker before version 0.3 ignores it
 */
public record ChangeProgressRequest(
    SubscriptionId subscription,
    boolean createsSubscription,
    Action action,
    List<QueueOffset> offsets,
    long acceptedAtMs,
    List<QueueOffset> checkedOffsets,
    long layoutVersion)
    implements Encodable {
  public static final int MAX_OFFSETS = 512;

  /** The value of an absent {@code layoutVersion}. */
  public static final long ANY_LAYOUT = Long.MAX_VALUE;

  /** The value of an absent {@code acceptedAtMs}. */
  private static final long ALWAYS_ACCEPTED = Long.MAX_VALUE;

  /** This {@code acceptedAtMs} precedes the change to any SQL filter. */
  private static final long NEVER_ACCEPTED = -1;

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
    this(
        subscription,
        createsSubscription,
        action,
        offsets,
        action == Action.REDELIVER ? NEVER_ACCEPTED : ALWAYS_ACCEPTED,
        List.of(),
        ANY_LAYOUT);
  }

  public ChangeProgressRequest withLayoutVersion(long version) {
    return new ChangeProgressRequest(
        subscription, createsSubscription, action, offsets, acceptedAtMs, checkedOffsets, version);
  }

  /** Returns a request that moves no offset, and is refused if this one would be. */
  public ChangeProgressRequest toCheck() {
    return new ChangeProgressRequest(
        subscription, createsSubscription, action, List.of(), acceptedAtMs, offsets, layoutVersion);
  }

  public static ChangeProgressRequest decode(ByteBuf source) {
    SubscriptionId subscription = SubscriptionId.decode(source);
    boolean createsSubscription = source.readBoolean();
    Action action = EnumCodec.readConstant(source, Action.class);
    List<QueueOffset> offsets = Wire.readList(source, MAX_OFFSETS, QueueOffset::decode);
    long acceptedAtMs = source.isReadable() ? source.readLong() : ALWAYS_ACCEPTED;
    boolean hasCheckedOffsets = source.isReadable();
    List<QueueOffset> checkedOffsets =
        hasCheckedOffsets ? Wire.readList(source, MAX_OFFSETS, QueueOffset::decode) : List.of();
    // An empty list is written only before a layout version.
    boolean hasLayoutVersion =
        source.isReadable() || (hasCheckedOffsets && checkedOffsets.isEmpty());
    return new ChangeProgressRequest(
        subscription,
        createsSubscription,
        action,
        offsets,
        acceptedAtMs,
        checkedOffsets,
        hasLayoutVersion ? source.readLong() : ANY_LAYOUT);
  }

  /** Reads what {@link #encodeNested} wrote. */
  public static ChangeProgressRequest decodeNested(ByteBuf source) {
    return decode(source.readSlice(Wire.readCount(source)));
  }

  /** Writes the request behind its size, because its last fields are optional. */
  public void encodeNested(ByteBuf target) {
    ByteBuf nested = Unpooled.buffer();
    encode(nested);
    Wire.writeBytes(target, ByteBufUtil.getBytes(nested));
  }

  @Override
  public void encode(ByteBuf target) {
    subscription.encode(target);
    target.writeBoolean(createsSubscription);
    EnumCodec.writeConstant(target, action);
    Wire.writeList(target, offsets);
    boolean hasLayoutVersion = layoutVersion != ANY_LAYOUT;
    boolean hasCheckedOffsets = !checkedOffsets.isEmpty() || hasLayoutVersion;
    if (acceptedAtMs != ALWAYS_ACCEPTED || hasCheckedOffsets) {
      target.writeLong(acceptedAtMs);
    }
    if (hasCheckedOffsets) {
      Wire.writeList(target, checkedOffsets);
    }
    if (hasLayoutVersion) {
      target.writeLong(layoutVersion);
    }
  }
}
