package io.pomelo.client.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The network end of a node in a {@link ManualRuntime}, which can be killed and paused. */
public final class MemoryNode {
  private final ManualRuntime runtime;
  private final RequestHandler handler;
  private final List<MemoryConnection> connections = new ArrayList<>();
  private final ArrayDeque<Runnable> inboundEvents = new ArrayDeque<>();
  private boolean running = true;
  private boolean paused;
  private int attemptCount;

  MemoryNode(ManualRuntime runtime, RequestHandler handler) {
    this.runtime = runtime;
    this.handler = handler;
  }

  /** Closes all connections, discards unread requests and refuses new connections. */
  public void kill() {
    running = false;
    inboundEvents.clear();
    resetConnections();
  }

  /** Stops reading. Requests accumulate, and survive the closing of their connection. */
  public void pause() {
    paused = true;
  }

  /** Ends {@link #kill} or {@link #pause}. */
  public void resume() {
    running = true;
    paused = false;
    runtime.execute(this::processInboundEvents);
  }

  /** Closes all connections, and loses the responses in transit. */
  public void resetConnections() {
    List.copyOf(connections).forEach(MemoryConnection::reset);
  }

  /** Sends a push on all connections. */
  public void pushFrame(FrameType type, Encodable body) {
    for (MemoryConnection connection : connections) {
      connection.nodeEnd.send(
          Frames.encodeFrame(runtime.getAllocator(), type, Frames.NO_REQUEST_ID, body));
    }
  }

  /** Returns the number of connection attempts so far, refused ones included. */
  public int getAttemptCount() {
    return attemptCount;
  }

  public int getConnectionCount() {
    return connections.size();
  }

  Connection acceptConnection(Connection.Listener listener) {
    MemoryConnection connection = new MemoryConnection(listener);
    attemptCount++;
    if (running) {
      connections.add(connection);
      runtime.execute(listener::onConnected);
    } else {
      runtime.execute(() -> listener.onClosed("Connection refused"));
    }
    return connection;
  }

  private void addInboundEvent(Runnable event) {
    inboundEvents.add(event);
    runtime.execute(this::processInboundEvents);
  }

  private void processInboundEvents() {
    while (!paused && !inboundEvents.isEmpty()) {
      inboundEvents.remove().run();
    }
  }

  private static ByteBuf copyAndRelease(ByteBuf frame) {
    ByteBuf copy = Unpooled.copiedBuffer(frame);
    frame.release();
    return copy;
  }

  private final class MemoryConnection implements Connection {
    private final Listener listener;
    private final ClientConnection nodeEnd =
        new ClientConnection() {
          @Override
          public ByteBufAllocator getAllocator() {
            return runtime.getAllocator();
          }

          @Override
          public void send(ByteBuf frame) {
            ByteBuf copy = copyAndRelease(frame);
            runtime.execute(
                () -> {
                  if (isOpen()) {
                    listener.onFrame(copy);
                  }
                  copy.release();
                });
          }

          @Override
          public boolean isWritable() {
            return isOpen();
          }

          @Override
          public boolean isOpen() {
            return connections.contains(MemoryConnection.this);
          }
        };

    MemoryConnection(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void send(ByteBuf frame) {
      ByteBuf copy = copyAndRelease(frame);
      if (nodeEnd.isOpen()) {
        Request request = new Request(nodeEnd, Frames.getType(copy), Frames.getRequestId(copy));
        addInboundEvent(() -> handler.dispatchRequest(request, Frames.getBody(copy)));
      }
    }

    @Override
    public void close() {
      if (connections.remove(this)) {
        addInboundEvent(() -> handler.onConnectionClosed(nodeEnd));
      }
    }

    void reset() {
      close();
      runtime.execute(() -> listener.onClosed("Connection reset"));
    }
  }
}
