package io.pomelo.grpc.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import java.util.HashMap;
import java.util.Map;

/** The clients that have recently used a stream or a poll, by {@code x-mq-client-id}. */
final class GrpcClients {
  private static final int MAX_CLIENT_COUNT = 1 << 15;

  /** The credential is included, so that no other user can act for a client. */
  private record ClientKey(String credential, long idHash) {}

  private final Map<ClientKey, GrpcClient> clientsByKey = new HashMap<>();

  GrpcClient getOrCreateClient(GrpcCall<?> call) {
    return clientsByKey.computeIfAbsent(
        createKey(call),
        _ -> {
          Limits.checkLimit(
              "the node's gRPC client count",
              clientsByKey.size() + 1L,
              MAX_CLIENT_COUNT,
              "clients");
          return new GrpcClient(call);
        });
  }

  void recordCall(GrpcCall<?> call) {
    GrpcClient client = clientsByKey.get(createKey(call));
    if (client != null) {
      client.recordCall(call);
    }
  }

  void removeSilentClients() {
    clientsByKey.values().removeIf(GrpcClient::isUnused);
  }

  private static ClientKey createKey(GrpcCall<?> call) {
    String id = call.getClientId();
    return new ClientKey(
        call.getPrincipal().getName(),
        id.isEmpty()
            ? System.identityHashCode(call.getConnection())
            : KeyHash.hashKey(id.getBytes(UTF_8)));
  }
}
