package io.pomelo.client.consumer.queue;

/** Counts the bytes of one broker group's buffered messages. */
public final class PrefetchBudget {
  private int limitBytes;
  private long deliveredBytes;

  /** Limited separately, so that blocked keys that fill the budget can still be refetched. */
  private long refetchedBytes;

  /** Sets the group's share of the consumer's limit, which changes with the number of groups. */
  public void setLimitBytes(int limitBytes) {
    this.limitBytes = limitBytes;
  }

  public int getLimitBytes() {
    return limitBytes;
  }

  /** Returns the bytes that may still be delivered; negative after the broker has overdrawn. */
  public long getAvailableBytes() {
    return limitBytes - deliveredBytes;
  }

  /** Returns whether delivery or refetching waits for buffered messages to leave. */
  public boolean isExhausted() {
    return getAvailableBytes() <= 0 || !mayRefetch();
  }

  int getFreeBytes(boolean refetched) {
    return (int) Math.max(0, limitBytes - (refetched ? refetchedBytes : deliveredBytes));
  }

  public boolean mayRefetch() {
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
