package io.pomelo.client.inspection;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.MessageAdmin;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.CountTimersRequest;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Translates searches by name, key and id into searches of the broker groups' sources. */
public final class ClusterMessageAdmin implements MessageAdmin {
  private static final int MAX_LOOKUP_ATTEMPTS = 16;

  private final LeaderRequests requests;
  private final String consumerGroup;

  public ClusterMessageAdmin(ClusterClient cluster) {
    this(cluster, "");
  }

  /** The results include the delivery to {@code consumerGroup}, however many others there are. */
  ClusterMessageAdmin(ClusterClient cluster, String consumerGroup) {
    this(new LeaderRequests(cluster), consumerGroup);
  }

  ClusterMessageAdmin(LeaderRequests requests, String consumerGroup) {
    this.consumerGroup = consumerGroup;
    this.requests = requests;
  }

  @Override
  public MessageDetails getMessage(String messageId) {
    return requests.runBlocking(() -> getMessageAsync(messageId));
  }

  @Override
  public CompletableFuture<MessageDetails> getMessageAsync(String messageId) {
    return requests
        .loadView()
        .thenCompose(view -> readMovingMessage(view, messageId, MAX_LOOKUP_ATTEMPTS));
  }

  /** A split or a move can take the message from each queue just before that is searched. */
  private CompletableFuture<MessageDetails> readMovingMessage(
      MetadataLookup view, String messageId, int attemptCount) {
    ClusterMetadata metadata = view.getMetadata();
    return readMessage(view, messageId, Limits.MAX_BODY_BYTES)
        .exceptionallyCompose(
            failure ->
                metadata.getShards().isEnabled()
                        && attemptCount > 1
                        && LeaderRequests.hasErrorCode(failure, ErrorCode.MESSAGE_NOT_FOUND)
                    ? requests
                        .loadView()
                        .thenCompose(
                            current ->
                                current.getMetadata().getVersion() == metadata.getVersion()
                                    ? CompletableFuture.failedFuture(failure)
                                    : readMovingMessage(current, messageId, attemptCount - 1))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Like {@link #getMessageAsync(String)}, but it does not wait for the controller's metadata. */
  public CompletableFuture<MessageDetails> getMessageAsync(
      ClusterMetadata metadata, String messageId) {
    return readMessage(new MetadataLookup(metadata), messageId, Limits.MAX_BODY_BYTES);
  }

  @Override
  public MessageSearch findMessages(MessageQuery query) {
    return createSearch(query, EnumSet.allOf(Source.class), message -> true);
  }

  @Override
  public MessageSearch findTimers(MessageQuery query) {
    return createSearch(query, EnumSet.of(Source.TIMERS), message -> true);
  }

  @Override
  public MessageSearch findScheduledTimers(MessageQuery query) {
    return createSearch(
        query,
        EnumSet.of(Source.TIMERS),
        FindMessagesRequest::withoutCancelledTimers,
        message -> message.state() != MessageState.CANCELLED);
  }

  @Override
  public List<TimerCount> countTimers(long fromMs, long toMs, Duration interval) {
    return requests.runBlocking(() -> countTimersAsync(fromMs, toMs, interval));
  }

  @Override
  public CompletableFuture<List<TimerCount>> countTimersAsync(
      long fromMs, long toMs, Duration interval) {
    return countTimersAsync(fromMs, toMs, interval, /* isExact= */ true);
  }

  /** See {@link CountTimersRequest#isExact}. */
  CompletableFuture<List<TimerCount>> countTimersAsync(
      long fromMs, long toMs, Duration interval, boolean isExact) {
    if (interval.toSeconds() < 1 || interval.toNanosPart() != 0) {
      throw new IllegalArgumentException(
          "interval is "
              + interval.toMillis()
              + " ms, but must be a positive number of whole seconds");
    }
    return requests
        .readInLayout(
            view ->
                LeaderRequests.flatMapEach(
                    view.listAllGroupIds(),
                    groupId ->
                        requests.readAllPages(
                            view,
                            groupId,
                            FrameType.COUNT_TIMERS,
                            cursor -> new CountTimersRequest(fromMs, toMs, cursor, isExact),
                            TimerCount::decode)))
        .thenApply(counts -> mergeCounts(counts, interval.toMillis()));
  }

  @Override
  public long findOffsetByTime(String topic, int queue, long timeMs) {
    return requests.runBlocking(() -> findOffsetByTimeAsync(topic, queue, timeMs));
  }

  @Override
  public CompletableFuture<Long> findOffsetByTimeAsync(
      String topicName, int queueIndex, long timeMs) {
    return requests
        .loadView(topicName)
        .thenCompose(
            loaded ->
                requests.readInLayout(
                    loaded, view -> findOffset(view, topicName, queueIndex, timeMs)));
  }

  private CompletableFuture<Long> findOffset(
      MetadataLookup view, String topicName, int queueIndex, long timeMs) {
    TopicMetadata topic = view.getMetadata().getTopic(topicName);
    QueueMetadata queue = MetadataLookup.getQueueByIndex(topic.listQueues(), queueIndex);
    return requests
        .describeQueues(queue.groupId(), topic, "")
        .thenApply(
            queues ->
                queues.stream()
                    .filter(other -> other.queueId() == queue.queueId())
                    .findFirst()
                    .orElseThrow(
                        () ->
                            new PomeloException(
                                ErrorCode.QUEUE_SEALED,
                                "queue "
                                    + queueIndex
                                    + " of topic '"
                                    + topicName
                                    + "' is being moved")))
        .thenCompose(description -> searchOffset(view, queue.groupId(), description, timeMs));
  }

  /** {@code queue} is described before the search, so no later message is below its end offset. */
  CompletableFuture<Long> searchOffset(
      MetadataLookup view, int groupId, QueueDescription queue, long timeMs) {
    if (queue.startOffset() == queue.endOffset()) {
      return CompletableFuture.completedFuture(queue.endOffset());
    }
    return new SourceReader(
            requests,
            view,
            groupId,
            FindMessagesRequest.ofFirstMessageSince(queue.queueId(), timeMs))
        .readFirstMessage()
        .thenApply(first -> first.map(MessageDetails::offset).orElse(queue.endOffset()));
  }

  CompletableFuture<MessageDetails> readMessage(
      MetadataLookup view, String messageId, int maxBodyBytes) {
    MessageId id = MessageId.tryParse(messageId.strip());
    if (id == null) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "message id '" + messageId + "' does not have the form CLUSTER-GROUP-POSITION");
    }
    if (!id.isOfCluster(view.getMetadata())) {
      throw MessageLookup.newNotFoundException(id, "the id belongs to another cluster");
    }
    return requests.readInLayout(
        view,
        current ->
            new MessageLookup(requests, current, id, consumerGroup, maxBodyBytes).findMessage());
  }

  MessageSearch createSearch(
      MessageQuery query, Set<Source> sources, Predicate<MessageDetails> condition) {
    return createSearch(query, sources, UnaryOperator.identity(), condition);
  }

  private MessageSearch createSearch(
      MessageQuery query,
      Set<Source> sources,
      UnaryOperator<FindMessagesRequest> requestEditor,
      Predicate<MessageDetails> condition) {
    return new MergingSearch(
        requests,
        () ->
            (query.topic().isEmpty() ? requests.loadView() : requests.loadView(query.topic()))
                .thenCompose(
                    loaded ->
                        requests.readInLayout(
                            loaded, view -> createReaders(view, query, sources, requestEditor))),
        condition.and(
            message -> query.key().isEmpty() || KeysProperty.hasKey(message, query.key())));
  }

  private CompletableFuture<List<SourceReader>> createReaders(
      MetadataLookup view,
      MessageQuery query,
      Set<Source> sources,
      UnaryOperator<FindMessagesRequest> requestEditor) {
    List<TopicMetadata> topics =
        query.topic().isEmpty()
            ? view.getMetadata().listTopics()
            : List.of(view.getMetadata().getTopic(query.topic()));
    MessageFilter indexedFilter =
        new MessageFilter(
            query.topic().isEmpty() ? MessageFilter.ANY : topics.get(0).topicId(),
            KeyHash.hashKey(query.key().getBytes(UTF_8)),
            MessageFilter.ANY,
            query.fromMs(),
            query.toMs());
    MessageFilter scanFilter =
        new MessageFilter(
            indexedFilter.topicId(),
            KeyHash.NO_KEY,
            MessageFilter.ANY,
            query.fromMs(),
            query.toMs());
    KeysProperty keysProperty = new KeysProperty(requests, scanFilter);
    Function<Supplier<CompletableFuture<Boolean>>, CompletableFuture<MessageFilter>>
        filterSelector =
            sample ->
                query.key().isEmpty()
                    ? CompletableFuture.completedFuture(indexedFilter)
                    : sample.get().thenApply(isUsed -> isUsed ? scanFilter : indexedFilter);
    return LeaderRequests.flatMapEach(
        List.copyOf(sources),
        source ->
            source == Source.QUEUE
                ? LeaderRequests.flatMapEach(
                    topics,
                    topic ->
                        filterSelector
                            .apply(
                                () ->
                                    keysProperty.isUsedInTopic(
                                        topic, KeysProperty.SAMPLED_QUEUE_COUNT / topics.size()))
                            .thenCompose(
                                filter ->
                                    createQueueReaders(
                                        view, topic, filter, query.maxBodyBytes(), requestEditor)))
                : LeaderRequests.mapEach(
                    view.listAllGroupIds(),
                    groupId ->
                        filterSelector
                            .apply(() -> keysProperty.isUsedInSource(groupId, source))
                            .thenApply(
                                filter ->
                                    new SourceReader(
                                        requests,
                                        view,
                                        groupId,
                                        requestEditor.apply(
                                            new FindMessagesRequest(
                                                source,
                                                0,
                                                filter,
                                                Cursor.START,
                                                0,
                                                query.maxBodyBytes()))))));
  }

  private CompletableFuture<List<SourceReader>> createQueueReaders(
      MetadataLookup view,
      TopicMetadata topic,
      MessageFilter filter,
      int maxBodyBytes,
      UnaryOperator<FindMessagesRequest> requestEditor) {
    return selectQueues(topic, filter.keyHash())
        .thenApply(
            queues ->
                queues.stream()
                    .map(
                        queue ->
                            createReader(
                                view,
                                queue.groupId(),
                                Source.QUEUE,
                                queue.queueId(),
                                filter,
                                maxBodyBytes,
                                requestEditor))
                    .toList());
  }

  /**
   * Returns the queues whose hash range contains the key or, without a key, all that are not empty.
   */
  private CompletableFuture<List<QueueMetadata>> selectQueues(TopicMetadata topic, long keyHash) {
    if (keyHash != KeyHash.NO_KEY) {
      return CompletableFuture.completedFuture(
          topic.listQueues().stream()
              .filter(queue -> queue.hashRange().contains(KeyHash.getRoutingHash(keyHash)))
              .toList());
    }
    return LeaderRequests.flatMapEach(
        MetadataLookup.listGroupIds(topic),
        groupId ->
            requests
                .describeQueues(groupId, topic, "")
                .thenApply(
                    queues -> {
                      // A queue that the response lacks has moved, which its reader will find.
                      Set<Integer> emptyQueueIds =
                          queues.stream()
                              .filter(queue -> queue.startOffset() >= queue.endOffset())
                              .map(QueueDescription::queueId)
                              .collect(Collectors.toSet());
                      return topic.listQueues(groupId).stream()
                          .filter(queue -> !emptyQueueIds.contains(queue.queueId()))
                          .toList();
                    }));
  }

  private SourceReader createReader(
      MetadataLookup view,
      int groupId,
      Source source,
      int queueId,
      MessageFilter filter,
      int maxBodyBytes,
      UnaryOperator<FindMessagesRequest> requestEditor) {
    return new SourceReader(
        requests,
        view,
        groupId,
        requestEditor.apply(
            new FindMessagesRequest(source, queueId, filter, Cursor.START, 0, maxBodyBytes)
                .withConsumerGroup(consumerGroup)));
  }

  /**
   * Adds each count to the interval in which it starts. A count that starts inside another one,
   * from a group with coarser buckets, joins that one's interval, so that the results do not
   * overlap.
   */
  static List<TimerCount> mergeCounts(List<TimerCount> counts, long intervalMs) {
    Deque<TimerCount> merged = new ArrayDeque<>();
    for (TimerCount count :
        counts.stream().sorted(Comparator.comparingLong(TimerCount::startMs)).toList()) {
      long previousEndMs = merged.isEmpty() ? 0 : merged.getLast().endMs();
      long alignedStartMs = count.startMs() - count.startMs() % intervalMs;
      TimerCount target =
          count.startMs() < previousEndMs
              ? merged.removeLast()
              : new TimerCount(
                  Math.max(previousEndMs, alignedStartMs), alignedStartMs + intervalMs, 0);
      merged.add(
          new TimerCount(
              target.startMs(),
              Math.max(target.endMs(), count.endMs()),
              target.count() + count.count()));
    }
    return List.copyOf(merged);
  }
}
