package io.pomelo.client.inspection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MovedTransaction;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Buffers the results of a search in one source of one broker group. */
final class SourceReader {
  private static final int MAX_PAGE_SIZE = 1024;

  private final LeaderRequests requests;
  private final FindMessagesRequest template;
  private final MetadataLookup view;
  private final int groupId;
  private final Source source;
  private final PageReader<FoundMessage> pages;
  private final ArrayDeque<MessageDetails> buffer = new ArrayDeque<>(1);

  /** Of the imported transactions that the pages have named. */
  private final Map<Long, GlobalRecordId> originalIdsByPosition = new HashMap<>();

  private int pageSize;

  /** Ignores the page size of {@code template}. */
  SourceReader(
      LeaderRequests requests, MetadataLookup view, int groupId, FindMessagesRequest template) {
    this.requests = requests;
    this.template = template.withQueue(template.queueId(), selectVersion(view, groupId, template));
    this.view = view;
    this.groupId = groupId;
    source = template.source();
    pages =
        new PageReader<>(
            requests,
            groupId,
            cursor -> new Call<>(FrameType.FIND_MESSAGES, createRequest(cursor), this::decodePage));
  }

  private Page<FoundMessage> decodePage(ByteBuf response) {
    Page<FoundMessage> page = Page.decode(response, FoundMessage::decode);
    if (response.isReadable()) {
      Wire.readList(response, MovedTransaction::decode)
          .forEach(moved -> originalIdsByPosition.put(moved.position(), moved.originalId()));
    }
    return page;
  }

  private String getTransactionId(long position) {
    GlobalRecordId id =
        originalIdsByPosition.getOrDefault(position, new GlobalRecordId(groupId, position));
    return view.toMessageId(id.groupId(), id.recordId()).toString();
  }

  /** A lookup by id needs newer metadata only to name a queue that {@code view} lacks. */
  private static long selectVersion(MetadataLookup view, int groupId, FindMessagesRequest find) {
    Optional<MetadataLookup.TopicQueue> queue =
        find.source() == Source.QUEUE ? view.findQueue(groupId, find.queueId()) : Optional.empty();
    if (find.filter().position() != MessageFilter.ANY
        && (find.source() != Source.QUEUE || queue.isPresent())) {
      return FindMessagesRequest.ANY_VERSION;
    }
    return queue
        .map(known -> known.topic().layoutVersion())
        .orElse(view.getMetadata().getVersion());
  }

  private FindMessagesRequest createRequest(Cursor cursor) {
    return template.withPage(cursor.equals(Cursor.START) ? template.cursor() : cursor, pageSize);
  }

  /**
   * Returns the readers that continue this one's queue in {@code current}. Offsets survive splits
   * and moves, and no page was read after either.
   */
  List<SourceReader> continueQueue(MetadataLookup current) {
    MetadataLookup.TopicQueue old = view.findQueue(groupId, template.queueId()).orElseThrow();
    TopicMetadata topic = current.findTopic(old.topic().topicId());
    if (topic == null) {
      return List.of();
    }
    QueueMetadata oldQueue = old.queue();
    List<QueueMetadata> successors =
        topic.listQueues().stream()
            .filter(
                queue ->
                    oldQueue.isSealed()
                        ? queue.index() == oldQueue.index()
                        : !queue.isSealed()
                            && queue.hashRange().findOverlap(oldQueue.hashRange()) != null)
            .toList();
    if (!old.topic().sealedRanges().equals(topic.sealedRanges())) {
      throw new PomeloException(
          ErrorCode.QUEUE_SEALED,
          "the sealed queues of topic '"
              + topic.name()
              + "' have changed during the search; repeat it");
    }
    FindMessagesRequest next = createRequest(pages.getCursor());
    return successors.stream()
        .map(
            queue ->
                new SourceReader(
                    requests,
                    current,
                    queue.groupId(),
                    next.withQueue(queue.queueId(), FindMessagesRequest.ANY_VERSION)))
        .toList();
  }

  /** Returns a reader of this one's timers or held messages for each group of {@code current}. */
  List<SourceReader> restartSource(MetadataLookup current, Cursor start) {

    return current.listAllGroupIds().stream()
        .map(id -> new SourceReader(requests, current, id, template.withPage(start, 0)))
        .toList();
  }

  boolean scansAllKeys() {
    return template.filter().keyHash() == KeyHash.NO_KEY;
  }

  int getGroupId() {
    return groupId;
  }

  Source getSource() {
    return source;
  }

  boolean hasMorePages() {
    return pages.hasMorePages();
  }

  /** Returns the mutable list of messages that have been read. */
  Deque<MessageDetails> getBuffer() {
    return buffer;
  }

  /**
   * Reads until a message is found or the source ends. Each call at least doubles the page size.
   */
  CompletableFuture<Void> fillBuffer(int minPageSize) {
    // Held messages arrive in no order, so as many as a page can hold are sorted together.
    boolean needsSorting = source == Source.TRANSACTIONS;
    pageSize =
        needsSorting ? MAX_PAGE_SIZE : Math.min(MAX_PAGE_SIZE, Math.max(minPageSize, 2 * pageSize));
    return pages
        .readItems(needsSorting ? pageSize : 1)
        .thenAccept(
            found -> {
              List<MessageDetails> messages = new ArrayList<>();
              if (needsSorting) {
                found.sort(
                    Comparator.comparingLong(SourceReader::getTimeMs)
                        .thenComparingLong(FoundMessage::position));
              }
              found.forEach(message -> describeMessage(message).ifPresent(messages::add));
              buffer.addAll(messages);
            });
  }

  /** Returns the source's first message, if it has one. */
  CompletableFuture<Optional<MessageDetails>> readFirstMessage() {
    return fillBuffer(1).thenApply(filled -> Optional.ofNullable(buffer.peek()));
  }

  private static long getTimeMs(FoundMessage found) {
    return MessageFilter.getTimeMs(Unpooled.wrappedBuffer(found.recordPrefix()), 0);
  }

  private Optional<MessageDetails> describeMessage(FoundMessage found) {
    byte[] bytes = found.recordPrefix();
    ByteBuf record = Unpooled.wrappedBuffer(bytes);
    StoredMessage stored =
        new StoredMessage(
            view.toMessageId(groupId, found.position()).toOriginalId(record, 0),
            MessageRecord.getDeliverAtMs(record, 0));
    return view.findQueue(groupId, MessageRecord.getQueueId(record, 0))
        .map(
            location ->
                new MessageDetails(
                    stored.getMessageId(),
                    found.state(),
                    location.topic().name(),
                    location.queue().index(),
                    found.offset() == FoundMessage.NONE ? null : found.offset(),
                    found.transactionPosition() == FoundMessage.NONE
                        ? null
                        : found.transactionPosition() == found.position()
                            ? stored.getMessageId()
                            : getTransactionId(found.transactionPosition()),
                    stored.getTimerHandle().orElse(null),
                    found.deliveries(),
                    MessageRecord.getCreatedAtMs(record, 0),
                    stored.getDeliverAtMs(),
                    MessageRecord.getKey(record, 0),
                    MessageRecord.getTag(record, 0),
                    MessageRecord.getProperties(record, 0),
                    MessageRecord.getBodyLength(record, 0),
                    Arrays.copyOfRange(
                        bytes, MessageRecord.getBodyIndex(record, 0), bytes.length)));
  }
}
