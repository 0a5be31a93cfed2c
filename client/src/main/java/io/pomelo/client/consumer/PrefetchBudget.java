package io.pomelo.client.consumer;

/** Counts the bytes of one broker group's buffered messages. */
final class PrefetchBudget {
  private int limitBytes;
  private long deliveredBytes;

  /** Limited separately, so that blocked keys that fill the budget can still be refetched. */
  private long refetchedBytes;

  /** Sets the group's share of the consumer's limit, which changes with the number of groups. */
  void setLimitBytes(int limitBytes) {
    this.limitBytes = limitBytes;
  }

  int getLimitBytes() {
    return limitBytes;
  }

  /** Returns the bytes that may still be delivered; negative after the broker has overdrawn. */
  long getAvailableBytes() {
    return limitBytes - deliveredBytes;
  }

  /** Returns whether delivery or refetching waits for buffered messages to leave. */
  boolean isExhausted() {
    return getAvailableBytes() <= 0 || !mayRefetch();
  }

  int getFreeBytes(boolean refetched) {
    return (int) Math.max(0, limitBytes - (refetched ? refetchedBytes : deliveredBytes));
  }

  boolean mayRefetch() {
    return refetchedBytes < limitBytes;
  }

  void addMessage(BufferedMessage message) {
    addBytes(message.getSize(), message.isRefetched());
  }

  void removeMessage(BufferedMessage message) {
    addBytes(-message.getSize(), message.isRefetched());
  }

  void addReservedBytes(int delta) {
    deliveredBytes += delta;
  }

  private void addBytes(int delta, boolean refetched) {
    if (refetched) {
      refetchedBytes += delta;
    } else {
      deliveredBytes += delta;
    }
  }
}
