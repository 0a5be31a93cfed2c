package io.pomelo.simulation.workload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.Connection;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.protocol.Clock;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.network.Host;
import io.pomelo.simulation.network.Socket;
import java.time.Duration;
import java.util.concurrent.Executor;

/** Runs one client's event loop, handler threads and sockets in a simulated process. */
public final class SimulatedRuntime implements ClientRuntime {
  private static final long MAX_THREAD_START_NANOS = 20 * Kernel.MILLISECOND;

  private final SimulatedProcess process;
  private final EventLoop eventLoop;
  private final Host host;
  private final Clock clock;
  private final ByteBufAllocator allocator;
  private final SimulatedCluster cluster;

  public SimulatedRuntime(
      SimulatedProcess process,
      Host host,
      Clock clock,
      SimulatedCluster cluster,
      ByteBufAllocator allocator) {
    this.allocator = allocator;
    this.process = process;
    this.host = host;
    this.clock = clock;
    this.cluster = cluster;
    eventLoop = new EventLoop(process, () -> {});
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public Clock getClock() {
    return clock;
  }

  @Override
  public SeededRandom getRandom() {
    return process.getKernel().getRandom();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return allocator;
  }

  @Override
  public boolean isEventLoopThread() {
    return eventLoop.isRunning();
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.execute(task);
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    process.getKernel().scheduleEvent(delay.toNanos(), () -> execute(task));
  }

  @Override
  public Executor getBlockingExecutor() {
    return task ->
        process.scheduleTask(
            getRandom().nextLogUniform(10 * Kernel.MICROSECOND, MAX_THREAD_START_NANOS), task);
  }

  @Override
  public Connection connect(ServerAddress address, Connection.Listener listener) {
    Host target = cluster.getMachine(address.host()).getHost();
    return new SocketConnection(
        host.openSocket(target, address.port(), eventLoop, _ -> new ListenerAdapter(listener)));
  }

  @Override
  public void close() {
    host.closeSockets();
    process.exitNormally();
  }

  private record SocketConnection(Socket socket) implements Connection {
    @Override
    public void send(ByteBuf frame) {
      socket.sendMessage(frame);
    }

    @Override
    public void close() {
      socket.close();
    }
  }

  private record ListenerAdapter(Connection.Listener listener) implements Socket.Listener {
    @Override
    public void onConnected() {
      listener.onConnected();
    }

    @Override
    public void onMessage(ByteBuf frame) {
      listener.onFrame(frame);
    }

    @Override
    public void onClosed(String reason) {
      listener.onClosed(reason);
    }
  }
}
