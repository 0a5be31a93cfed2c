package io.pomelo.client.inspection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.OpenTransaction;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Counts the messages that wait in successor queues for the open transactions of sealed ones. A
 * transaction's leader cannot, because the successors may be in other broker groups.
 */
public final class SuccessorWaits {
  /** Each counted message is read, so counting stops here for one key in one source. */
  private static final int MAX_COUNT = 1024;

  private final LeaderRequests requests;
  private final MetadataLookup view;
  private final Map<String, Integer> countsByTransactionId = new ConcurrentHashMap<>();

  private SuccessorWaits(LeaderRequests requests, MetadataLookup view) {
    this.requests = requests;
    this.view = view;
  }

  /**
   * Runs {@code listing}, and adds those messages to the waiting counts before {@code filter}
   * applies.
   */
  public static CompletableFuture<List<OpenTransaction>> listTransactions(
      LeaderRequests requests,
      Predicate<OpenTransaction> filter,
      Function<Predicate<OpenTransaction>, CompletableFuture<List<OpenTransaction>>> listing) {
    return requests
        .loadView()
        .thenCompose(
            view -> {
              SuccessorWaits waits = new SuccessorWaits(requests, view);
              return LeaderRequests.runForEach(
                      view.getMetadata().listTopics().stream()
                          .filter(topic -> !topic.sealedRanges().isEmpty())
                          .toList(),
                      waits::countTopic)
                  .thenCompose(
                      counted ->
                          listing.apply(transaction -> filter.test(waits.addCount(transaction))))
                  .thenApply(transactions -> transactions.stream().map(waits::addCount).toList());
            });
  }

  private OpenTransaction addCount(OpenTransaction open) {
    return new OpenTransaction(
        open.transactionId(),
        open.producerGroup(),
        open.topic(),
        open.key(),
        open.messageCount(),
        open.preparedAtMs(),
        open.checkCount(),
        open.waitingCount() + countsByTransactionId.getOrDefault(open.transactionId(), 0),
        open.keyUnreadable());
  }

  private CompletableFuture<Void> countTopic(TopicMetadata topic) {
    List<QueueMetadata> queues = topic.listQueues();
    return requests
        .describeHandovers(topic, "", queues.stream().filter(QueueMetadata::isSealed).toList())
        .thenCompose(
            states ->
                LeaderRequests.runForEach(
                    states.entrySet().stream()
                        .flatMap(
                            state ->
                                state.getValue().heldKeys().stream()
                                    .map(key -> Map.entry(state.getKey(), key)))
                        .toList(),
                    held ->
                        countKey(
                            topic,
                            queues,
                            MetadataLookup.getQueueByIndex(queues, held.getKey()),
                            held.getValue())))
        // Listing transactions needs no permission to consume their topics.
        .exceptionallyCompose(
            failure ->
                LeaderRequests.hasErrorCode(failure, ErrorCode.PERMISSION_DENIED)
                    ? CompletableFuture.allOf()
                    : CompletableFuture.failedFuture(failure));
  }

  /** As within one queue, the messages count toward the first open transaction of {@code key}. */
  private CompletableFuture<Void> countKey(
      TopicMetadata topic, List<QueueMetadata> queues, QueueMetadata sealed, int key) {
    MessageFilter filter =
        new MessageFilter(topic.topicId(), key, MessageFilter.ANY, 0, Long.MAX_VALUE);
    return findUndelayedMessages(sealed, Source.TRANSACTIONS, filter, Integer.MAX_VALUE)
        .thenCompose(
            held -> {
              FoundMessage first =
                  held.stream()
                      .filter(message -> message.state() == MessageState.HALF)
                      .min(Comparator.comparingLong(FoundMessage::position))
                      .orElse(null);
              if (first == null) {
                return CompletableFuture.allOf();
              }
              String transactionId =
                  view.toMessageId(sealed.groupId(), first.transactionPosition()).toString();
              long routingHash =
                  KeyHash.getRoutingHash(MessageRecord.getKeyHash(getRecord(first), 0));
              return LeaderRequests.runForEach(
                  queues.stream()
                      .filter(
                          queue ->
                              queue.index() > sealed.index()
                                  && queue.hashRange().contains(routingHash))
                      .toList(),
                  successor ->
                      LeaderRequests.runForEach(
                          List.of(Source.TRANSACTIONS, Source.QUEUE),
                          source ->
                              findUndelayedMessages(successor, source, filter, MAX_COUNT)
                                  .thenAccept(
                                      waiting ->
                                          countsByTransactionId.merge(
                                              transactionId, waiting.size(), Integer::sum))));
            });
  }

  private CompletableFuture<List<FoundMessage>> findUndelayedMessages(
      QueueMetadata queue, Source source, MessageFilter filter, int minCount) {
    return new PageReader<>(
            requests,
            queue.groupId(),
            FrameType.FIND_MESSAGES,
            cursor ->
                new FindMessagesRequest(source, queue.queueId(), filter, cursor, MAX_COUNT, 0),
            FoundMessage::decode)
        .readItems(minCount)
        .thenApply(
            messages ->
                messages.stream()
                    .filter(
                        message ->
                            MessageRecord.getQueueId(getRecord(message), 0) == queue.queueId())
                    .filter(
                        message ->
                            MessageRecord.getDeliverAtMs(getRecord(message), 0)
                                == MessageRecord.NOT_DELAYED)
                    .toList());
  }

  private static ByteBuf getRecord(FoundMessage message) {
    return Unpooled.wrappedBuffer(message.recordPrefix());
  }
}
