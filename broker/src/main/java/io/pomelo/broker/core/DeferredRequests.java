package io.pomelo.broker.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.Request;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;

/** The requests that wait for the end of a {@link ShardFreeze}, in the order of their arrival. */
final class DeferredRequests {
  private static final long MAX_BYTES = 8 << 20;
  private static final int REQUEST_OVERHEAD_BYTES = 128;

  private record DeferredRequest(Request request, ByteBuf body) {
    int getByteCount() {
      return REQUEST_OVERHEAD_BYTES + body.capacity();
    }
  }

  private final ArrayDeque<DeferredRequest> requests = new ArrayDeque<>();
  private long byteCount;

  boolean isEmpty() {
    return requests.isEmpty();
  }

  void addRequest(Request request, ByteBuf body) {
    if (byteCount > MAX_BYTES) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          byteCount
              + " bytes of requests wait for the handover of a shard; the limit is "
              + MAX_BYTES);
    }
    requests.add(new DeferredRequest(request, Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body))));
    byteCount += requests.getLast().getByteCount();
  }

  /** Passes the oldest request to {@code handler}, which may refuse it. */
  void resumeRequest(BiConsumer<Request, ByteBuf> handler) {
    DeferredRequest deferred = requests.remove();
    byteCount -= deferred.getByteCount();
    deferred.request().runOrRefuse(() -> handler.accept(deferred.request(), deferred.body()));
  }

  void removeRequests(ClientConnection connection) {
    if (requests.removeIf(deferred -> deferred.request().connection().equals(connection))) {
      byteCount = requests.stream().mapToLong(DeferredRequest::getByteCount).sum();
    }
  }
}
