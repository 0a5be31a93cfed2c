package io.pomelo.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringIoHandle;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The system interface behind an event loop and its channels. */
enum SocketTransport {
  IO_URING(IoUringIoHandle.class, IoUringServerSocketChannel.class, IoUringSocketChannel.class),
  EPOLL(EpollIoHandle.class, EpollServerSocketChannel.class, EpollSocketChannel.class),
  NIO(NioIoHandle.class, NioServerSocketChannel.class, NioSocketChannel.class);

  private static final Logger LOGGER = LoggerFactory.getLogger(SocketTransport.class);
  private static final AtomicBoolean HAS_REPORTED_FALLBACK = new AtomicBoolean();

  private final Class<? extends IoHandle> handleType;
  private final Class<? extends ServerChannel> listenerType;
  private final Class<? extends Channel> connectionType;

  SocketTransport(
      Class<? extends IoHandle> handleType,
      Class<? extends ServerChannel> listenerType,
      Class<? extends Channel> connectionType) {
    this.handleType = handleType;
    this.listenerType = listenerType;
    this.connectionType = connectionType;
  }

  /** Returns the first transport that this system supports; io_uring only if {@code useIoUring}. */
  static SocketTransport selectAvailable(boolean useIoUring) {
    if (useIoUring && IoUring.isAvailable()) {
      return IO_URING;
    }
    SocketTransport transport = Epoll.isAvailable() ? EPOLL : NIO;
    if (useIoUring && !HAS_REPORTED_FALLBACK.getAndSet(true)) {
      LOGGER.warn(
          "socket-transport io_uring is unavailable ({}); using {}",
          String.valueOf(IoUring.unavailabilityCause()),
          transport.name().toLowerCase(Locale.ROOT));
    }
    return transport;
  }

  static SocketTransport findByEventLoop(EventLoopGroup group) {
    return Arrays.stream(values())
        .filter(transport -> ((IoEventLoopGroup) group).isCompatible(transport.handleType))
        .findFirst()
        .orElseThrow();
  }

  IoHandlerFactory createIoHandlerFactory() {
    return switch (this) {
      case IO_URING ->
          executor ->
              new DrainingIoUringHandler(IoUringIoHandler.newFactory().newHandler(executor));
      case EPOLL -> EpollIoHandler.newFactory();
      case NIO -> NioIoHandler.newFactory();
    };
  }

  Class<? extends ServerChannel> getListenerType() {
    return listenerType;
  }

  Class<? extends Channel> getConnectionType() {
    return connectionType;
  }
}
