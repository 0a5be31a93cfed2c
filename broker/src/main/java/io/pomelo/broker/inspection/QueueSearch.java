package io.pomelo.broker.inspection;

import static io.pomelo.protocol.inspection.MessageFilter.MAX_SEND_MS;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.broker.queue.LogTimeSearch;
import io.pomelo.broker.queue.OffsetSearch;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.queue.VisibilityTimeline;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.PrefixScale;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.function.LongConsumer;

/**
 * Searches one queue's index. The timeline converts the filter to a range of visible positions,
 * which ascend in the index, so a binary search finds where the scan starts. In the prefix of a
 * moved queue, positions tell no time, so the filter becomes a range of offsets instead.
 */
final class QueueSearch {
  private static final int MIN_BATCH_ENTRIES = 128;
  private static final int MAX_BATCH_ENTRIES = 16_384;
  private static final int MAX_SCANNED_ENTRIES = 1 << 20;

  /** In entries. Each archived block can take a request to the object store. */
  private static final int BLOCK_COST = MAX_SCANNED_ENTRIES / 32;

  /**
   * A command's timestamp is a lower bound of the majority's time, so it can precede the creation
   * time of its records even if all clocks agree.
   */
  static final long MAX_TIMESTAMP_LAG_MS = 1000;

  private final QueueTable queues;
  private final FindMessagesRequest find;
  private final ResultPage page;
  private final long endOffset;

  // By the group's clock: no match became visible before the first time, or was stored from the
  // second, which may be Long.MAX_VALUE.
  private final long earliestVisibleMs;
  private final long storedEndMs;

  // Visible positions. Below the second, a message can still be earlier than the time range.
  private long visibleStart;
  private final long uncertainEnd;
  private long visibleEnd;

  /** No matching record is at or above this position. */
  private long recordEnd;

  /** From this visible position on, a message matches whatever its time is. */
  private long lateStart = Long.MAX_VALUE;

  // Offsets of the prefix: the first that can match, the first that became visible in the time
  // range, and the first from which only a late message can match.
  private final long prefixEndOffset;
  private long prefixStartOffset;
  private long prefixCertainOffset;
  private long prefixLateOffset = Long.MAX_VALUE;

  private int scannedEntryCount;

  QueueSearch(QueueTable queues, FindMessagesRequest find, TimeSkew skew, ResultPage page) {
    this.queues = queues;
    this.find = find;
    this.page = page;
    endOffset = isQueuePresent() ? queues.getIndexStore().getEndOffset(find.queueId()) : 0;
    PrefixScale prefix = queues.getIndexStore().getLayout(find.queueId()).prefix();
    prefixEndOffset = prefix == null || endOffset == 0 ? 0 : prefix.endOffset();
    MessageFilter filter = find.filter();
    earliestVisibleMs = Math.max(0, filter.fromMs() - skew.maxAheadMs()) - MAX_TIMESTAMP_LAG_MS;
    long maxBehindMs = Math.max(MAX_SEND_MS, skew.maxBehindMs());
    storedEndMs = Math.min(filter.toMs(), Long.MAX_VALUE - maxBehindMs) + maxBehindMs;
    VisibilityTimeline timeline = queues.getTimeline();
    if (filter.position() == MessageFilter.ANY) {
      visibleStart = timeline.findPositionByTime(earliestVisibleMs);
      uncertainEnd = filter.fromMs() == 0 ? 0 : timeline.findPositionAfterTime(filter.fromMs());
      recordEnd = timeline.findPositionAfterTime(storedEndMs);
    } else {
      // A plain message becomes visible at the start of the command that contains its record.
      visibleStart = filter.position() - Limits.MAX_COMMAND_BYTES;
      uncertainEnd = 0;
      recordEnd = filter.position() + 1;
    }
    visibleEnd = timeline.findPositionByRecord(recordEnd);
  }

  void start(LogTimeSearch timeSearch, RecordReader recordReader) {
    Runnable next = () -> includeImportedRecords(() -> searchTimes(timeSearch));
    prefixStartOffset = prefixEndOffset;
    if (find.cursor().major() == 0 && find.cursor().minor() > 0) {
      // Such a cursor skips the prefix, and what became visible below a log position.
      visibleStart = Math.max(visibleStart, find.cursor().minor());
      next.run();
    } else if (Math.max(
            find.cursor().major(), queues.getIndexStore().getStartOffset(find.queueId()))
        >= prefixEndOffset) {
      next.run();
    } else if (find.filter().position() == MessageFilter.ANY) {
      searchPrefixTimes(next);
    } else {
      checkImportedFlag(recordReader, next);
    }
  }

  private void searchPrefixTimes(Runnable next) {
    MessageFilter filter = find.filter();
    findPrefixOffset(
        earliestVisibleMs,
        startOffset ->
            findPrefixOffset(
                filter.fromMs(),
                certainOffset ->
                    findPrefixOffset(
                        storedEndMs,
                        lateOffset -> {
                          prefixStartOffset = startOffset;
                          prefixCertainOffset = certainOffset;
                          prefixLateOffset = lateOffset;
                          next.run();
                        })));
  }

  private void findPrefixOffset(long timeMs, LongConsumer onFound) {
    queues.getTimeSearch().findPrefixOffset(find.queueId(), timeMs, onFound, page::sendFailure);
  }

  /**
   * Only an imported record, or one that preceded a merge, can be in the prefix, anywhere in it.
   */
  private void checkImportedFlag(RecordReader recordReader, Runnable next) {
    if (queues
        .getIndexStore()
        .getLayout(find.queueId())
        .mayHaveInPrefix(find.filter().position())) {
      prefixStartOffset = 0;
      next.run();
      return;
    }
    if (find.filter().position() >= RecordIds.NO_POSITION) {
      next.run();
      return;
    }
    recordReader.readVerifiedHeader(
        find.filter().position(),
        new ReadCallback() {
          @Override
          public void onRead(ByteBuf header) {
            if (MessageRecord.hasFlag(header, 0, MessageRecord.FLAG_IMPORTED)) {
              prefixStartOffset = 0;
            }
            header.release();
            next.run();
          }

          @Override
          public void onFailure(IOException failure) {
            if (failure instanceof LogRangeException) {
              if (queues.getIndexStore().getArchivedRows().getEndPosition() > 0) {
                prefixStartOffset = 0;
              }
              next.run();
            } else {
              page.sendFailure(failure);
            }
          }
        });
  }

  /**
   * A record that was pending when its queue moved here has the position of its import, whatever
   * its time is. That position precedes the visible positions of all entries after the prefix.
   */
  private void includeImportedRecords(Runnable next) {
    if (find.filter().position() != MessageFilter.ANY
        || recordEnd == Long.MAX_VALUE
        || prefixEndOffset >= endOffset
        || !isQueuePresent()) {
      next.run();
      return;
    }
    findFirstOwnOffset(
        offset -> {
          if (offset >= endOffset) {
            next.run();
            return;
          }
          readEntries(
              offset,
              1,
              entries -> {
                recordEnd = Math.max(recordEnd, entries.getVisiblePosition(0));
                visibleEnd = queues.getTimeline().findPositionByRecord(recordEnd);
                next.run();
              });
        });
  }

  private void searchTimes(LogTimeSearch timeSearch) {
    if (!find.includesLateMessages()) {
      seekFirstEntry();
      return;
    }
    long fromMs = find.filter().fromMs();
    timeSearch.findPosition(
        fromMs - MAX_TIMESTAMP_LAG_MS,
        earlyPosition ->
            timeSearch.findPosition(
                fromMs,
                position -> {
                  visibleStart = earlyPosition;
                  lateStart = position;
                  seekFirstEntry();
                }));
  }

  private void seekFirstEntry() {
    if (find.cursor().major() > 0 || !isQueuePresent()) {
      scanFrom(find.cursor().major() > 0 ? find.cursor().major() : endOffset);
    } else if (prefixStartOffset < prefixEndOffset) {
      scanFrom(prefixStartOffset);
    } else {
      findFirstOwnOffset(this::scanFrom);
    }
  }

  private void findFirstOwnOffset(LongConsumer onFound) {
    OffsetSearch.findOffset(
        queues,
        find.queueId(),
        getFirstVisiblePosition(),
        offset -> onFound.accept(Math.max(offset, prefixEndOffset)),
        page::sendFailure);
  }

  private void scanFrom(long offset) {
    if (offset >= endOffset) {
      finishSearch();
    } else if (page.isFull() || scannedEntryCount >= MAX_SCANNED_ENTRIES) {
      page.sendPage(new Cursor(offset, 0));
    } else if (find.filter().position() != MessageFilter.ANY
        && queues.getIndexStore().getLayout(find.queueId()).findPart(offset)
            instanceof IndexPart.Remote remote) {
      scanFrom(remote.endOffset());
    } else {
      int batchSize = Math.clamp(scannedEntryCount, MIN_BATCH_ENTRIES, MAX_BATCH_ENTRIES);
      readEntries(offset, (int) Math.min(endOffset - offset, batchSize), this::scanEntries);
    }
  }

  private void scanEntries(IndexEntries entries) {
    if (!page.trySelectSource(entries)) {
      page.sendPage(new Cursor(entries.getFirstOffset(), 0));
      return;
    }
    scannedEntryCount += entries.findBlock() == null ? entries.getCount() : BLOCK_COST;
    boolean isInPrefix = entries.getFirstOffset() < prefixEndOffset;
    int index = 0;
    for (; index < entries.getCount() && !page.isFull(); index++) {
      if (!isInPrefix && entries.getVisiblePosition(index) >= visibleEnd) {
        page.sendPage(null);
        return;
      }
      if (entries.isPresent(index)
          && find.matchesReference(
              entries.getPosition(index), entries.getLowKeyHash(index), entries.getSize(index))) {
        addIfInTimeRange(entries, index, isInPrefix);
      }
    }
    scanFrom(entries.getFirstOffset() + index);
  }

  private void addIfInTimeRange(IndexEntries entries, int index, boolean isInPrefix) {
    long visiblePosition = entries.getVisiblePosition(index);
    long position = entries.getPosition(index);
    long offset = entries.getFirstOffset() + index;
    if (isInPrefix
        ? offset >= prefixLateOffset && !entries.mayBeLate(index)
        : position >= recordEnd || visiblePosition < getFirstVisiblePosition()) {
      return;
    }
    SearchCandidate candidate =
        new SearchCandidate(
            new Cursor(offset, 0),
            MessageState.VISIBLE,
            position,
            entries.getSize(index),
            entries.getChecksum(index),
            offset,
            FoundMessage.NONE);
    // The time of a commit or a firing is known only from its command's timestamp, which may lag.
    if (find.includesLateMessages()
        && (entries.mayBeLate(index)
            || (isInPrefix ? offset >= prefixCertainOffset : visiblePosition >= lateStart))) {
      page.addLateCandidate(candidate);
    } else if (isInPrefix ? offset < prefixCertainOffset : visiblePosition < uncertainEnd) {
      page.addUncountedCandidate(candidate);
    } else {
      page.addCandidate(candidate);
    }
  }

  /** An empty page would say that a queue which has left has no such message. */
  private void finishSearch() {
    if (queues.getMoves().hasLeft(find.queueId())) {
      page.sendError(
          ErrorCode.QUEUE_SEALED, "queue " + find.queueId() + " has moved to another group");
    } else {
      page.sendPage(null);
    }
  }

  private long getFirstVisiblePosition() {
    return Math.max(visibleStart, queues.getExpiredPosition(find.queueId()));
  }

  private boolean isQueuePresent() {
    return find.filter().matchesTopic(queues.findTopic(find.queueId()));
  }

  /** Passes at least one entry to {@code consumer}, or ends the search. */
  private void readEntries(
      long offset, int maxCount, java.util.function.Consumer<IndexEntries> consumer) {
    queues
        .getIndexStore()
        .readEntries(
            find.queueId(),
            offset,
            maxCount,
            new QueueIndexStore.ReadCallback() {
              @Override
              public void onEntries(IndexEntries entries) {
                if (entries.getCount() > 0 && isQueuePresent()) {
                  consumer.accept(entries);
                } else {
                  finishSearch();
                }
              }

              @Override
              public void onFailure(IOException failure) {
                page.sendFailure(failure);
              }
            });
  }
}
