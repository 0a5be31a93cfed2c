package io.pomelo.client.consumer;

import java.util.Objects;

/**
 * A handler call that waits for a remote client to take its message. An adapter checks it at that
 * moment, as the consumer does immediately before each call. Thread-safe.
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
    return task.mayCallHandler(task.getDispatcher().getNowNanos());
  }
}
