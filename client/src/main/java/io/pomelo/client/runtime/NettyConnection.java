package io.pomelo.client.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.compression.Lz4Codec;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A TCP connection. The frames that are sent in one pass of the event loop share a system call. */
final class NettyConnection extends ByteToMessageDecoder implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);
  private static final int MIN_READ_BYTES = 2 << 10;
  private static final int MAX_READ_BYTES = 512 << 10;

  private final NettyRuntime runtime;
  private final EventLoop eventLoop;
  private final Listener listener;
  private final boolean compression;
  private final @Nullable ConnectionSecurity security;
  private final Consumer<Connection> closeListener;
  private final ArrayDeque<ByteBuf> unwrittenFrames = new ArrayDeque<>();
  private @Nullable Channel channel;

  /** Null once the node has proved to be one, by sending a frame. */
  private @Nullable Connector connector;

  /** The address as the application or the metadata names it, which the certificate must match. */
  private @Nullable ServerAddress serverAddress;

  private boolean connected;
  private boolean closed;

  NettyConnection(
      NettyRuntime runtime,
      EventLoop eventLoop,
      Listener listener,
      Consumer<Connection> closeListener,
      boolean compression,
      @Nullable ConnectionSecurity security) {
    this.runtime = runtime;
    this.compression = compression;
    this.security = security;
    this.closeListener = closeListener;
    this.eventLoop = eventLoop;
    this.listener = listener;
  }

  void connect(
      ServerAddress address, HostResolver resolver, ChannelFactory<Channel> channelFactory) {
    serverAddress = address;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory(channelFactory)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES))
            .disableResolver();
    connector = new Connector(runtime, resolver, address, bootstrap, this, this::closeAndNotify);
    connector.start();
  }

  @Override
  public void send(ByteBuf frame) {
    if (closed) {
      frame.release();
      return;
    }
    if (connected && unwrittenFrames.isEmpty()) {
      runtime.execute(this::writeFrames);
    }
    unwrittenFrames.add(frame);
  }

  @Override
  public void close() {
    closed = true;
    closeListener.accept(this);
    unwrittenFrames.forEach(ByteBuf::release);
    unwrittenFrames.clear();
    if (connector != null) {
      connector.abort();
      connector = null;
    }
    if (channel != null) {
      var unused = channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    if (security == null) {
      startRequests(context);
      return;
    }
    ServerAddress server = Objects.requireNonNull(serverAddress);
    context
        .pipeline()
        .addFirst(
            security.tlsContext().get().newHandler(context.alloc(), server.host(), server.port()));
    var unused =
        context.writeAndFlush(
            Frames.encodeFrame(
                context.alloc(), FrameType.AUTHENTICATE, 1, security.request().get()));
  }

  private void completeAuthentication(ChannelHandlerContext context, ByteBuf response) {
    ErrorCode errorCode = Frames.getErrorCode(response);
    if (errorCode == ErrorCode.NONE) {
      startRequests(context);
    } else {
      String reason = ErrorResponse.decode(Frames.getBody(response)).message();
      close();
      listener.onRefused(errorCode, reason);
    }
  }

  private void startRequests(ChannelHandlerContext context) {
    if (compression) {
      context.pipeline().addLast(new FrameCompressor(Lz4Codec.getJavaCodec()));
    }
    connected = true;
    listener.onConnected();
    writeFrames();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf stream, List<Object> output) {
    if (closed) {
      stream.skipBytes(stream.readableBytes());
    } else if (stream.readableBytes() >= Frames.HEADER_SIZE) {
      int frameSize = Frames.getValidatedSize(stream);
      if (stream.readableBytes() >= frameSize) {
        handleFrame(context, stream.readSlice(frameSize));
      }
    }
  }

  private void handleFrame(ChannelHandlerContext context, ByteBuf frame) {
    connector = null;
    if (!connected) {
      completeAuthentication(context, frame);
      return;
    }
    if (!Frames.hasFlag(frame, Frames.FLAG_COMPRESSED)) {
      listener.onFrame(frame);
      return;
    }
    ByteBuf original = Frames.decompressFrame(context.alloc(), Lz4Codec.getJavaCodec(), frame);
    try {
      listener.onFrame(original);
    } finally {
      original.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    closeAndNotify("closed by the node");
    super.channelInactive(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Throwable cause =
        failure instanceof DecoderException
            ? Objects.requireNonNullElse(failure.getCause(), failure)
            : failure;
    if (!(cause instanceof IOException || cause instanceof PomeloException)) {
      LOGGER.error("Could not process a frame from {}", context.channel().remoteAddress(), cause);
    }
    if (cause instanceof NotSslRecordException) {
      closeAndNotify("the node does not use TLS, so the client must have no credentials");
    } else {
      closeAndNotify(
          (cause instanceof SSLException ? "TLS failed: " : "") + describeFailure(cause));
    }
  }

  private void writeFrames() {
    Channel target = Objects.requireNonNull(channel);
    while (!unwrittenFrames.isEmpty()) {
      var unused = target.write(unwrittenFrames.remove(), target.voidPromise());
    }
    target.flush();
  }

  private void closeAndNotify(String reason) {
    if (!closed) {
      close();
      listener.onClosed(reason);
    }
  }

  static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause != null
        ? describeFailure(cause)
        : Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }
}
