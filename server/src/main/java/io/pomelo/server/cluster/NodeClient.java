package io.pomelo.server.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeHealthRequest;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.server.config.HostPort;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;

/** Blocking requests to one node, which work before it has a cluster or any metadata. */
public record NodeClient(NodeConnector connector, HostPort address) {
  /** A node that is silent for this long is reported as down. */
  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  /** A bootstrap needs every node, so it waits for one that is slow. */
  static final Duration BOOTSTRAP_TIMEOUT = Duration.ofMinutes(1);

  public NodeStatus fetchStatus(boolean includePlan) throws IOException {
    return fetchStatus(includePlan, STATUS_TIMEOUT);
  }

  NodeStatus fetchStatus(boolean includePlan, Duration timeout) throws IOException {
    return NodeStatus.decode(
        sendRequest(FrameType.GET_NODE_STATUS, new NodeStatusRequest(includePlan), timeout));
  }

  NodeHealth fetchHealth() throws IOException {
    return NodeHealth.decode(
        sendRequest(
            FrameType.GET_NODE_HEALTH,
            new NodeHealthRequest(FormatVersion.CURRENT),
            STATUS_TIMEOUT));
  }

  void sendPlan(BootstrapPlan plan) throws IOException {
    sendRequest(FrameType.BOOTSTRAP, plan, BOOTSTRAP_TIMEOUT);
  }

  ByteBuf sendRequest(FrameType type, Encodable body, Duration timeout) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(address.resolveAddress(), (int) STATUS_TIMEOUT.toMillis());
      socket.setSoTimeout((int) timeout.toMillis());
      socket.setTcpNoDelay(true);
      Socket connection = connector.secureSocket(socket, address);
      AuthenticateRequest authentication = connector.getAuthentication();
      if (authentication != null) {
        exchangeFrames(connection, FrameType.AUTHENTICATE, authentication);
      }
      return exchangeFrames(connection, type, body);
    } catch (EOFException e) {
      throw new IOException(address + ": connection closed before the response to " + type, e);
    } catch (IOException | PomeloException e) {
      throw new IOException(address + ": " + e.getMessage(), e);
    }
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
