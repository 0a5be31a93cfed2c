package io.pomelo.client.consumer.dispatch;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.StopConsumingException;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.fetch.Refetcher;
import io.pomelo.client.consumer.fetch.ReplicaSelector;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.options.PollDemand;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.client.consumer.pool.DeferredCall;
import io.pomelo.client.consumer.pool.HandlerTask;
import io.pomelo.client.consumer.pool.Prefetcher;
import io.pomelo.client.consumer.pool.TaskOwner;
import io.pomelo.client.consumer.queue.BlockedKeys;
import io.pomelo.client.consumer.queue.BufferedMessage;
import io.pomelo.client.consumer.queue.KeyFifo;
import io.pomelo.client.consumer.queue.KeyFifo.State;
import io.pomelo.client.consumer.queue.MessageBuffer;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.client.consumer.queue.PrefetchBudget;
import io.pomelo.client.consumer.queue.StoppingAssignments;
import io.pomelo.client.consumer.retry.FailureHandler;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.record.MessageRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorts one broker group's messages into {@link KeyFifo}s, and keeps at most one handler task in
 * progress for each FIFO. That invariant is the ordering guarantee: a key's acknowledged messages
 * are always a prefix of its messages.
 */
public final class HandlerDispatcher implements TaskOwner {
  /**
   * A larger failed message is dropped like its successors, and this much of the prefetch budget is
   * reserved instead. A few large failures then cannot stop delivery, and the number of blocked
   * keys stays bounded.
   */
  private static final int MAX_BLOCKED_KEY_BYTES = 4096;

  private final ConsumerContext context;
  private final ConsumerKeys consumerKeys;
  private final OwnedQueues queues;
  private final MessageBuffer messages;
  private final Prefetcher prefetcher = new Prefetcher();
  private final Deadline lease;
  private final Refetcher refetcher;
  private final Runnable budgetListener;
  private final BlockedKeys blockedKeys = new BlockedKeys();
  private final StoppingAssignments stoppingAssignments;
  private final SlowCallMonitor slowCallMonitor;
  private final HotKeyGuard hotKeyGuard;
  private final Deadline closeDeadline;
  private List<KeyFifo> suspendedFifos = new ArrayList<>();

  /** The {@link StoppingAssignments#getVersion} at the last resumption. */
  private long resumedVersion;

  /** {@code budgetListener} runs after handled or dropped messages have left the budget. */
  public HandlerDispatcher(
      ConsumerContext context,
      ConsumerKeys consumerKeys,
      OwnedQueues queues,
      Deadline lease,
      ReplicaSelector replicas,
      LongSupplier membershipId,
      Runnable budgetListener) {
    this.context = context;
    this.consumerKeys = consumerKeys;
    this.queues = queues;
    this.lease = lease;
    this.messages = new MessageBuffer(context.options().isEmbedded());
    this.refetcher = new Refetcher(context, replicas, messages, membershipId, this::advanceFifo);
    this.budgetListener = budgetListener;
    this.stoppingAssignments = queues.getStoppingAssignments();
    this.closeDeadline = new Deadline(context.getClock());
    this.hotKeyGuard = new HotKeyGuard(context, messages);
    this.slowCallMonitor = new SlowCallMonitor(context, queues, messages, this);
  }

  public void poll() {
    hotKeyGuard.poll();
    boolean isResumeDue = resumedVersion != stoppingAssignments.getVersion();
    if (slowCallMonitor.checkCalls() || isResumeDue) {
      if (isResumeDue) {
        resumeFifos();
      }
      onMessagesRemoved();
      context.handlerPool().exchangeTasks();
    }
  }

  public BlockedKeys getBlockedKeys() {
    return blockedKeys;
  }

  public Refetcher getRefetcher() {
    return refetcher;
  }

  @Override
  public CompletableFuture<ReceivedMessage> loadMessage(HandlerTask task) {
    return refetcher.loadMessage(task.getFifo().getQueue(), task.getFirstMessage());
  }

  @Override
  public boolean isConsumerStopped() {
    return context.handlerPool().isStopped();
  }

  @Override
  public boolean hasLease() {
    return !lease.hasPassed();
  }

  @Override
  public void releaseMessage(HandlerTask task) {
    if (isRunning(task)) {
      messages.releaseFirstMessage(task.getFifo());
      onMessagesRemoved();
    }
  }

  public PrefetchBudget getBudget() {
    return messages.getBudget();
  }

  /** Dispatches the {@link DeliveryEntries} in {@code buffer}; returns the size of all records. */
  public long acceptEntries(ByteBuf buffer) {

    // A key whose task has completed then needs no second round trip.
    context.handlerPool().reportOutcomes();
    long recordBytes = 0;
    List<KeyFifo> newFifos = new ArrayList<>();
    PollDemand demand = context.options().pollDemand();

    DeliveryEntries entries = new DeliveryEntries(buffer);
    try {
      prefetcher.loadQueues(queues, buffer);
      while (entries.readNext()) {
        recordBytes +=
            entries.isRecord() ? MessageRecord.getSize(buffer, entries.getRecordIndex()) : 0;
        OwnedQueue queue = queues.findQueue(entries.getQueueId());
        if (demand != null && queue != null) {
          queue.limitCommits(demand);
        }
        if (queue != null && queue.acceptEntry(entries, buffer)) {
          bufferMessage(queue, entries, buffer, newFifos);
        }
      }
    } catch (RuntimeException | Error e) {
      // A message may be accepted but not buffered, so its successors must not be handled.
      context.stopListener().onStopRequested(e);
      throw e;
    }
    // Tasks start only now, so that each covers all messages of its key in the buffer.
    boolean mayDispatch = mayDispatch(getNowNanos());
    for (KeyFifo fifo : newFifos) {
      advanceFifo(fifo, mayDispatch);
    }
    context.handlerPool().exchangeTasks();
    return recordBytes;
  }

  @Override
  public long getHaltVersion() {
    return queues.getHaltVersion();
  }

  @Override
  public long getNowNanos() {
    return context.getClock().getMonotonicNanos();
  }

  @Override
  public boolean mayDispatch(long nowNanos) {
    return !lease.hasPassed(nowNanos) && context.handlerPool().mayStartCalls();
  }

  /** Continues those of the suspended FIFOs that no longer have to wait. */
  public void resumeFifos() {
    resumedVersion = stoppingAssignments.getVersion();
    List<KeyFifo> fifos = suspendedFifos;
    suspendedFifos = new ArrayList<>();
    fifos.forEach(this::advanceFifo);
  }

  /** Discards the buffered messages of {@code stoppedQueues}. Running handler calls continue. */
  public void stopQueues(List<OwnedQueue> stoppedQueues) {
    for (OwnedQueue queue : stoppedQueues) {
      queue.markStopped();
      queue.getFifos().stream()
          .filter(fifo -> fifo.getState() != State.RUNNING)
          .forEach(messages::removeFifo);
      stoppingAssignments.updateAssignment(queue);
    }
    if (!stoppedQueues.isEmpty()) {
      context.handlerPool().cancelStoppedTasks();
      refetcher.sendRequests();
    }
  }

  /** Stops and forgets queues that this consumer no longer owns. */
  public void dropQueues(List<OwnedQueue> droppedQueues) {
    stopQueues(droppedQueues);
    droppedQueues.forEach(queues::removeQueue);
  }

  public void beginClose() {
    closeDeadline.setAfter(context.options().closeTimeout());
  }

  /**
   * Returns whether a closing source, whose queues are stopped, need not wait for any call. A
   * closing consumer waits in all groups, since a move can bring the lease of a call to any of
   * them.
   */
  public boolean isDrained() {
    return stoppingAssignments.isEmpty()
        || context.handlerPool().mayStartCalls()
        || closeDeadline.hasPassed()
        || context.handlerPool().isAbandoned();
  }

  /** Returns whether {@code task} belongs to this broker group, which awaits its outcome. */
  public boolean isRunning(HandlerTask task) {
    return equals(task.getOwner()) && !task.isFinished();
  }

  /** Continues with the pending messages of a sealed task's FIFO, whatever its outcome will be. */
  void abandonTask(HandlerTask task) {
    task.ignoreOutcome();
    messages.dropMessages(task.getFifo(), 0);
    task.getFifo().clearFailures();
    advanceFifo(task.getFifo());
  }

  @Override
  public void onTaskCompleted(
      KeyFifo fifo,
      int handledCount,
      long durationNanos,
      @Nullable Throwable failure,
      boolean isFailureShared) {
    messages.acknowledgeMessages(fifo, handledCount);
    if (failure == null && handledCount > 0) {
      hotKeyGuard.checkBacklog(fifo, (double) durationNanos / handledCount);
    }
    if (failure == null
        || failure instanceof StopConsumingException
        || failure instanceof DeferredCall.WithdrawnException
        || fifo.getQueue().isStopped()) {
      advanceFifo(fifo);
    } else {
      handleFailure(fifo, FailureHandler.toPrintable(failure), isFailureShared);
    }
    onMessagesRemoved();
  }

  private void onMessagesRemoved() {
    refetcher.sendRequests();
    budgetListener.run();
  }

  private void bufferMessage(
      OwnedQueue queue, DeliveryEntries entries, ByteBuf buffer, List<KeyFifo> newFifos) {
    KeyFifo fifo = queue.getOrCreateFifo(context.options().ordering().getFifoKey(entries, buffer));
    if (fifo.getState() != State.IDLE) {
      fifo.onMessagesWaiting();
    } else if (fifo.getMessageCount() == 0) {
      newFifos.add(fifo);
    }
    if (fifo.hasFailed() || fifo.hasDroppedMessages()) {
      fifo.addDroppedOffset(entries.getStartOffset());
    } else {
      messages.appendRecord(fifo, entries, buffer, false);
    }
  }

  /** Takes the next step for a FIFO that waits for nothing. */
  private void advanceFifo(KeyFifo fifo) {
    advanceFifo(fifo, false);
  }

  private void advanceFifo(KeyFifo fifo, boolean isLeaseChecked) {
    OwnedQueue queue = fifo.getQueue();
    if (fifo.getMessageCount() > 0 && fifo.getFirstMessage().isReleased()) {
      messages.dropMessages(fifo, 0);
    }

    fifo.resumeWaiters();
    if (queue.isStopped()) {
      messages.removeFifo(fifo);
      stoppingAssignments.updateAssignment(queue);
    } else if (fifo.getMessageCount() == 0 && !fifo.hasDroppedMessages()) {
      messages.removeFifo(fifo);
    } else if (!queue.isDispatchable()
        || queue.isKeyRestricted(fifo.getKey(), context.options().ordering())
        || stoppingAssignments.isKeyRunning(fifo)) {
      // This wait lasts as long as another handler call, so it must hold no budget.
      messages.dropMessages(fifo, 0);
      suspendFifo(fifo);
    } else if (fifo.getMessageCount() == 0) {
      fifo.setState(State.WAITING);
      refetcher.refetchMessages(fifo);
    } else if (isLeaseChecked || mayDispatch(getNowNanos())) {
      startTask(fifo);
    } else {
      suspendFifo(fifo);
    }
  }

  private void suspendFifo(KeyFifo fifo) {
    fifo.setState(State.WAITING);
    suspendedFifos.add(fifo);
  }

  private void startTask(KeyFifo fifo) {
    KeyFifo running = consumerKeys.findRunningFifoOfKey(fifo);
    if (running != null) {
      // Without its first message, the FIFO would miss its turn during the refetch.
      messages.dropMessages(fifo, 1);
      fifo.setState(State.WAITING);
      running.addWaiter(() -> advanceFifo(fifo));
      return;
    }
    fifo.prepareAttempt();
    HandlerTask task =
        new HandlerTask(
            this, fifo, context.options().isEmbedded() || fifo.getQueue().isRetryQueue());
    fifo.setRunningTask(task);
    if (fifo.hasDroppedMessages()) {
      task.markAwaited();
    }
    context.handlerPool().submitTask(task);
  }

  private void handleFailure(KeyFifo fifo, Throwable failure, boolean isFailureShared) {
    BufferedMessage message = fifo.getFirstMessage();
    FailureHandler failureHandler = context.failureHandler();
    failureHandler.logFailure(message, failure);
    fifo.recordFailure();
    messages.dropMessages(fifo, 1);
    if (isFailureShared || !failureHandler.isForwarded(message, failure)) {
      scheduleRetry(fifo, failure);
      return;
    }
    failureHandler.forwardMessage(
        message,
        failure,
        isStored -> {
          if (isStored || fifo.getQueue().isStopped()) {
            onTaskCompleted(fifo, isStored ? 1 : 0, 0, null, false);
          } else {
            scheduleRetry(fifo, failure);
          }
          context.handlerPool().exchangeTasks();
        });
  }

  private void scheduleRetry(KeyFifo fifo, Throwable failure) {
    BufferedMessage message = fifo.getFirstMessage();
    if (message.getSize() > MAX_BLOCKED_KEY_BYTES) {
      messages.dropMessages(fifo, 0);
      messages.reserveBytes(fifo, MAX_BLOCKED_KEY_BYTES);
    }
    fifo.setState(State.WAITING);
    fifo.resumeWaiters();
    BlockedKeys.Entry blocked =
        blockedKeys.recordFailure(
            fifo.getQueue(),
            message,
            MessageOrigin.describeFailure(failure),
            context.getClock().getWallTimeMs());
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
        messages.removeFirstMessage(fifo);
      }
      fifo.getQueue().acknowledgeOffset(blocked.getOffset());
      fifo.clearFailures();
    }
    advanceFifo(fifo);
    context.handlerPool().exchangeTasks();
  }
}
