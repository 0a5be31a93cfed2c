package io.pomelo.client.consumer;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What the event loop can see of one worker of a {@link HandlerPool}: its thread and its call. */
final class HandlerWorker {
  /** Application code that a worker is running: the handler for {@code tasks}, or else a flush. */
  record Call(HandlerWorker worker, List<HandlerTask> tasks, long startNanos) {
    /** Interrupts the worker's thread, unless this call has ended. */
    void interrupt() {
      worker.interruptCall(this);
    }
  }

  private final Thread thread = Thread.currentThread();
  private final AtomicReference<@Nullable Call> call = new AtomicReference<>();
  private volatile boolean isInterrupting;
  private volatile boolean hasEnded;

  void beginCall(List<HandlerTask> tasks, long startNanos) {
    call.setRelease(new Call(this, tasks, startNanos));
  }

  /** Clears the interrupt status, which must not fail the handlers of other keys. */
  void endCall() {
    // interruptCall accesses the two fields in the opposite order, so one thread sees the other.
    call.set(null);
    if (isInterrupting) {
      synchronized (this) {
        isInterrupting = false;
      }
    }
    Thread.interrupted();
  }

  @Nullable Call findCall() {
    return call.get();
  }

  void markEnded() {
    hasEnded = true;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  private synchronized void interruptCall(Call target) {
    isInterrupting = true;
    // A single-threaded runtime runs its event loop inside the call.
    if (target.equals(call.get()) && !thread.equals(Thread.currentThread())) {
      thread.interrupt();
    }
  }
}
