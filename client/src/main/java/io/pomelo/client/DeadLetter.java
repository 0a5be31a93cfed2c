package io.pomelo.client;

/**
 * A message in a consumer group's dead-letter topic.
 *
 * @param copy the message in that topic, whose id identifies the dead letter
 * @param topic the topic of the original
 * @param originalMessageId the id that the producer and the handler saw
 * @param attemptCount the failed handler calls
 * @param error the start of the last exception's description
 */
public record DeadLetter(
    MessageDetails copy, String topic, String originalMessageId, int attemptCount, String error) {}
