package io.pomelo.client.consumer;

import io.pomelo.client.MessageHandler;
import io.pomelo.client.StopConsumingException;
import io.pomelo.protocol.Clock;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serial handler calls for the messages that a {@link KeyFifo} held when the task was created. A
 * handler thread runs it; the event loop reads the outcome after the pool has passed it back.
 */
final class HandlerTask {
  /** Bounds how long a busy key delays its own acknowledgements and keeps its thread. */
  static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Dispatcher dispatcher;
  private final KeyFifo fifo;
  private final BufferedMessage firstMessage;
  private final int messageCount;
  private int handledCount;
  private long handledBytes;
  private long durationNanos;
  private @Nullable Throwable failure;

  HandlerTask(Dispatcher dispatcher, KeyFifo fifo) {
    this.dispatcher = dispatcher;
    this.fifo = fifo;
    this.firstMessage = fifo.getFirstMessage();
    this.messageCount = fifo.getMessageCount();
  }

  /** Handles a prefix of the messages, checking the lease immediately before each call. */
  void callHandler(MessageHandler handler, Clock clock) {
    long startNanos = clock.getMonotonicNanos();
    BufferedMessage message = firstMessage;
    while (durationNanos < TIME_SLICE_NANOS && mayCallHandler(startNanos + durationNanos)) {
      try {
        handler.handleMessage(message);
      } catch (Throwable e) {
        failure = e;
        return;
      } finally {
        durationNanos = clock.getMonotonicNanos() - startNanos;
      }
      handledBytes += message.getSize();
      if (++handledCount == messageCount) {
        return;
      }
      message = Objects.requireNonNull(message.getNext());
    }
  }

  boolean mayCallHandler(long nowNanos) {
    return !fifo.getQueue().isStopped() && dispatcher.mayDispatch(nowNanos);
  }

  /** Forgets the handler calls, so that none of the messages is acknowledged. */
  void discardOutcome() {
    handledCount = 0;
    failure = null;
  }

  /** Passes the outcome to the dispatcher, on the event loop. */
  void reportOutcome() {
    dispatcher.onTaskCompleted(fifo, handledCount, failure);
  }

  /** Returns whether the FIFO has work that cannot start until the outcome is reported. */
  boolean isOutcomeUrgent() {
    return handledCount < messageCount || fifo.hasWaitingMessages();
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
