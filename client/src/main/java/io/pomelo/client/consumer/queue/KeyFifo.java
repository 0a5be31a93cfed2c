package io.pomelo.client.consumer.queue;

import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.inspection.HandlerFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The unacknowledged messages of one queue that must be handled serially: a linked list of buffered
 * messages, followed by a range of offsets whose messages were dropped and must be refetched. It
 * exists only while it has messages of either kind.
 */
public final class KeyFifo {
  /** The handler calls that a FIFO waits for. */
  public interface RunningTask {
    /** Has the task report its completion without delay. */
    void markAwaited();
  }

  /**
   * A call of a stopped assignment that blocks its key.
   *
   * @param abandonment interrupts the call, and frees its key
   */
  public record HungCall(BufferedMessage message, HandlerFailure failure, Runnable abandonment) {}

  public enum State {
    /** Just created, or removed. */
    IDLE,
    /**
     * A handler task is queued or running, or the first message is being copied to another topic.
     */
    RUNNING,
    /**
     * For a retry delay, a refetch, the lease, or the key's call of an earlier assignment or
     * another member.
     */
    WAITING
  }

  private final OwnedQueue queue;
  private final long key;
  private State state = State.IDLE;
  private @Nullable BufferedMessage head;
  private @Nullable BufferedMessage tail;
  private int messageCount;
  private long bufferedBytes;
  private long deliveredBytes;
  private long droppedStartOffset;
  private long droppedEndOffset;
  private int failureCount;
  private long failedOffset;
  private long isolatedEndOffset;
  private int reservedBytes;

  private @Nullable RunningTask runningTask;
  private @Nullable HungCall hungCall;

  /** Continue the FIFOs of this key in other queues once this one is no longer running. */
  private @Nullable List<Runnable> waiters;

  KeyFifo(OwnedQueue queue, long key) {
    this.queue = queue;
    this.key = key;
  }

  public OwnedQueue getQueue() {
    return queue;
  }

  public long getKey() {
    return key;
  }

  public State getState() {
    return state;
  }

  public boolean isRunning() {
    return state == State.RUNNING;
  }

  public @Nullable HungCall findHungCall() {
    return hungCall;
  }

  /** Call this only in a stopped queue, where the FIFO ends with its call. */
  public void setHungCall(HungCall call) {
    hungCall = call;
  }

  public void setState(State newState) {
    queue.addRunningTasks((newState == State.RUNNING ? 1 : 0) - (state == State.RUNNING ? 1 : 0));
    state = newState;
    runningTask = null;
  }

  public int getMessageCount() {
    return messageCount;
  }

  /** Returns the size of the buffered messages that were not refetched. */
  public long getDeliveredBytes() {
    return deliveredBytes;
  }

  public BufferedMessage getFirstMessage() {
    return Objects.requireNonNull(head);
  }

  public BufferedMessage getMessage(int index) {
    BufferedMessage message = getFirstMessage();
    for (int i = 0; i < index; i++) {
      message = Objects.requireNonNull(message.getNext());
    }
    return message;
  }

  void appendMessage(BufferedMessage message) {
    if (tail == null) {
      head = message;
    } else {
      tail.setNext(message);
    }
    tail = message;
    messageCount++;
    bufferedBytes += message.getSize();
    deliveredBytes += message.isRefetched() ? 0 : message.getSize();
  }

  BufferedMessage removeFirstMessage() {
    BufferedMessage first = getFirstMessage();
    head = first.getNext();
    bufferedBytes -= first.getSize();
    deliveredBytes -= first.isRefetched() ? 0 : first.getSize();
    // The application may keep the message, which must not keep its successors reachable.
    if (--messageCount == 0) {
      tail = null;
    } else {
      first.setNext(null);
    }
    return first;
  }

  void releaseFirstMessage() {
    BufferedMessage first = getFirstMessage();
    deliveredBytes -= first.isRefetched() ? 0 : first.getSize();
    first.releaseRecord();
  }

  public boolean hasDroppedMessages() {
    return droppedStartOffset < droppedEndOffset;
  }

  /** Returns a lower bound of the offsets of the buffered and the dropped messages. */
  public long getLowestOffset() {
    return Math.min(
        head == null ? Long.MAX_VALUE : head.getOffset(),
        hasDroppedMessages() ? droppedStartOffset : Long.MAX_VALUE);
  }

  public OffsetRange getDroppedRange() {
    return new OffsetRange(droppedStartOffset, droppedEndOffset);
  }

  /** Extends the dropped range to contain {@code offset}. */
  public void addDroppedOffset(long offset) {
    boolean isFirst = !hasDroppedMessages();
    droppedStartOffset = isFirst ? offset : Math.min(droppedStartOffset, offset);
    droppedEndOffset = isFirst ? offset + 1 : Math.max(droppedEndOffset, offset + 1);
  }

  public boolean isInDroppedRange(long offset) {
    return droppedStartOffset <= offset && offset < droppedEndOffset;
  }

  public void markRefetchedBefore(long offset) {
    droppedStartOffset = Math.max(droppedStartOffset, offset);
  }

  /**
   * Returns whether a task runs, behind whose messages of under {@code maxBytes} the dropped ones
   * may be appended.
   */
  public boolean mayRefetchWhileRunning(int maxBytes) {
    return state == State.RUNNING
        && !hasFailed()
        && bufferedBytes < maxBytes
        && tail != null
        && tail.getOffset() < droppedStartOffset;
  }

  /** Returns whether the first message, which may have been dropped, has failed. */
  public boolean hasFailed() {
    return failureCount > 0;
  }

  public void recordFailure() {
    failureCount++;
    failedOffset = getFirstMessage().getOffset();
  }

  public void clearFailures() {
    failureCount = 0;
  }

  /** Passes the failure count to the first message, unless the failed one has expired. */
  public void prepareAttempt() {
    if (failureCount > 0 && getFirstMessage().getOffset() != failedOffset) {
      failureCount = 0;
    }
    getFirstMessage().setLocalFailureCount(failureCount);
  }

  /** Isolates the messages up to {@code offset}, which were part of a failed batch. */
  public void isolateThrough(long offset) {
    isolatedEndOffset = offset + 1;
  }

  /** Returns whether the first message may be the cause of a failure, and so joins no batch. */
  public boolean isIsolated() {
    return failureCount > 0
        || getFirstMessage().getOffset() < isolatedEndOffset
        || queue.isRetryQueue();
  }

  /** Replaces the prefetch bytes held in place of a dropped first message; returns the change. */
  int setReservedBytes(int byteCount) {
    int delta = byteCount - reservedBytes;
    reservedBytes = byteCount;
    return delta;
  }

  public void setRunningTask(RunningTask task) {
    setState(State.RUNNING);
    runningTask = task;
  }

  /** Has the running task, if there is one, report its completion without delay. */
  public void onMessagesWaiting() {
    if (runningTask != null) {
      runningTask.markAwaited();
    }
  }

  /** Has {@link #resumeWaiters} run {@code waiter}. The FIFO must be running. */
  public void addWaiter(Runnable waiter) {
    if (waiters == null) {
      waiters = new ArrayList<>();
    }
    waiters.add(waiter);
    onMessagesWaiting();
  }

  /** Call this when a task has ended and before the next starts, so that no waiter starves. */
  public void resumeWaiters() {
    List<Runnable> resumed = waiters;
    if (resumed != null) {
      waiters = null;
      setState(State.WAITING);
      resumed.forEach(Runnable::run);
    }
  }
}
