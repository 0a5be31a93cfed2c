package io.pomelo.client.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.pomelo.protocol.Clock;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production runtime: one daemon thread with a NIO selector, which needs no JVM flag. */
public final class NettyRuntime implements ClientRuntime {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyRuntime.class);

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("pomelo-client", true), NioIoHandler.newFactory());
  private final EventLoop eventLoop = group.next();
  private final ExecutorService blockingExecutor = createBlockingExecutor();

  /** Securely seeded, because ids drawn by different processes must not collide. */
  private final RandomGenerator random =
      new SplittableRandom(UUID.randomUUID().getLeastSignificantBits());

  public NettyRuntime() {
    eventLoop.execute(
        () -> new EventLoopWatchdog(eventLoop, Thread.currentThread()).scheduleCheck());
  }

  @Override
  public Clock getClock() {
    return Clock.SYSTEM;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return ByteBufAllocator.DEFAULT;
  }

  @Override
  public boolean isEventLoopThread() {
    return eventLoop.inEventLoop();
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Discarded a task of a closed client", e);
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    try {
      eventLoop
          .schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS)
          .addListener(
              result -> {
                if (!result.isSuccess() && !result.isCancelled()) {
                  LOGGER.error("A scheduled client task failed", result.cause());
                }
              });
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Discarded a scheduled task of a closed client", e);
    }
  }

  @Override
  public Executor getBlockingExecutor() {
    return blockingExecutor;
  }

  @Override
  public Connection connect(ServerAddress address, Connection.Listener listener) {
    NettyConnection connection = new NettyConnection(this, eventLoop, listener);
    if (!blockingExecutor.isShutdown()) {
      connection.resolveAndConnect(address);
    }
    return connection;
  }

  @Override
  public void close() {
    blockingExecutor.shutdown();
    var unused = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  /** Uses virtual threads where they exist. The library is compiled for Java 17, which has none. */
  private static ExecutorService createBlockingExecutor() {
    try {
      return (ExecutorService)
          Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    } catch (ReflectiveOperationException e) {
      return Executors.newCachedThreadPool(new DefaultThreadFactory("pomelo-handler", true));
    }
  }
}
