package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds one connection's requests in the {@link RequestInbox}. Used on the connection's network
 * thread.
 *
 * <p>Reading pauses only until the replica thread has handled this connection's own requests. A
 * busy producer therefore never stops another client's heartbeats, and its own wait only for the
 * replica thread, which refuses a send when the log is behind and never waits for it.
 */
final class RequestQueue {
  private static final long CONNECTION_LIMIT_BYTES = 1 << 20;

  /** Requests are counted in steps of this size, since the counter is shared between threads. */
  private static final long ACCOUNTING_STEP_BYTES = 32 << 10;

  private final Channel channel;
  private final ClientChannel connection;
  private final RequestInbox inbox;
  private final AtomicLong queuedBytes = new AtomicLong();
  private long uncountedBytes;

  RequestQueue(Channel channel, ClientChannel connection, RequestInbox inbox) {
    this.channel = channel;
    this.connection = connection;
    this.inbox = inbox;
  }

  boolean isBudgetExceeded() {
    return inbox.isBudgetExceeded();
  }

  /** Queues the request, unless it exceeds a quota. */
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
    uncountedBytes += body.readableBytes() + RequestInbox.REQUEST_OVERHEAD_BYTES;
    inbox.addRequest(connection, type, requestId, body);
  }

  /** Sends an error frame, in the order of the requests and subject to the response limits. */
  void addError(FrameType type, int requestId, PomeloException error) {
    ErrorCode errorCode = error.getErrorCode();
    ErrorResponse body = new ErrorResponse(ErrorResponse.NO_LEADER, error.getMessage());
    uncountedBytes += body.message().length() + RequestInbox.REQUEST_OVERHEAD_BYTES;
    inbox.addTask(
        () ->
            connection.send(Frames.encodeError(channel.alloc(), type, requestId, errorCode, body)),
        body.message().length());
  }

  void addClosure() {
    inbox.addClosure(connection);
  }

  /** Ends a read cycle. */
  void submitBatch() {
    if (uncountedBytes >= ACCOUNTING_STEP_BYTES || (uncountedBytes > 0 && isBudgetExceeded())) {
      long byteCount = uncountedBytes;
      uncountedBytes = 0;
      boolean pausesReads =
          queuedBytes.addAndGet(byteCount) > CONNECTION_LIMIT_BYTES || isBudgetExceeded();
      inbox.addTask(() -> queuedBytes.addAndGet(-byteCount), 0);
      if (pausesReads) {
        channel.config().setAutoRead(false);
        inbox.addTask(() -> channel.config().setAutoRead(true), 0);
      }
    }
    inbox.scheduleSubmission();
  }
}
