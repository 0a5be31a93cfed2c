package io.pomelo.simulation.stock;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.connector.ConnectorOptions;
import io.pomelo.connector.producer.PauseDetector;
import io.pomelo.rocketmq.RocketMqAdapter;
import io.pomelo.server.NodeReplicas;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.network.Socket;
import io.pomelo.simulation.workload.SimulatedRuntime;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs the production Remoting adapter in each node's process, on simulated sockets. */
public final class RemotingPorts implements ClusterObserver {
  static final int PORT = 7403;

  private static final long BUFFER_BYTES = 8 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final SimulatedCluster cluster;
  private final Map<Machine, SimulatedProcess> adapterProcesses = new HashMap<>();

  public RemotingPorts(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onPolled(Machine machine, NodeReplicas replicas) {
    SimulatedProcess process = machine.findInstance().orElseThrow().getProcess();
    if (process.equals(adapterProcesses.put(machine, process))) {
      return;
    }
    SimulatedRuntime runtime =
        new SimulatedRuntime(
            process,
            machine.getHost(),
            machine.getClock(),
            cluster,
            new UnpooledByteBufAllocator(false, true));
    ConnectorOptions options =
        new ConnectorOptions(
            machine.getConfig().nodeId(),
            machine.getConfig().groupId(),
            new ServerAddress(machine.getHost().getName(), Machine.CLIENT_PORT),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), PORT),
            BUFFER_BYTES);
    RocketMqAdapter adapter =
        new RocketMqAdapter(runtime, options, new PauseDetector(runtime.getClock()));
    machine
        .getHost()
        .bindPort(PORT, runtime.getEventLoop(), socket -> new Bridge(runtime, adapter, socket));
  }

  /** Connects a socket to a channel, whose tasks and timers follow the simulated clock. */
  private static final class Bridge implements Socket.Listener {
    private final SimulatedRuntime runtime;
    private final Socket socket;
    private final EmbeddedChannel channel = new EmbeddedChannel();

    Bridge(SimulatedRuntime runtime, RocketMqAdapter adapter, Socket socket) {
      this.runtime = runtime;
      this.socket = socket;
      channel.freezeTime();
      channel.config().setAllocator(runtime.getAllocator());
      runtime.execute(
          () -> {
            adapter.serveChannel(channel, null);
            pollChannel();
          });
    }

    private void pollChannel() {
      channel.advanceTimeBy(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      channel.runPendingTasks();
      for (ByteBuf frames = channel.readOutbound();
          frames != null;
          frames = channel.readOutbound()) {
        socket.sendMessage(frames);
      }
      if (channel.isOpen()) {
        runtime.schedule(POLL_INTERVAL, this::pollChannel);
      } else {
        socket.close();
      }
    }

    @Override
    public void onMessage(ByteBuf frame) {
      if (channel.isOpen()) {
        channel.writeInbound(Unpooled.copiedBuffer(frame));
      }
    }

    @Override
    public void onClosed(String reason) {
      var _ = channel.close();
    }
  }
}
