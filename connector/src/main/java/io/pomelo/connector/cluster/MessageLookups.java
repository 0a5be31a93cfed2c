package io.pomelo.connector.cluster;

import io.netty.buffer.Unpooled;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageLocation;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a message by its record id, which RocketMQ clients know as the commit log offset. */
public final class MessageLookups {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final Gateway gateway;
  private final RecordSearches searches;
  private final MessageReader reader;

  /** By group, and then by the first id of each of their ranges there. */
  private final Map<Integer, NavigableMap<Integer, TopicMetadata>> topicsByQueueId =
      new HashMap<>();

  private long indexedVersion;
  private List<Long> indexedMoveIds = List.of();

  MessageLookups(Gateway gateway, RecordSearches searches, MessageReader reader) {
    this.gateway = gateway;
    this.searches = searches;
    this.reader = reader;
  }

  /**
   * Returns the message at {@code position} in this group's log, in any state and wherever it has
   * moved, or fails with MESSAGE_NOT_FOUND.
   */
  public CompletableFuture<LocatedMessage> readMessage(long position) {
    return readMessage(
        position, gateway.getMonotonicNanos() + gateway.getCluster().getRequestTimeout().toNanos());
  }

  /** A lookup that a split or a move has overtaken is repeated until {@code deadlineNanos}. */
  private CompletableFuture<LocatedMessage> readMessage(long position, long deadlineNanos) {
    ClusterMetadata usedMetadata = gateway.getMetadata();
    // A message moves through the sources in this order, so none is missed in transit.
    return findMessage(gateway.getGroupId(), position, List.of(Source.values()))
        .thenApply(found -> requireMessage(found, position))
        .exceptionallyCompose(
            failure -> {
              boolean isOvertaken = OwnerRequests.isMissingQueue(failure);
              if (!isOvertaken && !isNotFound(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              return gateway
                  .getOwners()
                  .refreshMetadata(gateway.getGroupId())
                  .thenCompose(
                      _ -> {
                        if (!isOvertaken && hasSameLayout(usedMetadata, gateway.getMetadata())) {
                          return CompletableFuture.failedFuture(failure);
                        }
                        if (gateway.getMonotonicNanos() - deadlineNanos >= 0) {
                          throw new PomeloException(
                              ErrorCode.TIMEOUT,
                              "a split or a move has overtaken the lookup of commit log offset "
                                  + position);
                        }
                        return gateway
                            .waitFor(RETRY_DELAY)
                            .thenCompose(_ -> readMessage(position, deadlineNanos));
                      });
            });
  }

  private static boolean hasSameLayout(ClusterMetadata used, ClusterMetadata current) {
    return used.getAppliedMoveIds().equals(current.getAppliedMoveIds())
        && used.getShards().version() == current.getShards().version()
        && current.streamTopics().noneMatch(topic -> topic.hasQueueOpenedAfter(used.getVersion()));
  }

  private static boolean isNotFound(Throwable failure) {
    return Failures.unwrapFailure(failure) instanceof PomeloException e
        && e.getErrorCode() == ErrorCode.MESSAGE_NOT_FOUND;
  }

  /**
   * Returns the message that a consumer received from this node with {@code position}, or fails
   * with MESSAGE_NOT_FOUND.
   *
   * @param clientMessageId its unique key, which tells equal positions of several groups apart
   */
  public CompletableFuture<LocatedMessage> readDeliveredMessage(
      long position, String clientMessageId) {
    return gateway
        .loadMetadata()
        .thenCompose(
            metadata -> {
              // A moved message has the position of the group that stored it first.
              List<Integer> groupIds =
                  Stream.of(
                          Stream.of(gateway.getGroupId()),
                          gateway.getQueues().getOwnerGroupIds().stream(),
                          metadata.getShards().shards().stream()
                              .flatMap(shard -> shard.formerGroupIds().stream()))
                      .flatMap(ids -> ids)
                      .distinct()
                      .toList();
              boolean isUnambiguous = groupIds.size() == 1 && !hasMoves(metadata);
              return LeaderRequests.findFirst(
                  groupIds,
                  groupId ->
                      findMessage(groupId, position, List.of(Source.QUEUE))
                          .thenApply(
                              found ->
                                  found.filter(
                                      message ->
                                          isUnambiguous || hasClientId(message, clientMessageId))));
            })
        .thenApply(found -> requireMessage(found, position));
  }

  /** Returns the message with the native {@code id}, if that is in a queue. */
  public CompletableFuture<Optional<LocatedMessage>> findVisibleMessage(MessageId id) {
    return findMessage(id.groupId(), id.position(), List.of(Source.QUEUE));
  }

  /** Returns the first message of the transaction {@code id}, if that is still held. */
  public CompletableFuture<Optional<LocatedMessage>> findHalfMessage(MessageId id) {
    return gateway
        .loadMetadata()
        .thenCompose(
            metadata -> {
              if (hasMoves(metadata)) {
                return findMessage(id.groupId(), id.position(), List.of(Source.TRANSACTIONS));
              }
              // Every check looks up its half message, so the common case takes one request.
              return searchSource(id.groupId(), Source.TRANSACTIONS, id.position(), null);
            });
  }

  private static boolean hasMoves(ClusterMetadata metadata) {
    return metadata.getShards().shards().stream()
        .anyMatch(shard -> !shard.formerGroupIds().isEmpty());
  }

  private static boolean hasClientId(LocatedMessage message, String clientMessageId) {
    return !clientMessageId.isEmpty()
        && message.message().getProperty(MessageProperties.UNIQUE_KEY).equals(clientMessageId);
  }

  /** Asks the group that stored the record, and then those that may have it since a move. */
  private CompletableFuture<Optional<LocatedMessage>> findMessage(
      int storeGroupId, long position, List<Source> sources) {
    return gateway
        .loadMetadata()
        .thenCompose(
            metadata -> {
              List<Integer> groupIds = listHolders(metadata, storeGroupId);
              LocateMessageRequest request =
                  new LocateMessageRequest(
                      position,
                      metadata.getShards().isEnabled()
                          ? storeGroupId
                          : LocateMessageRequest.NO_GROUP);
              return LeaderRequests.findFirst(
                  groupIds,
                  groupId ->
                      searches
                          .locateMessage(groupId, request)
                          .thenCompose(
                              location ->
                                  searchLocation(
                                      groupId,
                                      gateway.getMessageId(storeGroupId, position),
                                      location,
                                      sources))
                          .exceptionallyCompose(
                              failure ->
                                  isNotFound(failure)
                                      ? CompletableFuture.completedFuture(Optional.empty())
                                      : CompletableFuture.failedFuture(failure)));
            });
  }

  /** A former owner has a shard's history until the present one has copied it. */
  private static List<Integer> listHolders(ClusterMetadata metadata, int storeGroupId) {
    return Stream.of(
            Stream.of(storeGroupId),
            metadata.getShards().listLaterOwners(storeGroupId).stream(),
            metadata.getShards().shards().stream()
                .filter(
                    shard ->
                        shard.groupId() == storeGroupId
                            || shard.formerGroupIds().contains(storeGroupId))
                .flatMap(shard -> shard.formerGroupIds().stream()))
        .flatMap(ids -> ids)
        .distinct()
        .filter(groupId -> metadata.getTopology().findGroup(groupId) != null)
        .toList();
  }

  private CompletableFuture<Optional<LocatedMessage>> searchLocation(
      int groupId, MessageId id, MessageLocation location, List<Source> sources) {
    if (location.move() instanceof MessageLocation.HandedOver moved) {
      return sources.contains(Source.QUEUE)
          ? fetchMovedMessage(id, moved)
          : CompletableFuture.completedFuture(Optional.empty());
    }
    long recordId =
        location.move() instanceof MessageLocation.Imported copy ? copy.recordId() : id.position();
    return LeaderRequests.findFirst(
        sources, source -> searchSource(groupId, source, recordId, location));
  }

  /** Only a search of transactions needs no {@code location}. */
  private CompletableFuture<Optional<LocatedMessage>> searchSource(
      int groupId, Source source, long recordId, @Nullable MessageLocation location) {
    MessageFilter filter =
        location != null && source == Source.TIMERS
            ? new MessageFilter(
                MessageFilter.ANY,
                KeyHash.NO_KEY,
                recordId,
                location.deliverAtMs(),
                location.deliverAtMs() + 1)
            : new MessageFilter(MessageFilter.ANY, KeyHash.NO_KEY, recordId, 0, Long.MAX_VALUE);
    return searches
        .readNextItems(
            searches.createPageReader(
                groupId,
                RecordSearches.createSearch(
                    source, location == null ? 0 : location.queueId(), filter, 1)))
        .thenCompose(
            found -> {
              if (found.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              int queueId =
                  location == null
                      ? MessageRecord.getQueueId(
                          Unpooled.wrappedBuffer(found.getFirst().recordPrefix()), 0)
                      : location.queueId();
              return loadQueue(groupId, queueId)
                  .thenApply(
                      queue ->
                          Optional.of(
                              RecordSearches.convertMessage(gateway, queue, found.getFirst())));
            });
  }

  private CompletableFuture<Optional<LocatedMessage>> fetchMovedMessage(
      MessageId id, MessageLocation.HandedOver moved) {
    List<LocalQueue> queues =
        gateway
            .getMetadata()
            .streamTopics()
            .filter(topic -> topic.topicId() == moved.topicId())
            .flatMap(
                topic ->
                    topic.listQueues().stream()
                        .filter(moved::mayBeIn)
                        .map(queue -> new LocalQueue(topic, queue)))
            .toList();
    return LeaderRequests.findFirst(
        queues,
        queue ->
            reader
                .fetchRange(queue, moved.offset(), moved.offset() + 1, 1)
                .thenApply(
                    range ->
                        range.messages().stream()
                            .filter(message -> message.messageId().equals(id))
                            .findFirst()));
  }

  /** A lookup by position names no topic, so it may find one that is newer than the cache. */
  private CompletableFuture<LocalQueue> loadQueue(int groupId, int queueId) {
    LocalQueue cached = findQueue(groupId, queueId);
    return cached != null
        ? CompletableFuture.completedFuture(cached)
        : gateway
            .getOwners()
            .refreshMetadata(groupId)
            .thenApply(
                _ -> {
                  LocalQueue queue = findQueue(groupId, queueId);
                  if (queue == null) {
                    throw new PomeloException(
                        ErrorCode.METADATA_STALE,
                        "metadata version " + indexedVersion + " has no queue with id " + queueId);
                  }
                  return queue;
                });
  }

  private @Nullable LocalQueue findQueue(int groupId, int queueId) {
    ClusterMetadata metadata = gateway.getMetadata();
    if (indexedVersion != metadata.getVersion()
        || !indexedMoveIds.equals(metadata.getAppliedMoveIds())) {
      indexedVersion = metadata.getVersion();
      indexedMoveIds = metadata.getAppliedMoveIds();
      topicsByQueueId.clear();
    }
    Map.Entry<Integer, TopicMetadata> range =
        topicsByQueueId.computeIfAbsent(groupId, this::indexQueues).floorEntry(queueId);
    if (range == null) {
      return null;
    }
    QueueMetadata queue = range.getValue().findQueue(groupId, queueId);
    return queue == null ? null : new LocalQueue(range.getValue(), queue);
  }

  private NavigableMap<Integer, TopicMetadata> indexQueues(int groupId) {
    NavigableMap<Integer, TopicMetadata> topics = new TreeMap<>();
    gateway
        .getMetadata()
        .streamTopics()
        .forEach(
            topic ->
                topic
                    .listRanges(groupId)
                    .forEach(range -> topics.put(range.firstQueueId(), topic)));
    return topics;
  }

  private static LocatedMessage requireMessage(Optional<LocatedMessage> found, long position) {
    return found.orElseThrow(
        () ->
            new PomeloException(
                ErrorCode.MESSAGE_NOT_FOUND,
                "no retained message has the commit log offset " + position));
  }
}
