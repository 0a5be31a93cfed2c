package io.pomelo.broker.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.history.PageReader;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.TopicStatistics;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Measures the size and age of topics and backlogs on demand. A query reads at most {@link
 * #MAX_SAMPLED_QUEUES} queues that are not in memory, one at a time, however many its topics have.
 */
public final class TopicStatisticsService {
  /** The default queue count of a topic in one group, whose values are thus not sampled. */
  private static final int MAX_SAMPLED_QUEUES = 8;

  private static final int QUEUES_PER_TASK = 1024;
  private static final int MAX_RUNNING_REQUESTS = 16;

  /** The offsets of a queue from {@code startOffset} to its end. */
  private record QueueSpan(int queueId, long startOffset, long offsetCount) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final GroupState groups;
  private final QueueSampler sampler;
  private int runningRequestCount;

  public TopicStatisticsService(
      BrokerContext context, QueueTable queues, GroupState groups, PageReader reader) {
    this.context = context;
    this.queues = queues;
    this.groups = groups;
    indexStore = queues.getIndexStore();
    sampler = new QueueSampler(context, queues, reader);
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.DESCRIBE_TOPIC_STATISTICS, ByteBuf::readInt, this::handleDescribe);
  }

  /** Returns the topics with queues in this group, those with the most offsets first. */
  public List<TopicMetadata> listTopicsBySize() {
    record SizedTopic(TopicMetadata topic, long offsetCount) {}
    return queues
        .getMetadata()
        .streamTopics()
        .filter(topic -> !topic.listRanges(context.groupId()).isEmpty())
        .map(
            topic ->
                new SizedTopic(
                    topic, streamQueueIds(topic.topicId()).mapToLong(this::countOffsets).sum()))
        .sorted(Comparator.comparingLong(SizedTopic::offsetCount).reversed())
        .map(SizedTopic::topic)
        .toList();
  }

  /** Extrapolates from the topic's longest queues. The result has no lag. */
  public CompletableFuture<TopicStatistics> measureTopic(int topicId) {
    PriorityQueue<QueueSpan> longestSpans = createSample();
    long totalOffsetCount = 0;
    for (int queueId : streamQueueIds(topicId).toArray()) {
      long offsetCount = countOffsets(queueId);
      totalOffsetCount += offsetCount;
      addSpan(longestSpans, new QueueSpan(queueId, 0, offsetCount));
    }
    double scale =
        (double) totalOffsetCount
            / Math.max(1, longestSpans.stream().mapToLong(QueueSpan::offsetCount).sum());
    CompletableFuture<TopicStatistics> total =
        CompletableFuture.completedFuture(TopicStatistics.EMPTY);
    for (QueueSpan span : longestSpans) {
      total =
          total.thenCompose(sum -> sampler.measureQueue(span.queueId()).thenApply(sum::mergeWith));
    }
    return total.thenApply(
        sum ->
            new TopicStatistics(
                Math.round(scale * sum.messageCount()),
                Math.round(scale * sum.byteCount()),
                sum.oldestMessageAgeMs(),
                0));
  }

  /** Returns the age of the group's oldest unacknowledged message in {@code topicIds}, or 0. */
  public CompletableFuture<Long> findLagMs(String consumerGroup, List<Integer> topicIds) {
    return new LagSearch(
            topicIds.stream().flatMapToInt(this::streamQueueIds).toArray(),
            queueId -> groups.getWatermark(consumerGroup, queueId))
        .scanQueues(0);
  }

  private void handleDescribe(Request request, int topicId) {
    if (runningRequestCount == MAX_RUNNING_REQUESTS) {
      throw new PomeloException(
          ErrorCode.OVERLOADED, MAX_RUNNING_REQUESTS + " topics are being measured");
    }
    runningRequestCount++;
    LagSearch lag = new LagSearch(streamQueueIds(topicId).toArray(), groups::getLowestWatermark);
    var _ =
        measureTopic(topicId)
            .thenCompose(
                size ->
                    lag.scanQueues(0)
                        .thenApply(lagMs -> size.mergeWith(new TopicStatistics(0, 0, 0, lagMs))))
            .whenComplete(
                (statistics, failure) -> {
                  runningRequestCount--;
                  if (failure == null) {
                    request.sendResponse(statistics);
                  } else {
                    request.sendError(
                        ErrorCode.STORAGE_FAILURE,
                        String.valueOf(
                            Objects.requireNonNullElse(failure.getCause(), failure).getMessage()));
                  }
                });
  }

  private IntStream streamQueueIds(int topicId) {
    TopicMetadata topic = queues.findTopicById(topicId);
    return topic == null
        ? IntStream.empty()
        : topic.listRanges(context.groupId()).stream()
            .flatMapToInt(range -> IntStream.range(range.firstQueueId(), range.getEndQueueId()));
  }

  /** The count may include expired offsets. */
  private long countOffsets(int queueId) {
    return queues.hasRetainedMessages(queueId)
        ? indexStore.getEndOffset(queueId) - indexStore.getStartOffset(queueId)
        : 0;
  }

  private static PriorityQueue<QueueSpan> createSample() {
    return new PriorityQueue<>(Comparator.comparingLong(QueueSpan::offsetCount));
  }

  private static void addSpan(PriorityQueue<QueueSpan> longestSpans, QueueSpan span) {
    if (span.offsetCount() > 0) {
      longestSpans.add(span);
    }
    if (longestSpans.size() > MAX_SAMPLED_QUEUES) {
      longestSpans.remove();
    }
  }

  /**
   * Examines all watermarks whose entries are in memory, and the longest backlogs of the others.
   */
  private final class LagSearch {
    private final int[] queueIds;
    private final IntToLongFunction watermarks;
    private final PriorityQueue<QueueSpan> uncachedSpans = createSample();
    private final IndexEntries entry = new IndexEntries(1);
    private long lowestPosition = Long.MAX_VALUE;

    /** {@code watermarks} is negative for a queue without a subscription. */
    LagSearch(int[] queueIds, IntToLongFunction watermarks) {
      this.queueIds = queueIds;
      this.watermarks = watermarks;
    }

    CompletableFuture<Long> scanQueues(int firstIndex) {
      int endIndex = Math.min(queueIds.length, firstIndex + QUEUES_PER_TASK);
      for (int index = firstIndex; index < endIndex; index++) {
        scanQueue(queueIds[index]);
      }
      if (endIndex < queueIds.length) {
        return CompletableFuture.completedFuture(endIndex)
            .thenComposeAsync(this::scanQueues, context.executors().replica());
      }
      CompletableFuture<Long> lagMs =
          lowestPosition == Long.MAX_VALUE
              ? CompletableFuture.completedFuture(0L)
              : sampler.findPositionAgeMs(lowestPosition);
      for (QueueSpan span : uncachedSpans) {
        lagMs =
            lagMs.thenCompose(
                maxMs ->
                    sampler
                        .findAgeMs(span.queueId(), span.startOffset())
                        .thenApply(ageMs -> Math.max(maxMs, ageMs)));
      }
      return lagMs;
    }

    private void scanQueue(int queueId) {
      long watermark = queues.findTopic(queueId) == null ? -1 : watermarks.applyAsLong(queueId);
      if (watermark < 0 || watermark >= indexStore.getEndOffset(queueId)) {
        return;
      }
      // The visible position of a moved queue's message does not tell its original time.
      if (watermark >= indexStore.getLayout(queueId).ownStartOffset()
          && indexStore.readCached(queueId, watermark, 1, entry)
          && entry.getCount() > 0
          && entry.getVisiblePosition(0) >= queues.getExpiredPosition(queueId)) {
        lowestPosition = Math.min(lowestPosition, entry.getVisiblePosition(0));
      } else {
        addSpan(
            uncachedSpans,
            new QueueSpan(queueId, watermark, indexStore.getEndOffset(queueId) - watermark));
      }
    }
  }
}
