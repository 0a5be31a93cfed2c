package io.pomelo.grpc.transport;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.MessagingServiceGrpc;
import com.google.protobuf.Message;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Passes each request to the handler of its method. Any other method gets UNIMPLEMENTED. */
public final class CallDispatcher {
  /** Defers parsing, so that a malformed request gets a status that names the cause. */
  private static final class BytesMarshaller implements Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] value) {
      return new ByteArrayInputStream(value);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        // The stream of an uncompressed request is a KnownLength.
        return stream.readNBytes(stream.available());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private final GrpcConnections connections;
  private final ServerServiceDefinition.Builder service =
      ServerServiceDefinition.builder(MessagingServiceGrpc.SERVICE_NAME);

  public CallDispatcher(GrpcConnections connections) {
    this.connections = connections;
  }

  /** The handler runs on the event loop, and its future must complete there. */
  public <Q extends Message, R extends Message> void registerHandler(
      MethodDescriptor<Q, R> method, BiFunction<GrpcCall<R>, Q, CompletableFuture<R>> handler) {
    registerStreamHandler(
        method,
        (call, request) ->
            handler
                .apply(call, request)
                .thenAccept(
                    response -> {
                      call.sendResponse(response);
                      call.finishCall();
                    }));
  }

  /**
   * Like {@link #registerHandler}, for a handler that sends its responses itself. A request counts
   * against the budget, and the call's next one waits, until the handler's future completes.
   */
  public <Q extends Message, R extends Message> void registerStreamHandler(
      MethodDescriptor<Q, R> method, BiFunction<GrpcCall<R>, Q, CompletableFuture<?>> handler) {
    Q prototype =
        Objects.requireNonNull(
            ((PrototypeMarshaller<Q>) method.getRequestMarshaller()).getMessagePrototype());
    service.addMethod(
        method.toBuilder(new BytesMarshaller(), method.getResponseMarshaller()).build(),
        (serverCall, headers) ->
            startCall(
                serverCall,
                headers,
                (call, bytes) ->
                    handler.apply(call, RequestParser.parseRequest(prototype, bytes))));
  }

  public ServerServiceDefinition buildService() {
    return service.build();
  }

  private <R extends Message> ServerCall.Listener<byte[]> startCall(
      ServerCall<byte[], R> serverCall,
      Metadata headers,
      BiFunction<GrpcCall<R>, byte[], CompletableFuture<?>> handler) {
    GrpcConnection connection = connections.findConnection(serverCall.getAttributes());
    if (connection == null) {
      serverCall.close(
          Status.UNAVAILABLE.withDescription("the connection is closed"), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    GrpcCall<R> call = new GrpcCall<>(serverCall, connection, connections.getClients(), headers);
    RequestBytesTracer.setListener(
        byteCount -> call.runStep(() -> call.addPartialRequestBytes(byteCount)));
    call.runStep(
        () -> {
          call.admitCall();
          serverCall.request(1);
        });
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(byte[] request) {
        call.markRequestComplete();
        call.runStep(
            () -> {
              var _ =
                  handler.apply(call, request).whenComplete((_, failure) -> finishRequest(failure));
            });
      }

      private void finishRequest(@Nullable Throwable failure) {
        call.releaseRequestBytes();
        if (failure != null) {
          call.failCall(failure);
        } else if (!serverCall.getMethodDescriptor().getType().clientSendsOneMessage()) {
          call.runStep(() -> serverCall.request(1));
        }
      }

      @Override
      public void onHalfClose() {
        if (!serverCall.getMethodDescriptor().getType().clientSendsOneMessage()) {
          call.finishCall();
        } else if (!call.hasRequest()) {
          call.failCall(new CallException(Code.BAD_REQUEST, "the call has no request"));
        }
      }

      @Override
      public void onReady() {
        if (serverCall.isReady()) {
          call.releaseUnsentBytes();
        }
      }

      @Override
      public void onCancel() {
        call.releaseCall();
      }

      @Override
      public void onComplete() {
        call.releaseCall();
      }
    };
  }
}
