package io.pomelo.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Inspects and changes the subscriptions of consumer groups. It is thread-safe. A method that is
 * given an unknown group or subscription fails with SUBSCRIPTION_NOT_FOUND.
 */
public interface ConsumerGroupAdmin {
  /** Returns all subscriptions, by group and topic. */
  List<SubscriptionTotals> listSubscriptions();

  CompletableFuture<List<SubscriptionTotals>> listSubscriptionsAsync();

  /** Returns one group's subscriptions, by topic. */
  List<SubscriptionTotals> listSubscriptions(String consumerGroup);

  CompletableFuture<List<SubscriptionTotals>> listSubscriptionsAsync(String consumerGroup);

  ConsumerGroupDescription describeGroup(String consumerGroup);

  default CompletableFuture<ConsumerGroupDescription> describeGroupAsync(String consumerGroup) {
    return describeGroupAsync(consumerGroup, Integer.MAX_VALUE);
  }

  /** Keeps only the {@code maxQueueCount} queues with the highest lag. The totals include all. */
  CompletableFuture<ConsumerGroupDescription> describeGroupAsync(
      String consumerGroup, int maxQueueCount);

  /** Computes the new offset of each queue of a subscription, and changes nothing. */
  ResetPlan planReset(String consumerGroup, String topic, ResetTarget target);

  CompletableFuture<ResetPlan> planResetAsync(
      String consumerGroup, String topic, ResetTarget target);

  /**
   * Commits the offsets of {@code plan}. Running members finish their current handler calls, and
   * continue from the new offsets. The controller carries the reset out, and finishes it even if
   * the caller dies or gets a TIMEOUT that names the operation. It needs format version 4.
   */
  void applyReset(ResetPlan plan);

  CompletableFuture<Void> applyResetAsync(ResetPlan plan);

  /**
   * Deletes a subscription, so that it no longer retains messages. It fails with
   * SUBSCRIPTION_CONFLICT while the subscription has members.
   */
  void deleteSubscription(String consumerGroup, String topic);

  CompletableFuture<Void> deleteSubscriptionAsync(String consumerGroup, String topic);
}
