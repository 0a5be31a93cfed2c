package io.pomelo.server.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.pomelo.server.config.SecurityOptions;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Bounds the number and the idle time of a node's client connections. Thread-safe. */
public final class ConnectionLimits {
  private final SecurityOptions options;
  private final Semaphore permits;
  private final RefusalLog refusals = new RefusalLog();

  public ConnectionLimits(SecurityOptions options) {
    this.options = options;
    permits = new Semaphore(options.maxConnections());
  }

  /** Starts to supervise an accepted channel, or closes it and returns false. */
  public boolean admitChannel(Channel channel) {
    if (!permits.tryAcquire()) {
      refusals.refuseChannel(
          channel, "the node has reached max-connections " + options.maxConnections());
      return false;
    }
    ActivityDetector detector = new ActivityDetector();
    channel.pipeline().addLast(detector);
    long timeoutMs = options.idleTimeout().toMillis();
    var idleCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                () -> detector.closeIfIdle(channel), timeoutMs, timeoutMs, TimeUnit.MILLISECONDS);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              idleCheck.cancel(false);
              permits.release();
            });
    return true;
  }

  /** Netty's IdleStateHandler would read the clock and allocate a promise for each write. */
  private static final class ActivityDetector extends ChannelDuplexHandler {
    private boolean active;

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      active = true;
      context.fireChannelReadComplete();
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      active = true;
      context.flush();
    }

    void closeIfIdle(Channel channel) {
      if (!active) {
        ChannelCloser.closeChannel(channel);
      }
      active = false;
    }
  }
}
