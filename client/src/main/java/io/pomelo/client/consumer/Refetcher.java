package io.pomelo.client.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.OffsetRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Reads back the messages that were dropped while their key was blocked. */
final class Refetcher {
  private static final int MAX_REQUESTS_IN_FLIGHT = 4;
  private static final int MAX_RESPONSE_BYTES = 256 << 10;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final ConsumerContext context;
  private final ReplicaSelector replicas;
  private final MessageBuffer messages;
  private final LongSupplier membershipId;
  private final Consumer<KeyFifo> completionListener;
  private final ArrayDeque<KeyFifo> waitingFifos = new ArrayDeque<>();
  private int requestCount;

  /** {@code completionListener} gets a FIFO back after one request, whatever the outcome. */
  Refetcher(
      ConsumerContext context,
      ReplicaSelector replicas,
      MessageBuffer messages,
      LongSupplier membershipId,
      Consumer<KeyFifo> completionListener) {
    this.context = context;
    this.replicas = replicas;
    this.messages = messages;
    this.membershipId = membershipId;
    this.completionListener = completionListener;
  }

  /** Moves a prefix of the dropped range of {@code fifo} into its list of messages. */
  void refetchMessages(KeyFifo fifo) {
    waitingFifos.add(fifo);
    sendRequests();
  }

  /** Sends as many waiting requests as the limits allow. */
  void sendRequests() {
    while (!waitingFifos.isEmpty()
        && requestCount < MAX_REQUESTS_IN_FLIGHT
        && messages.getBudget().mayRefetch()) {
      KeyFifo fifo = waitingFifos.remove();
      if (!fifo.getQueue().isStopped()) {
        sendRequest(fifo);
      }
    }
  }

  private void sendRequest(KeyFifo fifo) {
    OwnedQueue queue = fifo.getQueue();
    OffsetRange range = fifo.getDroppedRange();
    long keyHash = context.options().ordering() == Ordering.BY_KEY ? fifo.getKey() : KeyHash.NO_KEY;
    requestCount++;
    replicas.fetchEntries(
        new FetchRequest(
            membershipId.getAsLong(),
            queue.getEpoch(),
            queue.getQueueId(),
            range.startOffset(),
            range.endOffset(),
            keyHash,
            MAX_RESPONSE_BYTES),
        buffer -> handleResponse(fifo, range.startOffset(), buffer));
  }

  private void handleResponse(KeyFifo fifo, long startOffset, ByteBuf buffer) {
    if (fifo.getDroppedRange().startOffset() != startOffset) {
      // A handover has released earlier messages meanwhile.
      finishRequest(fifo);
    } else if (buffer.isReadable()) {
      try {
        appendMessages(fifo, buffer);
      } finally {
        finishRequest(fifo);
      }
    } else {
      context.getRuntime().schedule(RETRY_DELAY, () -> finishRequest(fifo));
    }
  }

  private void appendMessages(KeyFifo fifo, ByteBuf buffer) {
    DeliveryEntries entries = new DeliveryEntries(buffer);
    while (entries.readNext()) {
      if (!entries.isRecord()) {
        fifo.getQueue().onGapRefetched(entries.getEndOffset());
      } else if (context.options().ordering().getFifoKey(entries, buffer) == fifo.getKey()
          && fifo.getQueue().isPending(entries.getStartOffset())
          && !fifo.getQueue().deferMessage(entries, buffer)) {
        messages.appendMessage(fifo, new BufferedMessage(fifo.getQueue(), entries, buffer, true));
      }
      fifo.markRefetchedBefore(entries.getEndOffset());
    }
  }

  private void finishRequest(KeyFifo fifo) {
    requestCount--;
    completionListener.accept(fifo);
    sendRequests();
    context.handlerPool().exchangeTasks();
  }
}
