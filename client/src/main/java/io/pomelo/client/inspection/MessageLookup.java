package io.pomelo.client.inspection;

import io.pomelo.client.MessageDetails;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageLocation;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.ShardTable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds one message by its id: in the group that issued the id, and then in those that have taken
 * over a shard of it.
 */
final class MessageLookup {
  private final LeaderRequests requests;
  private final MetadataLookup view;
  private final MessageId id;
  private final String consumerGroup;
  private final int maxBodyBytes;
  private final Deque<Integer> groupIds = new ArrayDeque<>();

  /** Why a group that may have the message gave no answer. */
  private @Nullable Throwable failure;

  private @Nullable String reason;

  MessageLookup(
      LeaderRequests requests,
      MetadataLookup view,
      MessageId id,
      String consumerGroup,
      int maxBodyBytes) {
    this.requests = requests;
    this.view = view;
    this.id = id;
    this.consumerGroup = consumerGroup;
    this.maxBodyBytes = maxBodyBytes;
    if (view.getMetadata().getTopology().findGroup(id.groupId()) != null) {
      groupIds.add(id.groupId());
    }
    // An intermediate owner keeps the history until the next has copied it.
    ShardTable shards = view.getMetadata().getShards();
    Stream.concat(
            shards.shards().stream()
                .map(Shard::formerGroupIds)
                .filter(ids -> ids.contains(id.groupId()))
                .flatMap(List::stream),
            shards.listLaterOwners(id.groupId()).stream())
        .filter(
            groupId ->
                groupId != id.groupId()
                    && view.getMetadata().getTopology().findGroup(groupId) != null)
        .distinct()
        .forEach(groupIds::add);
    reason = groupIds.isEmpty() ? "the id belongs to another cluster" : null;
  }

  static PomeloException newNotFoundException(MessageId id, String reason) {
    return new PomeloException(
        ErrorCode.MESSAGE_NOT_FOUND, "message " + id + " was not found: " + reason);
  }

  CompletableFuture<MessageDetails> findMessage() {
    Integer groupId = groupIds.poll();
    if (groupId == null) {
      return CompletableFuture.failedFuture(
          failure != null
              ? failure
              : newNotFoundException(
                  id,
                  reason != null
                      ? reason
                      : "it has expired, was cancelled or rolled back, or the id is wrong"));
    }
    return searchGroup(groupId, null)
        .exceptionally(this::recordFailure)
        .thenCompose(
            found -> found.map(CompletableFuture::completedFuture).orElseGet(this::findMessage));
  }

  /**
   * A split can change the message's queue between the two requests, so a miss counts only if the
   * location is still the same.
   */
  private CompletableFuture<Optional<MessageDetails>> searchGroup(
      int groupId, @Nullable MessageLocation searched) {
    return requests
        .sendRequest(
            groupId,
            new Call<>(
                FrameType.LOCATE_MESSAGE,
                new LocateMessageRequest(id.position(), id.groupId()),
                MessageLocation::decode))
        .thenCompose(
            location ->
                location.equals(searched)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : searchLocation(groupId, location)
                        .thenCompose(
                            found ->
                                found.isPresent()
                                    ? CompletableFuture.completedFuture(found)
                                    : searchGroup(groupId, location)));
  }

  private Optional<MessageDetails> recordFailure(Throwable wrapped) {
    Throwable cause =
        wrapped instanceof CompletionException && wrapped.getCause() != null
            ? wrapped.getCause()
            : wrapped;
    if (cause instanceof PomeloException e && e.getErrorCode() == ErrorCode.MESSAGE_NOT_FOUND) {
      reason = reason == null ? e.getMessage() : reason;
    } else if (failure == null) {
      failure = cause;
    }
    return Optional.empty();
  }

  private CompletableFuture<Optional<MessageDetails>> searchLocation(
      int groupId, MessageLocation location) {
    if (location.move() instanceof MessageLocation.HandedOver moved) {
      return searchOwner(moved);
    }
    // The due time limits the search to one bucket, and to the queue's entries since then.
    boolean isDelayed = location.deliverAtMs() > 0 && location.deliverAtMs() < Long.MAX_VALUE;
    // A search of all topics would need the permission to consume all of them.
    int topicId =
        view.findQueue(groupId, location.queueId())
            .map(queue -> queue.topic().topicId())
            .orElse(MessageFilter.ANY);
    MessageFilter filter =
        new MessageFilter(
            topicId,
            KeyHash.NO_KEY,
            location.move() instanceof MessageLocation.Imported copy
                ? copy.recordId()
                : id.position(),
            isDelayed ? location.deliverAtMs() : 0,
            isDelayed ? location.deliverAtMs() + 1 : Long.MAX_VALUE);
    return LeaderRequests.findFirst(
        isDelayed ? List.of(Source.values()) : List.of(Source.TRANSACTIONS, Source.QUEUE),
        source -> readFirstMessage(groupId, source, location.queueId(), filter, Cursor.START));
  }

  private CompletableFuture<Optional<MessageDetails>> searchOwner(
      MessageLocation.HandedOver moved) {

    List<QueueMetadata> queues =
        view.getMetadata().listTopics().stream()
            .filter(topic -> topic.topicId() == moved.topicId())
            .flatMap(topic -> topic.listQueues().stream())
            .filter(moved::mayBeIn)
            .toList();
    MessageFilter filter =
        new MessageFilter(moved.topicId(), KeyHash.NO_KEY, MessageFilter.ANY, 0, Long.MAX_VALUE);
    return LeaderRequests.findFirst(
        queues,
        queue ->
            readFirstMessage(
                    queue.groupId(),
                    Source.QUEUE,
                    queue.queueId(),
                    filter,
                    new Cursor(moved.offset(), 0))
                .thenApply(
                    found -> found.filter(message -> message.messageId().equals(id.toString()))));
  }

  private CompletableFuture<Optional<MessageDetails>> readFirstMessage(
      int groupId, Source source, int queueId, MessageFilter filter, Cursor start) {
    return new SourceReader(
            requests,
            view,
            groupId,
            new FindMessagesRequest(source, queueId, filter, start, 0, maxBodyBytes)
                .withConsumerGroup(consumerGroup))
        .readFirstMessage();
  }
}
