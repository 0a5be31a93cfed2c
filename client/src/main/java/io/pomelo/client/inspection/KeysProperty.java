package io.pomelo.client.inspection;

import io.netty.buffer.Unpooled;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.cluster.Call;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.KeyUsage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.LookupKeys;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Decides where a search by key must scan for {@link LookupKeys}, since only order keys are
 * indexed. Broker groups track the topics that receive them. Only messages that release 0.1 stored
 * are sampled instead.
 */
final class KeysProperty {
  /** The sampled queues of one search. Each topic has at least one. */
  static final int SAMPLED_QUEUE_COUNT = 64;

  /** The messages that are sampled at each end of a queue, and at the start of another source. */
  private static final int SAMPLE_SIZE = 128;

  private final LeaderRequests requests;
  private final MessageFilter filter;
  private final Map<Integer, CompletableFuture<KeyUsage>> usagesByGroupId =
      new ConcurrentHashMap<>();

  /** {@code filter} must name no key. */
  KeysProperty(LeaderRequests requests, MessageFilter filter) {
    this.requests = requests;
    this.filter = filter;
  }

  /** Returns whether {@code key} is the message's order key or one of its lookup keys. */
  static boolean hasKey(MessageDetails message, String key) {
    return key.equals(message.key())
        || List.of(message.properties().getOrDefault(LookupKeys.PROPERTY_NAME, "").split(" ", -1))
            .contains(key);
  }

  /** Returns whether the topic's queues may have a key that is not indexed. */
  CompletableFuture<Boolean> isUsedInTopic(TopicMetadata topic, int maxQueueCount) {
    List<Integer> groupIds = MetadataLookup.listGroupIds(topic);
    return anyMatch(
        groupIds,
        groupId ->
            checkUsage(
                groupId,
                ids -> ids.contains(topic.topicId()) || ids.contains(MessageFilter.ANY),
                () ->
                    isUsedInQueues(groupId, topic, Math.max(1, maxQueueCount / groupIds.size()))));
  }

  /** Returns whether a group's timers or held messages may have a key that is not indexed. */
  CompletableFuture<Boolean> isUsedInSource(int groupId, Source source) {
    return checkUsage(
        groupId, ids -> !ids.isEmpty(), () -> isUsedInPage(groupId, source, 0, Cursor.START));
  }

  private CompletableFuture<Boolean> checkUsage(
      int groupId,
      Predicate<List<Integer>> hasSearchedTopic,
      Supplier<CompletableFuture<Boolean>> sample) {
    return usagesByGroupId
        .computeIfAbsent(groupId, this::readUsage)
        .thenCompose(
            usage -> {
              boolean isUsed = hasSearchedTopic.test(usage.usingTopicIds());
              return !isUsed && hasSearchedTopic.test(usage.untrackedTopicIds())
                  ? sample.get()
                  : CompletableFuture.completedFuture(isUsed);
            });
  }

  private CompletableFuture<KeyUsage> readUsage(int groupId) {
    return requests.sendRead(
        groupId,
        new Call<>(
            FrameType.GET_KEY_USAGE, target -> target.writeInt(filter.topicId()), KeyUsage::decode),
        new KeyUsage(List.of(), List.of()));
  }

  private CompletableFuture<Boolean> isUsedInQueues(
      int groupId, TopicMetadata topic, int maxQueueCount) {
    return requests
        .describeQueues(groupId, topic, "")
        .thenCompose(
            queues ->
                anyMatch(
                    queues.stream()
                        .filter(queue -> queue.startOffset() < queue.endOffset())
                        .limit(maxQueueCount)
                        .toList(),
                    queue -> isUsedInQueue(groupId, queue)));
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
    return LookupKeys.hasUnindexedKey(Unpooled.wrappedBuffer(found.recordPrefix()), 0);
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
