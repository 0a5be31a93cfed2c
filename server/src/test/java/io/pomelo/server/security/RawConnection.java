package io.pomelo.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.server.config.HostPort;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;

/** Sends the frames that the client library never would. */
final class RawConnection implements AutoCloseable {
  private final Socket socket;
  private ByteBuf lastBody;

  /** Connects in plain text if {@code tls} is null. */
  RawConnection(HostPort address, SslContextBuilder tls) throws IOException {
    socket =
        tls == null
            ? new Socket(address.host(), address.port())
            : ((JdkSslContext) tls.sslProvider(SslProvider.JDK).build())
                .context()
                .getSocketFactory()
                .createSocket(address.host(), address.port());
    socket.setSoTimeout((int) SecuredCluster.TIMEOUT.toMillis());
    socket.setTcpNoDelay(true);
  }

  ErrorCode sendRequest(FrameType type, Encodable body) throws IOException {
    sendBytes(Frames.encodeFrame(new UnpooledByteBufAllocator(false), type, 1, body));
    return readResponse();
  }

  void sendBytes(ByteBuf bytes) throws IOException {
    byte[] content = ByteBufUtil.getBytes(bytes);
    bytes.release();
    socket.getOutputStream().write(content);
  }

  /** Skips pushes. */
  ErrorCode readResponse() throws IOException {
    while (true) {
      ByteBuf header = readFrame();
      if (Frames.getRequestId(header) != Frames.NO_REQUEST_ID) {
        return Frames.getErrorCode(header);
      }
    }
  }

  /** Returns the header of the next frame. */
  ByteBuf readFrame() throws IOException {
    ByteBuf header = readBytes(Frames.HEADER_SIZE);
    lastBody = readBytes(Frames.getValidatedSize(header) - Frames.HEADER_SIZE);
    return header;
  }

  ByteBuf getLastBody() {
    return lastBody;
  }

  /** Sends {@code bytes}, and returns what the node sends before it ends the connection. */
  String exchangeUntilClosed(ByteBuf bytes) throws SocketTimeoutException {
    try {
      sendBytes(bytes);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException e) {
      return "";
    }
  }

  private ByteBuf readBytes(int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    new DataInputStream(socket.getInputStream()).readFully(bytes);
    return Unpooled.wrappedBuffer(bytes);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
