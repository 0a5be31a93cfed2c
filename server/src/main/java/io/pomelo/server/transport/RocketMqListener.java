package io.pomelo.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.pomelo.client.runtime.NettyRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.rocketmq.RocketMqAdapter;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.IoOptions.ThreadRole;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Accepts RocketMQ clients. The adapter and its thread start with the first connection, so a node
 * without such clients pays only for the listening socket.
 */
public final class RocketMqListener implements AutoCloseable {
  private final NodeConfig config;
  private final EventLoopGroup adapterThread;

  /** Owned by the adapter's thread. */
  private @Nullable RocketMqAdapter adapter;

  public RocketMqListener(NodeConfig config) {
    this.config = config;
    adapterThread =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("rocketmq"),
            Sockets.createIoHandlerFactory(config.io(), ThreadRole.NETWORK));
  }

  /** Listens on the RocketMQ port, if there is one, with a thread of {@code clientListener}. */
  public void bindAddress(ClientListener clientListener) throws IOException {
    HostPort address = config.rocketMqAddress();
    if (address != null) {
      Sockets.bindListener(
          clientListener.getNetworkThreads(),
          adapterThread,
          new HostPort(config.listenHost(), address.port()),
          Setting.ROCKETMQ_PORT,
          channel -> serveChannel(channel, address));
    }
  }

  private void serveChannel(Channel channel, HostPort address) {
    if (adapter == null) {
      adapter =
          new RocketMqAdapter(
              new NettyRuntime(
                  channel.eventLoop(), () -> Sockets.createChannel(adapterThread), () -> {}),
              new RocketMqAdapter.Options(
                  config.nodeId(),
                  config.groupId(),
                  ServerAddress.parse(config.clientAddress().toString()),
                  new InetSocketAddress(address.host(), address.port()),
                  config.budgets().getNetworkBufferBytes()));
    }
    Sockets.setUnacknowledgedTimeout(channel, ClientListener.UNACKNOWLEDGED_TIMEOUT);
    adapter.serveChannel(channel);
  }

  @Override
  public void close() {
    Sockets.closeEventLoops(adapterThread);
  }
}
