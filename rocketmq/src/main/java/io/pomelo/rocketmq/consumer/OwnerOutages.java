package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A circuit breaker for each broker group. A consumer group's commits run one batch at a time, so
 * each timeout of one owner would delay the commits and offset queries of all others.
 */
final class OwnerOutages {
  private final Gateway gateway;
  private final Map<Integer, Throwable> timeoutsByGroupId = new HashMap<>();

  OwnerOutages(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Runs {@code request}, or fails at once if the owner of {@code queue} is still timing out. */
  <T> CompletableFuture<T> callOwner(LocalQueue queue, Supplier<CompletableFuture<T>> request) {
    int groupId = queue.getGroupId();
    Throwable timeout = timeoutsByGroupId.get(groupId);
    if (timeout != null) {
      return CompletableFuture.failedFuture(timeout);
    }
    return request
        .get()
        .whenComplete(
            (_, failure) -> {
              if (isTimeout(failure)
                  && servesOtherOwners(groupId)
                  && timeoutsByGroupId.putIfAbsent(groupId, failure) == null) {
                probeOwner(queue);
              }
            });
  }

  private boolean servesOtherOwners(int groupId) {
    return BrokerNames.listOwnerGroupIds(gateway.getMetadata(), gateway.getGroupId()).stream()
        .anyMatch(ownerId -> ownerId != groupId);
  }

  private void probeOwner(LocalQueue queue) {
    var _ =
        gateway
            .readOffsets(queue)
            .whenComplete(
                (_, failure) -> {
                  if (isTimeout(failure)
                      && gateway.getMetadata().getTopology().findGroup(queue.getGroupId())
                          != null) {
                    probeOwner(queue);
                  } else {
                    timeoutsByGroupId.remove(queue.getGroupId());
                  }
                });
  }

  private static boolean isTimeout(@Nullable Throwable failure) {
    return failure != null
        && Failures.unwrapFailure(failure) instanceof PomeloException e
        && e.getErrorCode() == ErrorCode.TIMEOUT;
  }
}
