package io.pomelo.simulation.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.Connection;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.rocketmq.remoting.HeaderFormat;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A stock client's connection. It answers each request of the node with the same body. */
public final class RemotingChannel implements Connection.Listener {
  /** The response code of a request whose connection has ended. */
  static final int CONNECTION_CLOSED = -1;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  public record Response(int code, Map<String, String> fields, ByteBuf body) {
    public long getLong(String name) {
      return Long.parseLong(fields.get(name));
    }
  }

  private final ClientRuntime runtime;
  private final Connection connection;
  private final Map<Integer, Consumer<Response>> handlersByOpaque = new TreeMap<>();
  private boolean isOpen = true;
  private String responseBody = "";
  private int responseCode = ResponseCode.SUCCESS;
  private int clientVersion = RemotingHeader.VERSION_5_5_1;

  public RemotingChannel(ClientRuntime runtime, Machine node) {
    this.runtime = runtime;
    connection =
        runtime.connect(new ServerAddress(node.getHost().getName(), RemotingPorts.PORT), this);
  }

  public void setResponseBody(String body) {
    responseBody = body;
  }

  public void setResponseCode(int code) {
    responseCode = code;
  }

  public void setClientVersion(int version) {
    clientVersion = version;
  }

  boolean isOpen() {
    return isOpen;
  }

  /** A timeout closes the connection. */
  public void sendRequest(
      int code, int opaque, Map<String, String> fields, String body, Consumer<Response> handler) {
    handlersByOpaque.put(opaque, handler);
    sendFrame(code, opaque, 0, fields, body);
    runtime.schedule(
        REQUEST_TIMEOUT,
        () -> {
          if (handlersByOpaque.containsKey(opaque)) {
            closeChannel();
          }
        });
  }

  void sendFrame(int code, int opaque, int flags, Map<String, String> fields, String body) {
    ByteBuf frame = Unpooled.buffer();
    HeaderFormat.JSON.writeFrame(
        frame,
        new RemotingHeader(code, clientVersion, opaque, flags, "", new TreeMap<>(fields)),
        List.of(body.getBytes(UTF_8)));
    connection.send(frame);
  }

  public void closeChannel() {
    connection.close();
    onClosed("closed by the client");
  }

  @Override
  public void onConnected() {}

  @Override
  public void onFrame(ByteBuf frames) {
    while (isOpen && frames.isReadable()) {
      ByteBuf frame = frames.readSlice(frames.readInt());
      RemotingHeader header =
          HeaderFormat.JSON.decodeHeader(frame.readSlice(frame.readInt() & 0xFFFFFF));
      if (header.isResponse()) {
        handlersByOpaque
            .remove(header.opaque())
            .accept(new Response(header.code(), header.fields(), Unpooled.copiedBuffer(frame)));
      } else if (!header.isOneWay()) {
        sendFrame(
            responseCode, header.opaque(), RemotingHeader.RESPONSE_FLAG, Map.of(), responseBody);
      }
    }
  }

  @Override
  public void onClosed(String reason) {
    isOpen = false;
    List<Consumer<Response>> handlers = List.copyOf(handlersByOpaque.values());
    handlersByOpaque.clear();
    handlers.forEach(
        handler ->
            handler.accept(new Response(CONNECTION_CLOSED, Map.of(), Unpooled.EMPTY_BUFFER)));
  }
}
