package io.pomelo.broker.consumer.state;

/** Names one of a topic's subscriptions, and says whether any consumer reads it. */
public record SubscriptionSummary(String consumerGroup, boolean hasMembers) {}
