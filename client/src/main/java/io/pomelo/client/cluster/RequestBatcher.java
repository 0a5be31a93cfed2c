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
import java.util.function.Function;

/**
 * Combines idempotent items that each concern one stored record, such as transaction decisions,
 * into one retried request per broker group. Batches form while earlier requests are unanswered.
 *
 * @param <T> the type of an item
 * @param <R> the type of its result
 */
public final class RequestBatcher<T, R> {
  private static final int MAX_REQUESTS_IN_FLIGHT = 2;

  /** An item's timeout is reported at most this late. */
  private static final Duration DEADLINE_TOLERANCE = Duration.ofMillis(100);

  private record PendingItem<T, R>(T item, long deadlineNanos, Callback<R> callback) {}

  private final ClusterClient cluster;
  private final int maxItemCount;
  private final Function<List<T>, Call<List<R>>> callFactory;
  private final Map<Integer, GroupQueue> queues = new HashMap<>();

  /** {@code callFactory} builds a call whose response has one result per item, in order. */
  public RequestBatcher(
      ClusterClient cluster, int maxItemCount, Function<List<T>, Call<List<R>>> callFactory) {
    this.cluster = cluster;
    this.maxItemCount = maxItemCount;
    this.callFactory = callFactory;
  }

  /** Sends {@code item} to the group of {@code recordId}. Any thread may call this. */
  public CompletableFuture<R> submitItem(MessageId recordId, T item) {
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

  private void enqueueItem(ClusterMetadata metadata, MessageId recordId, PendingItem<T, R> item) {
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
    private final ArrayDeque<PendingItem<T, R>> items = new ArrayDeque<>();
    private int requestsInFlight;

    GroupQueue(int groupId) {
      leader = cluster.getGroupLeader(groupId);
    }

    void addItem(PendingItem<T, R> item) {
      if (items.isEmpty()) {
        leader.runWithNextRequest(this::sendRequests);
      }
      items.add(item);
    }

    private void sendRequests() {
      while (!items.isEmpty() && requestsInFlight < MAX_REQUESTS_IN_FLIGHT) {
        List<PendingItem<T, R>> batch = new ArrayList<>();
        while (!items.isEmpty() && batch.size() < maxItemCount) {
          batch.add(items.remove());
        }
        requestsInFlight++;
        new BatchRequest(this, batch).start();
      }
    }

    private void finishRequest() {
      requestsInFlight--;
      sendRequests();
    }
  }

  /**
   * A request lasts until the deadline of its last item, and earlier items time out meanwhile. With
   * the first item's deadline, every request after a long outage would time out in flight.
   */
  private final class BatchRequest implements Callback<List<R>> {
    private final GroupQueue queue;
    private final List<PendingItem<T, R>> items;
    private final long deadlineNanos;
    private final RetryingRequest<List<R>> request;

    /** The items before this index have their outcome. */
    private int completedCount;

    BatchRequest(GroupQueue queue, List<PendingItem<T, R>> items) {
      this.queue = queue;
      this.items = items;
      deadlineNanos = items.get(items.size() - 1).deadlineNanos();
      request =
          new RetryingRequest<>(
              cluster.getRuntime(),
              queue.leader,
              callFactory.apply(items.stream().map(PendingItem::item).toList()),
              Duration.ofNanos(Math.max(0, deadlineNanos - getNowNanos())),
              this);
    }

    void start() {
      request.sendAttempt();
      expireItems();
    }

    @Override
    public void onResponse(List<R> results) {
      if (results.size() != items.size()) {
        onFailure(
            new RequestException(
                ErrorCode.MALFORMED_FRAME,
                "the response has " + results.size() + " results for " + items.size() + " items",
                true));
        return;
      }
      for (; completedCount < items.size(); completedCount++) {
        items.get(completedCount).callback().onResponse(results.get(completedCount));
      }
      queue.finishRequest();
    }

    @Override
    public void onFailure(RequestException failure) {
      while (completedCount < items.size()) {
        items.get(completedCount++).callback().onFailure(failure);
      }
      queue.finishRequest();
    }

    private void expireItems() {
      while (completedCount < items.size()) {
        PendingItem<T, R> item = items.get(completedCount);
        if (deadlineNanos - item.deadlineNanos() <= DEADLINE_TOLERANCE.toNanos()) {
          return;
        }
        if (getNowNanos() - item.deadlineNanos() < 0) {
          cluster.getRuntime().schedule(DEADLINE_TOLERANCE, this::expireItems);
          return;
        }
        // Later attempts still carry the item.
        completedCount++;
        item.callback().onFailure(request.createTimeoutException(true));
      }
    }
  }
}
