package io.pomelo.server.security;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs refused connections, at a rate that a client cannot raise. Thread-safe. */
final class RefusalLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefusalLog.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long nextLineNanos = System.nanoTime();
  private long refusalCount;

  synchronized void logRefusal(Channel channel, String reason) {
    refusalCount++;
    if (System.nanoTime() - nextLineNanos >= 0) {
      nextLineNanos = System.nanoTime() + INTERVAL_NANOS;
      LOGGER.warn(
          "Refused the connection from {} to {}: {} (refusal {} of this kind)",
          channel.remoteAddress(),
          channel.localAddress(),
          reason,
          refusalCount);
    }
  }

  void refuseChannel(Channel channel, String reason) {
    logRefusal(channel, reason);
    ChannelCloser.closeChannel(channel);
  }
}
