package io.pomelo.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.security.NodeSecurity;
import java.util.LinkedHashSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves HTTP connections on one event loop. A connection's requests run one at a time, each on a
 * virtual thread, so the connection limit also bounds the requests in progress.
 */
public final class HttpService {
  private static final int MAX_CONNECTIONS = 256;
  private static final int IDLE_TIMEOUT_SECONDS = 90;

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpService.class);

  private final HttpRouter router;
  private final @Nullable NodeSecurity security;

  /** The connections without a request in progress, least recently used first. */
  private final LinkedHashSet<Channel> idleChannels = new LinkedHashSet<>();

  private int runningRequestCount;

  public HttpService(NodeConfig config, NodeInspector inspector, @Nullable NodeSecurity security) {
    this.security = security;
    router = new HttpRouter(config, inspector, security);
  }

  public void serveChannel(Channel channel) {
    idleChannels.add(channel);
    channel.closeFuture().addListener(_ -> idleChannels.remove(channel));
    if (security != null) {
      security.addServerTls(channel);
    }
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(),
            // After the codec, so that the bytes of an incomplete request do not restart the
            // timeout.
            new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
            new FlowControlHandler(),
            new HttpServerKeepAliveHandler(),
            new RequestReader());
    // Refusing the new connection instead would let idle ones fail the liveness probe.
    if (idleChannels.size() + runningRequestCount > MAX_CONNECTIONS) {
      var _ = idleChannels.removeFirst().close();
    }
  }

  private void startRequest(Channel channel, HttpRequest request) {
    channel.config().setAutoRead(false);
    idleChannels.remove(channel);
    runningRequestCount++;
    var _ =
        CompletableFuture.supplyAsync(
                () -> router.handleRequest(request), Thread::startVirtualThread)
            .exceptionally(HttpService::reportFailure)
            .thenAcceptAsync(
                response -> sendResponse(channel, request, response), channel.eventLoop());
  }

  private static FullHttpResponse reportFailure(Throwable failure) {
    LOGGER.warn("Cannot answer an HTTP request", failure);
    return HttpResponses.createText(
        HttpResponseStatus.INTERNAL_SERVER_ERROR, "the request failed; see the node's log");
  }

  private void sendResponse(Channel channel, HttpRequest request, FullHttpResponse response) {
    runningRequestCount--;
    if (channel.isOpen()) {
      idleChannels.add(channel);
    }
    // A browser's first request never has a credential.
    if (security != null
        && response.status().equals(HttpResponseStatus.UNAUTHORIZED)
        && request.headers().contains(HttpHeaderNames.AUTHORIZATION)) {
      security.logRefusal(channel, "its HTTP credential is invalid");
    }
    channel.writeAndFlush(response).addListener(_ -> channel.config().setAutoRead(true));
  }

  private final class RequestReader extends SimpleChannelInboundHandler<HttpObject> {
    /** Discards request bodies, which no endpoint has a use for. */
    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpRequest request) {
        startRequest(context.channel(), request);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      LOGGER.debug("Closing the HTTP connection of {}", context.channel().remoteAddress(), failure);
      var _ = context.close();
    }
  }
}
