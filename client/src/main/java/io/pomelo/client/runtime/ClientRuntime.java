package io.pomelo.client.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.Clock;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The environment of one client. As an {@link Executor} it is the client's event loop: a single
 * thread that owns all protocol state and runs tasks in submission order.
 */
public interface ClientRuntime extends Executor {
  Clock getClock();

  /** Returns a generator that only the event loop may use. */
  RandomGenerator getRandom();

  ByteBufAllocator getAllocator();

  boolean isEventLoopThread();

  /** Runs {@code task} on the event loop. A closed runtime discards it. */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} on the event loop after {@code delay}. A closed runtime discards it. */
  void schedule(Duration delay, Runnable task);

  /** Returns an executor without a concurrency limit, for tasks that may block. */
  Executor getBlockingExecutor();

  /**
   * Starts to connect. Call it on the event loop; it calls {@code listener} only after returning.
   */
  Connection connect(ServerAddress address, Connection.Listener listener);

  /** Compresses the frames of later connections. A runtime without real sockets ignores it. */
  default void enableCompression() {}

  /** Encrypts and authenticates later connections. Only a runtime with real sockets can. */
  default void enableSecurity(ConnectionSecurity security) {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " does not support TLS");
  }

  /** Returns whether {@link #enableSecurity} was called. */
  default boolean isSecured() {
    return false;
  }

  /** Closes all connections and stops the threads, without waiting. */
  void close();
}
