package io.pomelo.client.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.pomelo.protocol.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production runtime: one daemon thread with a NIO selector, which needs no JVM flag. */
public final class NettyRuntime implements ClientRuntime {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyRuntime.class);

  private final EventLoop eventLoop;
  private final ChannelFactory<Channel> channelFactory;
  private final Runnable closeListener;

  /** Owned by the event loop. */
  private final Set<Connection> openConnections = new HashSet<>();

  private final HostResolver systemResolver =
      new HostResolver(NameLookups::lookUpCached, NameLookups::lookUpUncached);
  private final ExecutorService platformExecutor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("pomelo-handler", true));
  private final ExecutorService blockingExecutor =
      VirtualThreads.createExecutor().orElse(platformExecutor);

  /** Securely seeded, because ids drawn by different processes must not collide. */
  private final RandomGenerator random =
      new SplittableRandom(UUID.randomUUID().getLeastSignificantBits());

  /** Owned by the event loop. */
  private boolean closed;

  private volatile boolean compression;
  private volatile @Nullable ConnectionSecurity security;

  /** Creates a runtime with a thread of its own. */
  public NettyRuntime() {
    this(createEventLoops(1));
  }

  private NettyRuntime(EventLoopGroup ownedGroup) {
    this(ownedGroup.next(), () -> stopEventLoops(ownedGroup));
  }

  /** {@code closeListener} runs once this runtime no longer needs {@code eventLoop}. */
  public NettyRuntime(EventLoop eventLoop, Runnable closeListener) {
    this(eventLoop, NioSocketChannel::new, closeListener);
  }

  /** {@code channelFactory} creates sockets of the transport that {@code eventLoop} has. */
  public NettyRuntime(
      EventLoop eventLoop, ChannelFactory<Channel> channelFactory, Runnable closeListener) {
    this.eventLoop = eventLoop;
    this.channelFactory = channelFactory;
    this.closeListener = closeListener;
    eventLoop.execute(() -> EventLoopWatchdog.watchCurrentThread(eventLoop));
  }

  public static EventLoopGroup createEventLoops(int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory("pomelo-client", true), NioIoHandler.newFactory());
  }

  public static void stopEventLoops(EventLoopGroup group) {
    var unused = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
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
      eventLoop.execute(() -> runUnlessClosed(task));
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Discarded a task of a closed client", e);
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    try {
      eventLoop
          .schedule(() -> runUnlessClosed(task), delay.toNanos(), TimeUnit.NANOSECONDS)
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

  /** Returns an executor whose tasks run even while busy virtual threads occupy all carriers. */
  Executor getPlatformExecutor() {
    return platformExecutor;
  }

  @Override
  public void enableCompression() {
    compression = true;
  }

  @Override
  public void enableSecurity(ConnectionSecurity newSecurity) {
    security = newSecurity;
  }

  @Override
  public boolean isSecured() {
    return security != null;
  }

  @Override
  public Connection connect(ServerAddress address, Connection.Listener listener) {
    return connect(address, systemResolver, listener);
  }

  Connection connect(ServerAddress address, HostResolver resolver, Connection.Listener listener) {
    NettyConnection connection =
        new NettyConnection(
            this, eventLoop, listener, openConnections::remove, compression, security);
    if (!blockingExecutor.isShutdown()) {
      openConnections.add(connection);
      connection.connect(address, resolver, channelFactory);
    }
    return connection;
  }

  @Override
  public void close() {
    blockingExecutor.shutdown();
    platformExecutor.shutdown();
    execute(
        () -> {
          closed = true;
          List.copyOf(openConnections).forEach(Connection::close);
          closeListener.run();
        });
  }

  private void runUnlessClosed(Runnable task) {
    if (!closed) {
      task.run();
    }
  }
}
