package io.pomelo.client;

/**
 * A transaction that has no decision. A check names the topic and key of its first message. A
 * listing names those that it blocks, if any, and prefers the key with the most waiting messages.
 *
 * @param topic empty if the topic was deleted
 * @param key several transactions may share it
 * @param preparedAtMs when the broker stored it, in epoch milliseconds
 * @param checkCount the number of checks that the current leader has sent
 * @param waitingCount the messages that wait behind it; 0 in a check
 * @param keyUnreadable whether {@code key} is empty because the record is damaged; false in a check
 */
public record OpenTransaction(
    String transactionId,
    String producerGroup,
    String topic,
    String key,
    int messageCount,
    long preparedAtMs,
    int checkCount,
    int waitingCount,
    boolean keyUnreadable) {
  /** Describes a transaction whose key is known. */
  public OpenTransaction(
      String transactionId,
      String producerGroup,
      String topic,
      String key,
      int messageCount,
      long preparedAtMs,
      int checkCount,
      int waitingCount) {
    this(
        transactionId,
        producerGroup,
        topic,
        key,
        messageCount,
        preparedAtMs,
        checkCount,
        waitingCount,
        /* keyUnreadable= */ false);
  }
}
