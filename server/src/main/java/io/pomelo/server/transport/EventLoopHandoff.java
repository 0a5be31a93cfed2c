package io.pomelo.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a channel to another event loop when its first message arrives. The handlers that {@code
 * initializer} adds there receive all messages, and never run on the first loop.
 */
final class EventLoopHandoff extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoopHandoff.class);

  private final EventLoop target;
  private final Consumer<Channel> initializer;
  private final Queue<Object> messages = new ArrayDeque<>();

  EventLoopHandoff(EventLoop target, Consumer<Channel> initializer) {
    this.target = target;
    this.initializer = initializer;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    messages.add(message);
    if (messages.size() == 1) {
      // Netty deregisters in a later task, so the current read has ended by then.
      context.deregister().addListener(_ -> registerChannel(context));
    }
  }

  private void registerChannel(ChannelHandlerContext context) {
    if (context.channel().isOpen()) {
      target
          .register(context.channel())
          .addListener(
              registration -> {
                if (registration.isSuccess()) {
                  deliverMessages(context);
                }
              });
    }
  }

  private void deliverMessages(ChannelHandlerContext context) {
    initializer.accept(context.channel());
    while (!messages.isEmpty()) {
      context.fireChannelRead(messages.remove());
    }
    context.fireChannelReadComplete();
    context.pipeline().remove(this);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    messages.forEach(ReferenceCountUtil::release);
    messages.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOGGER.debug("Closing the connection of {}", context.channel().remoteAddress(), failure);
    var _ = context.close();
  }
}
