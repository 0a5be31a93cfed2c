package io.pomelo.client;

/**
 * One consumer group's subscription to one topic, over all broker groups.
 *
 * @param lag the visible messages whose acknowledgement is not committed
 * @param blockedKeyCount the keys whose first message a member retries
 * @param paused whether an operator has paused the delivery
 */
public record SubscriptionTotals(
    String consumerGroup,
    String topic,
    int memberCount,
    long lag,
    long blockedKeyCount,
    boolean paused) {
  /** Describes a subscription that is not paused. */
  public SubscriptionTotals(
      String consumerGroup, String topic, int memberCount, long lag, long blockedKeyCount) {
    this(consumerGroup, topic, memberCount, lag, blockedKeyCount, false);
  }
}
