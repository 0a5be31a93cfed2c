package io.pomelo.client;

import io.netty.channel.EventLoopGroup;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.NettyRuntime;

/**
 * Event loop threads for many clients of one process, which otherwise have a thread each. The
 * clients still share no connection. A callback that blocks delays every client on its thread.
 */
public final class EventLoops implements AutoCloseable {
  private final EventLoopGroup group;

  /** Each thread starts with its first client. */
  public EventLoops(int threadCount) {
    if (threadCount < 1) {
      throw new IllegalArgumentException(
          "threadCount is " + threadCount + ", but must be positive");
    }
    group = NettyRuntime.createEventLoops(threadCount);
  }

  ClientRuntime createRuntime() {
    return new NettyRuntime(group.next(), () -> {});
  }

  /** Stops the threads. Close their clients first. */
  @Override
  public void close() {
    NettyRuntime.stopEventLoops(group);
  }
}
