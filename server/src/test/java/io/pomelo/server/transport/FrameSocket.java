package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.layout.FreePorts;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;

/** A blocking socket that writes arbitrary bytes and reads length-prefixed frames. */
final class FrameSocket implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream input;

  FrameSocket(HostPort address) throws IOException {
    socket = new Socket(address.host(), address.port());
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
  }

  static HostPort findFreeAddress() throws IOException {
    return new HostPort(NodeConfig.DEFAULT_HOST, FreePorts.findBasePort(1));
  }

  static byte[] encodeRequest(FrameType type, int requestId, Encodable body) {
    ByteBuf frame = Frames.encodeFrame(Sockets.ALLOCATOR, type, requestId, body);
    try {
      return ByteBufUtil.getBytes(frame);
    } finally {
      frame.release();
    }
  }

  void writeBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Returns the next frame, with its length field. */
  ByteBuf readFrame() throws IOException {
    int length = input.readInt();
    return Unpooled.buffer().writeInt(length).writeBytes(input.readNBytes(length));
  }

  boolean isAtEndOfStream() throws IOException {
    return input.read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
