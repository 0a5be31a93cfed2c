package io.pomelo.connector.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.inspection.AsyncLoop;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.client.inspection.PageReader;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageLocation;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads stored messages of this node's broker group. */
public final class MessageReader {
  // Half of what a broker admits, so that bursts wait here instead of being refused there.
  private static final int MAX_CONCURRENT_FETCHES = 64;
  private static final int MAX_CONCURRENT_SEARCHES = 8;

  /** The retained messages of a range of offsets that ends before {@code endOffset}. */
  public record FetchedRange(List<LocatedMessage> messages, long endOffset) {}

  private final Gateway gateway;
  private final LeaderRequests requests;
  private final ConcurrencyLimit fetches = new ConcurrencyLimit(MAX_CONCURRENT_FETCHES);
  private final ConcurrencyLimit searches = new ConcurrencyLimit(MAX_CONCURRENT_SEARCHES);

  /** By the first id of each of their ranges in this group. */
  private final NavigableMap<Integer, TopicMetadata> topicsByQueueId = new TreeMap<>();

  private long indexedVersion;

  public MessageReader(Gateway gateway) {
    this.gateway = gateway;
    requests = new LeaderRequests(gateway.getCluster());
  }

  /** Reads a prefix of a range from the local replica. The prefix is empty if the replica lags. */
  public CompletableFuture<FetchedRange> fetchRange(
      LocalQueue queue, long startOffset, long endOffset, int maxBytes) {
    FetchRequest request =
        new FetchRequest(
            FetchRequest.NO_MEMBERSHIP,
            0,
            queue.getQueueId(),
            startOffset,
            endOffset,
            KeyHash.NO_KEY,
            maxBytes);
    return fetches.submitOperation(
        () ->
            gateway.callLocalReplica(
                new Call<>(
                    FrameType.FETCH, request, body -> decodeRange(queue, startOffset, body))));
  }

  /** Returns the message at log {@code position} in any state, or fails with MESSAGE_NOT_FOUND. */
  public CompletableFuture<LocatedMessage> readMessage(long position) {
    return locateMessage(position)
        .thenCompose(
            location -> {
              // A message moves through the sources in this order, so none is missed in transit.
              CompletableFuture<List<LocatedMessage>> found =
                  CompletableFuture.completedFuture(List.of());
              for (Source source : Source.values()) {
                MessageFilter filter =
                    source == Source.TIMERS
                        ? new MessageFilter(
                            MessageFilter.ANY,
                            KeyHash.NO_KEY,
                            position,
                            location.deliverAtMs(),
                            location.deliverAtMs() + 1)
                        : createPositionFilter(position);
                found =
                    found.thenCompose(
                        earlier ->
                            earlier.isEmpty()
                                ? findMessages(source, location.queueId(), filter, 1)
                                : CompletableFuture.completedFuture(earlier));
              }
              return found;
            })
        .thenApply(found -> requireMessage(found, position));
  }

  /** Like {@link #readMessage}, for a message that is in its queue. */
  public CompletableFuture<LocatedMessage> readVisibleMessage(long position) {
    return locateMessage(position)
        .thenCompose(
            location ->
                findMessages(Source.QUEUE, location.queueId(), createPositionFilter(position), 1))
        .thenApply(found -> requireMessage(found, position));
  }

  /** Returns the first message of a transaction, if this group holds it. */
  public CompletableFuture<Optional<LocatedMessage>> findHalfMessage(MessageId id) {
    if (id.groupId() != gateway.getGroupId()) {
      return findImportedHalfMessage(id);
    }
    boolean mayHaveReturned =
        gateway.getCluster().getMetadataCache().getMetadata().getShards().shards().stream()
            .anyMatch(shard -> shard.formerGroupIds().contains(id.groupId()));
    return findHalfMessage(id.position())
        .thenCompose(
            found ->
                found.isEmpty() && mayHaveReturned
                    ? findImportedHalfMessage(id)
                    : CompletableFuture.completedFuture(found));
  }

  private CompletableFuture<Optional<LocatedMessage>> findImportedHalfMessage(MessageId id) {
    return locateMessage(new LocateMessageRequest(id.position(), id.groupId()))
        .thenCompose(
            location ->
                location.move() instanceof MessageLocation.Imported copy
                    ? findHalfMessage(copy.recordId())
                    : CompletableFuture.completedFuture(Optional.<LocatedMessage>empty()))
        .exceptionallyCompose(
            failure ->
                Failures.unwrapFailure(failure) instanceof PomeloException e
                        && e.getErrorCode() == ErrorCode.MESSAGE_NOT_FOUND
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Optional<LocatedMessage>> findHalfMessage(long position) {
    return findMessages(Source.TRANSACTIONS, 0, createPositionFilter(position), 1)
        .thenApply(found -> found.stream().findFirst());
  }

  /**
   * Returns the queue's first message that was stored, or became due, at or after {@code timeMs}.
   */
  public CompletableFuture<Optional<StoreLocation>> findFirstSince(LocalQueue queue, long timeMs) {
    return findMessages(
            Source.QUEUE,
            queue.getQueueId(),
            createTimeFilter(KeyHash.NO_KEY, timeMs, Long.MAX_VALUE),
            1)
        .thenApply(found -> found.stream().findFirst().map(LocatedMessage::location));
  }

  /**
   * Returns the offset of {@link #findFirstSince}, or the queue's end if there is no such message.
   */
  public CompletableFuture<Long> searchOffset(LocalQueue queue, long timeMs) {
    return findOffsetOrEnd(
        queue,
        () -> findFirstSince(queue, timeMs).thenApply(first -> first.map(StoreLocation::offset)));
  }

  /**
   * Like {@link #searchOffset}, but it also precedes the older messages that became visible since.
   * The queue may be in another broker group.
   */
  public CompletableFuture<Long> searchReplayOffset(LocalQueue queue, long timeMs) {
    return findOffsetOrEnd(
        queue,
        () ->
            searchRecords(
                    queue.metadata().groupId(),
                    FindMessagesRequest.ofFirstMessageSince(
                        queue.getQueueId(), Math.max(0, timeMs)))
                .thenApply(found -> found.stream().findFirst().map(FoundMessage::offset)));
  }

  /** The end is read before the search, so no later message is below it. */
  private CompletableFuture<Long> findOffsetOrEnd(
      LocalQueue queue, Supplier<CompletableFuture<Optional<Long>>> search) {
    return gateway
        .readOffsets(queue)
        .thenCompose(
            offsets -> search.get().thenApply(offset -> offset.orElse(offsets.endOffset())));
  }

  /**
   * Passes the queue's messages with an order key and from a time range to {@code pageHandler},
   * oldest first, for as long as that returns true.
   */
  public CompletableFuture<?> findInQueue(
      LocalQueue queue,
      long keyHash,
      long fromMs,
      long toMs,
      int pageSize,
      Predicate<List<LocatedMessage>> pageHandler) {
    PageReader<FoundMessage> pages =
        createPageReader(
            gateway.getGroupId(),
            createSearch(
                Source.QUEUE,
                queue.getQueueId(),
                createTimeFilter(keyHash, fromMs, toMs),
                pageSize));
    return AsyncLoop.repeatStep(
        () ->
            readNextItems(pages)
                .thenCompose(this::convertMessages)
                .thenApply(page -> pageHandler.test(page) && pages.hasMorePages()));
  }

  private static MessageFilter createTimeFilter(long keyHash, long fromMs, long toMs) {
    return new MessageFilter(
        MessageFilter.ANY, keyHash, MessageFilter.ANY, Math.max(0, fromMs), Math.max(0, toMs));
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

  private CompletableFuture<MessageLocation> locateMessage(long position) {
    return locateMessage(new LocateMessageRequest(position));
  }

  private CompletableFuture<MessageLocation> locateMessage(LocateMessageRequest request) {
    return gateway
        .loadMetadata()
        .thenCompose(
            _ ->
                searches.submitOperation(
                    () ->
                        gateway.callLeader(
                            new Call<>(
                                FrameType.LOCATE_MESSAGE, request, MessageLocation::decode))));
  }

  private static MessageFilter createPositionFilter(long position) {
    return new MessageFilter(MessageFilter.ANY, KeyHash.NO_KEY, position, 0, Long.MAX_VALUE);
  }

  private CompletableFuture<List<LocatedMessage>> findMessages(
      Source source, int queueId, MessageFilter filter, int maxCount) {
    return searchRecords(gateway.getGroupId(), createSearch(source, queueId, filter, maxCount))
        .thenCompose(this::convertMessages);
  }

  private static FindMessagesRequest createSearch(
      Source source, int queueId, MessageFilter filter, int maxCount) {
    return new FindMessagesRequest(
        source, queueId, filter, Cursor.START, maxCount, Limits.MAX_BODY_BYTES);
  }

  private CompletableFuture<List<LocatedMessage>> convertMessages(List<FoundMessage> found) {
    return loadMetadataFor(found).thenApply(_ -> found.stream().map(this::convertMessage).toList());
  }

  private CompletableFuture<List<FoundMessage>> searchRecords(
      int groupId, FindMessagesRequest first) {
    return readNextItems(createPageReader(groupId, first));
  }

  private PageReader<FoundMessage> createPageReader(int groupId, FindMessagesRequest first) {
    return new PageReader<>(
        requests,
        groupId,
        FrameType.FIND_MESSAGES,
        cursor -> first.withPage(cursor, first.maxCount()),
        FoundMessage::decode);
  }

  private CompletableFuture<List<FoundMessage>> readNextItems(PageReader<FoundMessage> pages) {
    return searches.submitOperation(() -> pages.readItems(1));
  }

  /** A lookup by position names no topic, so it may find one that is newer than the cache. */
  private CompletableFuture<ClusterMetadata> loadMetadataFor(List<FoundMessage> messages) {
    indexQueues();
    boolean hasAllQueues =
        messages.stream()
            .map(found -> MessageRecord.getQueueId(Unpooled.wrappedBuffer(found.recordPrefix()), 0))
            .allMatch(queueId -> findQueueById(queueId) != null);
    return hasAllQueues ? gateway.loadMetadata() : gateway.loadLatestMetadata();
  }

  private LocatedMessage convertMessage(FoundMessage found) {
    ByteBuf record = Unpooled.wrappedBuffer(found.recordPrefix());
    return LocatedMessage.fromRecord(
        gateway,
        getQueueById(MessageRecord.getQueueId(record, 0)),
        record,
        0,
        found.offset(),
        found.position());
  }

  private void indexQueues() {
    ClusterMetadata metadata = gateway.getCluster().getMetadataCache().getMetadata();
    if (indexedVersion != metadata.getVersion()) {
      indexedVersion = metadata.getVersion();
      topicsByQueueId.clear();
      for (TopicMetadata topic : metadata.listTopics()) {
        topic
            .listRanges(gateway.getGroupId())
            .forEach(range -> topicsByQueueId.put(range.firstQueueId(), topic));
      }
    }
  }

  private @Nullable LocalQueue findQueueById(int queueId) {
    Map.Entry<Integer, TopicMetadata> range = topicsByQueueId.floorEntry(queueId);
    if (range == null) {
      return null;
    }
    QueueMetadata queue = range.getValue().findQueue(gateway.getGroupId(), queueId);
    return queue == null ? null : new LocalQueue(range.getValue(), queue);
  }

  private LocalQueue getQueueById(int queueId) {
    indexQueues();
    LocalQueue queue = findQueueById(queueId);
    if (queue == null) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "metadata version " + indexedVersion + " has no queue with id " + queueId);
    }
    return queue;
  }

  private static LocatedMessage requireMessage(List<LocatedMessage> found, long position) {
    if (found.isEmpty()) {
      throw new PomeloException(
          ErrorCode.MESSAGE_NOT_FOUND, "no retained message has the commit log offset " + position);
    }
    return found.getFirst();
  }
}
