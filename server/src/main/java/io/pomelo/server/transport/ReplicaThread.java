package io.pomelo.server.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.pomelo.raft.Replica;
import io.pomelo.server.config.IoOptions;
import io.pomelo.server.config.IoOptions.ThreadRole;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that owns a node's replicas. Each iteration reads the peer channels, runs queued tasks
 * and then polls, so one poll covers everything that arrived during the previous iteration.
 *
 * <p>An exception leaves replica state undefined. It is reported once, and no task or poll runs
 * after it.
 */
public final class ReplicaThread implements Executor, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaThread.class);

  /** Bounds how long a backlog of requests can delay peer messages and the next poll. */
  private static final long MAX_TASK_BATCH_NANOS = Duration.ofMillis(1).toNanos();

  private final Thread thread = new FastThreadLocalThread(this::runLoop, "replica");
  private final ManualIoEventLoop eventLoop;
  private final Runnable pollAction;
  private final Consumer<Throwable> failureHandler;
  private long maxPollDelayMs = Replica.POLL_INTERVAL_MS;
  private boolean halted;

  public ReplicaThread(IoOptions options, Runnable pollAction, Consumer<Throwable> failureHandler) {
    this.eventLoop =
        new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory(options, ThreadRole.REPLICA));
    this.pollAction = pollAction;
    this.failureHandler = failureHandler;
  }

  public void start() {
    thread.start();
  }

  private void runLoop() {
    try {
      while (!eventLoop.isTerminated()) {
        eventLoop.run(TimeUnit.MILLISECONDS.toNanos(maxPollDelayMs), MAX_TASK_BATCH_NANOS);
        runGuarded(pollAction);
      }
    } catch (Throwable failure) {
      failureHandler.accept(failure);
    }
  }

  /** Queues {@code task}, which a poll follows. Any thread may call this. */
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a task that arrived after shutdown");
    }
  }

  /** Runs replica code on this thread. Netty would log its exception and continue. */
  void runGuarded(Runnable action) {
    if (halted) {
      return;
    }
    try {
      action.run();
    } catch (Throwable failure) {
      halted = true;
      failureHandler.accept(failure);
    }
  }

  /** Sets how long an iteration waits for events before it polls anyway. Called on this thread. */
  public void setMaxPollDelayMs(long maxPollDelayMs) {
    this.maxPollDelayMs = maxPollDelayMs;
  }

  /** Makes the current task the last replica code that runs. Called on this thread. */
  public void haltTasks() {
    halted = true;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Closes the thread's channels and waits for it to end. */
  @Override
  public void close() {
    Sockets.closeEventLoops(eventLoop);
  }
}
