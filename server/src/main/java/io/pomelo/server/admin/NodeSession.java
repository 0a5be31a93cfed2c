package io.pomelo.server.admin;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.server.config.HostPort;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A blocking connection to one node, which its first request opens. */
final class NodeSession implements Closeable {
  private final NodeConnector connector;
  private final HostPort address;
  private final Duration timeout;
  private final Socket socket = new Socket();
  private @Nullable Socket connection;

  NodeSession(NodeConnector connector, HostPort address, Duration timeout) {
    this.connector = connector;
    this.address = address;
    this.timeout = timeout;
  }

  ByteBuf sendRequest(FrameType type, Encodable body) throws IOException {
    try {
      if (connection == null) {
        connection = openConnection();
      }
      return exchangeFrames(connection, type, body);
    } catch (EOFException e) {
      throw new IOException(address + ": connection closed before the response to " + type, e);
    } catch (IOException | PomeloException e) {
      throw new IOException(address + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private Socket openConnection() throws IOException {
    socket.connect(address.resolveAddress(), (int) NodeClient.STATUS_TIMEOUT.toMillis());
    socket.setSoTimeout((int) timeout.toMillis());
    socket.setTcpNoDelay(true);
    Socket secured = connector.secureSocket(socket, address);
    AuthenticateRequest authentication = connector.getAuthentication();
    if (authentication != null) {
      exchangeFrames(secured, FrameType.AUTHENTICATE, authentication);
    }
    return secured;
  }

  private static ByteBuf exchangeFrames(Socket socket, FrameType type, Encodable body)
      throws IOException {
    ByteBuf request = Frames.encodeFrame(new UnpooledByteBufAllocator(false), type, 1, body);
    byte[] requestBytes = ByteBufUtil.getBytes(request);
    request.release();
    socket.getOutputStream().write(requestBytes);
    return readResponse(new DataInputStream(socket.getInputStream()));
  }

  private static ByteBuf readResponse(DataInputStream input) throws IOException {
    ByteBuf header = readBytes(input, Frames.HEADER_SIZE);
    ByteBuf body = readBytes(input, Frames.getValidatedSize(header) - Frames.HEADER_SIZE);
    ErrorCode errorCode = Frames.getErrorCode(header);
    if (errorCode != ErrorCode.NONE) {
      throw new PomeloException(errorCode, ErrorResponse.decode(body).message());
    }
    return body;
  }

  private static ByteBuf readBytes(DataInputStream input, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    input.readFully(bytes);
    return Unpooled.wrappedBuffer(bytes);
  }
}
