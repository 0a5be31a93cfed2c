package io.pomelo.client;

/**
 * One consumer group's subscription to one topic, over all broker groups.
 *
 * @param lag the visible messages whose acknowledgement is not committed
 * @param blockedKeyCount the keys whose first message a member retries
 */
public record SubscriptionTotals(
    String consumerGroup, String topic, int memberCount, long lag, long blockedKeyCount) {}
