package io.pomelo.grpc.transport;

import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalServerChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.security.ConnectionLogin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Runs grpc-java on connections that the node has accepted, limited and secured itself. The library
 * has no API for that, so it listens on an in-process channel, whose acceptor is given them.
 */
public final class GrpcServer implements AutoCloseable {
  /** The largest body, and its properties with room for their encoding. */
  static final int MAX_REQUEST_BYTES = Limits.MAX_BODY_BYTES + 4 * Limits.MAX_PROPERTIES_BYTES;

  private static final int MAX_CALLS_PER_CONNECTION = 2048;
  private static final int FLOW_CONTROL_WINDOW_BYTES = 1 << 20;

  /** Bounds how long a silent client keeps its messages invisible. */
  private static final int KEEP_ALIVE_SECONDS = 10;

  private static final int FINISH_TIMEOUT_SECONDS = 3;

  /** The library logs a stack trace for each client's error. This reference retains the level. */
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("io.grpc");

  private static final class AcceptorLoop extends DefaultEventLoop {
    AcceptorLoop() {
      super(new DefaultThreadFactory("grpc-acceptor", true));
    }

    /** Leaves a client's channel on its own event loop. */
    @Override
    public ChannelFuture register(Channel channel) {
      return channel.isRegistered() ? channel.newSucceededFuture() : super.register(channel);
    }
  }

  private final AcceptorLoop acceptorLoop = new AcceptorLoop();
  private final GrpcConnections connections;
  private final Server server;
  private final ChannelHandlerContext acceptor;

  public GrpcServer(GrpcConnections connections, ServerServiceDefinition service) {
    this.connections = connections;
    LIBRARY_LOGGER.setLevel(Level.SEVERE);
    LocalServerChannel listener = new LocalServerChannel();
    server =
        NettyServerBuilder.forAddress(LocalAddress.ANY)
            .channelFactory(() -> listener)
            .bossEventLoopGroup(acceptorLoop)
            .workerEventLoopGroup(acceptorLoop)
            .withChildOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .directExecutor()
            .addService(service)
            .addStreamTracerFactory(RequestBytesTracer.FACTORY)
            // A compressed request would exceed the bytes that its tracer has counted.
            .decompressorRegistry(
                DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, false))
            .maxInboundMessageSize(MAX_REQUEST_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .keepAliveTime(KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
            .keepAliveTimeout(KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .build();
    try {
      server.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // Netty adds the acceptor in a task of the loop.
    acceptor = acceptorLoop.submit(listener.pipeline()::lastContext).syncUninterruptibly().getNow();
  }

  /** Adds the library's handlers before it returns, so that no byte of {@code channel} is lost. */
  public void serveChannel(Channel channel, @Nullable ConnectionLogin login) {
    if (server.isShutdown()) {
      var _ = channel.close();
      return;
    }
    connections.addChannel(channel, login);
    try {
      ((ChannelInboundHandler) acceptor.handler()).channelRead(acceptor, channel);
    } catch (Exception e) {
      throw new IllegalStateException("grpc-java did not accept " + channel, e);
    }
  }

  /** Sends GOAWAY, and waits on {@code blockingExecutor} for the calls in progress. */
  public CompletableFuture<Void> finishCalls(Executor blockingExecutor) {
    server.shutdown();
    return CompletableFuture.runAsync(
        () -> {
          try {
            server.awaitTermination(FINISH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        },
        blockingExecutor);
  }

  /** Any thread may call this. */
  @Override
  public void close() {
    server.shutdownNow();
    var _ = acceptorLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
