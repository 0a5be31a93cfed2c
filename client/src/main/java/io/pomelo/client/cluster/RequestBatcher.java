package io.pomelo.client.cluster;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Combines idempotent items that each concern one stored record, such as transaction decisions,
 * into one retried request per broker group. Batches form while earlier requests are unanswered.
 *
 * <p>The group that an id names forwards the item if the record has moved. If that fails, or the
 * group is removed, the item continues in separate requests, so that it delays no other.
 *
 * @param <T> the type of an item
 * @param <R> the type of its result
 */
public final class RequestBatcher<T, R> {
  private static final int MAX_REQUESTS_IN_FLIGHT = 2;

  /** An item's timeout is reported at most this late. */
  private static final Duration DEADLINE_TOLERANCE = Duration.ofMillis(100);

  private static final Duration FORWARDING_RETRY_DELAY = Duration.ofMillis(50);

  private record PendingItem<T, R>(
      MessageId recordId, T item, long deadlineNanos, Callback<R> callback) {}

  /** {@code groupId} receives the items, which have ids of {@code originGroupId}. */
  private record QueueKey(int groupId, int originGroupId, boolean isForwarded) {}

  private final ClusterClient cluster;
  private final int maxItemCount;
  private final Function<List<T>, Call<List<R>>> callFactory;
  private final @Nullable BiFunction<Integer, List<T>, Call<List<R>>> forwardedCallFactory;
  private final Map<QueueKey, GroupQueue> queues = new HashMap<>();

  /** Saves each further id of a removed group a metadata request. */
  private final Set<Integer> absentGroupIds = new HashSet<>();

  /** Creates a batcher whose items go only to the group of their id. */
  public RequestBatcher(
      ClusterClient cluster, int maxItemCount, Function<List<T>, Call<List<R>>> callFactory) {
    this(cluster, maxItemCount, callFactory, null);
  }

  /**
   * Both factories build a call whose response has one result per item, in order. {@code
   * forwardedCallFactory} also receives the group that the ids name, and its call can go to any
   * group.
   */
  public RequestBatcher(
      ClusterClient cluster,
      int maxItemCount,
      Function<List<T>, Call<List<R>>> callFactory,
      @Nullable BiFunction<Integer, List<T>, Call<List<R>>> forwardedCallFactory) {
    this.forwardedCallFactory = forwardedCallFactory;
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
                    metadata ->
                        !recordId.isOfCluster(metadata)
                            || recordId.belongsTo(metadata)
                            || absentGroupIds.contains(recordId.groupId()),
                    cluster.getRequestTimeout(),
                    Callback.of(
                        metadata ->
                            enqueueItem(
                                metadata,
                                new PendingItem<>(recordId, item, deadlineNanos, callback)),
                        callback::onFailure)));
  }

  private void enqueueItem(ClusterMetadata metadata, PendingItem<T, R> item) {
    MessageId recordId = item.recordId();
    if (recordId.belongsTo(metadata)) {
      queues
          .computeIfAbsent(
              new QueueKey(recordId.groupId(), recordId.groupId(), /* isForwarded= */ false),
              GroupQueue::new)
          .addItem(item);
    } else if (recordId.isOfCluster(metadata)) {
      absentGroupIds.add(recordId.groupId());
      forwardItem(item);
    } else {
      item.callback()
          .onFailure(
              new RequestException(
                  ErrorCode.CLUSTER_MISMATCH,
                  "id " + recordId + " was not issued by cluster " + metadata.getClusterId(),
                  false));
    }
  }

  /** Picks a group at random, so that repeated attempts pass an unavailable one. */
  private void forwardItem(PendingItem<T, R> item) {
    if (forwardedCallFactory == null) {
      failWithoutGroup(item);
      return;
    }
    List<GroupMetadata> groups = cluster.getMetadataCache().getMetadata().getGroups();
    int groupId = groups.get(cluster.getRuntime().getRandom().nextInt(groups.size())).groupId();
    queues
        .computeIfAbsent(
            new QueueKey(groupId, item.recordId().groupId(), /* isForwarded= */ true),
            GroupQueue::new)
        .addItem(item);
  }

  private void completeItem(PendingItem<T, R> item, R result) {
    boolean isUnknown =
        result == ErrorCode.TRANSACTION_NOT_FOUND || result == ErrorCode.TIMER_NOT_FOUND;
    if (isUnknown && !item.recordId().belongsTo(cluster.getMetadataCache().getMetadata())) {
      failWithoutGroup(item);
    } else if (result != ErrorCode.REPLICA_UNAVAILABLE) {
      item.callback().onResponse(result);
    } else {
      retryItem(item);
    }
  }

  private void retryItem(PendingItem<T, R> item) {
    if (item.deadlineNanos() - getNowNanos() > FORWARDING_RETRY_DELAY.toNanos()) {
      cluster.getRuntime().schedule(FORWARDING_RETRY_DELAY, () -> forwardItem(item));
    } else {
      item.callback()
          .onFailure(
              new RequestException(
                  ErrorCode.TIMEOUT,
                  "the request for id "
                      + item.recordId()
                      + " timed out and may have taken effect: the record may have moved to a broker group that does not answer",
                  true));
    }
  }

  private void failWithoutGroup(PendingItem<T, R> item) {
    item.callback()
        .onFailure(
            new RequestException(
                ErrorCode.GROUP_NOT_FOUND,
                "id "
                    + item.recordId()
                    + " names group "
                    + item.recordId().groupId()
                    + ", which the cluster does not have, and no other group remembers its record",
                false));
  }

  private long getNowNanos() {
    return cluster.getRuntime().getClock().getMonotonicNanos();
  }

  private final class GroupQueue {
    private final QueueKey key;
    private final LeaderChannel leader;
    private final ArrayDeque<PendingItem<T, R>> items = new ArrayDeque<>();
    private int requestsInFlight;

    GroupQueue(QueueKey key) {
      this.key = key;
      leader = cluster.getGroupLeader(key.groupId());
    }

    Call<List<R>> createCall(List<T> batch) {
      return key.isForwarded()
          ? Objects.requireNonNull(forwardedCallFactory).apply(key.originGroupId(), batch)
          : callFactory.apply(batch);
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
      if (items.size() >= maxItemCount) {
        sendRequests();
      } else if (!items.isEmpty()) {
        leader.runWithNextRequest(this::sendRequests);
      }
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
      // A forwarded item may be older than those before it.
      items.sort(Comparator.comparingLong(PendingItem::deadlineNanos));
      deadlineNanos = items.get(items.size() - 1).deadlineNanos();
      request =
          new RetryingRequest<>(
              cluster.getRuntime(),
              queue.leader,
              queue.createCall(items.stream().map(PendingItem::item).toList()),
              Duration.ofNanos(Math.max(0, deadlineNanos - getNowNanos())),
              this);
    }

    void start() {
      request.setRemovalCondition(this::detectRemoval);
      request.sendAttempt();
      expireItems();
    }

    /** The leader of a removed group refuses with REPLICA_UNAVAILABLE. */
    private boolean detectRemoval(RequestException failure) {
      MetadataCache cache = cluster.getMetadataCache();
      if (failure.getErrorCode() == ErrorCode.REPLICA_UNAVAILABLE) {
        cache.requestRefresh();
      }
      return cache.getMetadata().getTopology().findGroup(queue.key.groupId()) == null;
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
        completeItem(items.get(completedCount), results.get(completedCount));
      }
      queue.finishRequest();
    }

    @Override
    public void onFailure(RequestException failure) {
      while (completedCount < items.size()) {
        PendingItem<T, R> item = items.get(completedCount++);
        if (failure.getErrorCode() == ErrorCode.GROUP_NOT_FOUND) {
          retryItem(item);
        } else if (failure.getErrorCode() == ErrorCode.UNSUPPORTED_REQUEST
            && queue.key.isForwarded()) {
          // Release 0.3.0 removes a group only after its last transaction and timer have ended.
          failWithoutGroup(item);
        } else {
          item.callback().onFailure(failure);
        }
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
