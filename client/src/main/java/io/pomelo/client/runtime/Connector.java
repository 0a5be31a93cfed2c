package io.pomelo.client.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens a socket to the first address of a server that accepts it. Used on the event loop. */
final class Connector {
  /** Applies while another address remains. It allows for one retransmitted SYN. */
  private static final int CONNECT_TIMEOUT_MS = 1500;

  private final NettyRuntime runtime;
  private final HostResolver resolver;
  private final ServerAddress server;
  private final Bootstrap bootstrap;
  private final ChannelHandler handler;
  private final Consumer<String> failureListener;
  private @Nullable InetAddress address;
  private @Nullable Channel channel;
  private boolean aborted;

  /** {@code handler} is added to the socket that connects. */
  Connector(
      NettyRuntime runtime,
      HostResolver resolver,
      ServerAddress server,
      Bootstrap bootstrap,
      ChannelHandler handler,
      Consumer<String> failureListener) {
    this.runtime = runtime;
    this.resolver = resolver;
    this.server = server;
    this.bootstrap = bootstrap;
    this.handler = handler;
    this.failureListener = failureListener;
  }

  void start() {
    runBlocking(
        () -> {
          Iterator<InetAddress> addresses = resolver.resolveAddresses(server).iterator();
          runtime.execute(() -> connectToNext(addresses, "unknown host"));
        });
  }

  /** Closes the socket, whose address has not led to a node. The next connection prefers others. */
  void abort() {
    aborted = true;
    if (channel != null && channel.isRegistered()) {
      var unused = channel.close();
    }
    recordFailure();
    runBlocking(() -> resolver.refreshAddresses(server));
  }

  private void connectToNext(Iterator<InetAddress> addresses, String lastFailure) {
    if (aborted) {
      return;
    }
    recordFailure();
    if (!addresses.hasNext()) {
      failureListener.accept(lastFailure);
      return;
    }
    address = addresses.next();
    Bootstrap attempt = bootstrap.clone().handler(new Activator());
    if (addresses.hasNext()) {
      attempt.option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
    }
    ChannelFuture connecting = attempt.connect(address, server.port());
    channel = connecting.channel();
    connecting.addListener(
        result -> {
          if (!result.isSuccess()) {
            // Netty reports a failure to create the socket on a thread of its own.
            runtime.execute(
                () -> connectToNext(addresses, NettyConnection.describeFailure(result.cause())));
          }
        });
  }

  private void recordFailure() {
    if (address != null) {
      resolver.recordFailure(server, address);
    }
  }

  private void runBlocking(Runnable task) {
    try {
      runtime.getPlatformExecutor().execute(task);
    } catch (RejectedExecutionException e) {
      // The client is closing, and needs no more addresses.
    } catch (OutOfMemoryError e) {
      // The process is at its thread limit.
      runtime.execute(() -> connectToNext(Collections.emptyIterator(), e.toString()));
    }
  }

  private final class Activator extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.pipeline().addLast(handler);
      context.fireChannelActive();
      context.pipeline().remove(this);
    }
  }
}
