package io.pomelo.client.cluster;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.MetadataChangeRequest;
import io.pomelo.protocol.metadata.MetadataChangeResponse;
import io.pomelo.protocol.metadata.OperationIds;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Sends administrative requests to the controller's leader. */
public final class ControllerRequests {
  /** A change's first version, and metadata that includes it and possibly later changes. */
  public record AppliedChange(long version, ClusterMetadata metadata) {}

  private static final Duration LOOKUP_RETRY_DELAY = Duration.ofMillis(100);

  private final ClusterClient cluster;
  private final Duration timeout;

  public ControllerRequests(ClusterClient cluster) {
    this.cluster = cluster;
    timeout = cluster.getRequestTimeout();
  }

  /** Applies a change once, whatever is retried, and returns metadata that includes it. */
  public CompletableFuture<ClusterMetadata> changeMetadata(
      FrameType type, Function<UUID, MetadataChangeRequest> requestFactory) {
    return applyChange(type, requestFactory).thenApply(AppliedChange::metadata);
  }

  /** As {@link #changeMetadata}, for a caller that must tell its change from later ones. */
  public CompletableFuture<AppliedChange> applyChange(
      FrameType type, Function<UUID, MetadataChangeRequest> requestFactory) {
    return cluster.submitOperation(callback -> sendChange(type, requestFactory, callback));
  }

  /** As {@link #applyChange}, for a request that depends on the current topic {@code name}. */
  public CompletableFuture<AppliedChange> changeTopic(
      FrameType type,
      String name,
      BiFunction<UUID, Optional<TopicMetadata>, MetadataChangeRequest> requestFactory) {
    return cluster.submitOperation(
        callback -> {
          TopicNames.checkName(name);
          // A broker's copy suffices without the controller, which may return within the timeout.
          cluster
              .getMetadataCache()
              .loadMetadata(
                  List.of(name),
                  metadata -> false,
                  metadata -> true,
                  timeout,
                  Callback.of(
                      metadata -> {
                        Optional<TopicMetadata> topic =
                            Optional.ofNullable(metadata.findTopic(name));
                        sendChange(
                            type,
                            operationId -> requestFactory.apply(operationId, topic),
                            callback);
                      },
                      callback::onFailure));
        });
  }

  private void sendChange(
      FrameType type,
      Function<UUID, MetadataChangeRequest> requestFactory,
      Callback<AppliedChange> callback) {
    // An invalid argument is reported without a connection.
    var unused = requestFactory.apply(new UUID(0, 0));
    long deadlineNanos = getMonotonicNanos() + timeout.toNanos();
    cluster
        .getMetadataCache()
        .loadAny(timeout, new Change(type, requestFactory, deadlineNanos, callback));
  }

  private long getMonotonicNanos() {
    return cluster.getRuntime().getClock().getMonotonicNanos();
  }

  /** Sends a change that is based on the metadata it is given, and repeats it if that was stale. */
  private final class Change implements Callback<ClusterMetadata> {
    private final FrameType type;
    private final Function<UUID, MetadataChangeRequest> requestFactory;
    private final long deadlineNanos;
    private final Callback<AppliedChange> callback;

    Change(
        FrameType type,
        Function<UUID, MetadataChangeRequest> requestFactory,
        long deadlineNanos,
        Callback<AppliedChange> callback) {
      this.type = type;
      this.requestFactory = requestFactory;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }

    @Override
    public void onResponse(ClusterMetadata base) {
      UUID operationId =
          OperationIds.createId(base.getVersion(), cluster.getRuntime().getRandom().nextLong());
      sendRequest(
          new Call<>(type, requestFactory.apply(operationId), MetadataChangeResponse::decode),
          Callback.of(
              response -> loadVersion(response.metadataVersion(), deadlineNanos, callback),
              this::onFailure));
    }

    @Override
    public void onFailure(RequestException failure) {
      if (failure.getErrorCode() == ErrorCode.STALE_EPOCH
          && getMonotonicNanos() - deadlineNanos < 0) {
        cluster
            .getMetadataCache()
            .loadMetadata(List.of(), metadata -> false, metadata -> true, timeout, this);
      } else {
        callback.onFailure(failure);
      }
    }
  }

  /** Call this on the event loop. */
  public <T> void sendRequest(Call<T> call, Callback<T> callback) {
    cluster
        .getMetadataCache()
        .loadAny(
            timeout,
            Callback.of(
                metadata -> cluster.getControllerLeader().sendWithRetries(call, timeout, callback),
                callback::onFailure));
  }

  /** A lookup ends at its first failure to reach the controller, so it is repeated. */
  private void loadVersion(long version, long deadlineNanos, Callback<AppliedChange> callback) {
    cluster
        .getMetadataCache()
        .loadMetadata(
            List.of(),
            metadata -> metadata.getVersion() >= version,
            metadata -> true,
            timeout,
            Callback.of(
                metadata -> {
                  if (metadata.getVersion() >= version) {
                    callback.onResponse(new AppliedChange(version, metadata));
                  } else if (getMonotonicNanos() - deadlineNanos < 0) {
                    cluster
                        .getRuntime()
                        .schedule(
                            LOOKUP_RETRY_DELAY,
                            () -> loadVersion(version, deadlineNanos, callback));
                  } else {
                    callback.onFailure(
                        new RequestException(
                            ErrorCode.TIMEOUT,
                            "the change is committed as metadata version "
                                + version
                                + ", but takes effect only when the controller is reachable again",
                            true));
                  }
                },
                callback::onFailure));
  }
}
