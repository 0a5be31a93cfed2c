package io.pomelo.client.admin;

import io.pomelo.client.CredentialAdmin.ChangeResult;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.security.CredentialConfirmation;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Waits until the members, the spares, the other region and removed nodes enforce a change. */
final class CredentialConfirmer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final CredentialConfirmation NO_ANSWER =
      new CredentialConfirmation(/* isEnforced= */ false, List.of(), List.of());

  private final ClientRuntime runtime;
  private final NodeQueries queries;

  CredentialConfirmer(ClusterClient cluster) {
    runtime = cluster.getRuntime();
    queries = new NodeQueries(cluster);
  }

  CompletableFuture<ChangeResult> awaitNodes(ClusterMetadata metadata) {
    NodeQueries.Query<CredentialConfirmation> query = createQuery(metadata.getVersion());
    return queries
        .queryNodes(metadata, query)
        .thenCompose(
            local ->
                queries
                    .queryAddresses(collectRemoteAddresses(local.values()), query)
                    .thenApply(remote -> createResult(local, remote)));
  }

  /** Returns the client addresses of the standby region, which the metadata lacks. */
  CompletableFuture<List<String>> fetchRemoteAddresses(ClusterMetadata metadata) {
    return queries
        .queryNodes(metadata, createQuery(/* version= */ 0))
        .thenApply(local -> collectRemoteAddresses(local.values()));
  }

  private static List<String> collectRemoteAddresses(Collection<CredentialConfirmation> answers) {
    return answers.stream()
        .flatMap(answer -> answer.remoteAddresses().stream())
        .distinct()
        .toList();
  }

  private static ChangeResult createResult(
      Map<Integer, CredentialConfirmation> local, Map<String, CredentialConfirmation> remote) {
    Stream<String> laggingAddresses =
        Stream.concat(local.values().stream(), remote.values().stream())
            .flatMap(answer -> answer.laggingAddresses().stream());
    return new ChangeResult(
        streamUnconfirmed(local).toList(),
        Stream.concat(streamUnconfirmed(remote), laggingAddresses).distinct().toList());
  }

  private static <K> Stream<K> streamUnconfirmed(Map<K, CredentialConfirmation> answers) {
    return answers.entrySet().stream()
        .filter(entry -> !entry.getValue().isEnforced())
        .map(Map.Entry::getKey);
  }

  private NodeQueries.Query<CredentialConfirmation> createQuery(long version) {
    Call<CredentialConfirmation> call =
        new Call<>(
            FrameType.CONFIRM_CREDENTIALS,
            target -> target.writeLong(version),
            CredentialConfirmation::decode);
    return (node, callback) -> {
      long deadlineNanos = runtime.getClock().getMonotonicNanos() + NodeQueries.TIMEOUT.toNanos();
      new NodePoll(node, version, deadlineNanos, callback).sendRequest(call, NO_ANSWER);
    };
  }

  /** Asks one node until it confirms {@code version}, fails, or the deadline has passed. */
  private final class NodePoll {
    private final NodeQueries.Recipient node;
    private final long version;
    private final long deadlineNanos;
    private final Callback<CredentialConfirmation> callback;

    NodePoll(
        NodeQueries.Recipient node,
        long version,
        long deadlineNanos,
        Callback<CredentialConfirmation> callback) {
      this.node = node;
      this.version = version;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }

    void sendRequest(Call<CredentialConfirmation> call, CredentialConfirmation lastAnswer) {
      node.sendRequest(
          call,
          Callback.of(
              answer -> {
                if (answer.isComplete()
                    || runtime.getClock().getMonotonicNanos() - deadlineNanos >= 0) {
                  callback.onResponse(answer);
                } else {
                  runtime.schedule(POLL_INTERVAL, () -> sendRequest(call, answer));
                }
              },
              failure -> {
                if (failure.getErrorCode() == ErrorCode.UNSUPPORTED_REQUEST
                    && call.type() == FrameType.CONFIRM_CREDENTIALS) {
                  sendRequest(createMetadataCall(), lastAnswer);
                } else {
                  callback.onResponse(lastAnswer);
                }
              }));
    }

    /** A node of release 0.4.0 enforces the credentials of the metadata that it serves. */
    private Call<CredentialConfirmation> createMetadataCall() {
      return new Call<>(
          FrameType.GET_METADATA,
          new GetMetadataRequest(version),
          body ->
              new CredentialConfirmation(
                  MetadataUpdate.decode(body).version() >= version, List.of(), List.of()));
    }
  }
}
