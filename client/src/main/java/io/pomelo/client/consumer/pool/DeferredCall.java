package io.pomelo.client.consumer.pool;

import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.consumer.origin.OriginTopic;
import io.pomelo.client.consumer.queue.KeyLeaseHolder;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A handler call that waits for a remote client to take its message. An adapter checks it at that
 * moment, as the consumer does immediately before each call. After its creation, it is used on the
 * event loop.
 */
public final class DeferredCall {
  /** Ends a call as if it had not begun: it is no acknowledgement, and no failed attempt. */
  public static final class WithdrawnException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public WithdrawnException() {
      super(null, null, false, false);
    }
  }

  private final HandlerTask task;

  private DeferredCall(HandlerTask task) {
    this.task = task;
  }

  /** Returns the call of the {@link io.pomelo.client.MessageHandler} that runs on this thread. */
  public static DeferredCall ofCurrentThread() {
    HandlerWorker worker =
        Objects.requireNonNull(HandlerWorker.CURRENT.get(), "the thread runs no handler");
    return new DeferredCall(Objects.requireNonNull(worker.findCall()).work().listTasks().get(0));
  }

  /**
   * Returns false while the lease has ended, the queue is being released or the consumer closes.
   */
  public boolean mayStart() {
    return task.mayCallHandler(task.getOwner().getNowNanos());
  }

  /** Returns whether the consumer will start no further call, as after a failure. */
  public boolean isConsumerStopped() {
    return task.getOwner().isConsumerStopped();
  }

  /** Returns whether the message comes from the group's retry topic. */
  public boolean isRetry() {
    return task.getFifo().getQueue().isRetryQueue();
  }

  /** Returns the topic that a retry of the message must record, or null if it is unknown. */
  public @Nullable OriginTopic findOriginTopic() {
    return task.getFirstMessage().findOriginTopic();
  }

  /** Returns whether an acknowledgement would never be committed. */
  public boolean isGrantLost() {
    KeyLeaseHolder holder = task.getFifo().getQueue().getKeyLeaseHolder();
    return holder == null ? task.getFifo().getQueue().isRemoved() : holder.hasEnded();
  }

  /** Without the lease, the assignment may be lost although {@link #isGrantLost} returns false. */
  public boolean hasLease() {
    KeyLeaseHolder holder = task.getFifo().getQueue().getKeyLeaseHolder();
    return holder == null ? task.getOwner().hasLease() : holder.hasLease();
  }

  /** Returns false if the handler's message exceeded the prefetch budget, and lacks its body. */
  public boolean hasBody() {
    return task.getFirstMessage().hasBody();
  }

  /** Returns the size of the whole record. Call this before {@link #releaseMessage}. */
  public int getRecordSize() {
    return task.getFirstMessage().getSize();
  }

  /** Frees the handler's message and its prefetch bytes, while the call continues. */
  public void releaseMessage() {
    task.getOwner().releaseMessage(task);
  }

  /** Makes one attempt to read the whole message from a replica. */
  public CompletableFuture<ReceivedMessage> loadMessage() {
    return task.getOwner().loadMessage(task);
  }
}
