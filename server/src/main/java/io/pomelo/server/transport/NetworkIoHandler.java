package io.pomelo.server.transport;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.util.concurrent.FastThreadLocal;
import io.pomelo.server.spin.ForwardingIoHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a network thread's sockets in rounds, and wakes the replica thread once for each round.
 * While the leader paces its commits, a request would wait in the open entry anyway, so rounds keep
 * a minimum interval too. Writes never wait.
 */
final class NetworkIoHandler extends ForwardingIoHandler {
  /** The handler of the current thread, during a round. */
  private static final FastThreadLocal<@Nullable NetworkIoHandler> READING =
      new FastThreadLocal<>();

  private final LongSupplier readIntervalNanos;
  private final List<Runnable> roundEndTasks = new ArrayList<>();

  /** The time of the first request of the latest round that had any. */
  private long roundStartNanos = System.nanoTime();

  private int eventCount;
  private volatile @Nullable Thread parkedThread;

  NetworkIoHandler(IoHandler delegate, LongSupplier readIntervalNanos) {
    super(delegate);

    this.readIntervalNanos = readIntervalNanos;
  }

  /** Runs {@code task} when the current round ends, or at once if there is none. */
  static void runAfterRound(Runnable task) {
    NetworkIoHandler handler = READING.get();
    if (handler == null) {
      task.run();
    } else {
      if (handler.roundEndTasks.isEmpty()) {
        handler.roundStartNanos = System.nanoTime();
      }
      handler.roundEndTasks.add(task);
    }
  }

  /** Returns the number of sockets that were ready in the previous round; 0 outside a round. */
  static int getPreviousEventCount() {
    NetworkIoHandler handler = READING.get();
    return handler == null ? 0 : handler.eventCount;
  }

  @Override
  public int run(IoHandlerContext context) {
    long remainingNanos = roundStartNanos + readIntervalNanos.getAsLong() - System.nanoTime();
    if (remainingNanos > 0) {
      // Set before the task queue is checked, so that a later task finds it.
      parkedThread = Thread.currentThread();
      if (context.canBlock()) {
        LockSupport.parkNanos(remainingNanos);
      }
      parkedThread = null;
      return 0;
    }
    READING.set(this);
    try {
      eventCount = super.run(context);
      return eventCount;
    } finally {
      READING.set(null);
      roundEndTasks.forEach(Runnable::run);
      roundEndTasks.clear();
    }
  }

  @Override
  public void wakeup() {
    Thread thread = parkedThread;
    if (thread == null) {
      super.wakeup();
    } else {
      LockSupport.unpark(thread);
    }
  }
}
