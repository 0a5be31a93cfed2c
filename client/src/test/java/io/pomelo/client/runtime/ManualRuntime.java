package io.pomelo.client.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.protocol.ManualClock;
import io.pomelo.protocol.frame.RequestHandler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * A runtime that the test's thread drives, with virtual time and in-memory nodes. It fails on the
 * use of a released buffer, and can count leaked ones.
 */
public final class ManualRuntime implements ClientRuntime {
  private record ScheduledTask(long dueNanos, long sequence, Runnable task) {}

  private final ManualClock clock = new ManualClock();
  private final RandomGenerator random;
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final ConcurrentLinkedQueue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Runnable> blockingTasks = new ArrayDeque<>();
  private final PriorityQueue<ScheduledTask> scheduledTasks =
      new PriorityQueue<>(
          Comparator.comparingLong(ScheduledTask::dueNanos)
              .thenComparingLong(ScheduledTask::sequence));
  private final Map<ServerAddress, MemoryNode> nodes = new HashMap<>();
  private volatile Thread eventLoopThread;
  private long nextSequence;
  private boolean closed;
  private boolean isThreadLimitReached;

  public ManualRuntime(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Adds a running node that passes the requests sent to {@code address} to {@code handler}. */
  public MemoryNode addNode(String address, RequestHandler handler) {
    MemoryNode node = new MemoryNode(this, handler);
    nodes.put(ServerAddress.parse(address), node);
    return node;
  }

  /** Runs the event loop and the network until both are idle, without advancing time. */
  public void runTasks() {
    eventLoopThread = Thread.currentThread();
    try {
      for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
        task.run();
      }
    } finally {
      eventLoopThread = null;
    }
  }

  /** Advances time in steps of 1 ms, and runs everything except blocking tasks. */
  public void advanceMs(long durationMs) {
    runTasks();
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      clock.advanceMs(1);
      while (!scheduledTasks.isEmpty()
          && scheduledTasks.peek().dueNanos() <= clock.getMonotonicNanos()) {
        execute(scheduledTasks.remove().task());
      }
      runTasks();
    }
  }

  /** Removes and returns the tasks of the blocking executor, for the test to run or withhold. */
  public List<Runnable> takeBlockingTasks() {
    List<Runnable> takenTasks = List.copyOf(blockingTasks);
    blockingTasks.clear();
    return takenTasks;
  }

  public long getAllocatedBytes() {
    return allocator.metric().usedHeapMemory() + allocator.metric().usedDirectMemory();
  }

  public boolean isClosed() {
    return closed;
  }

  @Override
  public ManualClock getClock() {
    return clock;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return allocator;
  }

  @Override
  public boolean isEventLoopThread() {
    return Thread.currentThread().equals(eventLoopThread);
  }

  @Override
  public void execute(Runnable task) {
    if (!closed) {
      tasks.add(task);
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    scheduledTasks.add(
        new ScheduledTask(clock.getMonotonicNanos() + delay.toNanos(), nextSequence++, task));
  }

  @Override
  public Executor getBlockingExecutor() {
    if (isThreadLimitReached) {
      return task -> {
        throw new OutOfMemoryError("unable to create native thread");
      };
    }
    return blockingTasks::add;
  }

  public void setThreadLimitReached(boolean isReached) {
    isThreadLimitReached = isReached;
  }

  @Override
  public Connection connect(ServerAddress address, Connection.Listener listener) {
    return nodes.get(address).acceptConnection(listener);
  }

  @Override
  public void close() {
    closed = true;
  }
}
