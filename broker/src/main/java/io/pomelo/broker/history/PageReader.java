package io.pomelo.broker.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.history.SharedPage;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.storage.archive.Block;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.OwnerIndex;
import io.pomelo.storage.index.PartShare;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.RemoteIndex;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Reads a queue's messages for an import, whether they are its own, inherited, imported or remote.
 */
public final class PageReader {
  /**
   * The time of each message can take serial reads of the log. A page ends after this long a
   * search, well within the timeout of the request for it.
   */
  private static final long MAX_TIME_SEARCH_MS = 250;

  /** Receives one outcome, after the call that began the read has returned. */
  public interface Callback {
    /** The page is on the heap, and needs no release. */
    void onPage(MessagePage page);

    /** The same read may succeed later. */
    void onFailure(IOException failure);
  }

  /** A queue that has only keyed messages in a shared part, and its id and offsets in a page. */
  public record SharedQueue(PartShare share, SharedPage.Member member) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final CommandTimes times;

  PageReader(BrokerContext context, QueueTable queues) {
    this.context = context;
    this.queues = queues;
    indexStore = queues.getIndexStore();
    times = new CommandTimes(context, queues.getTimeline());
  }

  /**
   * Reads the first messages of {@code range}, which is not empty and does not exceed the queue's
   * end. The page ends with the record that reaches {@code maxBytes}, or earlier if reads are slow.
   *
   * @param targetQueueId the queue id that the records get
   */
  public void readPage(
      int queueId, OffsetRange range, int targetQueueId, int maxBytes, Callback callback) {
    readPage(queueId, range, _ -> true, targetQueueId, maxBytes, callback);
  }

  /** As the other overload, for the offsets that {@code isSelected} accepts. */
  void readPage(
      int queueId,
      OffsetRange range,
      LongPredicate isSelected,
      int targetQueueId,
      int maxBytes,
      Callback callback) {
    indexStore.readEntries(
        queueId,
        range.startOffset(),
        (int) Math.min(range.endOffset() - range.startOffset(), MessagePage.MAX_OFFSET_COUNT),
        new PageRead(queueId, range, isSelected, targetQueueId, maxBytes, callback));
  }

  /**
   * Reads the first messages of {@code sharedQueues}, whose shares have one key, from the lowest of
   * their offsets. The page ends as that of {@link #readPage}.
   */
  public void readSharedPage(List<SharedQueue> sharedQueues, int maxBytes, Callback callback) {
    new SharedRead(sharedQueues, maxBytes, callback).readEntries();
  }

  /** Passes the time of each visible position to {@code onFound}, possibly before it returns. */
  public void findVisibleTimes(long[] visiblePositions, Consumer<long[]> onFound) {
    times.findTimes(visiblePositions, onFound);
  }

  private final class PageRead extends RecordRead implements QueueIndexStore.ReadCallback {
    private final int queueId;
    private final OffsetRange range;
    private final LongPredicate isSelected;
    private final int targetQueueId;
    private final int maxBytes;

    PageRead(
        int queueId,
        OffsetRange range,
        LongPredicate isSelected,
        int targetQueueId,
        int maxBytes,
        Callback callback) {
      super(range.startOffset(), callback);
      this.queueId = queueId;
      this.range = range;
      this.isSelected = isSelected;
      this.targetQueueId = targetQueueId;
      this.maxBytes = maxBytes;
    }

    @Override
    public void onEntries(IndexEntries entries) {
      boolean isGivenUp = queueId < 0;
      if (isGivenUp ? indexStore.getEndOffset(queueId) == 0 : queues.findTopic(queueId) == null) {
        onFailure(new RemoteIndex.UnavailableException("queue " + queueId + " was removed"));
        return;
      }
      selectEntries(entries, isGivenUp ? 0 : queues.getExpiredPosition(queueId));
      loadRecords(entries);
    }

    @Override
    public void onFailure(IOException failure) {
      callback.onFailure(failure);
    }

    private void selectEntries(IndexEntries entries, long expiredPosition) {
      // The entries can also start higher because the offsets between hold no message.
      retainedOffset =
          Math.clamp(
              Math.min(indexStore.getStartOffset(queueId), entries.getFirstOffset()),
              range.startOffset(),
              range.endOffset());
      int index = 0;
      while (index < entries.getCount() && entries.getVisiblePosition(index) < expiredPosition) {
        retainedOffset = Math.min(entries.getFirstOffset() + ++index, range.endOffset());
      }
      endOffset =
          Math.min(
              entries.getEndOffset(),
              Math.min(range.endOffset(), retainedOffset + MessagePage.MAX_OFFSET_COUNT));
      for (long byteCount = 0; entries.getFirstOffset() + index < endOffset; index++) {
        long offset = entries.getFirstOffset() + index;
        if (!entries.isPresent(index) || !isSelected.test(offset)) {
          continue;
        }
        if (byteCount >= maxBytes) {
          endOffset = offset;
        } else {
          byteCount += addRecord(entries, index, targetQueueId);
        }
      }
    }
  }

  private final class SharedRead extends RecordRead {
    private final List<SharedQueue> sharedQueues;
    private final int maxBytes;
    private final long maxEndOffset;

    SharedRead(List<SharedQueue> sharedQueues, int maxBytes, Callback callback) {
      super(
          sharedQueues.stream()
              .mapToLong(queue -> queue.member().startOffset())
              .min()
              .orElseThrow(),
          callback);
      this.sharedQueues = sharedQueues;
      this.maxBytes = maxBytes;
      maxEndOffset =
          sharedQueues.stream().mapToLong(queue -> queue.member().endOffset()).max().orElseThrow();
    }

    void readEntries() {
      IndexEntries entries =
          new IndexEntries(Math.clamp(maxEndOffset - startOffset, 1, MessagePage.MAX_OFFSET_COUNT));
      indexStore.readShares(
          sharedQueues.stream().map(SharedQueue::share).toList(),
          startOffset,
          entries,
          () -> {
            if (entries.getEndOffset() <= startOffset) {
              callback.onFailure(new RemoteIndex.UnavailableException("the queues were removed"));
            } else {
              selectEntries(entries);
              loadRecords(entries);
            }
          },
          callback::onFailure);
    }

    private void selectEntries(IndexEntries entries) {
      OwnerIndex<SharedQueue> owners =
          new OwnerIndex<>(sharedQueues, queue -> queue.share().findKeyRange());
      retainedOffset = Math.min(entries.getFirstOffset(), maxEndOffset);
      endOffset = Math.min(entries.getEndOffset(), maxEndOffset);
      long byteCount = 0;
      for (int index = 0; entries.getFirstOffset() + index < endOffset; index++) {
        SharedQueue owner = entries.isPresent(index) ? findOwner(owners, entries, index) : null;
        if (owner != null && byteCount >= maxBytes) {
          endOffset = entries.getFirstOffset() + index;
        } else if (owner != null) {
          byteCount += addRecord(entries, index, owner.member().queueId());
        }
      }
    }

    private static @Nullable SharedQueue findOwner(
        OwnerIndex<SharedQueue> owners, IndexEntries entries, int index) {
      long keyHash = entries.getStoredKeyHash(index);
      return owners.findOwner(
          keyHash,
          queue ->
              queue.member().containsOffset(entries.getFirstOffset() + index)
                  && queue.share().hasEntry(entries, index, keyHash));
    }
  }

  /** Makes a page of the entries that a subclass selects. */
  private abstract class RecordRead {
    final long startOffset;
    final Callback callback;
    long retainedOffset;
    long endOffset;
    private final List<Integer> indexes = new ArrayList<>();
    private final IntArrayList targetQueueIds = new IntArrayList();

    RecordRead(long startOffset, Callback callback) {
      this.startOffset = startOffset;
      this.callback = callback;
    }

    /** Selects an entry, and returns the size of its record in the page. */
    final int addRecord(IndexEntries entries, int index, int targetQueueId) {
      indexes.add(index);
      targetQueueIds.addInt(targetQueueId);
      return entries.getSize(index) + RecordOrigin.PROPERTY_SIZE;
    }

    final void loadRecords(IndexEntries entries) {
      HistorySource source = entries.findRemoteSource();
      Block block = entries.findBlock();
      if (indexes.isEmpty() || source != null || entries.isImported()) {
        long[] timesMs =
            indexes.stream()
                .mapToLong(index -> source == null ? entries.getImportedTimeMs(index) : 0)
                .toArray();
        readRecords(entries, timesMs);
      } else if (block != null) {
        readRecords(
            entries,
            indexes.stream()
                .mapToLong(entries::getVisiblePosition)
                .map(block::getTimeMs)
                .toArray());
      } else {
        times.findFirstTimes(
            indexes.stream().mapToLong(entries::getVisiblePosition).toArray(),
            MAX_TIME_SEARCH_MS,
            timesMs -> {
              truncateSelection(entries, timesMs.length);
              readRecords(entries, timesMs);
            });
      }
    }

    private void truncateSelection(IndexEntries entries, int recordCount) {
      if (recordCount < indexes.size()) {
        endOffset = entries.getFirstOffset() + indexes.get(recordCount);
        indexes.subList(recordCount, indexes.size()).clear();
      }
    }

    private void readRecords(IndexEntries entries, long[] timesMs) {
      ReadCallback encoder =
          new ReadCallback() {
            @Override
            public void onRead(ByteBuf records) {
              ByteBuf messages = encodeMessages(entries, timesMs, records);
              records.release();
              callback.onPage(new MessagePage(startOffset, retainedOffset, endOffset, messages));
            }

            @Override
            public void onFailure(IOException failure) {
              callback.onFailure(failure);
            }
          };
      HistorySource source = entries.findRemoteSource();
      if (indexes.isEmpty()) {
        encoder.onRead(Unpooled.EMPTY_BUFFER);
      } else if (source == null) {
        entries.readRecords(context.recordReader(), indexes, encoder);
      } else {
        List<Long> offsets =
            indexes.stream().map(index -> entries.getFirstOffset() + index).toList();
        queues.getRemoteHistory().readRecords(source, offsets, targetQueueIds.getInt(0), encoder);
      }
    }

    /** A record that has an origin keeps it, so the position of a remote one is not used. */
    private ByteBuf encodeMessages(IndexEntries entries, long[] timesMs, ByteBuf records) {
      ByteBuf messages =
          Unpooled.buffer(
              records.readableBytes() + indexes.size() * (Long.BYTES + RecordOrigin.PROPERTY_SIZE));
      int recordIndex = records.readerIndex();
      for (int i = 0; i < indexes.size(); i++) {
        int index = indexes.get(i);
        long recordId = context.recordIds().toId(entries.getPosition(index));
        RecordOrigin.appendCopy(
            messages.writeLong(entries.getFirstOffset() + index),
            records,
            recordIndex,
            targetQueueIds.getInt(i),
            new RecordOrigin(context.groupId(), recordId, timesMs[i]));
        recordIndex += MessageRecord.getSize(records, recordIndex);
      }
      return messages;
    }
  }
}
