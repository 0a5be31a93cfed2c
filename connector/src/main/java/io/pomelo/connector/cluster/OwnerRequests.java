package io.pomelo.connector.cluster;

import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.ShardTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends requests to the broker groups that own their queues, and repeats them after a move. */
public final class OwnerRequests {
  private static final Duration ACTIVATION_POLL_INTERVAL = Duration.ofMillis(20);

  /** An element of a request, and its queue as the receiver knows it. */
  public record Routed<T>(T item, LocalQueue queue) {}

  /** Sends elements to one group. */
  @FunctionalInterface
  public interface BatchSender<T> {
    /** Returns the elements that had no effect, as those of a queue that the group lacks do. */
    CompletableFuture<List<Routed<T>>> sendBatch(int groupId, List<Routed<T>> batch);
  }

  private final Gateway gateway;

  OwnerRequests(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Applies {@code operation} to the queue's current state, and again if that fails because it has
   * moved.
   */
  public <T> CompletableFuture<T> callOwner(
      LocalQueue queue, Function<LocalQueue, CompletableFuture<T>> operation) {
    return callOwner(
        queue,
        operation,
        gateway.getMonotonicNanos() + gateway.getCluster().getRequestTimeout().toNanos());
  }

  private <T> CompletableFuture<T> callOwner(
      LocalQueue queue, Function<LocalQueue, CompletableFuture<T>> operation, long deadlineNanos) {
    LocalQueue sent = gateway.getQueues().updateQueue(queue);
    return operation
        .apply(sent)
        .exceptionallyCompose(
            failure -> {
              if (!isMissingQueue(failure) || !getShards().isEnabled()) {
                return CompletableFuture.failedFuture(failure);
              }
              return refreshMetadata(sent.getGroupId())
                  .thenCompose(
                      _ -> {
                        if (!mayHaveMoved(sent)) {
                          return CompletableFuture.failedFuture(failure);
                        }
                        if (gateway.getMonotonicNanos() - deadlineNanos >= 0) {
                          throw new PomeloException(
                              ErrorCode.TIMEOUT,
                              "broker group %d has not activated a moved queue of topic '%s'"
                                  .formatted(sent.getGroupId(), sent.topic().name()));
                        }
                        return gateway
                            .waitFor(ACTIVATION_POLL_INTERVAL)
                            .thenCompose(_ -> callOwner(sent, operation, deadlineNanos));
                      });
            });
  }

  /**
   * Sends each of {@code items} to the owner of its queue, and returns those that had no effect.
   */
  public <T> CompletableFuture<List<T>> sendToOwners(
      List<T> items, Function<T, LocalQueue> queueGetter, BatchSender<T> sender) {
    List<Routed<T>> routed =
        items.stream().map(item -> new Routed<>(item, queueGetter.apply(item))).toList();
    return sendBatches(
            routed,
            (groupId, batch) ->
                sender
                    .sendBatch(groupId, batch)
                    .thenCompose(refused -> repeatMoved(groupId, refused, sender)))
        .thenApply(refused -> refused.stream().map(Routed::item).toList());
  }

  private <T> CompletableFuture<List<Routed<T>>> sendBatches(
      List<Routed<T>> items, BatchSender<T> sender) {
    Map<Integer, List<Routed<T>>> batchesByGroupId = new TreeMap<>();
    for (Routed<T> routed : items) {
      LocalQueue queue = gateway.getQueues().updateQueue(routed.queue());
      batchesByGroupId
          .computeIfAbsent(queue.getGroupId(), _ -> new ArrayList<>())
          .add(new Routed<>(routed.item(), queue));
    }
    return LeaderRequests.flatMapEach(
        List.copyOf(batchesByGroupId.entrySet()),
        batch -> sender.sendBatch(batch.getKey(), batch.getValue()));
  }

  private <T> CompletableFuture<List<Routed<T>>> repeatMoved(
      int groupId, List<Routed<T>> refused, BatchSender<T> sender) {
    if (refused.isEmpty() || !getShards().isEnabled()) {
      return CompletableFuture.completedFuture(refused);
    }
    return refreshMetadata(groupId)
        .thenCompose(
            _ -> {
              List<Routed<T>> moved = new ArrayList<>();
              List<Routed<T>> others = new ArrayList<>();
              refused.forEach(
                  routed -> (mayHaveMoved(routed.queue()) ? moved : others).add(routed));
              // An owner answers for a queue's offsets once it has activated the queue.
              return LeaderRequests.runForEach(moved, routed -> gateway.readOffsets(routed.queue()))
                  .thenCompose(_ -> sendBatches(moved, sender))
                  .thenApply(
                      refusedAgain -> {
                        others.addAll(refusedAgain);
                        return others;
                      });
            });
  }

  /** Returns the metadata version from which a group has all queues of {@code batch}. */
  public static <T> long findRequiredVersion(List<Routed<T>> batch) {
    return batch.stream()
        .mapToLong(routed -> routed.queue().metadata().openedVersion())
        .max()
        .orElse(0);
  }

  /** Updates the cache from a group's leader, which knows of a move before the controller does. */
  public CompletableFuture<Void> refreshMetadata(int groupId) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    gateway
        .getCluster()
        .getMetadataCache()
        .refreshFrom(gateway.selectLeaderNode(groupId), () -> end.complete(null));
    return end;
  }

  /**
   * Returns whether the queue has another owner by now, or its owner may have activated it only
   * after the request.
   */
  private boolean mayHaveMoved(LocalQueue sent) {
    LocalQueue current = gateway.getQueues().updateQueue(sent);
    ShardMove move = getShards().findMoveOfShard(current.metadata().shardId());
    return current.getGroupId() != sent.getGroupId()
        || current.getQueueId() != sent.getQueueId()
        || (move != null
            && !move.isPending()
            && move.listTopicNames().contains(sent.topic().name()));
  }

  private ShardTable getShards() {
    return gateway.getMetadata().getShards();
  }

  static boolean isMissingQueue(Throwable failure) {
    return Failures.unwrapFailure(failure) instanceof PomeloException e
        && (e.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND
            || e.getErrorCode() == ErrorCode.QUEUE_SEALED);
  }
}
