package io.pomelo.client.inspection;

import io.pomelo.client.ReadPosition;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.consumer.options.PositionResolver;
import io.pomelo.client.consumer.options.RangeOffset;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Resolves a position at the leaders, whose end offsets include all that a reader has seen. */
public final class ClusterPositionResolver implements PositionResolver {
  private final LeaderRequests requests;
  private final ClusterMessageAdmin messages;

  public ClusterPositionResolver(ClusterClient cluster) {
    requests = new LeaderRequests(cluster);
    messages = new ClusterMessageAdmin(requests, "");
  }

  @Override
  public CompletableFuture<List<RangeOffset>> resolvePosition(
      Set<String> topics, ReadPosition position) {
    Set<String> namedTopics =
        position instanceof ReadPosition.Offsets checkpoint
            ? checkpoint.offsetsByTopic().keySet()
            : topics;
    if (!topics.containsAll(namedTopics)) {
      return CompletableFuture.failedFuture(
          new PomeloException(
              ErrorCode.INVALID_ARGUMENT,
              "the position names topics " + namedTopics + ", but the reader reads " + topics));
    }
    return LeaderRequests.flatMapEach(
        namedTopics.stream().sorted().toList(),
        name -> resolveTopic(name, position, LeaderRequests.MAX_LAYOUT_POLLS));
  }

  /** Starts again after a split or a move, whose offsets may not fit the earlier queues. */
  private CompletableFuture<List<RangeOffset>> resolveTopic(
      String name, ReadPosition position, int remainingAttemptCount) {
    return requests
        .loadView(name)
        .thenCompose(view -> tryResolveTopic(view, view.getMetadata().getTopic(name), position))
        .thenCompose(
            offsets -> {
              if (offsets.isPresent()) {
                return CompletableFuture.completedFuture(offsets.get());
              }
              if (remainingAttemptCount == 0) {
                throw new PomeloException(
                    ErrorCode.METADATA_STALE,
                    "the queues of topic '" + name + "' are being split or moved; try again");
              }
              return requests
                  .supplyAfter(LeaderRequests.LAYOUT_POLL_INTERVAL, runtime -> true)
                  .thenCompose(elapsed -> resolveTopic(name, position, remainingAttemptCount - 1));
            });
  }

  private CompletableFuture<Optional<List<RangeOffset>>> tryResolveTopic(
      MetadataLookup view, TopicMetadata topic, ReadPosition position) {
    List<QueueMetadata> queues = topic.listQueues();
    if (position instanceof ReadPosition.Offsets checkpoint) {
      getOffsets(checkpoint, topic)
          .keySet()
          .forEach(index -> MetadataLookup.getQueueByIndex(queues, index));
    }
    return LeaderRequests.flatMapEach(
            MetadataLookup.listGroupIds(topic),
            groupId -> resolveGroup(view, topic, groupId, position))
        .exceptionallyCompose(
            failure ->
                LeaderRequests.hasErrorCode(failure, ErrorCode.QUEUE_SEALED)
                    ? CompletableFuture.completedFuture(List.of())
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            offsets ->
                requests
                    .loadView(topic.name())
                    .thenApply(current -> current.getMetadata().getTopic(topic.name()))
                    .thenApply(
                        current ->
                            offsets.size() == queues.size()
                                    && current.queueRanges().equals(topic.queueRanges())
                                ? Optional.of(offsets)
                                : Optional.empty()));
  }

  private CompletableFuture<List<RangeOffset>> resolveGroup(
      MetadataLookup view, TopicMetadata topic, int groupId, ReadPosition position) {
    return requests
        .describeQueues(groupId, topic, "")
        .thenCompose(
            descriptions ->
                LeaderRequests.flatMapEach(
                    descriptions,
                    description -> {
                      QueueMetadata queue = topic.findQueue(groupId, description.queueId());
                      return queue == null
                          ? CompletableFuture.completedFuture(List.of())
                          : resolveQueue(view, topic, queue, description, position);
                    }));
  }

  private CompletableFuture<List<RangeOffset>> resolveQueue(
      MetadataLookup view,
      TopicMetadata topic,
      QueueMetadata queue,
      QueueDescription description,
      ReadPosition position) {
    CompletableFuture<Long> result;
    if (position instanceof ReadPosition.Time time) {
      result = messages.searchOffset(view, queue.groupId(), description, time.timeMs());
    } else if (position instanceof ReadPosition.Offset uniform) {
      result =
          CompletableFuture.completedFuture(Math.min(uniform.offset(), description.endOffset()));
    } else {
      long offset =
          getOffsets((ReadPosition.Offsets) position, topic).getOrDefault(queue.index(), 0L);
      if (offset > description.endOffset()) {
        throw new PomeloException(
            ErrorCode.INVALID_ARGUMENT,
            "offset %d is beyond the end %d of queue %d of topic '%s'; the topic may have been restored or created again"
                .formatted(offset, description.endOffset(), queue.index(), topic.name()));
      }
      result = CompletableFuture.completedFuture(offset);
    }
    return result.thenApply(
        offset ->
            List.of(
                new RangeOffset(
                    topic.topicId(),
                    queue.hashRange(),
                    Math.max(offset, description.startOffset()))));
  }

  private static Map<Integer, Long> getOffsets(
      ReadPosition.Offsets checkpoint, TopicMetadata topic) {
    return checkpoint.offsetsByTopic().getOrDefault(topic.name(), Map.of());
  }
}
