package io.pomelo.broker.inspection;

import io.pomelo.broker.queue.LogTimeSearch;
import io.pomelo.broker.queue.OffsetSearch;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.queue.VisibilityTimeline;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.time.Duration;

/**
 * Searches one queue's index. The timeline converts the filter to a range of visible positions,
 * which ascend in the index, so a binary search finds where the scan starts.
 */
final class QueueSearch {
  private static final int MIN_BATCH_ENTRIES = 128;
  private static final int MAX_BATCH_ENTRIES = 16_384;
  private static final int MAX_SCANNED_ENTRIES = 1 << 20;

  /** A record is assumed to be stored within this time of its creation, retries included. */
  private static final long MAX_SEND_MS = Duration.ofMinutes(1).toMillis();

  /**
   * A command's timestamp is a lower bound of the majority's time, so it can precede the creation
   * time of its records even if all clocks agree.
   */
  private static final long MAX_TIMESTAMP_LAG_MS = 1000;

  private final QueueTable queues;
  private final FindMessagesRequest find;
  private final ResultPage page;
  private final long endOffset;

  // Visible positions. Below the second, a message can still be earlier than the time range.
  private long visibleStart;
  private final long uncertainEnd;
  private final long visibleEnd;

  /** No matching record is at or above this position. */
  private final long recordEnd;

  /** From this visible position on, a message matches whatever its time is. */
  private long lateStart = Long.MAX_VALUE;

  private int scannedEntryCount;

  QueueSearch(QueueTable queues, FindMessagesRequest find, ResultPage page) {
    this.queues = queues;
    this.find = find;
    this.page = page;
    endOffset = isQueuePresent() ? queues.getIndexStore().getEndOffset(find.queueId()) : 0;
    MessageFilter filter = find.filter();
    VisibilityTimeline timeline = queues.getTimeline();
    if (filter.position() == MessageFilter.ANY) {
      visibleStart = timeline.findPositionByTime(filter.fromMs() - MAX_TIMESTAMP_LAG_MS);
      uncertainEnd = filter.fromMs() == 0 ? 0 : timeline.findPositionAfterTime(filter.fromMs());
      recordEnd =
          filter.toMs() > Long.MAX_VALUE - MAX_SEND_MS
              ? Long.MAX_VALUE
              : timeline.findPositionAfterTime(filter.toMs() + MAX_SEND_MS);
    } else {
      // A plain message becomes visible at the start of the command that contains its record.
      visibleStart = filter.position() - Limits.MAX_COMMAND_BYTES;
      uncertainEnd = 0;
      recordEnd = filter.position() + 1;
    }
    visibleEnd = timeline.findPositionByRecord(recordEnd);
  }

  void start(LogTimeSearch timeSearch) {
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
    } else {
      OffsetSearch.findOffset(
          queues, find.queueId(), getFirstVisiblePosition(), this::scanFrom, page::sendFailure);
    }
  }

  private void scanFrom(long offset) {
    if (offset >= endOffset) {
      page.sendPage(null);
    } else if (page.isFull() || scannedEntryCount >= MAX_SCANNED_ENTRIES) {
      page.sendPage(new Cursor(offset, 0));
    } else {
      int batchSize = Math.clamp(scannedEntryCount, MIN_BATCH_ENTRIES, MAX_BATCH_ENTRIES);
      readEntries(offset, (int) Math.min(endOffset - offset, batchSize), this::scanEntries);
    }
  }

  private void scanEntries(IndexEntries entries) {
    scannedEntryCount += entries.getCount();
    int index = 0;
    for (; index < entries.getCount() && !page.isFull(); index++) {
      long visiblePosition = entries.getVisiblePosition(index);
      long position = entries.getPosition(index);
      if (visiblePosition >= visibleEnd) {
        page.sendPage(null);
        return;
      }
      if (find.matchesReference(position, entries.getLowKeyHash(index), entries.getSize(index))
          && position < recordEnd
          && visiblePosition >= getFirstVisiblePosition()) {
        long offset = entries.getFirstOffset() + index;
        SearchCandidate candidate =
            new SearchCandidate(
                new Cursor(offset, 0),
                MessageState.VISIBLE,
                position,
                entries.getSize(index),
                entries.getChecksum(index),
                offset,
                FoundMessage.NONE);
        // The time of a commit or a firing is known only from its command's timestamp, which may
        // lag.
        if (visiblePosition >= lateStart
            || (find.includesLateMessages() && position < visiblePosition)) {
          page.addLateCandidate(candidate);
        } else if (visiblePosition < uncertainEnd) {
          page.addUncountedCandidate(candidate);
        } else {
          page.addCandidate(candidate);
        }
      }
    }
    scanFrom(entries.getFirstOffset() + index);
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
                  page.sendPage(null);
                }
              }

              @Override
              public void onFailure(IOException failure) {
                page.sendFailure(failure);
              }
            });
  }
}
