package io.pomelo.grpc.transport;

import apache.rocketmq.v2.ChangeInvisibleDurationResponse;
import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.MessagingServiceGrpc;
import apache.rocketmq.v2.Resource;
import apache.rocketmq.v2.Status;
import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerCall;
import io.pomelo.connector.producer.GrpcSender;
import io.pomelo.protocol.security.Principal;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call, whose responses have the type {@code R}. Responses to an ended call are discarded. */
public final class GrpcCall<R extends Message> {
  /** That client fails a whole call at a response above 4 MiB, and has no option for more. */
  public static final int MAX_NODE_JS_MESSAGE_BYTES = (4 << 20) - 5;

  private static final Metadata.Key<String> CLIENT_ID = createHeaderKey("x-mq-client-id");
  private static final Metadata.Key<String> LANGUAGE = createHeaderKey("x-mq-language");
  private static final Metadata.Key<String> NAMESPACE = createHeaderKey("x-mq-namespace");

  /** The heap objects of a call, and its usual headers. */
  private static final int OVERHEAD_BYTES = 4096;

  private static final long STALL_SECONDS = 10;

  /** Stands for an absent deadline, and keeps sums of nanoseconds from overflowing. */
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

  private final ServerCall<byte[], R> call;
  private final GrpcConnection connection;
  private final GrpcClients clients;
  private final Metadata headers;
  private final long startNanos;
  private final long timeoutNanos;
  private @Nullable Principal principal;
  private Runnable endListener = () -> {};
  private long requestBytes;
  private long unsentBytes;
  private long requestStartNanos;
  private long responseStartNanos;
  private boolean isRequestPartial;
  private boolean hasRequest;
  private boolean hasSentHeaders;
  private boolean hasEnded;

  GrpcCall(
      ServerCall<byte[], R> call,
      GrpcConnection connection,
      GrpcClients clients,
      Metadata headers) {
    this.clients = clients;
    this.call = call;
    this.connection = connection;
    this.headers = headers;
    startNanos = connection.getNowNanos();
    Deadline deadline = Context.current().getDeadline();
    timeoutNanos =
        deadline == null
            ? MAX_TIMEOUT_NANOS
            : Math.min(deadline.timeRemaining(TimeUnit.NANOSECONDS), MAX_TIMEOUT_NANOS);
  }

  static Metadata.Key<String> createHeaderKey(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  public GrpcConnection getConnection() {
    return connection;
  }

  public Principal getPrincipal() {
    return Objects.requireNonNull(principal);
  }

  public GrpcClient getClient() {
    return clients.getOrCreateClient(this);
  }

  public String getClientId() {
    return Objects.requireNonNullElse(headers.get(CLIENT_ID), "");
  }

  /** Some clients state their namespace only in a header, and others only in each resource. */
  public String getNamespace(Resource resource) {
    return resource.getResourceNamespace().isEmpty()
        ? Objects.requireNonNullElse(headers.get(NAMESPACE), "")
        : resource.getResourceNamespace();
  }

  public String getLanguage() {
    return Objects.requireNonNullElse(headers.get(LANGUAGE), "");
  }

  public boolean isFromNodeJs() {
    return GrpcSender.isNodeJs(getLanguage());
  }

  /** Returns the monotonic time of the call's arrival. */
  public long getStartNanos() {
    return startNanos;
  }

  /** Returns how long the client waits, from {@link #getStartNanos}. */
  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  /** Returns whether the call was answered, or was cancelled by its client or its deadline. */
  public boolean hasEnded() {
    return hasEnded;
  }

  /**
   * Repeats {@code lookup} after a timeout, while the client's deadline allows another attempt of
   * the same duration. The node's own request timeout suits only a client's default deadline.
   */
  public <T> CompletableFuture<T> retryUntilDeadline(Supplier<CompletableFuture<T>> lookup) {
    long attemptStartNanos = connection.getNowNanos();
    return lookup
        .get()
        .exceptionallyCompose(
            failure -> {
              long nowNanos = connection.getNowNanos();
              long remainingNanos = startNanos + timeoutNanos - nowNanos;
              return !hasEnded
                      && Statuses.isTimeout(failure)
                      && remainingNanos > nowNanos - attemptStartNanos
                  ? retryUntilDeadline(lookup)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  public void setEndListener(Runnable listener) {
    endListener = listener;
  }

  /** Counts memory against the request budget until the call ends, or throws TOO_MANY_REQUESTS. */
  public void reserveBytes(long byteCount) {
    if (hasEnded) {
      throw new CallException(Code.REQUEST_TIMEOUT, "the call has ended");
    }
    requestBytes += byteCount;
    connection.addRequestBytes(byteCount);
    if (!connection.hasRequestCapacity()) {
      throw new CallException(
          Code.TOO_MANY_REQUESTS,
          "the node has no buffer space for a request that needs "
              + requestBytes
              + " bytes or more");
    }
  }

  public void sendResponse(R response) {
    if (hasEnded) {
      return;
    }
    if (!hasSentHeaders) {
      hasSentHeaders = true;
      call.sendHeaders(new Metadata());
    }
    if (unsentBytes == 0) {
      responseStartNanos = connection.getNowNanos();
    }
    unsentBytes += response.getSerializedSize();
    connection.addUnsentBytes(response.getSerializedSize());
    call.sendMessage(response);
    // The library reports no progress below its threshold, and this stream has no last response.
    if (!call.getMethodDescriptor().getType().clientSendsOneMessage() && call.isReady()) {
      releaseUnsentBytes();
    }
  }

  public void finishCall() {
    closeCall(io.grpc.Status.OK);
  }

  private void closeCall(io.grpc.Status status) {
    if (!hasEnded) {
      call.close(status, new Metadata());
      markEnded();
    }
  }

  /** Ends the call with a response that has only a status, which is where clients expect errors. */
  @SuppressWarnings("unchecked") // A builder of R builds an R.
  public void failCall(Throwable failure) {
    boolean isSend =
        call.getMethodDescriptor()
            .getFullMethodName()
            .equals(MessagingServiceGrpc.getSendMessageMethod().getFullMethodName());
    Status status =
        isSend ? Statuses.convertSendFailure(failure) : Statuses.convertFailure(failure);
    Message prototype =
        Objects.requireNonNull(
            ((PrototypeMarshaller<R>) call.getMethodDescriptor().getResponseMarshaller())
                .getMessagePrototype());
    if (status.getCode() == Code.TOO_MANY_REQUESTS
        && prototype instanceof ChangeInvisibleDurationResponse) {
      // The request is unread, and the Java client would adopt a response's empty receipt handle.
      closeCall(io.grpc.Status.RESOURCE_EXHAUSTED.withDescription(status.getMessage()));
      return;
    }
    sendResponse(
        (R)
            prototype
                .newBuilderForType()
                .setField(prototype.getDescriptorForType().findFieldByName("status"), status)
                .build());
    finishCall();
  }

  /** Runs {@code step} unless the call has ended, and fails the call if it throws. */
  void runStep(Runnable step) {
    try {
      if (!hasEnded) {
        step.run();
      }
    } catch (RuntimeException e) {
      failCall(e);
    }
  }

  /**
   * Throws unless the call is authenticated and fits the budget. {@link #releaseCall} must follow.
   */
  void admitCall() {
    connection.addCall(this);
    connection.addRequestBytes(OVERHEAD_BYTES);
    principal = connection.authenticateCall(headers);
    // A closed Java client can still reopen its telemetry stream.
    if (call.getMethodDescriptor().getType().clientSendsOneMessage()) {
      clients.recordCall(this);
    }
    reserveBytes(0);
  }

  void addPartialRequestBytes(long byteCount) {
    if (!isRequestPartial) {
      isRequestPartial = true;
      requestStartNanos = connection.getNowNanos();
    }
    reserveBytes(byteCount);
  }

  boolean hasRequest() {
    return hasRequest;
  }

  void markRequestComplete() {
    hasRequest = true;
    isRequestPartial = false;
  }

  void releaseRequestBytes() {
    connection.addRequestBytes(-requestBytes);
    requestBytes = 0;
  }

  void releaseUnsentBytes() {
    connection.addUnsentBytes(-unsentBytes);
    unsentBytes = 0;
  }

  /** Call this once the library has released the call's buffers. */
  void releaseCall() {
    if (!hasEnded) {
      markEnded();
    }
    releaseUnsentBytes();
    connection.addRequestBytes(-OVERHEAD_BYTES);
    connection.removeCall(this);
  }

  /** Keeps a client that neither writes nor reads from holding a shared budget. */
  void endIfStalled(long nowNanos) {
    long stallNanos = TimeUnit.SECONDS.toNanos(STALL_SECONDS);
    if (unsentBytes > 0 && nowNanos - responseStartNanos > stallNanos) {
      connection.close();
    } else if (isRequestPartial && nowNanos - requestStartNanos > stallNanos) {
      failCall(
          new CallException(
              Code.REQUEST_TIMEOUT, "the request is incomplete after " + STALL_SECONDS + " s"));
    }
  }

  private void markEnded() {
    hasEnded = true;
    isRequestPartial = false;
    releaseRequestBytes();
    endListener.run();
  }
}
