package io.pomelo.client.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the stack of an event loop that runs no task, which means that a user's callback blocks it.
 * It uses the JDK's shared timer thread, and ends with the event loop.
 */
final class EventLoopWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoopWatchdog.class);
  private static final Executor AFTER_ONE_SECOND =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

  /** Counting checks rather than time ignores a pause of the whole process. */
  private static final int WARNING_CHECK_COUNT = 3;

  private static final ThreadLocal<Boolean> IS_WATCHED = ThreadLocal.withInitial(() -> false);

  private final Executor eventLoop;
  private final Thread eventLoopThread;
  private final AtomicInteger missedCheckCount = new AtomicInteger();

  private EventLoopWatchdog(Executor eventLoop, Thread eventLoopThread) {
    this.eventLoop = eventLoop;
    this.eventLoopThread = eventLoopThread;
  }

  /** Watches the thread of {@code eventLoop} once, however many clients share it. */
  static void watchCurrentThread(Executor eventLoop) {
    if (!IS_WATCHED.get()) {
      IS_WATCHED.set(true);
      new EventLoopWatchdog(eventLoop, Thread.currentThread()).scheduleCheck();
    }
  }

  private void scheduleCheck() {
    AFTER_ONE_SECOND.execute(this::checkProgress);
  }

  private void checkProgress() {
    int missedCount = missedCheckCount.getAndIncrement();
    if (missedCount == 0) {
      try {
        eventLoop.execute(() -> missedCheckCount.set(0));
      } catch (RejectedExecutionException e) {
        return; // The client is closed.
      }
    } else if (missedCount == WARNING_CHECK_COUNT) {
      Throwable location = new Throwable("stack of " + eventLoopThread.getName());
      location.setStackTrace(eventLoopThread.getStackTrace());
      LOGGER.error(
          "The client's event loop has been blocked for {} s, so no request can complete. Attach a callback that blocks with an Async method of CompletableFuture.",
          missedCount,
          location);
    }
    scheduleCheck();
  }
}
