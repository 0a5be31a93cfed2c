package io.pomelo.connector.cluster;

/** A queue as JSON bodies name it. */
public record MessageQueue(String topic, String brokerName, int queueId) {}
