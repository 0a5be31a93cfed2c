package io.pomelo.grpc.consumer;

/** A consumer group and one of its topics. */
record SubscriptionName(String group, String topic) {}
