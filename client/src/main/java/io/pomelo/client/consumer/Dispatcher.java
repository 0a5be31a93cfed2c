package io.pomelo.client.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.StopConsumingException;
import io.pomelo.client.consumer.KeyFifo.State;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.record.MessageRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorts one broker group's messages into {@link KeyFifo}s, and keeps at most one handler task in
 * progress for each FIFO. That invariant is the ordering guarantee: a key's acknowledged messages
 * are always a prefix of its messages.
 */
final class Dispatcher {
  /**
   * A larger failed message is dropped like its successors, and this much of the prefetch budget is
   * reserved instead. A few large failures then cannot stop delivery, and the number of blocked
   * keys stays bounded.
   */
  private static final int MAX_BLOCKED_KEY_BYTES = 4096;

  private final ConsumerContext context;
  private final OwnedQueues queues;
  private final PrefetchBudget budget;
  private final Deadline lease;
  private final Refetcher refetcher;
  private final Runnable budgetListener;
  private final BlockedKeys blockedKeys = new BlockedKeys();

  /** Stopped queues with running handlers. A newer grant of such a queue waits for them. */
  private final Map<Integer, OwnedQueue> stoppingQueues = new HashMap<>();

  private List<KeyFifo> suspendedFifos = new ArrayList<>();

  /** {@code budgetListener} runs after handled or dropped messages have left the budget. */
  Dispatcher(
      ConsumerContext context,
      OwnedQueues queues,
      Deadline lease,
      ReplicaSelector replicas,
      LongSupplier membershipId,
      Runnable budgetListener) {
    this.context = context;
    this.queues = queues;
    this.budget = new PrefetchBudget();
    this.lease = lease;
    this.refetcher = new Refetcher(context, replicas, budget, membershipId, this::advanceFifo);
    this.budgetListener = budgetListener;
  }

  BlockedKeys getBlockedKeys() {
    return blockedKeys;
  }

  PrefetchBudget getBudget() {
    return budget;
  }

  /** Dispatches the {@link DeliveryEntries} in {@code buffer}; returns the size of all records. */
  long acceptEntries(ByteBuf buffer) {

    long recordBytes = 0;
    List<KeyFifo> newFifos = new ArrayList<>();
    DeliveryEntries entries = new DeliveryEntries(buffer);
    try {
      while (entries.readNext()) {
        recordBytes +=
            entries.isRecord() ? MessageRecord.getSize(buffer, entries.getRecordIndex()) : 0;
        OwnedQueue queue = queues.findQueue(entries.getQueueId());
        if (queue != null
            && queue.acceptEntry(entries, buffer)
            && !queue.deferMessage(entries, buffer)) {
          bufferMessage(queue, entries, buffer, newFifos);
        }
      }
    } catch (RuntimeException | Error e) {
      // A message may be accepted but not buffered, so its successors must not be handled.
      context.stopListener().onStopRequested(e);
      throw e;
    }
    // Tasks start only now, so that each covers all messages of its key in the buffer.
    newFifos.forEach(this::advanceFifo);
    context.handlerPool().exchangeTasks();
    return recordBytes;
  }

  /** Returns whether a handler call may start at {@code nowNanos}. Any thread may call this. */
  boolean mayDispatch(long nowNanos) {
    return !lease.hasPassed(nowNanos) && !context.handlerPool().isStopped();
  }

  /**
   * Handles the pending messages of one FIFO between two offsets, which a handover has deferred.
   */
  void refetchOffsets(OwnedQueue queue, long fifoKey, long firstOffset, long lastOffset) {
    KeyFifo fifo = queue.getOrCreateFifo(fifoKey);
    fifo.addDroppedOffset(firstOffset);
    fifo.addDroppedOffset(lastOffset);
    if (fifo.getState() == State.IDLE) {
      advanceFifo(fifo);
    } else {
      fifo.setHasWaitingMessages(true);
    }
  }

  /** Continues the FIFOs that were suspended, after a lease renewal. */
  void resumeFifos() {
    List<KeyFifo> fifos = suspendedFifos;
    suspendedFifos = new ArrayList<>();
    fifos.forEach(this::advanceFifo);
  }

  /** Discards the buffered messages of {@code stoppedQueues}. Running handler calls continue. */
  void stopQueues(List<OwnedQueue> stoppedQueues) {
    for (OwnedQueue queue : stoppedQueues) {
      queue.markStopped();
      queue.getFifos().stream()
          .filter(fifo -> fifo.getState() != State.RUNNING)
          .forEach(this::removeFifo);
      if (queue.hasRunningTasks()) {
        stoppingQueues.put(queue.getQueueId(), queue);
      }
    }
    if (!stoppedQueues.isEmpty()) {
      context.handlerPool().cancelStoppedTasks();
      refetcher.sendRequests();
    }
  }

  /** Stops and forgets queues that this consumer no longer owns. */
  void dropQueues(List<OwnedQueue> droppedQueues) {
    stopQueues(droppedQueues);
    droppedQueues.forEach(queues::removeQueue);
  }

  boolean hasStoppingQueues() {
    return !stoppingQueues.isEmpty();
  }

  /** Acknowledges {@code handledCount} messages; {@code failure} belongs to the one after them. */
  void onTaskCompleted(KeyFifo fifo, int handledCount, @Nullable Throwable failure) {
    for (int i = 0; i < handledCount; i++) {
      fifo.getQueue().acknowledgeOffset(removeFirstMessage(fifo).getOffset());
      fifo.setFailureCount(0);
    }
    if (failure == null
        || failure instanceof StopConsumingException
        || fifo.getQueue().isStopped()) {
      advanceFifo(fifo);
    } else {
      handleFailure(fifo, failure);
    }
    refetcher.sendRequests();
    budgetListener.run();
  }

  private void bufferMessage(
      OwnedQueue queue, DeliveryEntries entries, ByteBuf buffer, List<KeyFifo> newFifos) {
    KeyFifo fifo = queue.getOrCreateFifo(context.options().ordering().getFifoKey(entries, buffer));
    if (fifo.getState() != State.IDLE) {
      fifo.setHasWaitingMessages(true);
    } else if (fifo.getMessageCount() == 0) {
      newFifos.add(fifo);
    }
    if (fifo.getFailureCount() > 0 || fifo.hasDroppedMessages()) {
      fifo.addDroppedOffset(entries.getStartOffset());
    } else {
      appendMessage(fifo, new BufferedMessage(queue, entries, buffer, false));
    }
  }

  /** Takes the next step for a FIFO that waits for nothing. */
  private void advanceFifo(KeyFifo fifo) {
    OwnedQueue queue = fifo.getQueue();
    if (queue.isStopped()) {
      removeFifo(fifo);
      if (!queue.hasRunningTasks() && stoppingQueues.remove(queue.getQueueId(), queue)) {
        resumeFifos();
      }
    } else if (fifo.getMessageCount() > 0) {
      startTask(fifo);
    } else if (fifo.hasDroppedMessages()) {
      fifo.setState(State.WAITING);
      refetcher.refetchMessages(fifo);
    } else {
      removeFifo(fifo);
    }
  }

  private void startTask(KeyFifo fifo) {
    if (!mayDispatch(context.getClock().getMonotonicNanos())
        || (hasStoppingQueues() && stoppingQueues.containsKey(fifo.getQueue().getQueueId()))) {
      fifo.setState(State.WAITING);
      suspendedFifos.add(fifo);
      return;
    }
    fifo.setState(State.RUNNING);
    fifo.setHasWaitingMessages(fifo.hasDroppedMessages());
    fifo.getFirstMessage().setLocalFailureCount(fifo.getFailureCount());
    context.handlerPool().submitTask(new HandlerTask(this, fifo));
  }

  private void handleFailure(KeyFifo fifo, Throwable failure) {
    BufferedMessage message = fifo.getFirstMessage();
    FailureHandler failureHandler = context.failureHandler();
    failureHandler.logFailure(message, failure);
    fifo.setFailureCount(fifo.getFailureCount() + 1);
    dropSuccessors(fifo);
    if (!failureHandler.isForwarded(message)) {
      scheduleRetry(fifo, failure);
      return;
    }
    failureHandler.forwardMessage(
        message,
        failure,
        isStored -> {
          if (isStored || fifo.getQueue().isStopped()) {
            onTaskCompleted(fifo, isStored ? 1 : 0, null);
          } else {
            scheduleRetry(fifo, failure);
          }
          context.handlerPool().exchangeTasks();
        });
  }

  private void dropSuccessors(KeyFifo fifo) {
    BufferedMessage failedMessage = removeFirstMessage(fifo);
    while (fifo.getMessageCount() > 0) {
      fifo.addDroppedOffset(removeFirstMessage(fifo).getOffset());
    }
    // Only delivery may wait for a blocked key: other keys need the refetch budget to recover.
    failedMessage.clearRefetched();
    appendMessage(fifo, failedMessage);
  }

  private void scheduleRetry(KeyFifo fifo, Throwable failure) {
    BufferedMessage message = fifo.getFirstMessage();
    if (message.getSize() > MAX_BLOCKED_KEY_BYTES) {
      fifo.addDroppedOffset(removeFirstMessage(fifo).getOffset());
      budget.addReservedBytes(fifo.setReservedBytes(MAX_BLOCKED_KEY_BYTES));
    }
    fifo.setState(State.WAITING);
    BlockedKeys.Entry blocked =
        blockedKeys.recordFailure(
            fifo.getQueue(), message, failure, context.getClock().getWallTimeMs());
    blocked.startWaiting(() -> resumeBlockedFifo(fifo, blocked));
    context
        .getRuntime()
        .schedule(
            blocked.isSkipped()
                ? Duration.ZERO
                : context.options().retryPolicy().getDelayAfter(message.getAttempt()),
            blocked::endWaiting);
  }

  private void resumeBlockedFifo(KeyFifo fifo, BlockedKeys.Entry blocked) {
    if (blocked.isSkipped() && !fifo.getQueue().isStopped()) {
      // A large message was dropped instead, and is not refetched once it is acknowledged.
      if (fifo.getMessageCount() > 0) {
        removeFirstMessage(fifo);
      }
      fifo.getQueue().acknowledgeOffset(blocked.getOffset());
      fifo.setFailureCount(0);
    }
    advanceFifo(fifo);
    context.handlerPool().exchangeTasks();
  }

  private void appendMessage(KeyFifo fifo, BufferedMessage message) {
    budget.addMessage(message);
    fifo.appendMessage(message);
  }

  private BufferedMessage removeFirstMessage(KeyFifo fifo) {
    BufferedMessage message = fifo.removeFirstMessage();
    budget.removeMessage(message);
    return message;
  }

  private void removeFifo(KeyFifo fifo) {
    while (fifo.getMessageCount() > 0) {
      removeFirstMessage(fifo);
    }
    budget.addReservedBytes(fifo.setReservedBytes(0));
    fifo.setState(State.IDLE);
    fifo.getQueue().removeFifo(fifo);
  }
}
