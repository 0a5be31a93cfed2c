package io.pomelo.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Closes the connections that their clients have closed, a few at a time. When a fleet of 10,000
 * clients stops, closing them all at once would keep the network threads from other clients for 150
 * ms.
 */
@Sharable
final class PacedCloser extends ChannelInboundHandlerAdapter {
  private static final int CLOSES_PER_MILLISECOND = 16;

  /** Not empty exactly while the event loop has a task to close them. */
  private static final ThreadLocal<ArrayDeque<Channel>> PENDING_CHANNELS =
      ThreadLocal.withInitial(ArrayDeque::new);

  private static final PacedCloser INSTANCE = new PacedCloser();

  private PacedCloser() {}

  static void addToChannel(Channel channel) {
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    channel.pipeline().addFirst(INSTANCE);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof ChannelInputShutdownEvent)) {
      context.fireUserEventTriggered(event);
      return;
    }
    EventLoop eventLoop = context.channel().eventLoop();
    if (PENDING_CHANNELS.get().isEmpty()) {
      eventLoop.execute(() -> closeSomeChannels(eventLoop));
    }
    PENDING_CHANNELS.get().add(context.channel());
  }

  private static void closeSomeChannels(EventLoop eventLoop) {
    ArrayDeque<Channel> channels = PENDING_CHANNELS.get();
    for (int i = 0; i < CLOSES_PER_MILLISECOND && !channels.isEmpty(); i++) {
      var _ = channels.remove().close();
    }
    if (!channels.isEmpty()) {
      var _ = eventLoop.schedule(() -> closeSomeChannels(eventLoop), 1, TimeUnit.MILLISECONDS);
    }
  }
}
