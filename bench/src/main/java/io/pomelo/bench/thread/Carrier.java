package io.pomelo.bench.thread;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs each task on a new virtual thread, and all those threads on one platform thread.
 * Thread-safe.
 *
 * <p>The JDK's scheduler moves a virtual thread to another core at each start and resumption, and
 * often wakes that core first. For a task of a few microseconds, the wake-ups and cache misses cost
 * more than the task. See journal/generator-cost.md.
 */
public final class Carrier implements Executor, AutoCloseable {
  /** Lets one wake-up serve many threads. The delay that it adds counts as latency. */
  public static final Duration COARSE_TICK = Duration.ofNanos(500_000);

  public static final Duration FINEST_TICK = Duration.ofNanos(1);

  private record Sleeper(long deadlineNanos, Thread thread) implements Comparable<Sleeper> {
    @Override
    public int compareTo(Sleeper other) {
      return Long.signum(deadlineNanos - other.deadlineNanos);
    }
  }

  private static final class PlatformThread extends Thread {
    /** Confined to this thread and the virtual threads that it runs. */
    final Queue<Sleeper> sleepers = new PriorityQueue<>();

    PlatformThread(Runnable task, String name) {
      super(task, name);
      setDaemon(true);
    }
  }

  private final long tickNanos;

  /** Carriers with the same phase would contend for the clients' locks at every tick. */
  private final long tickPhaseNanos;

  private final Queue<Runnable> continuations = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean needsWakeUp = new AtomicBoolean();
  private final AtomicBoolean closed = new AtomicBoolean();

  /** The running tasks, plus one until the close. The platform thread ends at 0. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final ThreadFactory threadFactory =
      VirtualThreadAccess.createBuilder(this::scheduleContinuation).factory();
  private final PlatformThread platformThread;

  /**
   * Starts a carrier. Sleeps end at multiples of {@code tick}, and a thread that becomes runnable
   * waits for the next tick if a sleep ends then.
   */
  public Carrier(String name, Duration tick) {
    tickNanos = tick.toNanos();
    tickPhaseNanos = ThreadLocalRandom.current().nextLong(tickNanos);
    platformThread = new PlatformThread(this::runContinuations, name);
    platformThread.start();
  }

  /** Returns the id of the platform thread that executes the caller. */
  public static long getPlatformThreadId() {
    return VirtualThreadAccess.getPlatformThread().threadId();
  }

  /** Sleeps for at least {@code nanos}. On a carrier, that involves no timer thread. */
  public static void sleepNanos(long nanos) throws InterruptedException {
    if (!(VirtualThreadAccess.getPlatformThread() instanceof PlatformThread carrier)) {
      Thread.sleep(Duration.ofNanos(nanos));
      return;
    }
    long deadlineNanos = System.nanoTime() + nanos;
    carrier.sleepers.add(new Sleeper(deadlineNanos, Thread.currentThread()));
    do {
      LockSupport.park();
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    } while (System.nanoTime() - deadlineNanos < 0);
  }

  @Override
  public void execute(Runnable task) {
    startThread(task);
  }

  /** Starts a virtual thread. After the close, this is possible only while another task runs. */
  public Thread startThread(Runnable task) {
    if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
      throw new RejectedExecutionException("carrier " + platformThread.getName() + " has ended");
    }
    Thread thread = threadFactory.newThread(() -> runTask(task));
    thread.start();
    return thread;
  }

  /** Lets the platform thread end after the last task. It does not wait for that. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      scheduleContinuation(referenceCount::decrementAndGet);
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      // The handler may block, so it must run while the task still holds its reference.
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    } finally {
      referenceCount.decrementAndGet();
    }
  }

  private void scheduleContinuation(Runnable continuation) {
    continuations.add(continuation);
    if (needsWakeUp.get() && needsWakeUp.compareAndSet(true, false)) {
      LockSupport.unpark(platformThread);
    }
  }

  private void runContinuations() {
    while (referenceCount.get() > 0) {
      resumeSleepers();
      Runnable continuation = continuations.poll();
      if (continuation == null) {
        awaitContinuation();
      } else {
        continuation.run();
      }
    }
  }

  /** Resumes the threads whose deadline is not after the latest tick. */
  private void resumeSleepers() {
    Queue<Sleeper> sleepers = platformThread.sleepers;
    if (!sleepers.isEmpty()) {
      long latestTickNanos = roundUpToTick(System.nanoTime() - tickNanos + 1);
      while (!sleepers.isEmpty() && sleepers.element().deadlineNanos() - latestTickNanos <= 0) {
        LockSupport.unpark(sleepers.remove().thread());
      }
    }
  }

  private void awaitContinuation() {
    Sleeper next = platformThread.sleepers.peek();
    long timeoutNanos =
        next == null ? Long.MAX_VALUE : roundUpToTick(next.deadlineNanos()) - System.nanoTime();
    // scheduleContinuation accesses the flag and the queue in the opposite order.
    needsWakeUp.set(timeoutNanos > tickNanos);
    if (continuations.isEmpty()) {
      if (next == null) {
        LockSupport.park();
      } else {
        LockSupport.parkNanos(timeoutNanos);
      }
    }
    needsWakeUp.set(false);
  }

  private long roundUpToTick(long timeNanos) {
    return timeNanos + Math.floorMod(tickPhaseNanos - timeNanos, tickNanos);
  }
}
