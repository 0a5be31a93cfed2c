package io.pomelo.server.transport;

import io.pomelo.protocol.Encodable;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What other nodes ask a node's RocketMQ adapters. The defaults apply before an adapter starts. */
public interface AdapterQueries {
  default CompletableFuture<List<Long>> listGrpcProducers() {
    return CompletableFuture.completedFuture(List.of());
  }

  /** Returns the items of the response to CALL_GRPC_ADAPTER. */
  default CompletableFuture<List<? extends Encodable>> callGrpcAdapter(byte[] request) {
    return CompletableFuture.completedFuture(List.of());
  }
}
