package io.pomelo.client.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.ControllerOperations;
import io.pomelo.client.cluster.MetadataCache;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.DescribeQueuesRequest;
import io.pomelo.protocol.consumer.DescribeQueuesResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FencingToken;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends idempotent requests to the leaders of broker groups, with limited concurrency. */
public final class LeaderRequests {
  /** Leaves part of a leader's limit on concurrent searches to other clients. */
  private static final int MAX_CONCURRENCY = 12;

  static final Duration LAYOUT_POLL_INTERVAL = Duration.ofMillis(100);

  /** The controller publishes a move after its source has handed the shard over. */
  static final int MAX_LAYOUT_POLLS = 50;

  /** Each attempt but the last has met an election, a lost response or a concurrent change. */
  private static final int MAX_FENCED_ATTEMPTS = 32;

  private final ClusterClient cluster;
  private final @Nullable UnreachableGroups outage;

  public LeaderRequests(ClusterClient cluster) {
    this(cluster, null);
  }

  /** With an {@code outage}, reads omit unreachable groups instead of failing. */
  LeaderRequests(ClusterClient cluster, @Nullable UnreachableGroups outage) {
    this.cluster = cluster;
    this.outage = outage;
  }

  ControllerOperations getOperations() {
    return new ControllerOperations(cluster);
  }

  /** Sends a read, whose result is {@code emptyResult} if the group is omitted. */
  <T> CompletableFuture<T> sendRead(int groupId, Call<T> call, T emptyResult) {
    if (outage == null) {
      return sendRequest(groupId, call);
    }
    Set<Integer> omittedGroupIds = outage.groupIds();
    if (omittedGroupIds.contains(groupId)) {
      return CompletableFuture.completedFuture(emptyResult);
    }
    return sendRequest(groupId, call)
        .exceptionallyCompose(
            failure -> {
              if (!hasErrorCode(failure, ErrorCode.TIMEOUT)) {
                return CompletableFuture.failedFuture(failure);
              }
              omittedGroupIds.add(groupId);
              return CompletableFuture.completedFuture(emptyResult);
            });
  }

  static boolean hasErrorCode(@Nullable Throwable failure, ErrorCode errorCode) {
    return failure != null
        && unwrapFailure(failure) instanceof PomeloException e
        && e.getErrorCode() == errorCode;
  }

  <T extends @Nullable Object> T runBlocking(Supplier<CompletableFuture<T>> operation) {
    return ClientFuture.runBlocking(cluster.getRuntime(), operation);
  }

  /** Loads a view that lacks one of {@code topics} only if that topic does not exist. */
  CompletableFuture<MetadataLookup> loadView(String... topics) {
    return cluster
        .<ClusterMetadata>submitOperation(
            callback -> {
              MetadataCache cache = cluster.getMetadataCache();
              if (outage != null && outage.includesController()) {
                cache.loadTopics(List.of(topics), cluster.getRequestTimeout(), callback);
              } else {
                cache.loadLatest(List.of(topics), cluster.getRequestTimeout(), callback);
              }
            })
        .thenApply(MetadataLookup::new);
  }

  CompletableFuture<MetadataLookup> loadCachedView() {
    return cluster
        .<ClusterMetadata>submitOperation(
            callback -> cluster.getMetadataCache().loadAny(cluster.getRequestTimeout(), callback))
        .thenApply(MetadataLookup::new);
  }

  /**
   * If {@code change} fails because {@code topic} has new queues, passes the new layout to {@code
   * retry}.
   */
  CompletableFuture<Void> retryAfterLayoutChange(
      CompletableFuture<Void> change,
      TopicMetadata topic,
      Function<TopicMetadata, CompletableFuture<Void>> retry) {
    return change.exceptionallyCompose(
        failure ->
            hasErrorCode(failure, ErrorCode.QUEUE_SEALED)
                ? awaitNewQueues(topic, failure, MAX_LAYOUT_POLLS).thenCompose(retry)
                : CompletableFuture.failedFuture(failure));
  }

  /** Returns whether a split, a move or the removal of a group has overtaken a request. */
  static boolean isLayoutChange(Throwable failure) {
    return hasErrorCode(failure, ErrorCode.QUEUE_SEALED)
        || hasErrorCode(failure, ErrorCode.GROUP_NOT_FOUND);
  }

  /** Like the other overload, and starts with {@link #loadView}. */
  <T> CompletableFuture<T> readInLayout(
      Function<MetadataLookup, CompletableFuture<T>> read, String... topics) {
    return loadView(topics).thenCompose(view -> readInLayout(view, read));
  }

  /** Runs a read on {@code view}, and again on a newer one while the layout changes under it. */
  <T> CompletableFuture<T> readInLayout(
      MetadataLookup view, Function<MetadataLookup, CompletableFuture<T>> read) {
    return readInLayout(view, read, MAX_LAYOUT_POLLS);
  }

  private <T> CompletableFuture<T> readInLayout(
      MetadataLookup view,
      Function<MetadataLookup, CompletableFuture<T>> read,
      int remainingPollCount) {
    return read.apply(view)
        .exceptionallyCompose(
            failure ->
                remainingPollCount > 0 && isLayoutChange(failure)
                    ? reloadView()
                        .thenCompose(current -> readInLayout(current, read, remainingPollCount - 1))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Loads a view after the time that the controller usually needs to publish a handover. */
  CompletableFuture<MetadataLookup> reloadView() {
    return supplyAfter(LAYOUT_POLL_INTERVAL, runtime -> true).thenCompose(elapsed -> loadView());
  }

  private CompletableFuture<TopicMetadata> awaitNewQueues(
      TopicMetadata topic, Throwable refusal, int remainingPollCount) {
    return loadView()
        .thenCompose(
            view -> {
              TopicMetadata current = view.findTopic(topic.topicId());
              if (current == null || remainingPollCount == 0) {
                return CompletableFuture.failedFuture(refusal);
              }
              return !current.queueRanges().equals(topic.queueRanges())
                  ? CompletableFuture.completedFuture(current)
                  : supplyAfter(LAYOUT_POLL_INTERVAL, runtime -> true)
                      .thenCompose(
                          elapsed -> awaitNewQueues(topic, refusal, remainingPollCount - 1));
            });
  }

  <T> CompletableFuture<T> sendRequest(int groupId, Call<T> call) {
    return cluster.submitOperation(
        callback ->
            cluster
                .getGroupLeader(groupId)
                .sendUntilRemoved(
                    call, cluster.getRequestTimeout(), () -> isRemoved(groupId), callback));
  }

  private boolean isRemoved(int groupId) {
    ClusterMetadata metadata = cluster.getMetadataCache().getMetadata();
    return metadata.getShards().isEnabled() && metadata.getTopology().findGroup(groupId) == null;
  }

  /** Sends a change of {@code subscription}, none of whose attempts can follow a later change. */
  public CompletableFuture<Encodable> sendFenced(
      int groupId, SubscriptionId subscription, FrameType type, Encodable body) {
    return sendFenced(groupId, subscription, Call.withEmptyResponse(type, body), /* attempt= */ 1);
  }

  private CompletableFuture<Encodable> sendFenced(
      int groupId, SubscriptionId subscription, Call<Encodable> call, int attempt) {
    return sendRequest(
            groupId, new Call<>(FrameType.GET_FENCING_TOKEN, subscription, FencingToken::decode))
        .thenApply(token -> Call.withEmptyResponse(call.type(), token.appendTo(call.body())))
        .thenCompose(fenced -> sendRequest(groupId, fenced))
        .exceptionallyCompose(
            failure ->
                unwrapFailure(failure) instanceof RequestException refusal
                        && refusal.getErrorCode() == ErrorCode.STALE_EPOCH
                        && attempt < MAX_FENCED_ATTEMPTS
                    ? sendFenced(groupId, subscription, call, attempt + 1)
                        .exceptionallyCompose(
                            last -> CompletableFuture.failedFuture(mergeOutcomes(refusal, last)))
                    : CompletableFuture.failedFuture(failure));
  }

  private static Throwable mergeOutcomes(RequestException earlier, Throwable last) {
    return earlier.isOutcomeUnknown() && unwrapFailure(last) instanceof RequestException e
        ? new RequestException(e.getErrorCode(), e.getMessage(), /* outcomeUnknown= */ true)
        : last;
  }

  /** Returns the result of {@code function}, which runs on the event loop after {@code delay}. */
  <T> CompletableFuture<T> supplyAfter(Duration delay, Function<ClientRuntime, T> function) {
    ClientRuntime runtime = cluster.getRuntime();
    return cluster.submitOperation(
        callback -> runtime.schedule(delay, () -> callback.onResponse(function.apply(runtime))));
  }

  /** Returns the items of all pages. */
  public <T extends Encodable> CompletableFuture<List<T>> readAllPages(
      int groupId,
      FrameType type,
      Function<Cursor, Encodable> requestFactory,
      Function<ByteBuf, T> itemDecoder) {
    return new PageReader<>(this, groupId, type, requestFactory, itemDecoder)
        .readItems(Integer.MAX_VALUE);
  }

  /** Like the other overload, for {@link #readInLayout}: fails unless {@code view} is current. */
  <T extends Encodable> CompletableFuture<List<T>> readAllPages(
      MetadataLookup view,
      int groupId,
      FrameType type,
      Function<Cursor, Encodable> requestFactory,
      Function<ByteBuf, T> itemDecoder) {
    return readAllPages(groupId, type, requestFactory.andThen(view::appendVersion), itemDecoder);
  }

  public CompletableFuture<List<QueueDescription>> describeQueues(
      int groupId, TopicMetadata topic, String consumerGroup) {
    return describeQueues(groupId, topic, consumerGroup, /* needsExactStart= */ false);
  }

  /** See {@link DescribeQueuesRequest#needsExactStart}. */
  public CompletableFuture<List<QueueDescription>> describeQueues(
      int groupId, TopicMetadata topic, String consumerGroup, boolean needsExactStart) {
    LongFunction<CompletableFuture<List<QueueDescription>>> sender =
        version ->
            sendRead(
                groupId,
                new Call<>(
                    FrameType.DESCRIBE_QUEUES,
                    new DescribeQueuesRequest(
                        topic.topicId(), version, consumerGroup, needsExactStart),
                    response -> DescribeQueuesResponse.decode(response).queues()),
                List.of());
    long requiredVersion = topic.computeRequiredVersion(groupId);
    // The target of a move has that version before it has activated the moved queues.
    return sender
        .apply(requiredVersion)
        .thenCompose(
            queues ->
                requiredVersion == topic.layoutVersion()
                        || containsAllQueues(queues, topic, groupId)
                    ? CompletableFuture.completedFuture(queues)
                    : sender.apply(topic.layoutVersion()));
  }

  static boolean containsAllQueues(
      List<QueueDescription> descriptions, TopicMetadata topic, int groupId) {
    Set<Integer> describedIds =
        descriptions.stream().map(QueueDescription::queueId).collect(Collectors.toSet());
    return topic.listQueues(groupId).stream()
        .allMatch(queue -> describedIds.contains(queue.queueId()));
  }

  /**
   * Returns {@code future}, with {@code advice} appended to the message of a {@link
   * PomeloException}.
   */
  static <T> CompletableFuture<T> addAdvice(CompletableFuture<T> future, String advice) {
    return future.exceptionallyCompose(
        failure ->
            CompletableFuture.failedFuture(
                unwrapFailure(failure) instanceof PomeloException e
                    ? new PomeloException(e.getErrorCode(), e.getMessage() + "; " + advice, e)
                    : failure));
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  public static <T> List<List<T>> partitionList(List<T> elements, int partSize) {
    return IntStream.iterate(0, start -> start < elements.size(), start -> start + partSize)
        .mapToObj(start -> elements.subList(start, Math.min(elements.size(), start + partSize)))
        .toList();
  }

  /**
   * Returns the operations' results in the order of {@code inputs}. None starts after a failure.
   */
  public static <T, R> CompletableFuture<List<R>> mapEach(
      List<T> inputs, Function<T, CompletableFuture<R>> operation) {
    AtomicReferenceArray<R> results = new AtomicReferenceArray<>(inputs.size());
    AtomicInteger nextIndex = new AtomicInteger();
    Supplier<CompletableFuture<Boolean>> step =
        () -> {
          int index = nextIndex.getAndIncrement();
          return index >= inputs.size()
              ? CompletableFuture.completedFuture(false)
              : operation
                  .apply(inputs.get(index))
                  .thenApply(
                      result -> {
                        results.set(index, result);
                        return true;
                      });
        };
    return CompletableFuture.allOf(
            IntStream.range(0, Math.min(MAX_CONCURRENCY, inputs.size()))
                .mapToObj(
                    worker ->
                        AsyncLoop.repeatStep(step)
                            .whenComplete((result, failure) -> nextIndex.set(inputs.size())))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(completed -> IntStream.range(0, inputs.size()).mapToObj(results::get).toList());
  }

  public static <T, R> CompletableFuture<List<R>> flatMapEach(
      List<T> inputs, Function<T, CompletableFuture<List<R>>> operation) {
    return mapEach(inputs, operation)
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  public static <T> CompletableFuture<Void> runForEach(
      List<T> inputs, Function<T, CompletableFuture<?>> operation) {
    return mapEach(inputs, input -> operation.apply(input).thenApply(result -> true))
        .thenAccept(results -> {});
  }

  /** Applies {@code search} to one of {@code candidates} after another, until it has a result. */
  public static <T, R> CompletableFuture<Optional<R>> findFirst(
      List<T> candidates, Function<T, CompletableFuture<Optional<R>>> search) {
    CompletableFuture<Optional<R>> result = CompletableFuture.completedFuture(Optional.empty());
    for (T candidate : candidates) {
      result =
          result.thenCompose(
              found ->
                  found.isPresent()
                      ? CompletableFuture.completedFuture(found)
                      : search.apply(candidate));
    }
    return result;
  }
}
