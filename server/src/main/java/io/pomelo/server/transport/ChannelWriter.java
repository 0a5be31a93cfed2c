package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.FastThreadLocal;
import io.pomelo.protocol.ByteBudget;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.frame.DeferredFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a client connection's frames on its network thread, and counts the unwritten bytes. */
final class ChannelWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChannelWriter.class);

  /** Responses cannot wait, so a client that sends requests and reads nothing is disconnected. */
  private static final long DISCONNECT_LIMIT_BYTES = 4L * Limits.MAX_FRAME_BYTES;

  /** Accounts for the objects of a queued frame too. */
  private static final int MIN_FRAME_CAPACITY = 256;

  private static final int MAX_DIRECT_BYTES = 4 << 10;
  private static final FastThreadLocal<ByteBuffer> DIRECT_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
          return ByteBuffer.allocateDirect(MAX_DIRECT_BYTES);
        }
      };

  /**
   * Changes whenever the socket accepts bytes. {@code messageHash} identifies the buffer being
   * written.
   */
  private record WriteProgress(long flushCount, int messageHash, long messageBytes) {}

  private final Channel channel;
  private final ByteBudget responseBudget;
  private final Runnable completionListener;

  /** The socket, if acknowledgements may bypass the channel's pipeline and outbound buffer. */
  private final @Nullable Socket socket;

  /** The capacity of the frames between {@link #tryReserveBytes} and the socket. */
  private final AtomicLong unwrittenBytes = new AtomicLong();

  /** These follow everything that the channel has got. */
  private final List<ByteBuf> directFrames = new ArrayList<>(2);

  private int directBytes;

  private long unflushedBytes;
  private int incompleteFlushCount;
  private long completedFlushCount;
  private @Nullable WriteProgress checkedProgress;

  /** The frame that {@link #flush} writes, with the promise for all. */
  private @Nullable ByteBuf lastFrame;

  /** {@code completionListener} runs after reserved bytes have been written. */
  ChannelWriter(
      Channel channel, boolean usesTls, ByteBudget responseBudget, Runnable completionListener) {
    this.channel = channel;
    this.responseBudget = responseBudget;
    this.completionListener = completionListener;
    socket = channel instanceof EpollSocketChannel epoll && !usesTls ? (Socket) epoll.fd() : null;
  }

  /** Any thread may call this. */
  long getUnwrittenBytes() {
    return unwrittenBytes.get();
  }

  /** Counts a frame, or closes the connection if it is too far behind. Any thread may call this. */
  boolean tryReserveBytes(int byteCount) {
    if (unwrittenBytes.get() > DISCONNECT_LIMIT_BYTES) {
      LOGGER.warn(
          "Closing the connection of {}: it has not read {} bytes of responses",
          channel.remoteAddress(),
          unwrittenBytes.get());
      var _ = channel.close();
      return false;
    }
    addUnwrittenBytes(byteCount);
    return true;
  }

  /**
   * Closes the connection if its socket has accepted none of the bytes that waited at the previous
   * call. Any thread may call this.
   */
  void closeIfStalled() {
    if (unwrittenBytes.get() > 0) {
      channel.eventLoop().execute(this::checkProgress);
    }
  }

  private void checkProgress() {
    ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
    WriteProgress progress =
        buffer == null || buffer.isEmpty()
            ? null
            : new WriteProgress(
                completedFlushCount,
                System.identityHashCode(buffer.current()),
                buffer.currentProgress());
    if (progress != null && progress.equals(checkedProgress)) {
      LOGGER.warn(
          "Closing the connection of {}: it has read nothing for {} ms, and other clients need the memory of its {} unsent bytes",
          channel.remoteAddress(),
          DeliveryLimiter.STALL_TIMEOUT_MS,
          unwrittenBytes.get());
      // This bypasses the TLS handler, which would wait for the unsent bytes.
      var _ = channel.pipeline().firstContext().close();
    }
    checkedProgress = progress;
  }

  /** Returns what {@code frame}, a ByteBuf or a DeferredFrame, must reserve. */
  static int getReservedBytes(Object frame) {
    return frame instanceof DeferredFrame deferred
        ? deferred.getSize()
        : ((ByteBuf) frame).capacity();
  }

  /** Takes ownership of a frame whose bytes are reserved. */
  void addFrame(Object frame) {
    sendDirectFrames();
    if (lastFrame != null) {
      var _ = channel.write(lastFrame, channel.voidPromise());
    }
    unflushedBytes += getReservedBytes(frame);
    lastFrame = encodeFrame(frame);
  }

  /** Borrows {@code frame} until {@link #flush}. */
  void addAcknowledgement(ByteBuf frame) {
    int size = frame.readableBytes();
    if (socket != null
        && lastFrame == null
        && incompleteFlushCount == 0
        && directBytes + size <= MAX_DIRECT_BYTES) {
      directFrames.add(frame);
      directBytes += size;
      return;
    }
    int capacity = Math.max(size, MIN_FRAME_CAPACITY);
    if (channel.isOpen() && tryReserveBytes(capacity)) {
      addFrame(channel.alloc().buffer(capacity).writeBytes(frame));
    }
  }

  void flush() {
    sendDirectFrames();
    if (lastFrame != null) {
      ByteBuf frame = lastFrame;
      long byteCount = unflushedBytes;
      lastFrame = null;
      unflushedBytes = 0;
      trackFlush(channel.writeAndFlush(frame), byteCount);
    }
  }

  private void sendDirectFrames() {
    if (socket == null || directBytes == 0) {
      return;
    }
    ByteBuffer bytes = DIRECT_BUFFER.get().clear();
    for (ByteBuf frame : directFrames) {
      bytes.put(frame.array(), frame.arrayOffset(), frame.readableBytes());
    }
    directFrames.clear();
    directBytes = 0;
    bytes.flip();
    try {
      // The descriptor of a closed socket may belong to another connection by now.
      bytes.position(socket.isOpen() ? socket.send(bytes, 0, bytes.limit()) : bytes.limit());
    } catch (IOException e) {
      var _ = channel.close();
      return;
    }
    int remainingBytes = bytes.remaining();
    if (remainingBytes > 0) {
      addUnwrittenBytes(remainingBytes);
      // The handlers expect whole frames.
      trackFlush(
          channel.pipeline().firstContext().writeAndFlush(Unpooled.copiedBuffer(bytes)),
          remainingBytes);
    }
  }

  private ByteBuf encodeFrame(Object frame) {
    try {
      return frame instanceof DeferredFrame deferred
          ? deferred.encode(channel.alloc())
          : (ByteBuf) frame;
    } catch (RuntimeException | OutOfMemoryError e) {
      // The client would otherwise wait forever for the frame's records.
      LOGGER.error(
          "Closing the connection of {}: cannot encode a frame", channel.remoteAddress(), e);
      var _ = channel.close();
      return Unpooled.EMPTY_BUFFER;
    }
  }

  private void trackFlush(ChannelFuture completion, long byteCount) {
    incompleteFlushCount++;
    completion.addListener(
        _ -> {
          incompleteFlushCount--;
          completedFlushCount++;
          addUnwrittenBytes(-byteCount);
          completionListener.run();
        });
  }

  private void addUnwrittenBytes(long byteCount) {
    unwrittenBytes.addAndGet(byteCount);
    responseBudget.addBytes(byteCount);
  }
}
