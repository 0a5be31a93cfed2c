package io.pomelo.broker.consumer.state;

import io.pomelo.broker.core.MemoryAccounting;
import io.pomelo.protocol.memory.MemoryUse;
import java.util.List;

/** The accounted bytes of consumer group state, and the part that one consumer group may take. */
final class ConsumerMemory {
  /** A subscription's tables, and a consumer group of its own. */
  static final int SUBSCRIPTION_BYTES = 2048;

  /**
   * A watermark, and an owner with a delivery cursor or else a lock. It is charged without members
   * too, so that a consumer can always return to its subscription.
   */
  static final int SUBSCRIBED_QUEUE_BYTES = 128;

  /** A membership, its lease and its delivery stream. */
  static final int MEMBER_BYTES = 1024;

  /** The references between a member and one subscription. */
  static final int MEMBER_TOPIC_BYTES = 16;

  static final int RANGE_BYTES = 40;

  private static final int TAG_BYTES = 64;

  /** A consumer group may use the reserve for this many ranges, and an operator for any number. */
  private static final int RESERVED_RANGE_COUNT = 64;

  private static final int RESERVE_DIVISOR = 8;

  private ConsumerMemory() {}

  static long computeSubscriptionBytes(long queueCount) {
    return SUBSCRIPTION_BYTES + queueCount * SUBSCRIBED_QUEUE_BYTES;
  }

  static long computeSubscriptionBytes(Subscription subscription) {
    return computeSubscriptionBytes(subscription.getQueues().getSlotCount())
        + computeTagBytes(subscription.getTagFilter().getTags());
  }

  static long computeTagBytes(List<String> tags) {
    return tags.stream().mapToLong(tag -> TAG_BYTES + 2L * tag.length()).sum();
  }

  /**
   * Returns how many ranges the commits of a consumer group with {@code rangeCount} may add. A
   * group may hold as many as remain free, so one with many failing keys leaves space for the
   * others.
   */
  static long countAllowedRanges(MemoryAccounting memoryAccounting, int rangeCount) {
    long freeCount = memoryAccounting.getFreeBytes(MemoryUse.ACKNOWLEDGED_RANGES) / RANGE_BYTES;
    long reserveCount =
        memoryAccounting.getLimitBytes(MemoryUse.ACKNOWLEDGED_RANGES)
            / RESERVE_DIVISOR
            / RANGE_BYTES;
    long sharedCount = (freeCount - reserveCount - rangeCount) / 2;
    return Math.clamp(Math.max(sharedCount, RESERVED_RANGE_COUNT - rangeCount), 0, freeCount);
  }

  static void registerRecounts(MemoryAccounting memoryAccounting, GroupDirectory directory) {
    memoryAccounting.registerRecount(
        MemoryUse.SUBSCRIPTIONS,
        () ->
            directory.listSubscriptions().stream()
                .mapToLong(ConsumerMemory::computeSubscriptionBytes)
                .sum());
    memoryAccounting.registerRecount(
        MemoryUse.MEMBERS,
        () ->
            directory.getMembers().stream()
                .mapToLong(
                    member ->
                        MEMBER_BYTES + (long) MEMBER_TOPIC_BYTES * member.getSubscriptions().size())
                .sum());
    memoryAccounting.registerRecount(
        MemoryUse.ACKNOWLEDGED_RANGES,
        () ->
            RANGE_BYTES
                * directory.listSubscriptions().stream()
                    .mapToLong(
                        subscription ->
                            subscription.getProgress().recountRanges()
                                + subscription.listKeyLeases().stream()
                                    .mapToLong(KeyLease::getRangeCount)
                                    .sum())
                    .sum());
  }
}
