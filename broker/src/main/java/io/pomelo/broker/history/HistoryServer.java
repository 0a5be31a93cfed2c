package io.pomelo.broker.history;

import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.GivenUpQueues.GivenUpQueue;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.history.FindHistoryOffsetRequest;
import io.pomelo.protocol.history.HistoryIndex;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.history.ReadHistoryIndexRequest;
import io.pomelo.protocol.history.ReadHistoryMessagesRequest;
import io.pomelo.protocol.history.SharedHistory;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.ReadMode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Serves the history of the given-up queues to their owners, on the leader. */
final class HistoryServer {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** Bounds the memory of the pages, and their share of the cold readers. */
  private static final int MAX_ACTIVE_PAGES = 8;

  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final PageReader reader;
  private final SharedHistoryReader sharedReader;
  private int activePageCount;

  HistoryServer(QueueTable queues, PageReader reader) {
    this.queues = queues;
    this.reader = reader;
    sharedReader = new SharedHistoryReader(queues, reader);
    indexStore = queues.getIndexStore();
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.registerLeaderHandler(
        FrameType.READ_HISTORY_INDEX, ReadHistoryIndexRequest::decode, this::handleIndexRead);
    dispatcher.registerLeaderHandler(
        FrameType.READ_HISTORY_MESSAGES, ReadHistoryMessagesRequest::decode, this::handlePageRead);
    dispatcher.registerLeaderHandler(
        FrameType.FIND_HISTORY_OFFSET, FindHistoryOffsetRequest::decode, this::handleSearch);
  }

  /** Returns null if the history is gone, and throws if it may yet be handed over. */
  private @Nullable GivenUpQueue findQueue(HistorySource source) {
    GivenUpQueue queue = queues.getMoves().getGivenUpQueues().findQueue(source.id());
    TopicMetadata topic = queues.findTopic(source.id().queueId());
    if (queue == null
        && (queues.getMetadata().getVersion() < source.metadataVersion()
            || (topic != null && topic.topicId() == source.id().topicId()))) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the group has not handed over queue id " + source.id().queueId());
    }
    return queues.getMoves().getGivenUpQueues().findHistory(source);
  }

  private GivenUpQueue getQueue(HistorySource source) {
    GivenUpQueue queue = findQueue(source);
    if (queue == null) {
      throw new PomeloException(
          ErrorCode.MESSAGE_NOT_FOUND,
          "the history of queue id " + source.id().queueId() + " is released");
    }
    return queue;
  }

  private void handleIndexRead(Request request, ReadHistoryIndexRequest read) {
    HistoryIndex loss = findLoss(read);
    if (loss != null) {
      request.sendResponse(loss);
      return;
    }
    IndexEntries entries =
        new IndexEntries(Math.clamp(read.maxCount(), 1, MessagePage.MAX_OFFSET_COUNT));
    GivenUpQueue queue = getQueue(read.source());
    HashRange range = read.source().hashRange();
    // A restored group may not know that the queue was split before it moved.
    boolean isWider = !queue.hashRange().equals(range);
    indexStore.readEntries(
        queue.layoutId(),
        read.offset(),
        entries.getCapacity(),
        read.needsRoutingHashes() || isWider ? ReadMode.ROUTED : ReadMode.EXACT,
        entries,
        // A release during the read must not pass for an expiry.
        () ->
            request.runOrRefuse(
                () -> {
                  HistoryIndex lateLoss = findLoss(read);
                  request.sendResponse(
                      lateLoss == null
                          ? describeEntries(
                              entries, keyHash -> !isWider || queue.belongsTo(range, keyHash))
                          : lateLoss);
                }),
        failure -> {
          if (failure instanceof HistoryLostException lost) {
            request.sendResponse(describeLoss(read, lost));
          } else {
            sendFailure(request, failure);
          }
        });
  }

  private @Nullable HistoryIndex findLoss(ReadHistoryIndexRequest read) {
    GivenUpQueue queue = findQueue(read.source());
    if (queue == null || read.offset() >= indexStore.getEndOffset(queue.layoutId())) {
      return HistoryIndex.ofLostRange(Long.MAX_VALUE);
    }
    return read.offset() < queue.releasedOffset()
        ? HistoryIndex.ofLostRange(queue.releasedOffset())
        : null;
  }

  /** This group's own source has lost the offsets, which does not affect those stored here. */
  private HistoryIndex describeLoss(ReadHistoryIndexRequest read, HistoryLostException lost) {
    GivenUpQueue queue = queues.getMoves().getGivenUpQueues().findHistory(read.source());
    IndexPart.Remote remote =
        queue == null ? null : indexStore.getLayout(queue.layoutId()).findRemotePart();
    return HistoryIndex.ofLostRange(
        Math.min(lost.getEndOffset(), remote == null ? read.offset() : remote.endOffset()));
  }

  private static HistoryIndex describeEntries(IndexEntries entries, LongPredicate isSelected) {
    List<HistoryIndex.Entry> described = new ArrayList<>(entries.getCount());
    for (int index = 0; index < entries.getCount(); index++) {
      described.add(
          entries.isPresent(index) && isSelected.test(entries.getStoredKeyHash(index))
              ? new HistoryIndex.Entry(
                  entries.getSize(index),
                  entries.getChecksum(index),
                  entries.getTagHash(index),
                  entries.getStoredKeyHash(index),
                  entries.mayBeLate(index))
              : HistoryIndex.Entry.ABSENT);
    }
    return new HistoryIndex(entries.getFirstOffset(), false, described);
  }

  private void handlePageRead(Request request, ReadHistoryMessagesRequest read) {
    if (read.sharedQuery() != null) {
      handleSharedRead(request, read.source(), read.sharedQuery());
      return;
    }
    int layoutId = getQueue(read.source()).layoutId();
    List<Long> offsets = read.offsets();
    if (offsets.isEmpty()
        || offsets.getFirst() < 0
        || offsets.getFirst() > offsets.getLast()
        || offsets.getLast() >= indexStore.getEndOffset(layoutId)) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "the offsets must ascend, and be below " + indexStore.getEndOffset(layoutId));
    }
    beginPageRead();
    reader.readPage(
        layoutId,
        new OffsetRange(offsets.getFirst(), offsets.getLast() + 1),
        offset -> Collections.binarySearch(offsets, offset) >= 0,
        read.targetQueueId(),
        MAX_PAGE_BYTES,
        new PageReader.Callback() {
          @Override
          public void onPage(MessagePage page) {
            activePageCount--;
            request.sendResponse(page);
          }

          @Override
          public void onFailure(IOException failure) {
            activePageCount--;
            sendFailure(request, failure);
          }
        });
  }

  /** The owner's read of the queue alone reports a loss, and serves from a restored ancestor. */
  private void handleSharedRead(Request request, HistorySource source, SharedHistory.Query query) {
    if (query.offset() < 0 || query.maxBytes() < 1 || query.maxBytes() > MAX_PAGE_BYTES) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "the offset must not be negative, and the page size must be 1 to " + MAX_PAGE_BYTES);
    }
    GivenUpQueue queue = findQueue(source);
    if (queue == null
        || queue.isAncestor()
        || !queue.hashRange().equals(source.hashRange())
        || query.offset() < queue.releasedOffset()) {
      request.sendResponse(SharedHistory.NONE);
      return;
    }
    beginPageRead();
    sharedReader.readHistory(
        queue,
        query,
        history -> {
          activePageCount--;
          request.sendResponse(history);
        },
        failure -> {
          activePageCount--;
          sendFailure(request, failure);
        });
  }

  private void beginPageRead() {
    if (activePageCount == MAX_ACTIVE_PAGES) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the leader has reached the limit of " + MAX_ACTIVE_PAGES + " concurrent history reads");
    }
    activePageCount++;
  }

  private void handleSearch(Request request, FindHistoryOffsetRequest find) {
    queues
        .getTimeSearch()
        .findOffset(
            getQueue(find.source()).layoutId(),
            find.timeMs(),
            offset -> request.sendResponse(target -> target.writeLong(offset)),
            failure -> sendFailure(request, failure));
  }

  private static void sendFailure(Request request, IOException failure) {
    request.sendError(ErrorCode.STORAGE_FAILURE, String.valueOf(failure.getMessage()));
  }
}
