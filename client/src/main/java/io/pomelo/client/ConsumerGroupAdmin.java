package io.pomelo.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
   * Pauses or resumes the delivery to a group's consumers, which stay connected. Once a pause has
   * returned, no native consumer starts a handler call, and no gRPC consumer is sent a message.
   * Remoting consumers are sent none after one more second. It needs format version 4.
   *
   * @param topic null for all existing subscriptions of the group. Its retry topic, even a later
   *     one, is paused with the last of its other topics, and resumed with any
   */
  void setPaused(String consumerGroup, @Nullable String topic, boolean isPaused);

  CompletableFuture<Void> setPausedAsync(
      String consumerGroup, @Nullable String topic, boolean isPaused);

  /**
   * Deletes a subscription, so that it no longer retains messages. It fails with
   * SUBSCRIPTION_CONFLICT while the subscription has members.
   */
  void deleteSubscription(String consumerGroup, String topic);

  CompletableFuture<Void> deleteSubscriptionAsync(String consumerGroup, String topic);
}
