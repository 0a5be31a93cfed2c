package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.pomelo.protocol.ByteBudget;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes one connection's requests to the replica thread in order, with one task for each read
 * cycle. Used on the connection's network thread.
 *
 * <p>Reading pauses only until the replica thread has handled this connection's own requests. A
 * busy producer therefore never stops another client's heartbeats, and its own wait only for the
 * replica thread, which refuses a send when the log is behind and never waits for it.
 */
final class RequestQueue {
  private static final long CONNECTION_LIMIT_BYTES = 1 << 20;

  /** Approximates the heap that a queued request uses, so that empty requests are bounded too. */
  private static final int REQUEST_OVERHEAD_BYTES = 128;

  private final Channel channel;
  private final ClientChannel connection;
  private final ByteBudget requestBudget;
  private final Executor replicaThread;
  private final RequestHandler handler;
  private final AtomicLong queuedBytes = new AtomicLong();
  private List<Runnable> batch = new ArrayList<>();
  private long batchBytes;

  RequestQueue(
      Channel channel,
      ClientChannel connection,
      ByteBudget requestBudget,
      Executor replicaThread,
      RequestHandler handler) {
    this.channel = channel;
    this.connection = connection;
    this.requestBudget = requestBudget;
    this.replicaThread = replicaThread;
    this.handler = handler;
  }

  boolean isBudgetExceeded() {
    return requestBudget.isExceeded();
  }

  /** Retains {@code body} and queues the request, unless it exceeds a quota. */
  void addRequest(FrameType type, int requestId, ByteBuf body) {
    try {
      connection.admitRequest(type, body);
    } catch (PomeloException e) {
      // A client closes its connection on an error that answers no request.
      if (requestId != Frames.NO_REQUEST_ID) {
        addError(type, requestId, e);
      }
      return;
    }
    body.retain();
    batchBytes += body.readableBytes() + REQUEST_OVERHEAD_BYTES;
    batch.add(
        () -> {
          try {
            handler.dispatchRequest(new Request(connection, type, requestId), body);
          } finally {
            body.release();
          }
        });
  }

  /** Sends an error frame, in the order of the requests and subject to the response limits. */
  void addError(FrameType type, int requestId, PomeloException error) {
    ErrorCode errorCode = error.getErrorCode();
    ErrorResponse body = new ErrorResponse(ErrorResponse.NO_LEADER, error.getMessage());
    batchBytes += body.message().length() + REQUEST_OVERHEAD_BYTES;
    batch.add(
        () ->
            connection.send(Frames.encodeError(channel.alloc(), type, requestId, errorCode, body)));
  }

  void addClosure() {
    batch.add(
        () -> {
          connection.markClosed();
          handler.onConnectionClosed(connection);
        });
  }

  void submitBatch() {
    if (batch.isEmpty()) {
      return;
    }
    List<Runnable> tasks = batch;
    long byteCount = batchBytes;
    batch = new ArrayList<>();
    batchBytes = 0;
    requestBudget.addBytes(byteCount);
    if (queuedBytes.addAndGet(byteCount) > CONNECTION_LIMIT_BYTES || requestBudget.isExceeded()) {
      channel.config().setAutoRead(false);
      tasks.add(() -> channel.config().setAutoRead(true));
    }
    replicaThread.execute(
        () -> {
          queuedBytes.addAndGet(-byteCount);
          requestBudget.addBytes(-byteCount);
          tasks.forEach(Runnable::run);
        });
  }
}
