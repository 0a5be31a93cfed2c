package io.pomelo.client.consumer.fetch;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.options.Ordering;
import io.pomelo.client.consumer.queue.BufferedMessage;
import io.pomelo.client.consumer.queue.KeyFifo;
import io.pomelo.client.consumer.queue.MessageBuffer;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.OffsetRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Reads back the messages that were dropped while their key was blocked.
 *
 * <p>A request for one key covers {@link #OFFSETS_PER_REQUEST}, so among thousands of keys it
 * returns about one message. Keys that wait at nearly the same offset therefore also share
 * unfiltered requests. Those serve the lowest such keys first, which thereby catch up with the
 * others.
 */
public final class Refetcher {
  private static final int MAX_REQUESTS_IN_FLIGHT = 4;
  private static final int MAX_RESPONSE_BYTES = 256 << 10;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /** The broker's limit for the index entries of one request. */
  private static final int OFFSETS_PER_REQUEST = 4096;

  private static final int MIN_SHARING_FIFOS = 32;

  private final ConsumerContext context;
  private final ReplicaSelector replicas;
  private final MessageBuffer messages;
  private final LongSupplier membershipId;
  private final Consumer<KeyFifo> completionListener;
  private final Set<KeyFifo> waitingFifos = new LinkedHashSet<>();
  private final Map<OwnedQueue, Integer> waitingCounts = new HashMap<>();

  /** The queues whose waiting FIFOs may be able to share a request. */
  private final Set<OwnedQueue> candidateQueues = new LinkedHashSet<>();

  /** The queues with a shared request in flight. */
  private final Set<OwnedQueue> sharingQueues = new LinkedHashSet<>();

  private int requestCount;

  /** {@code completionListener} gets a FIFO back after one request, whatever the outcome. */
  public Refetcher(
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
  public void refetchMessages(KeyFifo fifo) {
    waitingFifos.add(fifo);
    if (waitingCounts.merge(fifo.getQueue(), 1, Integer::sum) >= MIN_SHARING_FIFOS) {
      candidateQueues.add(fifo.getQueue());
    }
    sendRequests();
  }

  /** Sends as many waiting requests as the limits allow. */
  public void sendRequests() {
    while (!candidateQueues.isEmpty() && mayAddRequest(sharingQueues.size())) {
      OwnedQueue queue = candidateQueues.iterator().next();
      candidateQueues.remove(queue);
      if (!queue.isStopped() && !sharingQueues.contains(queue)) {
        findSharedOffset(queue).ifPresent(offset -> sendSharedRequest(queue, offset));
      }
    }
    while (!waitingFifos.isEmpty() && mayAddRequest(requestCount)) {
      KeyFifo fifo = waitingFifos.iterator().next();
      if (endWaiting(fifo) && !fifo.getQueue().isStopped()) {
        sendRequest(fifo);
      }
    }
  }

  private boolean mayAddRequest(int inFlightCount) {
    return inFlightCount < MAX_REQUESTS_IN_FLIGHT && messages.getBudget().mayRefetch();
  }

  /** Returns whether {@code fifo} was waiting. */
  private boolean endWaiting(KeyFifo fifo) {
    if (!waitingFifos.remove(fifo)) {
      return false;
    }
    waitingCounts.computeIfPresent(
        fifo.getQueue(), (queue, count) -> count == 1 ? null : count - 1);
    return true;
  }

  /** Reads a whole copy of {@code message}, outside the prefetch budget and the request limit. */
  public CompletableFuture<ReceivedMessage> loadMessage(OwnedQueue queue, BufferedMessage message) {
    CompletableFuture<ReceivedMessage> result = new CompletableFuture<>();
    replicas.fetchEntries(
        new FetchRequest(
            FetchRequest.NO_MEMBERSHIP,
            FetchRequest.ALL_COPIES_EPOCH,
            queue.getQueueId(),
            message.getOffset(),
            message.getOffset() + 1,
            KeyHash.NO_KEY,
            MAX_RESPONSE_BYTES),
        buffer -> {
          try {
            DeliveryEntries entries = new DeliveryEntries(buffer);
            if (entries.readNext()
                && entries.isRecord()
                && entries.getPosition() == message.getPosition()) {
              result.complete(new BufferedMessage(queue, entries, buffer, true, Integer.MAX_VALUE));
            }
          } finally {
            if (!result.isDone()) {
              result.completeExceptionally(
                  new PomeloException(
                      ErrorCode.REPLICA_UNAVAILABLE, "no replica returned " + message));
            }
          }
        });
    return result;
  }

  /**
   * Passes on the position that the message at {@code offset} has in this group, if it is found.
   */
  public void findPosition(int queueId, long offset, LongConsumer resultHandler) {
    replicas.fetchEntries(
        new FetchRequest(
            FetchRequest.NO_MEMBERSHIP,
            FetchRequest.ALL_COPIES_EPOCH,
            queueId,
            offset,
            offset + 1,
            KeyHash.NO_KEY,
            1),
        buffer -> {
          DeliveryEntries entries = new DeliveryEntries(buffer);
          if (entries.readNext() && entries.isRecord()) {
            resultHandler.accept(entries.getPosition());
          }
        });
  }

  private void sendRequest(KeyFifo fifo) {
    OffsetRange range = fifo.getDroppedRange();
    long keyHash = context.options().ordering() == Ordering.BY_KEY ? fifo.getKey() : KeyHash.NO_KEY;
    requestCount++;
    fetchEntries(
        fifo.getQueue(),
        range,
        keyHash,
        buffer -> appendMessages(fifo.getQueue(), List.of(fifo), range.startOffset(), buffer),
        () -> {
          requestCount--;
          completionListener.accept(fifo);
        });
  }

  /**
   * Returns the lowest offset near which enough FIFOs wait. A failed one returns after each
   * backoff, and must not pull the others' requests back.
   */
  private OptionalLong findSharedOffset(OwnedQueue queue) {
    long[] offsets =
        queue.getFifos().stream()
            .filter(fifo -> waitingFifos.contains(fifo) && !fifo.hasFailed())
            .mapToLong(KeyFifo::getLowestOffset)
            .sorted()
            .toArray();
    for (int index = 0; index + MIN_SHARING_FIFOS <= offsets.length; index++) {
      if (offsets[index + MIN_SHARING_FIFOS - 1] - offsets[index] < OFFSETS_PER_REQUEST) {
        return OptionalLong.of(offsets[index]);
      }
    }
    return OptionalLong.empty();
  }

  private void sendSharedRequest(OwnedQueue queue, long startOffset) {
    sharingQueues.add(queue);
    fetchEntries(
        queue,
        new OffsetRange(startOffset, queue.getNextOffset()),
        KeyHash.NO_KEY,
        buffer -> shareResponse(queue, startOffset, buffer),
        () -> {
          sharingQueues.remove(queue);
          candidateQueues.add(queue);
        });
  }

  /** Running FIFOs take part too, or they would fall behind the waiting ones. */
  private void shareResponse(OwnedQueue queue, long startOffset, ByteBuf buffer) {
    List<KeyFifo> fifos =
        queue.getFifos().stream()
            .filter(
                fifo ->
                    waitingFifos.contains(fifo) || fifo.mayRefetchWhileRunning(MAX_RESPONSE_BYTES))
            .toList();
    appendMessages(queue, fifos, startOffset, buffer);
    // The listener sends requests, so all served FIFOs must have stopped waiting before its first
    // call.
    fifos.stream()
        .filter(
            fifo -> (fifo.getMessageCount() > 0 || !fifo.hasDroppedMessages()) && endWaiting(fifo))
        .toList()
        .forEach(completionListener);
  }

  private void fetchEntries(
      OwnedQueue queue,
      OffsetRange range,
      long keyHash,
      Consumer<ByteBuf> entriesHandler,
      Runnable completion) {
    Runnable finishRequest =
        () -> {
          completion.run();
          sendRequests();
          context.handlerPool().exchangeTasks();
        };
    replicas.fetchEntries(
        new FetchRequest(
            membershipId.getAsLong(),
            queue.getEpoch(),
            queue.getQueueId(),
            range.startOffset(),
            range.endOffset(),
            keyHash,
            MAX_RESPONSE_BYTES,
            context.options().isReader() ? queue.getHashRange() : null),
        buffer -> {
          if (!buffer.isReadable()) {
            context.getRuntime().schedule(RETRY_DELAY, finishRequest);
            return;
          }
          try {
            entriesHandler.accept(buffer);
          } finally {
            finishRequest.run();
          }
        });
  }

  /** Gives a response to those of {@code fifos} that have no dropped message before it. */
  private void appendMessages(
      OwnedQueue queue, List<KeyFifo> fifos, long startOffset, ByteBuf buffer) {
    Map<Long, KeyFifo> fifosByKey = new HashMap<>();
    for (KeyFifo fifo : fifos) {

      if (fifo.hasDroppedMessages() && fifo.getDroppedRange().startOffset() >= startOffset) {
        fifosByKey.put(fifo.getKey(), fifo);
      }
    }
    long endOffset = startOffset;
    DeliveryEntries entries = new DeliveryEntries(buffer);
    while (entries.readNext()) {
      endOffset = entries.getEndOffset();
      if (!entries.isRecord()) {
        queue.onGapRefetched(endOffset);
        continue;
      }
      KeyFifo fifo = fifosByKey.get(context.options().ordering().getFifoKey(entries, buffer));
      if (fifo != null && fifo.isInDroppedRange(entries.getStartOffset())) {
        if (queue.acceptRefetchedOffset(entries.getStartOffset())) {
          messages.appendRecord(fifo, entries, buffer, true);
        }
        fifo.markRefetchedBefore(endOffset);
      }
    }
    for (KeyFifo fifo : fifosByKey.values()) {
      fifo.markRefetchedBefore(endOffset);
    }
  }
}
