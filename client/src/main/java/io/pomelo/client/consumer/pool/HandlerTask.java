package io.pomelo.client.consumer.pool;

import io.pomelo.client.MessageHandler;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.StopConsumingException;
import io.pomelo.client.consumer.options.ConsumerOptions;
import io.pomelo.client.consumer.queue.BufferedMessage;
import io.pomelo.client.consumer.queue.KeyFifo;
import io.pomelo.protocol.Clock;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * The handler calls for the messages that a {@link KeyFifo} held when the task was created: one for
 * each message, or a part of one {@link HandlerBatch}. A handler thread runs it; the event loop
 * reads the outcome after the pool has passed it back.
 */
public final class HandlerTask implements HandlerWorker.Work, KeyFifo.RunningTask {
  /** Bounds how long a busy key delays its own acknowledgements and keeps its thread. */
  static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final AtomicIntegerFieldUpdater<HandlerTask> CALL_INDEX =
      AtomicIntegerFieldUpdater.newUpdater(HandlerTask.class, "callIndex");

  private final TaskOwner owner;
  private final KeyFifo fifo;
  private final BufferedMessage firstMessage;
  private final int messageCount;
  private final boolean isIsolated;
  private final long haltVersion;

  /** Whether later messages of the FIFO wait for the outcome. */
  private volatile boolean isAwaited;

  /** The index of the message in the current call; its complement once the task is sealed. */
  private volatile int callIndex;

  // Written by the handler thread.
  private long startNanos;
  private int batchedCount;
  private long lastBatchedOffset;
  private int handledCount;
  private long handledBytes;
  private long durationNanos;
  private @Nullable Throwable failure;
  private boolean isFailureShared;

  /** The link of {@link CompletedTasks}. */
  @Nullable HandlerTask previousCompleted;

  // Owned by the event loop.
  private int acknowledgedCount;
  private boolean isFinished;
  private boolean isInterrupted;

  public HandlerTask(TaskOwner owner, KeyFifo fifo, boolean isSingleCall) {
    this.owner = owner;
    this.fifo = fifo;
    this.firstMessage = fifo.getFirstMessage();
    // A remote client's acknowledgement must not wait for the call of its key's next message.
    this.messageCount = isSingleCall ? 1 : fifo.getMessageCount();
    if (messageCount < fifo.getMessageCount()) {
      this.isAwaited = true;
    }
    this.isIsolated = fifo.isIsolated();
    this.haltVersion = owner.getHaltVersion();
  }

  public TaskOwner getOwner() {
    return owner;
  }

  public BufferedMessage getFirstMessage() {
    return firstMessage;
  }

  public KeyFifo getFifo() {
    return fifo;
  }

  /** See {@link KeyFifo#isIsolated}. */
  boolean isIsolated() {
    return isIsolated;
  }

  @Override
  public List<HandlerTask> listTasks() {
    return List.of(this);
  }

  @Override
  public long getStartNanos() {
    return startNanos;
  }

  void setStartNanos(long startNanos) {
    this.startNanos = startNanos;
  }

  /** Handles a prefix of the messages, checking the lease immediately before each call. */
  void callHandler(MessageHandler handler, ConsumerOptions options, Clock clock) {
    BufferedMessage message = firstMessage;
    while (durationNanos < TIME_SLICE_NANOS && mayCallHandler(startNanos + durationNanos)) {
      try {
        if (!message.isOfReplacedTopic()) {
          message.checkTopicSubscribed(options);
          handler.handleMessage(message);
        }
      } catch (Throwable e) {
        failure = e;
        return;
      } finally {
        durationNanos = clock.getMonotonicNanos() - startNanos;
      }
      handledBytes += message.getSize();
      // The event loop changes the links only after sealing the task, so a link is read first.
      BufferedMessage next = message.getNext();
      if (++handledCount == messageCount
          || !CALL_INDEX.compareAndSet(this, handledCount - 1, handledCount)) {
        return;
      }
      message = Objects.requireNonNull(next);
    }
  }

  boolean mayCallHandler(long nowNanos) {
    return (haltVersion == owner.getHaltVersion() || fifo.getQueue().isDispatchable())
        && owner.mayDispatch(nowNanos);
  }

  /** Appends a prefix of the messages to {@code batch}, until that has {@code maxSize}. */
  void addToBatch(List<ReceivedMessage> batch, int maxSize) {
    BufferedMessage message = firstMessage;
    while (true) {
      batch.add(message);
      handledBytes += message.getSize();
      lastBatchedOffset = message.getOffset();
      if (++batchedCount == messageCount || batch.size() == maxSize) {
        return;
      }
      message = Objects.requireNonNull(message.getNext());
    }
  }

  void setBatchOutcome(@Nullable Throwable batchFailure, int batchSize, long batchNanos) {
    failure = batchFailure;
    isFailureShared = batchFailure != null && batchSize > 1;
    handledCount = batchFailure == null ? batchedCount : 0;
    durationNanos = batchNanos;
  }

  /** Forgets the handler calls, so that none of the messages is acknowledged. */
  void discardOutcome() {
    handledCount = 0;
    failure = null;
  }

  /**
   * Makes the current call the task's last, on the event loop, which may then change the FIFO.
   * Returns the number of unacknowledged messages whose call has returned.
   */
  public int seal() {
    return ~CALL_INDEX.updateAndGet(this, index -> index < 0 ? index : ~index) - acknowledgedCount;
  }

  /** Returns the number of messages in the current call. */
  public int getCallSize() {
    return Math.max(1, batchedCount);
  }

  /** Excludes messages from the outcome that were acknowledged after {@link #seal}. */
  public void addAcknowledged(int count) {
    acknowledgedCount += count;
  }

  /** Returns whether the outcome has been reported, or will be ignored. */
  public boolean isFinished() {
    return isFinished;
  }

  public void ignoreOutcome() {
    isFinished = true;
  }

  /** A call may swallow an interrupt and return without having done its work. */
  void markInterrupted() {
    isInterrupted = true;
  }

  public void isolateBatchedMessages() {
    if (batchedCount > 0) {
      fifo.isolateThrough(lastBatchedOffset);
    }
  }

  /** Passes the outcome to the owner, on the event loop. */
  void reportOutcome() {
    if (isFinished) {
      return;
    }
    isFinished = true;
    fifo.getQueue().onCallReturned(durationNanos);
    if (isFailureShared) {
      isolateBatchedMessages();
    }
    if (isInterrupted) {
      owner.onTaskCompleted(fifo, 0, 0, null, false);
    } else {
      owner.onTaskCompleted(
          fifo, handledCount - acknowledgedCount, durationNanos, failure, isFailureShared);
    }
  }

  /** Returns whether the FIFO has work that cannot start until the outcome is reported. */
  boolean isOutcomeUrgent() {
    return handledCount < messageCount || isAwaited;
  }

  @Override
  public void markAwaited() {
    if (!isAwaited) {
      isAwaited = true;
    }
  }

  boolean hasRequestedStop() {
    return failure instanceof StopConsumingException;
  }

  long getHandledBytes() {
    return handledBytes;
  }

  long getDurationNanos() {
    return durationNanos;
  }
}
