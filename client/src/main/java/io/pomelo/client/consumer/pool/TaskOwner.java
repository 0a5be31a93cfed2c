package io.pomelo.client.consumer.pool;

import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.consumer.queue.KeyFifo;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Creates {@link HandlerTask}s, decides whether their calls may start, and takes their outcome. */
public interface TaskOwner {
  /** Returns a number that changes whenever a queue stops. Any thread may call this. */
  long getHaltVersion();

  long getNowNanos();

  /** Returns whether a handler call may start at {@code nowNanos}. Any thread may call this. */
  boolean mayDispatch(long nowNanos);

  boolean isConsumerStopped();

  boolean hasLease();

  /** Frees the message of an embedded member's running task. */
  void releaseMessage(HandlerTask task);

  /** Makes one attempt to read the whole first message of {@code task} from a replica. */
  CompletableFuture<ReceivedMessage> loadMessage(HandlerTask task);

  /**
   * Acknowledges {@code handledCount} messages; {@code failure} belongs to the one after them.
   *
   * @param isFailureShared whether another message of the same batch may have caused it
   */
  void onTaskCompleted(
      KeyFifo fifo,
      int handledCount,
      long durationNanos,
      @Nullable Throwable failure,
      boolean isFailureShared);
}
