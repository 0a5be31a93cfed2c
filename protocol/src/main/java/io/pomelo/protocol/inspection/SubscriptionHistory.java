package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * What one broker group knows of a subscription's life. The times are command timestamps, raised
 * where necessary so that each event in one group follows the earlier ones that it knows.
 *
 * @param createdMs when the subscription was created with {@code start}
 * @param usedMs when it was last created or joined
 * @param deletedMs when it was last deleted, or 0
 */
public record SubscriptionHistory(
    SubscriptionId id, Start start, long createdMs, long usedMs, long deletedMs)
    implements Encodable {
  /** Where a subscription has started. */
  public enum Start {
    EARLIEST,
    LATEST,
    /** A RocketMQ client chooses the offset of each queue. */
    CHOSEN_BY_CLIENT
  }

  /** Returns the history of a subscription that has never existed. */
  public static SubscriptionHistory createEmpty(SubscriptionId id) {
    return new SubscriptionHistory(id, Start.EARLIEST, 0, 0, 0);
  }

  public static SubscriptionHistory decode(ByteBuf source) {
    return new SubscriptionHistory(
        SubscriptionId.decode(source),
        EnumCodec.readConstant(source, Start.class),
        source.readLong(),
        source.readLong(),
        source.readLong());
  }

  public boolean isLive() {
    return usedMs > deletedMs;
  }

  /** Returns whether the start is known, and is not that of a deleted subscription. */
  public boolean hasCurrentStart() {
    return createdMs > deletedMs;
  }

  public SubscriptionHistory withStart(Start newStart, long newCreatedMs) {
    return new SubscriptionHistory(id, newStart, newCreatedMs, usedMs, deletedMs);
  }

  public SubscriptionHistory withUse(long timeMs) {
    return new SubscriptionHistory(
        id, start, createdMs, Math.max(Math.max(timeMs, usedMs), deletedMs + 1), deletedMs);
  }

  public SubscriptionHistory withDeletion(long timeMs) {
    return new SubscriptionHistory(
        id, start, createdMs, usedMs, Math.max(Math.max(timeMs, usedMs), deletedMs));
  }

  /**
   * Returns the later use and deletion of both, with this start unless only the other is current.
   */
  public SubscriptionHistory mergeWith(SubscriptionHistory other) {
    SubscriptionHistory merged =
        new SubscriptionHistory(
            id,
            start,
            createdMs,
            Math.max(usedMs, other.usedMs),
            Math.max(deletedMs, other.deletedMs));
    return !merged.hasCurrentStart() && other.createdMs > merged.deletedMs
        ? merged.withStart(other.start, other.createdMs)
        : merged;
  }

  @Override
  public void encode(ByteBuf target) {
    id.encode(target);
    EnumCodec.writeConstant(target, start);
    target.writeLong(createdMs).writeLong(usedMs).writeLong(deletedMs);
  }
}
