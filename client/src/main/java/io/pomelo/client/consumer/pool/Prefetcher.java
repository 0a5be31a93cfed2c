package io.pomelo.client.consumer.pool;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.consumer.queue.BufferedMessage;
import io.pomelo.client.consumer.queue.KeyFifo;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.protocol.consumer.DeliveryEntries;
import java.util.List;

/**
 * Reads the state of many messages in short loops before it is needed, so that the processor
 * overlaps their cache misses. With thousands of queues, those are most of a message's cost.
 */
public final class Prefetcher {
  private final int[] queueIds = new int[64];

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("UnusedVariable")
  private int sink;

  /** Loads the queues of the {@link DeliveryEntries} in {@code buffer}, without consuming them. */
  public void loadQueues(OwnedQueues queues, ByteBuf buffer) {
    int readerIndex = buffer.readerIndex();
    DeliveryEntries entries = new DeliveryEntries(buffer);
    while (buffer.isReadable()) {
      int count = 0;
      while (count < queueIds.length && entries.readNext()) {
        queueIds[count++] = entries.getQueueId();
      }
      for (int i = 0; i < count; i++) {
        OwnedQueue queue = queues.findQueue(queueIds[i]);
        sink += queue == null ? 0 : queue.loadIntoCache();
      }
    }
    buffer.readerIndex(readerIndex);
  }

  /** Loads what acknowledging the messages of {@code tasks} changes. */
  void loadFifos(List<HandlerTask> tasks) {
    for (HandlerTask task : tasks) {
      BufferedMessage message = task.getFirstMessage();
      KeyFifo fifo = task.getFifo();
      // Both objects span two cache lines.
      sink +=
          message.getSize()
              + (message.getNext() == null ? 0 : 1)
              + fifo.getMessageCount()
              + fifo.getQueue().loadIntoCache();
    }
  }
}
