package io.pomelo.client;

import io.pomelo.protocol.inspection.HandlerFailure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a consumer group.
 *
 * @param blockedKeys oldest first; up to 256 for each member and broker group
 * @param queues by topic and index
 */
public record ConsumerGroupDescription(
    String name,
    List<SubscriptionTotals> subscriptions,
    List<Member> members,
    List<BlockedKey> blockedKeys,
    List<QueueLag> queues) {
  /** A running consumer, and the totals of the queues that it owns. */
  public record Member(String memberId, String address, int queueCount, long lag) {}

  /** A key whose later messages wait because the handler fails for {@code messageId}. */
  public record BlockedKey(
      String topic,
      String key,
      String messageId,
      int queue,
      long offset,
      String memberId,
      HandlerFailure failure) {}

  /**
   * The progress in one queue.
   *
   * @param committedOffset the lowest offset that is not acknowledged
   * @param owner a member id, or null if the queue is unowned
   */
  public record QueueLag(
      String topic,
      int queue,
      int groupId,
      long committedOffset,
      long endOffset,
      long lag,
      @Nullable String owner) {}
}
