package io.pomelo.server.spin;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import java.time.Duration;

/** Makes an event loop poll its sockets and its task queue before it blocks. */
public final class SpinningIoHandler implements IoHandler {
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

  private final IoHandler delegate;
  private final SpinPolicy policy;

  private SpinningIoHandler(IoHandler delegate, Duration spinTime) {
    this.delegate = delegate;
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
      return delegate.run(context);
    }
    long startNanos = System.nanoTime();
    int eventCount = 0;
    while (eventCount == 0
        && System.nanoTime() - startNanos < policy.getSpinNanos()
        && context.canBlock()) {
      eventCount = delegate.run(NON_BLOCKING_CONTEXT);
      if (eventCount == 0) {
        Thread.yield();
      }
    }
    if (eventCount == 0) {
      eventCount = delegate.run(context);
    }
    policy.recordWait(System.nanoTime() - startNanos);
    return eventCount;
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
