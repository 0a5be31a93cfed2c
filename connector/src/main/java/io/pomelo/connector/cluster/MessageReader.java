package io.pomelo.connector.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.client.inspection.AsyncLoop;
import io.pomelo.client.inspection.PageReader;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.KeyCandidates;
import io.pomelo.protocol.consumer.NarrowKeySearchRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.metadata.HashRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the stored messages of queues. */
public final class MessageReader {
  // Half of what a broker admits, so that bursts wait here instead of being refused there.
  private static final int MAX_CONCURRENT_FETCHES = 64;

  /**
   * The retained messages of a range of offsets that ends before {@code endOffset}, including every
   * group's addressed copies.
   */
  public record FetchedRange(List<LocatedMessage> messages, long endOffset) {}

  private final Gateway gateway;

  private final Map<Integer, ConcurrencyLimit> fetchesByGroupId = new HashMap<>();
  private final RecordSearches searches;
  private final MessageLookups lookups;

  public MessageReader(Gateway gateway) {
    this.gateway = gateway;
    searches = new RecordSearches(gateway);
    lookups = new MessageLookups(gateway, searches, this);
  }

  public MessageLookups getLookups() {
    return lookups;
  }

  /**
   * Reads a prefix of a range from a replica of the queue's owner. The prefix is empty if the
   * replica lags.
   */
  public CompletableFuture<FetchedRange> fetchRange(
      LocalQueue queue, long startOffset, long endOffset, int maxBytes) {
    return gateway
        .getOwners()
        .callOwner(queue, current -> sendFetch(current, startOffset, endOffset, maxBytes, null));
  }

  /**
   * Like {@link #fetchRange}, but fails with a retryable error unless the replica has the queue
   * with the hash range of {@code queue}.
   */
  public CompletableFuture<FetchedRange> fetchExactRange(
      LocalQueue queue, long startOffset, long endOffset, int maxBytes) {
    return gateway.getMetadata().getShards().isEnabled()
        ? refreshAfterFailure(
            queue, sendFetch(queue, startOffset, endOffset, maxBytes, queue.metadata().hashRange()))
        : sendFetch(queue, startOffset, endOffset, maxBytes, null);
  }

  /**
   * Fails as {@link #fetchExactRange} would at {@code nodeId}, after all earlier requests to it.
   */
  public CompletableFuture<?> checkReplica(int nodeId, LocalQueue queue) {
    FetchRequest empty =
        new FetchRequest(
            FetchRequest.NO_MEMBERSHIP,
            0,
            queue.getQueueId(),
            0,
            0,
            KeyHash.NO_KEY,
            1,
            queue.metadata().hashRange());
    return refreshAfterFailure(
        queue,
        gateway.callNode(
            nodeId,
            Call.withEmptyResponse(FrameType.FETCH, empty),
            gateway.getCluster().getRequestTimeout()));
  }

  private <T> CompletableFuture<T> refreshAfterFailure(
      LocalQueue queue, CompletableFuture<T> fetch) {
    return fetch.exceptionallyCompose(
        failure -> {
          Throwable retryable =
              OwnerRequests.isMissingQueue(failure)
                  ? new RequestException(
                      ErrorCode.METADATA_STALE,
                      "the replica lacks queue " + queue.getQueueId(),
                      false)
                  : failure;
          return gateway
              .getOwners()
              .refreshMetadata(queue.getGroupId())
              .thenCompose(_ -> CompletableFuture.failedFuture(retryable));
        });
  }

  private CompletableFuture<FetchedRange> sendFetch(
      LocalQueue queue,
      long startOffset,
      long endOffset,
      int maxBytes,
      @Nullable HashRange hashRange) {
    FetchRequest request =
        new FetchRequest(
            FetchRequest.NO_MEMBERSHIP,
            FetchRequest.ALL_COPIES_EPOCH,
            queue.getQueueId(),
            startOffset,
            endOffset,
            KeyHash.NO_KEY,
            maxBytes,
            hashRange);
    return fetchesByGroupId
        .computeIfAbsent(queue.getGroupId(), _ -> new ConcurrencyLimit(MAX_CONCURRENT_FETCHES))
        .submitOperation(
            () ->
                gateway.callNode(
                    gateway.selectReplicaNode(queue.getGroupId()),
                    new Call<>(
                        FrameType.FETCH, request, body -> decodeRange(queue, startOffset, body)),
                    gateway.getCluster().getRequestTimeout()));
  }

  /**
   * Returns the queue's first message that was stored, or became due, at or after {@code timeMs}.
   */
  public CompletableFuture<Optional<StoreLocation>> findFirstSince(LocalQueue queue, long timeMs) {
    return findFirstRecord(
        queue,
        current -> createTimeSearch(current, KeyHash.NO_KEY, timeMs, Long.MAX_VALUE, 1),
        (current, found) -> RecordSearches.convertMessage(gateway, current, found).location());
  }

  /**
   * Returns the offset of {@link #findFirstSince}, or the queue's end if there is no such message.
   */
  public CompletableFuture<Long> searchOffset(LocalQueue queue, long timeMs) {
    return findOffsetOrEnd(
        queue, current -> createTimeSearch(current, KeyHash.NO_KEY, timeMs, Long.MAX_VALUE, 1));
  }

  /**
   * Like {@link #searchOffset}, but it also precedes the older messages that became visible since.
   */
  public CompletableFuture<Long> searchReplayOffset(LocalQueue queue, long timeMs) {
    return findOffsetOrEnd(
        queue,
        current ->
            FindMessagesRequest.ofFirstMessageSince(current.getQueueId(), Math.max(0, timeMs)));
  }

  /** The end is read before the search, so no later message is below it. */
  private CompletableFuture<Long> findOffsetOrEnd(
      LocalQueue queue, Function<LocalQueue, FindMessagesRequest> searchFactory) {
    return gateway
        .readOffsets(queue)
        .thenCompose(
            offsets ->
                findFirstRecord(queue, searchFactory, (_, found) -> found.offset())
                    .thenApply(offset -> offset.orElse(offsets.endOffset())));
  }

  private <T> CompletableFuture<Optional<T>> findFirstRecord(
      LocalQueue queue,
      Function<LocalQueue, FindMessagesRequest> searchFactory,
      BiFunction<LocalQueue, FoundMessage, T> converter) {
    return gateway
        .getOwners()
        .callOwner(
            queue,
            current ->
                searches
                    .readNextItems(
                        searches.createPageReader(
                            current.getGroupId(), searchFactory.apply(current)))
                    .thenCompose(
                        found ->
                            found.isEmpty()
                                ? confirmOwner(current).thenApply(_ -> Optional.<T>empty())
                                : CompletableFuture.completedFuture(
                                    Optional.of(converter.apply(current, found.getFirst())))));
  }

  /** A group finds nothing in a queue that has left it. */
  private CompletableFuture<?> confirmOwner(LocalQueue queue) {
    return gateway.getMetadata().getShards().isEnabled()
            && gateway.getMetadata().getGroups().size() > 1
        ? gateway.requestOffsets(queue, "")
        : CompletableFuture.allOf();
  }

  /**
   * Passes the queue's messages with an order key and from a time range to {@code pageHandler},
   * oldest first, for as long as that returns true. Returns whether it has passed all.
   */
  public CompletableFuture<Boolean> findInQueue(
      LocalQueue queue,
      long keyHash,
      long fromMs,
      long toMs,
      int pageSize,
      Predicate<List<LocatedMessage>> pageHandler) {
    PageReader<FoundMessage> pages =
        searches.createPageReader(
            queue.getGroupId(), createTimeSearch(queue, keyHash, fromMs, toMs, pageSize));
    return AsyncLoop.repeatStep(
            () ->
                searches
                    .readNextPage(pages)
                    .thenApply(
                        page ->
                            page.stream()
                                .map(found -> RecordSearches.convertMessage(gateway, queue, found))
                                .toList())
                    .thenApply(page -> pageHandler.test(page) && pages.hasMorePages()))
        .thenApply(_ -> !pages.hasMorePages());
  }

  /** Asks the key index of the queue's owner. */
  public CompletableFuture<KeyCandidates> findKeyCandidates(
      LocalQueue queue, long wordHash, long startOffset, long endOffset) {
    return gateway
        .getOwners()
        .callOwner(
            queue,
            current ->
                searches.narrowKeySearch(
                    current.getGroupId(),
                    new NarrowKeySearchRequest(
                        current.getQueueId(), wordHash, startOffset, endOffset)));
  }

  private static FindMessagesRequest createTimeSearch(
      LocalQueue queue, long keyHash, long fromMs, long toMs, int pageSize) {
    return RecordSearches.createSearch(
        Source.QUEUE,
        queue.getQueueId(),
        new MessageFilter(
            MessageFilter.ANY, keyHash, MessageFilter.ANY, Math.max(0, fromMs), Math.max(0, toMs)),
        pageSize);
  }

  private FetchedRange decodeRange(LocalQueue queue, long startOffset, ByteBuf body) {
    List<LocatedMessage> messages = new ArrayList<>();
    long endOffset = startOffset;
    for (DeliveryEntries entries = new DeliveryEntries(body);
        entries.readNext();
        endOffset = entries.getEndOffset()) {
      if (entries.isRecord()) {
        messages.add(LocatedMessage.fromEntry(gateway, queue, body, entries));
      }
    }
    return new FetchedRange(messages, endOffset);
  }
}
