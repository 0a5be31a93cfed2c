package io.pomelo.simulation.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.network.Host;
import io.pomelo.simulation.network.Socket;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One request to a node's client port, on a connection of its own. */
public final class SingleRequest implements Socket.Listener {
  private final Socket socket;
  private final Consumer<ByteBuf> onResponse;
  private final BiConsumer<ErrorCode, ErrorResponse> onFailure;

  private SingleRequest(
      Socket socket, Consumer<ByteBuf> onResponse, BiConsumer<ErrorCode, ErrorResponse> onFailure) {
    this.socket = socket;
    this.onResponse = onResponse;
    this.onFailure = onFailure;
  }

  /**
   * Sends the request, without a timeout.
   *
   * @param onResponse receives the borrowed body of a successful response
   */
  public static void sendRequest(
      Host source,
      EventLoop eventLoop,
      Machine target,
      FrameType type,
      Encodable body,
      Consumer<ByteBuf> onResponse,
      BiConsumer<ErrorCode, ErrorResponse> onFailure) {
    source
        .openSocket(
            target.getHost(),
            Machine.CLIENT_PORT,
            eventLoop,
            socket -> new SingleRequest(socket, onResponse, onFailure))
        .sendMessage(
            Frames.encodeFrame(
                eventLoop.getProcess().getAllocator(), type, /* requestId= */ 1, body));
  }

  @Override
  public void onMessage(ByteBuf frame) {
    socket.close();
    if (Frames.getErrorCode(frame) == ErrorCode.NONE) {
      onResponse.accept(Frames.getBody(frame));
    } else {
      onFailure.accept(Frames.getErrorCode(frame), ErrorResponse.decode(Frames.getBody(frame)));
    }
  }

  @Override
  public void onClosed(String reason) {
    onFailure.accept(
        ErrorCode.CONNECTION_FAILED, new ErrorResponse(ErrorResponse.NO_LEADER, reason));
  }
}
