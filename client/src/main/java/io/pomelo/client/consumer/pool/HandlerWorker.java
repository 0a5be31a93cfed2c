package io.pomelo.client.consumer.pool;

import io.pomelo.client.runtime.VirtualThreads;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What the event loop can see of one worker of a {@link HandlerPool}: its thread and its call. */
public final class HandlerWorker {
  /**
   * Application code that a worker runs: the handler for some tasks, or a flush, which has none.
   */
  public interface Work {
    List<HandlerTask> listTasks();

    long getStartNanos();
  }

  /** A worker and the work that it was running when the event loop looked. */
  public record Call(HandlerWorker worker, Work work) {
    /**
     * Interrupts the worker's thread, unless this call has ended. The call acknowledges nothing.
     */
    public void interrupt() {
      work.listTasks().forEach(HandlerTask::markInterrupted);
      worker.interruptWork(work);
    }
  }

  /** The worker that the thread is running. */
  static final ThreadLocal<@Nullable HandlerWorker> CURRENT = new ThreadLocal<>();

  private final Executor eventLoop;
  private final Thread thread = Thread.currentThread();
  private final AtomicReference<@Nullable Work> currentWork = new AtomicReference<>();
  private volatile boolean isInterrupting;
  private volatile boolean hasEnded;

  HandlerWorker(Executor eventLoop) {
    this.eventLoop = eventLoop;
  }

  Executor getEventLoop() {
    return eventLoop;
  }

  void beginCall(Work work) {
    currentWork.setRelease(work);
  }

  /** Clears the interrupt status, which must not fail the handlers of other keys. */
  void endCall() {
    // interruptWork accesses the two fields in the opposite order, so one thread sees the other.
    currentWork.set(null);
    if (isInterrupting) {
      synchronized (this) {
        isInterrupting = false;
      }
    }
    Thread.interrupted();
  }

  @Nullable Call findCall() {
    Work work = currentWork.get();
    return work == null ? null : new Call(this, work);
  }

  boolean isVirtual() {
    return VirtualThreads.isVirtual(thread);
  }

  void markEnded() {
    hasEnded = true;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  private synchronized void interruptWork(Work work) {
    isInterrupting = true;
    // A single-threaded runtime runs its event loop inside the call.
    if (work.equals(currentWork.get()) && !thread.equals(Thread.currentThread())) {
      thread.interrupt();
    }
  }
}
