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
import io.pomelo.server.security.ConnectionLimits;
import io.pomelo.server.security.NodeSecurity;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Accepts RocketMQ clients. The adapter and its thread start with the first connection, so a node
 * without such clients pays only for the listening socket.
 */
public final class RocketMqListener implements AutoCloseable {
  private final NodeConfig config;
  private final ConnectionLimits limits;
  private final @Nullable NodeSecurity security;
  private final EventLoopGroup adapterThread;

  /** Owned by the adapter's thread. */
  private @Nullable RocketMqAdapter adapter;

  public RocketMqListener(
      NodeConfig config, ConnectionLimits limits, @Nullable NodeSecurity security) {
    this.config = config;
    this.limits = limits;
    this.security = security;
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
    if (!limits.admitChannel(channel)) {
      return;
    }
    if (adapter == null) {
      NettyRuntime runtime =
          new NettyRuntime(
              channel.eventLoop(), () -> Sockets.createChannel(adapterThread), () -> {});
      if (security != null) {
        runtime.enableSecurity(security.getNodeIdentity());
      }
      adapter =
          new RocketMqAdapter(
              runtime,
              new RocketMqAdapter.Options(
                  config.nodeId(),
                  config.groupId(),
                  ServerAddress.parse(config.clientAddress().toString()),
                  new InetSocketAddress(address.host(), address.port()),
                  config.budgets().getNetworkBufferBytes()));
    }
    Sockets.setUnacknowledgedTimeout(channel, ClientListener.UNACKNOWLEDGED_TIMEOUT);
    adapter.serveChannel(channel, security == null ? null : security.secureSigningChannel(channel));
  }

  @Override
  public void close() {
    Sockets.closeEventLoops(adapterThread);
  }
}
