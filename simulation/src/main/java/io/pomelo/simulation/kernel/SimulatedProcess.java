package io.pomelo.simulation.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;

/** The tasks of one process. They wait while it is paused, and are dropped once it has ended. */
public final class SimulatedProcess {
  /** Observes the code that runs in a process. */
  public interface Observer {
    void onUncaughtException(Throwable failure);

    default void onPathReached(RecoveryPath path, String message) {}
  }

  private static final ThreadLocal<@Nullable SimulatedProcess> CURRENT = new ThreadLocal<>();

  private final Kernel kernel;
  private final String name;
  private final Observer observer;
  private final TrackingAllocator allocator = new TrackingAllocator();
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private int pauseCount;
  private boolean isAlive = true;

  public SimulatedProcess(Kernel kernel, String name, Observer observer) {
    this.kernel = kernel;
    this.name = name;
    this.observer = observer;
  }

  /** Returns the process whose task the calling thread is running, or null. */
  static @Nullable SimulatedProcess findCurrent() {
    return CURRENT.get();
  }

  public Kernel getKernel() {
    return kernel;
  }

  public TrackingAllocator getAllocator() {
    return allocator;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public void scheduleTask(long delayNanos, Runnable task) {
    kernel.scheduleEvent(delayNanos, () -> runTask(task));
  }

  /** Freezes all threads until the result is run. They then resume in a random order. */
  public Runnable pauseThreads() {
    pauseCount++;
    return () -> {
      pauseCount--;
      deferredTasks.forEach(
          task -> scheduleTask(kernel.getRandom().nextLong(Kernel.MILLISECOND), task));
      deferredTasks.clear();
    };
  }

  public void terminate() {
    isAlive = false;
  }

  /**
   * Terminates a process that has closed its resources, and fails the run if it leaked a buffer.
   */
  public void exitNormally() {
    terminate();
    if (allocator.getLiveBufferCount() != 0) {
      kernel.failRun(name + " leaked " + allocator.getLiveBufferCount() + " buffers");
    }
  }

  void recordLogStatement(@Nullable Marker event, String template, Supplier<String> message) {
    kernel.getTrace().recordValue(template.hashCode());
    kernel.getTrace().printLine(name, message);
    if (event != null && isAlive) {
      RecoveryPath path = RecoveryPath.valueOf(event.getName());
      kernel.getTrace().countEvent(path);
      observer.onPathReached(path, message.get());
    }
  }

  private void runTask(Runnable task) {
    if (!isAlive) {
      return;
    }
    if (pauseCount > 0) {
      deferredTasks.add(task);
      return;
    }
    runAsCurrent(task);
  }

  void runAsCurrent(Runnable task) {
    CURRENT.set(this);
    try {
      task.run();
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      // A process that crashed inside the task has only been unwinding its stack.
      if (isAlive) {
        observer.onUncaughtException(e);
      }
    } finally {
      CURRENT.set(null);
    }
  }
}
