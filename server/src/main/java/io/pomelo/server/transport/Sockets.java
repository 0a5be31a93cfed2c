package io.pomelo.server.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.uring.IoUringChannelOption;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.IoOptions;
import io.pomelo.server.config.IoOptions.ThreadRole;
import io.pomelo.server.config.Setting;
import io.pomelo.server.spin.SpinningIoHandler;
import java.io.IOException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Opens TCP channels with the node's socket options, on their event loop's transport. */
public final class Sockets {
  public static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

  private static final int CONNECT_TIMEOUT_MS = 1000;
  private static final int MIN_READ_BYTES = 2 << 10;
  private static final int INITIAL_READ_BYTES = 8 << 10;
  private static final int MAX_READ_BYTES = 512 << 10;
  private static final int MAX_READS_PER_CYCLE = 4;
  private static final int KEEP_ALIVE_SECONDS = 10;

  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;

  /**
   * The one algorithm that Linux lets every process select. BBR, a common default, paces a stream
   * at its recent rate, which delays each burst; see journal/tail-latency.md.
   */
  private static final byte[] CONGESTION_ALGORITHM = "reno".getBytes(StandardCharsets.US_ASCII);

  private static final RawUnixChannelOption CONGESTION_OPTION =
      new RawUnixChannelOption(
          "TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, CONGESTION_ALGORITHM.length);

  private static final ChannelGroup OPEN_CHANNELS =
      new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);

  private Sockets() {}

  static IoHandlerFactory createIoHandlerFactory(IoOptions options, ThreadRole role) {
    return SpinningIoHandler.wrapFactory(
        SocketTransport.selectAvailable(options.useIoUring()).createIoHandlerFactory(),
        options.getSpinTime(role));
  }

  /** Closes the channels of {@code group}, and waits for its threads to end. */
  static void closeEventLoops(EventLoopGroup group) {
    // io_uring closes a socket in several steps, which a loop that is shutting down does not
    // finish.
    OPEN_CHANNELS
        .close(
            channel ->
                group.equals(channel.eventLoop()) || group.equals(channel.eventLoop().parent()))
        .awaitUninterruptibly(1, TimeUnit.SECONDS);
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
  }

  /** Blocks until {@code address} is bound. {@code portSetting} is named in the error. */
  static void bindListener(
      EventLoopGroup group, HostPort address, Setting portSetting, Consumer<Channel> initializer)
      throws IOException {
    bindListener(group, group, address, portSetting, initializer);
  }

  /** Accepts connections on {@code group}, and serves them on {@code childGroup}. */
  static void bindListener(
      EventLoopGroup group,
      EventLoopGroup childGroup,
      HostPort address,
      Setting portSetting,
      Consumer<Channel> initializer)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group, childGroup)
            .channel(SocketTransport.findByEventLoop(group).getListenerType())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                SocketTransport.findByEventLoop(group) == SocketTransport.EPOLL
                    ? new AcceptQuota()
                    : null)
            .childHandler(createInitializer(initializer))
            .bind(address.resolveAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on "
              + address
              + " ("
              + portSetting.getKey()
              + "): "
              + binding.cause().getMessage(),
          binding.cause());
    }
    OPEN_CHANNELS.add(binding.channel());
  }

  /** Connects without blocking {@code eventLoop}, on which the result's listeners run. */
  static Future<Channel> openConnection(
      EventLoop eventLoop, HostPort address, Consumer<Channel> initializer) {
    Promise<Channel> result = eventLoop.newPromise();
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(SocketTransport.findByEventLoop(eventLoop).getConnectionType())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .disableResolver()
            .handler(createInitializer(initializer));
    Thread.startVirtualThread(
        () -> {
          try {
            ChannelFuture connecting =
                bootstrap.connect(address.resolveAddress()).awaitUninterruptibly();
            if (connecting.isSuccess()) {
              result.trySuccess(connecting.channel());
            } else {
              result.tryFailure(connecting.cause());
            }
          } catch (UnknownHostException e) {
            result.tryFailure(e);
          }
        });
    return result;
  }

  /**
   * Returns an unconnected channel for {@code group}, which gets its options when it is registered.
   */
  static Channel createChannel(EventLoopGroup group) {
    Channel channel =
        new ReflectiveChannelFactory<>(SocketTransport.findByEventLoop(group).getConnectionType())
            .newChannel();
    channel.pipeline().addLast(createInitializer(_ -> {}));
    return channel;
  }

  /** Closes the channel when the remote host acknowledges nothing for so long. NIO cannot. */
  static void setUnacknowledgedTimeout(Channel channel, Duration timeout) {
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) timeout.toMillis());
    channel.config().setOption(IoUringChannelOption.TCP_USER_TIMEOUT, (int) timeout.toMillis());
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel
            .config()
            .setAllocator(ALLOCATOR)
            .setRecvByteBufAllocator(
                new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, INITIAL_READ_BYTES, MAX_READ_BYTES)
                    .maxMessagesPerRead(MAX_READS_PER_CYCLE));
        // A channel ignores the options of other transports.
        channel
            .config()
            .setOptions(
                Map.of(
                    ChannelOption.TCP_NODELAY,
                    true,
                    CONGESTION_OPTION,
                    ByteBuffer.wrap(CONGESTION_ALGORITHM),
                    ChannelOption.SO_KEEPALIVE,
                    true,
                    EpollChannelOption.TCP_KEEPIDLE,
                    KEEP_ALIVE_SECONDS,
                    EpollChannelOption.TCP_KEEPINTVL,
                    KEEP_ALIVE_SECONDS,
                    IoUringChannelOption.TCP_KEEPIDLE,
                    KEEP_ALIVE_SECONDS,
                    IoUringChannelOption.TCP_KEEPINTVL,
                    KEEP_ALIVE_SECONDS));
        OPEN_CHANNELS.add(channel);
        initializer.accept(channel);
      }
    };
  }
}
