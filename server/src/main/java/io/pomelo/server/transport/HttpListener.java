package io.pomelo.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.http.HttpService;
import io.pomelo.server.http.NodeInspector;
import io.pomelo.server.security.NodeSecurity;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Accepts HTTP connections. Its thread starts, and the HTTP classes load, with the first
 * connection.
 */
public final class HttpListener implements AutoCloseable {
  private final NodeConfig config;
  private final NodeInspector inspector;
  private final @Nullable NodeSecurity security;
  private final EventLoopGroup httpThread;

  /** Owned by the HTTP thread. */
  private @Nullable HttpService service;

  public HttpListener(NodeConfig config, NodeInspector inspector, @Nullable NodeSecurity security) {
    this.config = config;
    this.inspector = inspector;
    this.security = security;
    httpThread =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("http"),
            SocketTransport.selectAvailable(config.io().useIoUring()).createIoHandlerFactory());
  }

  /** Listens on the HTTP port, if there is one, with a thread of {@code clientListener}. */
  public void bindAddress(ClientListener clientListener) throws IOException {
    HostPort address = config.httpAddress();
    if (address != null) {
      Sockets.bindListener(
          clientListener.getNetworkThreads(),
          httpThread,
          new HostPort(config.listenHost(), address.port()),
          Setting.HTTP_PORT,
          this::serveChannel);
    }
  }

  private void serveChannel(Channel channel) {
    if (service == null) {
      service = new HttpService(config, inspector, security);
    }
    service.serveChannel(channel);
  }

  @Override
  public void close() {
    Sockets.closeEventLoops(httpThread);
  }
}
