package io.pomelo.bench.chaos;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.Connection;
import io.pomelo.client.runtime.ConnectionSecurity;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.protocol.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The production runtime of one client, which can pause and crash as if it were a process of its
 * own. Thread-safe.
 */
final class ClientProcess implements ClientRuntime, Clock {
  /** After a crash, leases end and calls time out at once, which frees the generator's callers. */
  private static final long CRASHED_CLOCK_SPEED = 10_000;

  private static final String CRASH_REASON = "the client crashed (injected fault)";

  private final ClientRuntime runtime;
  private final Gate running = new Gate();

  /** Owned by the event loop. */
  private final Set<CrashableConnection> connections = new HashSet<>();

  private volatile OptionalLong crashNanos = OptionalLong.empty();

  /** A pause blocks the event loop of {@code runtime}, and any other client on it. */
  ClientProcess(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  /**
   * Closes all sockets without another frame, and refuses new ones. The client must still be
   * closed.
   */
  void crash() {
    crashNanos = OptionalLong.of(crashNanos.orElseGet(System::nanoTime));
    resume();
    execute(() -> List.copyOf(connections).forEach(CrashableConnection::abort));
  }

  /** Blocks the event loop and each handler thread at its next reading of the clock. */
  void pause() {
    running.close();
  }

  void resume() {
    running.open();
  }

  @Override
  public long getWallTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public long getMonotonicNanos() {
    running.awaitOpen();
    OptionalLong crash = crashNanos;
    long nowNanos = System.nanoTime();
    return nowNanos + (nowNanos - crash.orElse(nowNanos)) * CRASHED_CLOCK_SPEED;
  }

  @Override
  public void enableCompression() {
    runtime.enableCompression();
  }

  @Override
  public void enableSecurity(ConnectionSecurity security) {
    runtime.enableSecurity(security);
  }

  @Override
  public Connection connect(ServerAddress address, Connection.Listener listener) {
    boolean crashed = crashNanos.isPresent();
    CrashableConnection connection =
        new CrashableConnection(crashed ? null : runtime.connect(address, listener), listener);
    connections.add(connection);
    if (crashed) {
      execute(connection::abort);
    }
    return connection;
  }

  @Override
  public Clock getClock() {
    return this;
  }

  @Override
  public RandomGenerator getRandom() {
    return runtime.getRandom();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return runtime.getAllocator();
  }

  @Override
  public boolean isEventLoopThread() {
    return runtime.isEventLoopThread();
  }

  @Override
  public void execute(Runnable task) {
    runtime.execute(task);
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    runtime.schedule(delay, task);
  }

  @Override
  public Executor getBlockingExecutor() {
    return runtime.getBlockingExecutor();
  }

  @Override
  public void close() {
    runtime.close();
  }

  private final class CrashableConnection implements Connection {
    private final @Nullable Connection delegate;
    private final Listener listener;

    CrashableConnection(@Nullable Connection delegate, Listener listener) {
      this.delegate = delegate;
      this.listener = listener;
    }

    void abort() {
      close();
      listener.onClosed(CRASH_REASON);
    }

    @Override
    public void send(ByteBuf frame) {
      if (delegate == null || crashNanos.isPresent()) {
        frame.release();
      } else {
        delegate.send(frame);
      }
    }

    @Override
    public void close() {
      connections.remove(this);
      if (delegate != null) {
        delegate.close();
      }
    }
  }
}
