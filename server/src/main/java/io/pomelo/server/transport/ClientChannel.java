package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import io.pomelo.protocol.ByteBudget;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.DeferredFrame;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.security.Principal;
import io.pomelo.server.security.ChannelLogin;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outbound half of a client connection. The replica thread collects frames during a poll, and
 * the channel's network thread writes them with one flush.
 */
final class ClientChannel implements ClientConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientChannel.class);

  /** Pushes stop here, which bounds how long a response waits behind deliveries. */
  private static final long PUSH_LIMIT_BYTES = 2 << 20;

  /** Responses cannot wait, so a client that sends requests and reads nothing is disconnected. */
  private static final long DISCONNECT_LIMIT_BYTES = 4L * Limits.MAX_FRAME_BYTES;

  private final Channel channel;
  private final @Nullable ChannelLogin login;
  private final ByteBudget responseBudget;
  private final Executor replicaThread;
  private final Consumer<ClientChannel> flushScheduler;

  /** The capacity of the frames between {@link #send} and the socket. */
  private final AtomicLong unwrittenBytes = new AtomicLong();

  private volatile boolean pushWaiting;

  // Owned by the replica thread.
  private List<Object> unflushedFrames = new ArrayList<>(); // ByteBuf or DeferredFrame
  private long unflushedBytes;
  private boolean open = true;

  ClientChannel(
      Channel channel,
      @Nullable ChannelLogin login,
      ByteBudget responseBudget,
      Executor replicaThread,
      Consumer<ClientChannel> flushScheduler) {
    this.channel = channel;
    this.login = login;
    this.responseBudget = responseBudget;
    this.replicaThread = replicaThread;
    this.flushScheduler = flushScheduler;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return channel.alloc();
  }

  @Override
  public Principal getPrincipal() {
    return login == null ? Principal.UNSECURED : login.getPrincipal();
  }

  /** Applies the credential's quotas and produce permissions. Called on the network thread. */
  void admitRequest(FrameType type, ByteBuf body) {
    if (login != null) {
      login.admitRequest(type, body);
    }
  }

  @Override
  public String getRemoteAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toSocketAddressString(address)
        : "";
  }

  @Override
  public void send(ByteBuf frame) {
    if (!tryAddFrame(frame, frame.capacity())) {
      frame.release();
    }
  }

  @Override
  public void sendDeferred(DeferredFrame frame) {
    if (!tryAddFrame(frame, frame.getSize())) {
      frame.release();
    }
  }

  private boolean tryAddFrame(Object frame, int size) {
    if (open && unwrittenBytes.get() > DISCONNECT_LIMIT_BYTES) {
      LOGGER.warn(
          "Closing the connection of {}: it has not read {} bytes of responses",
          channel.remoteAddress(),
          unwrittenBytes.get());
      open = false;
      var _ = channel.close();
    }
    if (!open) {
      return false;
    }
    if (unflushedFrames.isEmpty()) {
      flushScheduler.accept(this);
    }
    unflushedFrames.add(frame);
    unflushedBytes += size;
    addUnwrittenBytes(size);
    return true;
  }

  @Override
  public boolean isWritable() {
    if (!open || hasPushCapacity()) {
      return open;
    }
    pushWaiting = true;
    // A write that completed before the flag was set has requested no poll.
    return hasPushCapacity();
  }

  /** A connection that has drained is writable even while slow ones use up the shared budget. */
  private boolean hasPushCapacity() {
    long byteCount = unwrittenBytes.get();
    return byteCount == 0 || (byteCount < PUSH_LIMIT_BYTES && !responseBudget.isExceeded());
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  void markClosed() {
    open = false;
  }

  EventLoop getEventLoop() {
    return channel.eventLoop();
  }

  /** Returns a task for the network thread that writes the unflushed frames; there must be some. */
  Runnable takeWriteTask() {
    List<Object> frames = unflushedFrames;
    long byteCount = unflushedBytes;
    unflushedFrames = new ArrayList<>();
    unflushedBytes = 0;
    return () -> writeFrames(frames, byteCount);
  }

  private void writeFrames(List<Object> frames, long byteCount) {
    Object lastFrame = frames.removeLast();
    for (Object frame : frames) {
      var _ = channel.write(encodeFrame(frame), channel.voidPromise());
    }
    channel.writeAndFlush(encodeFrame(lastFrame)).addListener(_ -> onWriteCompleted(byteCount));
  }

  private Object encodeFrame(Object frame) {
    try {
      return frame instanceof DeferredFrame deferred ? deferred.encode(channel.alloc()) : frame;
    } catch (RuntimeException | OutOfMemoryError e) {
      // The client would otherwise wait forever for the frame's records.
      LOGGER.error(
          "Closing the connection of {}: cannot encode a frame", channel.remoteAddress(), e);
      var _ = channel.close();
      return Unpooled.EMPTY_BUFFER;
    }
  }

  private void onWriteCompleted(long byteCount) {
    addUnwrittenBytes(-byteCount);
    if (pushWaiting) {
      pushWaiting = false;
      replicaThread.execute(() -> {});
    }
  }

  private void addUnwrittenBytes(long byteCount) {
    unwrittenBytes.addAndGet(byteCount);
    responseBudget.addBytes(byteCount);
  }
}
