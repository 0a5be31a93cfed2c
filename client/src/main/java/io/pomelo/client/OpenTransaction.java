package io.pomelo.client;

/**
 * A transaction that has no decision.
 *
 * @param topic the topic of its first message; empty if that topic was deleted
 * @param key the key of its first message. Several transactions may share it.
 * @param preparedAtMs when the broker stored it, in epoch milliseconds
 * @param checkCount the number of checks that the current leader has sent
 */
public record OpenTransaction(
    String transactionId,
    String producerGroup,
    String topic,
    String key,
    int messageCount,
    long preparedAtMs,
    int checkCount) {}
