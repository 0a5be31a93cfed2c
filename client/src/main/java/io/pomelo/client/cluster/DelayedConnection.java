package io.pomelo.client.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.Connection;
import io.pomelo.client.runtime.ServerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Connects after a delay. Callers thus need no backoff of their own for a node that is down, and
 * get no spurious failure from one that has just returned.
 */
final class DelayedConnection implements Connection {
  private final ClientRuntime runtime;

  /** Copies, because a runtime that is closed meanwhile would not release the buffers. */
  private final List<byte[]> queuedFrames = new ArrayList<>();

  private @Nullable Connection connection;
  private boolean closed;

  DelayedConnection(
      ClientRuntime runtime, ServerAddress address, Listener listener, Duration delay) {
    this.runtime = runtime;
    runtime.schedule(delay, () -> openConnection(address, listener));
  }

  private void openConnection(ServerAddress address, Listener listener) {
    if (!closed) {
      connection = runtime.connect(address, listener);
      queuedFrames.forEach(
          frame -> send(runtime.getAllocator().buffer(frame.length).writeBytes(frame)));
    }
    queuedFrames.clear();
  }

  @Override
  public void send(ByteBuf frame) {
    if (connection != null) {
      connection.send(frame);
    } else {
      queuedFrames.add(ByteBufUtil.getBytes(frame));
      frame.release();
    }
  }

  @Override
  public void close() {
    closed = true;
    if (connection != null) {
      connection.close();
    }
  }
}
