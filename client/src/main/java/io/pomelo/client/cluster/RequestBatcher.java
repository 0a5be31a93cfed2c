package io.pomelo.client.cluster;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Combines idempotent items that each concern one stored record, such as transaction decisions,
 * into one retried request per broker group. Batches form while earlier requests are unanswered.
 *
 * @param <T> the type of an item
 */
public final class RequestBatcher<T> {
  private static final int MAX_REQUESTS_IN_FLIGHT = 2;

  /** The items of a request share the first one's deadline, which costs the others at most this. */
  private static final long DEADLINE_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record PendingItem<T>(T item, long deadlineNanos, Callback<ErrorCode> callback) {}

  private final ClusterClient cluster;
  private final int maxItemCount;
  private final Function<List<T>, Call<List<ErrorCode>>> callFactory;
  private final Map<Integer, GroupQueue> queues = new HashMap<>();

  /** {@code callFactory} builds a call whose response has one result per item, in order. */
  public RequestBatcher(
      ClusterClient cluster,
      int maxItemCount,
      Function<List<T>, Call<List<ErrorCode>>> callFactory) {
    this.cluster = cluster;
    this.maxItemCount = maxItemCount;
    this.callFactory = callFactory;
  }

  /** Sends {@code item} to the group of {@code recordId}. Any thread may call this. */
  public CompletableFuture<ErrorCode> submitItem(MessageId recordId, T item) {
    long deadlineNanos = getNowNanos() + cluster.getRequestTimeout().toNanos();
    return cluster.submitOperation(
        callback ->
            cluster
                .getMetadataCache()
                .loadMetadata(
                    metadata -> !recordId.isOfCluster(metadata) || recordId.belongsTo(metadata),
                    cluster.getRequestTimeout(),
                    Callback.of(
                        metadata ->
                            enqueueItem(
                                metadata,
                                recordId,
                                new PendingItem<>(item, deadlineNanos, callback)),
                        callback::onFailure)));
  }

  private void enqueueItem(ClusterMetadata metadata, MessageId recordId, PendingItem<T> item) {
    if (recordId.belongsTo(metadata)) {
      queues.computeIfAbsent(recordId.groupId(), GroupQueue::new).addItem(item);
    } else if (recordId.isOfCluster(metadata)) {
      item.callback()
          .onFailure(
              new RequestException(
                  ErrorCode.GROUP_NOT_FOUND,
                  "id "
                      + recordId
                      + " names group "
                      + recordId.groupId()
                      + ", which the cluster does not have; a group is removed only after its last transaction and timer have ended",
                  false));
    } else {
      item.callback()
          .onFailure(
              new RequestException(
                  ErrorCode.CLUSTER_MISMATCH,
                  "id " + recordId + " was not issued by cluster " + metadata.getClusterId(),
                  false));
    }
  }

  private long getNowNanos() {
    return cluster.getRuntime().getClock().getMonotonicNanos();
  }

  private final class GroupQueue {
    private final LeaderChannel leader;
    private final ArrayDeque<PendingItem<T>> items = new ArrayDeque<>();
    private int requestsInFlight;

    GroupQueue(int groupId) {
      leader = cluster.getGroupLeader(groupId);
    }

    void addItem(PendingItem<T> item) {
      if (items.isEmpty()) {
        cluster.getRuntime().execute(this::sendRequests);
      }
      items.add(item);
    }

    private void sendRequests() {
      while (!items.isEmpty() && requestsInFlight < MAX_REQUESTS_IN_FLIGHT) {
        long deadlineNanos = items.element().deadlineNanos();
        List<PendingItem<T>> batch = new ArrayList<>();
        while (!items.isEmpty()
            && batch.size() < maxItemCount
            && items.element().deadlineNanos() - deadlineNanos <= DEADLINE_TOLERANCE_NANOS) {
          batch.add(items.remove());
        }
        requestsInFlight++;
        leader.sendWithRetries(
            callFactory.apply(batch.stream().map(PendingItem::item).toList()),
            Duration.ofNanos(Math.max(0, deadlineNanos - getNowNanos())),
            Callback.of(
                results -> completeBatch(batch, results), failure -> failBatch(batch, failure)));
      }
    }

    private void completeBatch(List<PendingItem<T>> batch, List<ErrorCode> results) {
      if (results.size() != batch.size()) {
        failBatch(
            batch,
            new RequestException(
                ErrorCode.MALFORMED_FRAME,
                "the response has " + results.size() + " results for " + batch.size() + " items",
                true));
        return;
      }
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).callback().onResponse(results.get(i));
      }
      finishRequest();
    }

    private void failBatch(List<PendingItem<T>> batch, RequestException failure) {
      batch.forEach(item -> item.callback().onFailure(failure));
      finishRequest();
    }

    private void finishRequest() {
      requestsInFlight--;
      sendRequests();
    }
  }
}
