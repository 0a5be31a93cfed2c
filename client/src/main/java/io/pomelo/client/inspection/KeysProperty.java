package io.pomelo.client.inspection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.MessageDetails;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The property in which RocketMQ producers list a message's lookup keys. Only order keys are
 * indexed, so a search for such a key reads every record of its time range. Samples confine that
 * cost to the sources that have the property.
 */
final class KeysProperty {
  private static final String NAME = "KEYS";

  /** The sampled queues of one search. Each topic has at least one. */
  static final int SAMPLED_QUEUE_COUNT = 64;

  /** The messages that are sampled at each end of a queue, and at the start of another source. */
  private static final int SAMPLE_SIZE = 128;

  private final LeaderRequests requests;
  private final MessageFilter filter;

  /** Samples the messages that pass {@code filter}, which must name no key. */
  KeysProperty(LeaderRequests requests, MessageFilter filter) {
    this.requests = requests;
    this.filter = filter;
  }

  /** Returns whether {@code key} is the message's order key or one of its lookup keys. */
  static boolean hasKey(MessageDetails message, String key) {
    return key.equals(message.key())
        || List.of(message.properties().getOrDefault(NAME, "").split(" ", -1)).contains(key);
  }

  /** Returns whether the topic's oldest or newest messages have a key that is not indexed. */
  CompletableFuture<Boolean> isUsedInTopic(TopicMetadata topic, int maxQueueCount) {
    List<Integer> groupIds = ClusterView.listGroupIds(topic);
    return anyMatch(
        groupIds,
        groupId ->
            requests
                .describeQueues(groupId, topic, "")
                .thenCompose(
                    queues ->
                        anyMatch(
                            queues.stream()
                                .filter(queue -> queue.startOffset() < queue.endOffset())
                                .limit(Math.max(1, maxQueueCount / groupIds.size()))
                                .toList(),
                            queue -> isUsedInQueue(groupId, queue))));
  }

  /**
   * Returns whether the first timers or held messages of a group have a key that is not indexed.
   */
  CompletableFuture<Boolean> isUsedInSource(int groupId, Source source) {
    return isUsedInPage(groupId, source, 0, Cursor.START);
  }

  private CompletableFuture<Boolean> isUsedInQueue(int groupId, QueueDescription queue) {
    long lastPageOffset = queue.endOffset() - SAMPLE_SIZE;
    return anyMatch(
        lastPageOffset > queue.startOffset()
            ? List.of(Cursor.START, new Cursor(lastPageOffset, 0))
            : List.of(Cursor.START),
        cursor -> isUsedInPage(groupId, Source.QUEUE, queue.queueId(), cursor));
  }

  private CompletableFuture<Boolean> isUsedInPage(
      int groupId, Source source, int queueId, Cursor start) {
    return new PageReader<>(
            requests,
            groupId,
            FrameType.FIND_MESSAGES,
            cursor ->
                new FindMessagesRequest(
                    source,
                    queueId,
                    filter,
                    cursor.equals(Cursor.START) ? start : cursor,
                    SAMPLE_SIZE,
                    0),
            FoundMessage::decode)
        .readItems(1)
        .thenApply(found -> found.stream().anyMatch(KeysProperty::hasUnindexedKey));
  }

  private static boolean hasUnindexedKey(FoundMessage found) {
    ByteBuf record = Unpooled.wrappedBuffer(found.recordPrefix());
    String keys = MessageRecord.getProperties(record, 0).get(NAME);
    return keys != null && !keys.equals(MessageRecord.getKey(record, 0));
  }

  /** Tests one element at a time, until the first match. */
  private static <T> CompletableFuture<Boolean> anyMatch(
      List<T> elements, Function<T, CompletableFuture<Boolean>> test) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
    for (T element : elements) {
      result =
          result.thenCompose(
              found -> found ? CompletableFuture.completedFuture(true) : test.apply(element));
    }
    return result;
  }
}
