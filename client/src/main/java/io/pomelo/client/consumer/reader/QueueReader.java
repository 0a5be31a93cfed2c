package io.pomelo.client.consumer.reader;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.dispatch.HandlerDispatcher;
import io.pomelo.client.consumer.fetch.ReplicaSelector;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.options.Ordering;
import io.pomelo.client.consumer.options.SubscribedTopic;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.client.consumer.source.MessageSource;
import io.pomelo.client.consumer.source.SourceSet;
import io.pomelo.client.consumer.source.TopicSet;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.DescribeQueuesRequest;
import io.pomelo.protocol.consumer.DescribeQueuesResponse;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.UnconvertedQueues;
import io.pomelo.protocol.metadata.QueueMetadata;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads all queues of some topics in one broker group without a consumer group. It polls the
 * queues' end offsets and fetches from those that have grown; the brokers keep no state for it.
 */
public final class QueueReader implements MessageSource {
  private static final Duration DESCRIBE_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_DESCRIBE_PAUSE = Duration.ofSeconds(2);
  private static final Duration UNLIMITED_LEASE = Duration.ofNanos(Long.MAX_VALUE / 2);
  private static final int MAX_FETCHES_IN_FLIGHT = 16;
  private static final int MAX_FETCH_BYTES = 512 << 10;

  private final ConsumerContext context;
  private final SourceSet sourceSet;
  private final OwnedQueues queues;
  private final ReplicaSelector replicas;
  private final HandlerDispatcher dispatcher;
  private final TopicSet topics;
  private final LateStartOffsets lateStartOffsets;
  private final Deadline nextDescribe;
  private final Deadline latestDescribe;

  /** The known end offset of each queue that is in {@link #unreadQueues} or being fetched. */
  private final Map<OwnedQueue, Long> endOffsetsByQueue = new HashMap<>();

  private final UnreadQueues unreadQueues = new UnreadQueues();

  /** The responses whose metadata version the consumer is still loading. */
  private final Map<SubscribedTopic, DescribeQueuesResponse> unverifiedDescriptions =
      new LinkedHashMap<>();

  private final Set<Integer> describedTopicIds = new HashSet<>();

  /** The {@link RestoreGeneration} of the history to which the offsets refer. */
  private long generation;

  private long roundStartNanos;
  private long roundNanos;
  private long previousRoundNanos;
  private int describeCount;
  private int fetchCount;
  private boolean closing;

  public QueueReader(ConsumerContext context, SourceSet sourceSet, int groupId) {
    Deadline lease = new Deadline(context.getClock());
    lease.setAfter(UNLIMITED_LEASE);
    this.context = context;
    this.sourceSet = sourceSet;
    this.queues =
        new OwnedQueues(
            context.cluster().getMetadataCache(), groupId, context.stoppingAssignments());
    this.replicas = new ReplicaSelector(context, groupId);
    this.dispatcher =
        new HandlerDispatcher(
            context,
            sourceSet,
            queues,
            lease,
            replicas,
            () -> FetchRequest.NO_MEMBERSHIP,
            this::sendFetches);
    this.topics = new TopicSet(context.cluster(), queues, dispatcher);
    this.lateStartOffsets = new LateStartOffsets(context, groupId);
    this.nextDescribe = new Deadline(context.getClock());
    this.latestDescribe = new Deadline(context.getClock());
  }

  @Override
  public void poll() {
    dispatcher.poll();
    if (!unverifiedDescriptions.isEmpty()) {
      Map<SubscribedTopic, DescribeQueuesResponse> descriptions =
          new LinkedHashMap<>(unverifiedDescriptions);
      unverifiedDescriptions.clear();
      descriptions.forEach(this::applyDescriptions);
    }
    // The descriptions of many queues take long, and delay the fetches on the same connection.
    boolean isRoundDue =
        (nextDescribe.hasPassed() && unreadQueues.isEmpty()) || latestDescribe.hasPassed();
    if (!closing && describeCount == 0 && isRoundDue) {
      dispatcher.getBlockedKeys().removeResolvedEntries();
      nextDescribe.setAfter(DESCRIBE_INTERVAL);
      latestDescribe.setAfter(MAX_DESCRIBE_PAUSE);
      previousRoundNanos = roundNanos;
      roundStartNanos = dispatcher.getNowNanos();
      topics.listTopics().forEach(this::describeQueues);
    }
  }

  @Override
  public boolean hasStarted() {
    return topics.listTopics().stream()
        .allMatch(topic -> describedTopicIds.contains(topic.metadata().topicId()));
  }

  @Override
  public TopicSet getTopics() {
    return topics;
  }

  @Override
  public OwnedQueues getQueues() {
    return queues;
  }

  @Override
  public HandlerDispatcher getDispatcher() {
    return dispatcher;
  }

  @Override
  public void updateTopic(SubscribedTopic topic) {
    try {
      if (context.options().ordering() != Ordering.NONE) {
        UnconvertedQueues.checkNone(topic.metadata(), "an ordered reader");
      }
      topics.updateTopic(topic);
      dispatcher.dropQueues(
          topics.listQueues(topic.metadata().topicId()).stream()
              .filter(
                  queue ->
                      !queue
                          .getHashRange()
                          .equals(
                              Objects.requireNonNull(
                                      topic
                                          .metadata()
                                          .findQueue(queues.getGroupId(), queue.getQueueId()))
                                  .hashRange()))
              .toList());
    } catch (PomeloException refusal) {
      context.stopListener().onStopRequested(refusal);
    }
  }

  /**
   * Offsets survive splits and moves, so a queue continues where the one that had its keys ended.
   */
  @Override
  public void continueQueues(SubscribedTopic topic, List<OwnedQueue> previousQueues) {
    NavigableMap<Long, OwnedQueue> endedByFirstHash = new TreeMap<>();
    previousQueues.stream()
        .filter(queue -> queue.isRemoved() && !queue.getMetadata().isSealed())
        .forEach(queue -> endedByFirstHash.put(queue.getHashRange().start(), queue));
    if (closing || endedByFirstHash.isEmpty()) {
      return;
    }
    for (QueueMetadata queue : topic.metadata().listQueues(queues.getGroupId())) {
      Map.Entry<Long, OwnedQueue> ended = endedByFirstHash.floorEntry(queue.hashRange().start());
      if (ended != null
          && ended.getValue().getHashRange().contains(queue.hashRange().start())
          && queues.findQueue(queue.queueId()) == null) {
        addQueue(topic, queue.queueId(), ended.getValue().computeProgress().watermark())
            .continueFrom(ended.getValue());
      }
    }
    latestDescribe.setAfter(Duration.ZERO);
  }

  @Override
  public void beginClose() {
    closing = true;
    dispatcher.beginClose();
    unreadQueues.clear();
    dispatcher.dropQueues(queues.listQueues());
  }

  @Override
  public boolean isClosed() {
    return closing && dispatcher.isDrained();
  }

  private void describeQueues(SubscribedTopic topic) {
    DescribeQueuesRequest request =
        new DescribeQueuesRequest(
            topic.metadata().topicId(),
            topic.metadata().computeRequiredVersion(queues.getGroupId()),
            "");
    describeCount++;
    replicas.sendRequest(
        new Call<>(FrameType.DESCRIBE_QUEUES, request, DescribeQueuesResponse::decode),
        Callback.of(
            response -> {
              describeCount--;
              postponeNextRound();
              checkGeneration(response.restoreGeneration());
              applyDescriptions(topic, response);
            },
            failure -> {
              if (failure.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND) {
                topics.removeDeletedTopics(() -> describeCount--);
              } else {
                describeCount--;
              }
            }));
  }

  /**
   * The offsets of a queue that has been split since {@code requested} do not fit its other keys.
   */
  private void applyDescriptions(SubscribedTopic requested, DescribeQueuesResponse response) {
    int topicId = requested.metadata().topicId();
    boolean isCurrent =
        sourceSet.requireLayout(
            response.metadataVersion(), response.decidedMoveIds(), replicas.getRequestNodeId());
    if (closing || !requested.equals(topics.findTopic(topicId))) {
      return;
    }
    if (isCurrent) {
      describedTopicIds.add(topicId);
      unverifiedDescriptions.remove(requested);
    } else {
      unverifiedDescriptions.putIfAbsent(requested, response);
    }
    response.queues().stream()
        .filter(description -> isCurrent || queues.findQueue(description.queueId()) != null)
        .forEach(description -> updateQueue(requested, description));
    sendFetches();
  }

  /** Pauses for twice the duration of slow rounds. A single one may be due to a failed replica. */
  private void postponeNextRound() {
    roundNanos = dispatcher.getNowNanos() - roundStartNanos;
    Duration duration = Duration.ofNanos(Math.min(roundNanos, previousRoundNanos));
    nextDescribe.setAfter(
        Collections.max(List.of(DESCRIBE_INTERVAL.minus(duration), duration.multipliedBy(2))));
    latestDescribe.setAfter(MAX_DESCRIBE_PAUSE);
  }

  /** A restore reuses offsets, and nothing records from which one on the messages are new. */
  private void checkGeneration(long reportedGeneration) {
    if (describedTopicIds.isEmpty() && queues.getQueueCount() == 0) {
      generation = reportedGeneration;
    } else if (reportedGeneration > generation) {
      context
          .stopListener()
          .onStopRequested(
              new PomeloException(
                  ErrorCode.CLUSTER_MISMATCH,
                  "the cluster was restored from a backup, so the reader's offsets in broker group "
                      + queues.getGroupId()
                      + " may skip messages; start a new reader"));
    }
  }

  private void updateQueue(SubscribedTopic topic, QueueDescription description) {
    OwnedQueue queue = queues.findQueue(description.queueId());
    boolean isNew = queue == null;
    if (queue == null) {
      if (!topic.hasQueue(queues.getGroupId(), description.queueId())) {
        return;
      }
      Long offset = findStartOffset(topic, description);
      if (offset == null) {
        return;
      }
      queue = addQueue(topic, description.queueId(), offset);
    }
    if (queue.isReadable()
        && queue.getNextOffset() < description.endOffset()
        && endOffsetsByQueue.put(queue, description.endOffset()) == null) {
      if (isNew) {
        unreadQueues.addNewQueue(queue);
      } else {
        unreadQueues.addQueue(queue, 0);
      }
    }
  }

  /** Returns null until the offset is known. */
  private @Nullable Long findStartOffset(SubscribedTopic topic, QueueDescription description) {
    QueueMetadata queue =
        Objects.requireNonNull(
            topic.metadata().findQueue(queues.getGroupId(), description.queueId()));
    Long offset = context.startOffsets().findOffset(topic.metadata().topicId(), queue.hashRange());
    if (offset != null) {
      return offset;
    }
    if (context.options().startPosition() != StartPosition.LATEST) {
      return description.startOffset();
    }
    if (context.startTime().hasReturned()) {
      return lateStartOffsets.takeOffset(topic.metadata(), description.queueId());
    }
    return description.endOffset();
  }

  private OwnedQueue addQueue(SubscribedTopic topic, int queueId, long offset) {
    return queues.addQueue(
        topic,
        new QueueAssignment(
            topic.metadata().topicId(), queueId, 0, new QueueProgress(offset, List.of()), false));
  }

  private void sendFetches() {
    while (!unreadQueues.isEmpty()
        && fetchCount < MAX_FETCHES_IN_FLIGHT
        && (long) fetchCount * MAX_FETCH_BYTES < dispatcher.getBudget().getAvailableBytes()) {
      OwnedQueue queue = unreadQueues.removeQueue();
      fetchCount++;
      replicas.fetchEntries(
          FetchRequest.withoutGroup(queue.getQueueId(), queue.getNextOffset(), MAX_FETCH_BYTES)
              .withHashRange(queue.getHashRange())
              .withEpoch(FetchRequest.RANKED_EPOCH),
          buffer -> handleFetchResponse(queue, buffer));
    }
  }

  /** After an empty response or a failure, the next description of the queue resumes it. */
  private void handleFetchResponse(OwnedQueue queue, ByteBuf buffer) {
    long previousOffset = queue.getNextOffset();
    long rank = DeliveryEntries.readRank(buffer);
    // The first child of a split has the same queue id, and fewer keys.
    if (!queue.isRemoved()) {
      dispatcher.acceptEntries(buffer);
    }
    fetchCount--;
    if (previousOffset < queue.getNextOffset()
        && queue.getNextOffset() < endOffsetsByQueue.getOrDefault(queue, 0L)) {
      unreadQueues.addQueue(queue, rank);
    } else {
      endOffsetsByQueue.remove(queue);
    }
    sendFetches();
  }
}
