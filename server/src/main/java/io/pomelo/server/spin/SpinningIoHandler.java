package io.pomelo.server.spin;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import java.time.Duration;

/** Makes an event loop poll its sockets and its task queue before it blocks. */
public final class SpinningIoHandler extends ForwardingIoHandler {
  private static final IoHandlerContext NON_BLOCKING_CONTEXT =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final SpinPolicy policy;

  private SpinningIoHandler(IoHandler delegate, Duration spinTime) {
    super(delegate);
    this.policy = new SpinPolicy(spinTime);
  }

  /** Returns {@code factory} itself if {@code spinTime} is zero. */
  public static IoHandlerFactory wrapFactory(IoHandlerFactory factory, Duration spinTime) {
    return spinTime.isZero()
        ? factory
        : executor -> new SpinningIoHandler(factory.newHandler(executor), spinTime);
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // A runnable thread must not wait for a spinning one.
  public int run(IoHandlerContext context) {
    if (!context.canBlock()) {
      return super.run(context);
    }
    long startNanos = System.nanoTime();
    int eventCount = 0;
    while (eventCount == 0
        && System.nanoTime() - startNanos < policy.getSpinNanos()
        && context.canBlock()) {
      eventCount = super.run(NON_BLOCKING_CONTEXT);
      if (eventCount == 0) {
        Thread.yield();
      }
    }
    if (eventCount == 0) {
      eventCount = super.run(context);
    }
    policy.recordWait(System.nanoTime() - startNanos);
    return eventCount;
  }
}
