package io.pomelo.grpc.transport;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import java.util.Objects;
import java.util.function.LongConsumer;

/** Reports the bytes of a call's requests as the library buffers them, before they are complete. */
final class RequestBytesTracer extends ServerStreamTracer {
  static final ServerStreamTracer.Factory FACTORY =
      new ServerStreamTracer.Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
          return new RequestBytesTracer();
        }
      };

  private static final Context.Key<RequestBytesTracer> KEY = Context.key("request-bytes-tracer");

  private LongConsumer listener = _ -> {};

  /** Sets the listener of the call that is starting on this thread. */
  static void setListener(LongConsumer listener) {
    Objects.requireNonNull(KEY.get()).listener = listener;
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValue(KEY, this);
  }

  @Override
  public void inboundWireSize(long bytes) {
    listener.accept(bytes);
  }
}
