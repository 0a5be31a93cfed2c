package io.pomelo.server.transport;

import io.netty.channel.IoHandler;
import io.pomelo.server.spin.ForwardingIoHandler;
import java.util.concurrent.CompletableFuture;

/**
 * Prevents a native heap corruption when an io_uring event loop of Netty 4.2.21 ends. Netty frees
 * the buffer of its eventfd read, and waits for that read only if a wake-up is pending.
 */
final class DrainingIoUringHandler extends ForwardingIoHandler {
  DrainingIoUringHandler(IoHandler delegate) {
    super(delegate);
  }

  @Override
  public void destroy() {
    // Netty ignores a wake-up from the event loop's own thread.
    CompletableFuture.runAsync(this::wakeup, Thread::startVirtualThread).join();
    super.destroy();
  }
}
