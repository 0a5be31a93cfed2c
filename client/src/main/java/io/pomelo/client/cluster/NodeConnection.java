package io.pomelo.client.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.Connection;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Matches responses to requests on one connection, and detects timeouts. It never reconnects. */
final class NodeConnection implements Connection.Listener {
  private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(50);

  /** A connection that owes a response and is silent for this long is presumed broken. */
  private static final long SILENCE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Extends that limit by the time to transmit the request at 1 Mbit/s. */
  private static final long TRANSMISSION_NANOS_PER_BYTE = 8_000;

  private static final class PendingRequest<T> {
    final Function<ByteBuf, T> decoder;
    final long sentAtNanos;
    final Duration timeout;
    final int frameSize;

    /** Null after a timeout. The request stays pending, as evidence of the node's silence. */
    @Nullable Callback<T> callback;

    PendingRequest(
        Function<ByteBuf, T> decoder,
        long sentAtNanos,
        Duration timeout,
        int frameSize,
        Callback<T> callback) {
      this.decoder = decoder;
      this.sentAtNanos = sentAtNanos;
      this.timeout = timeout;
      this.frameSize = frameSize;
      this.callback = callback;
    }

    void reportFailure(RequestException failure) {
      Callback<T> receiver = callback;
      callback = null;
      if (receiver != null) {
        receiver.onFailure(failure);
      }
    }
  }

  private final ClientRuntime runtime;
  private final ServerAddress address;
  private final Backoff backoff;
  private final Map<Integer, PendingRequest<?>> pendingRequests = new LinkedHashMap<>();
  private final PeriodicTask timeoutCheck;
  private final Connection connection;
  private int nodeId = -1;
  private NodeListener listener = new NodeListener() {};
  private boolean answered;
  private int lastRequestId;
  private long lastReceivedNanos;
  private boolean connected;
  private boolean closed;

  /** A node of release 0.3.0 answers the one-way IDENTIFY_GROUP with UNSUPPORTED_REQUEST. */
  private boolean mayRejectIdentification;

  /** Connects once {@code backoff}, which all connections to {@code address} share, allows it. */
  NodeConnection(ClientRuntime runtime, ServerAddress address, Backoff backoff) {
    this.runtime = runtime;
    this.address = address;
    this.backoff = backoff;
    timeoutCheck = new PeriodicTask(runtime, TIMEOUT_CHECK_INTERVAL, this::checkTimeouts);
    Duration delay = backoff.getRemainingDelay();
    lastReceivedNanos = runtime.getClock().getMonotonicNanos() + delay.toNanos();
    connection =
        delay.isZero()
            ? runtime.connect(address, this)
            : new DelayedConnection(runtime, address, this, delay);
  }

  /** Reports pushes and the end of the connection from now on, as those of {@code newNodeId}. */
  void assignNode(int newNodeId, NodeListener newListener) {
    nodeId = newNodeId;
    listener = newListener;
  }

  ServerAddress getAddress() {
    return address;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isConnected() {
    return connected && !closed;
  }

  /** Returns whether no response is due, and no frame has arrived for {@code duration}. */
  boolean isIdleFor(Duration duration) {
    return pendingRequests.isEmpty()
        && runtime.getClock().getMonotonicNanos() - lastReceivedNanos >= duration.toNanos();
  }

  <T> void sendRequest(Call<T> call, Duration timeout, Callback<T> callback) {
    lastRequestId = lastRequestId % Integer.MAX_VALUE + 1;
    ByteBuf frame = call.encodeFrame(runtime.getAllocator(), lastRequestId);
    long nowNanos = runtime.getClock().getMonotonicNanos();
    pendingRequests.put(
        lastRequestId,
        new PendingRequest<>(call.decoder(), nowNanos, timeout, frame.readableBytes(), callback));
    timeoutCheck.ensureScheduledBy(nowNanos + timeout.toNanos(), nowNanos);
    connection.send(frame);
  }

  void sendOneWay(FrameType type, Encodable body) {
    connection.send(Frames.encodeFrame(runtime.getAllocator(), type, Frames.NO_REQUEST_ID, body));
  }

  /**
   * Makes the node refuse this connection's broker requests unless it belongs to {@code groupId}.
   * No metadata can show that this is unnecessary, since any copy may be outdated.
   */
  void identifyGroup(int groupId) {
    mayRejectIdentification = true;
    sendOneWay(FrameType.IDENTIFY_GROUP, target -> target.writeInt(groupId));
  }

  /** Closes the connection and fails its requests with {@code reason}. */
  void close(String reason) {
    close(ErrorCode.CONNECTION_FAILED, reason);
  }

  private void close(ErrorCode errorCode, String reason) {
    if (closed) {
      return;
    }
    closed = true;
    connection.close();
    listener.onDisconnected(nodeId);
    String event = connected ? "lost the connection to " : "cannot connect to ";
    RequestException failure =
        new RequestException(errorCode, event + address + ": " + reason, connected);
    List<PendingRequest<?>> requests = List.copyOf(pendingRequests.values());
    pendingRequests.clear();
    requests.forEach(request -> request.reportFailure(failure));
  }

  @Override
  public void onConnected() {
    connected = true;
  }

  @Override
  public void onClosed(String reason) {
    recordFailure();
    close(reason);
  }

  /** A refusal other than UNAUTHENTICATED is temporary, like a connection failure. */
  @Override
  public void onRefused(ErrorCode errorCode, String reason) {
    recordFailure();
    close(errorCode == ErrorCode.UNAUTHENTICATED ? errorCode : ErrorCode.CONNECTION_FAILED, reason);
  }

  /** A connection that has worked is replaced at once. */
  private void recordFailure() {
    if (!answered && !closed) {
      backoff.recordFailure();
    }
  }

  @Override
  public void onFrame(ByteBuf frame) {
    if (!answered) {
      answered = true;
      backoff.reset();
    }
    lastReceivedNanos = runtime.getClock().getMonotonicNanos();
    int requestId = Frames.getRequestId(frame);
    ErrorCode errorCode = Frames.getErrorCode(frame);
    ByteBuf body = Frames.getBody(frame);
    PendingRequest<?> request = pendingRequests.get(requestId);
    if (request != null) {
      completeRequest(requestId, request, errorCode, body);
    } else if (errorCode == ErrorCode.UNSUPPORTED_REQUEST && mayRejectIdentification) {
      mayRejectIdentification = false;
    } else if (errorCode != ErrorCode.NONE) {
      close(ErrorResponse.decode(body).message());
    } else if (requestId == Frames.NO_REQUEST_ID) {
      listener.onPush(nodeId, Frames.getType(frame), body);
    } else {
      throw Wire.newMalformedException("response to the unknown request id " + requestId);
    }
  }

  /**
   * Decodes before it removes the request, so a malformed response fails it with the connection.
   */
  private <T> void completeRequest(
      int requestId, PendingRequest<T> request, ErrorCode errorCode, ByteBuf body) {
    Callback<T> callback = request.callback;
    if (callback == null) {
      pendingRequests.remove(requestId);
    } else if (errorCode == ErrorCode.NONE) {
      T response = request.decoder.apply(body);
      pendingRequests.remove(requestId);
      callback.onResponse(response);
    } else {
      ErrorResponse error = ErrorResponse.decode(body);
      pendingRequests.remove(requestId);
      callback.onFailure(new RequestException(errorCode, error));
    }
  }

  private boolean checkTimeouts() {
    if (pendingRequests.isEmpty()) {
      return false;
    }
    long nowNanos = runtime.getClock().getMonotonicNanos();
    List<PendingRequest<?>> requests = List.copyOf(pendingRequests.values());
    PendingRequest<?> oldest = requests.get(0);
    long silenceNanos = Math.min(nowNanos - oldest.sentAtNanos, nowNanos - lastReceivedNanos);
    long remainingNanos =
        SILENCE_LIMIT_NANOS
            + timeoutCheck.getLagAllowanceNanos()
            + oldest.frameSize * TRANSMISSION_NANOS_PER_BYTE
            - silenceNanos;
    if (remainingNanos < 0) {
      recordFailure();
      close("no response for " + TimeUnit.NANOSECONDS.toMillis(silenceNanos) + " ms");
      return false;
    }
    for (PendingRequest<?> request : requests) {
      if (request.callback != null && nowNanos - request.sentAtNanos >= request.timeout.toNanos()) {
        // The frame is still queued if the connection is not open yet, so it may arrive either way.
        request.reportFailure(
            new RequestException(
                ErrorCode.TIMEOUT,
                "no response from " + address + " within " + request.timeout.toMillis() + " ms",
                true));
      } else if (request.callback != null) {
        remainingNanos =
            Math.min(remainingNanos, request.timeout.toNanos() - (nowNanos - request.sentAtNanos));
      }
    }
    timeoutCheck.ensureScheduledBy(nowNanos + remainingNanos, nowNanos);
    return false;
  }
}
