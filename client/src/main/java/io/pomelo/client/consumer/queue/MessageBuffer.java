package io.pomelo.client.consumer.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.consumer.DeliveryEntries;
import java.util.ArrayList;
import java.util.List;

/** Changes the messages of one broker group's FIFOs, and charges them to its prefetch budget. */
public final class MessageBuffer {
  /** A record of this size is buffered whole even beyond the budget. */
  private static final int SMALL_RECORD_BYTES = 2048;

  private final PrefetchBudget budget = new PrefetchBudget();
  private final boolean omitsExcessBodies;

  /**
   * A broker may exceed the budget by one record. With {@code omitsExcessBodies}, that takes little
   * memory, which matters to a node with hundreds of members.
   */
  public MessageBuffer(boolean omitsExcessBodies) {
    this.omitsExcessBodies = omitsExcessBodies;
  }

  public PrefetchBudget getBudget() {
    return budget;
  }

  /** Appends the current record of {@code entries}, which iterates over {@code buffer}. */
  public void appendRecord(
      KeyFifo fifo, DeliveryEntries entries, ByteBuf buffer, boolean refetched) {
    int maxBytes =
        omitsExcessBodies
            ? Math.max(SMALL_RECORD_BYTES, budget.getFreeBytes(refetched))
            : Integer.MAX_VALUE;
    appendMessage(fifo, new BufferedMessage(fifo.getQueue(), entries, buffer, refetched, maxBytes));
  }

  /** See {@link BufferedMessage#releaseRecord}. */
  public void releaseFirstMessage(KeyFifo fifo) {
    budget.removeMessage(fifo.getFirstMessage());
    fifo.releaseFirstMessage();
  }

  private void appendMessage(KeyFifo fifo, BufferedMessage message) {
    budget.addMessage(message);
    fifo.appendMessage(message);
  }

  public BufferedMessage removeFirstMessage(KeyFifo fifo) {
    BufferedMessage message = fifo.removeFirstMessage();
    budget.removeMessage(message);
    return message;
  }

  public void acknowledgeMessages(KeyFifo fifo, int count) {
    for (int i = 0; i < count; i++) {
      fifo.getQueue().acknowledgeOffset(removeFirstMessage(fifo).getOffset());
      fifo.clearFailures();
    }
  }

  /** Drops all but the first {@code keptCount} messages, to be refetched later. */
  public void dropMessages(KeyFifo fifo, int keptCount) {
    List<BufferedMessage> keptMessages = new ArrayList<>();
    while (fifo.getMessageCount() > 0) {
      BufferedMessage message = removeFirstMessage(fifo);
      if (keptMessages.size() < keptCount) {
        keptMessages.add(message);
      } else {
        fifo.addDroppedOffset(message.getOffset());
      }
    }
    for (BufferedMessage message : keptMessages) {
      // Only delivery may wait for a blocked key: other keys need the refetch budget to recover.
      message.clearRefetched();
      appendMessage(fifo, message);
    }
  }

  /** Charges {@code byteCount} for a FIFO beside its messages, instead of the earlier amount. */
  public void reserveBytes(KeyFifo fifo, int byteCount) {
    budget.addReservedBytes(fifo.setReservedBytes(byteCount));
  }

  /** Discards the messages, whose offsets stay unacknowledged, and removes the FIFO. */
  public void removeFifo(KeyFifo fifo) {
    while (fifo.getMessageCount() > 0) {
      removeFirstMessage(fifo);
    }
    reserveBytes(fifo, 0);
    fifo.setState(KeyFifo.State.IDLE);
    fifo.getQueue().removeFifo(fifo);
  }
}
