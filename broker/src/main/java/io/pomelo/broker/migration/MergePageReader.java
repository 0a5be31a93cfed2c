package io.pomelo.broker.migration;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.history.PageReader;
import io.pomelo.broker.queue.OffsetSearch;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.queue.VisibilityTimeline;
import io.pomelo.broker.transaction.FifoMerger;
import io.pomelo.broker.transaction.FifoMerger.DeferredMessage;
import io.pomelo.broker.transaction.FifoMerger.HeldMessage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.ReadMode;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.queue.EntryBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;

/** Reads the pages of one merge, on the leader. */
final class MergePageReader {
  private static final int MAX_PAGE_ENTRIES = 8192;

  /** Apply adds each entry of a page to all targets of its queue. */
  private static final int MAX_STAGED_ENTRIES = 65_536;

  /** Bounds the records that a page reads to find its deferred messages. */
  private static final int MAX_RECORD_BYTES = 1 << 20;

  /** A page may take this fraction of the bytes that the leader lets be unapplied. */
  private static final int PAGE_DIVISOR = 8;

  private record HeldKey(int targetId, long keyHash) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final PageReader history;
  private final RunningMerge merge;

  /** The rank of the oldest queue in which each key has a held message. */
  private final Map<HeldKey, Integer> ranksByHeldKey = new HashMap<>();

  private final IntHashSet heldLowKeyHashes = new IntHashSet();

  MergePageReader(
      BrokerContext context,
      QueueTable queues,
      PageReader history,
      FifoMerger fifos,
      RunningMerge merge) {
    this.context = context;
    this.queues = queues;
    this.history = history;
    this.merge = merge;
    for (HeldMessage held : fifos.listHeldMessages(merge.plan::isSealed)) {
      ranksByHeldKey.merge(
          toHeldKey(held.queueId(), held.keyHash()), merge.plan.getRank(held.queueId()), Math::min);
      heldLowKeyHashes.add((int) held.keyHash());
    }
  }

  long getMergeId() {
    return merge.beginPosition;
  }

  /** Reads the page at the merge's cursor, and calls one of the handlers later. */
  void readPage(Consumer<MergePage> onPage, Consumer<IOException> onFailure) {
    new PageRead(onPage, onFailure).readEntries();
  }

  private HeldKey toHeldKey(int queueId, long keyHash) {
    return new HeldKey(queues.getMerges().findTargetId(queueId, keyHash), keyHash);
  }

  private final class PageRead implements ReadCallback {
    private final Consumer<MergePage> onPage;
    private final Consumer<IOException> onFailure;
    private final int rank = merge.getRank();
    private final long cursorOffset = merge.getCursorOffset();
    private final RunningMerge.Source source = merge.sources.get(rank);
    private final int ownerCount = merge.plan.listOwners(merge.plan.getQueues().get(rank)).size();
    private final IndexEntries stored = new IndexEntries(computeMaxCount());

    /** Of the page's messages in {@code stored}. */
    private final List<Integer> indexes = new ArrayList<>();

    /** Those of {@code indexes} that lack a needed routing hash, or whose key may be held. */
    private final List<Integer> candidateIndexes = new ArrayList<>();

    private final Map<Integer, DeferredMessage> deferredByIndex = new TreeMap<>();
    private long firstOffset;
    private long endOffset;

    PageRead(Consumer<MergePage> onPage, Consumer<IOException> onFailure) {
      this.onPage = onPage;
      this.onFailure = onFailure;
    }

    private int computeMaxCount() {
      long maxCount =
          Math.min(
              MAX_STAGED_ENTRIES / ownerCount,
              context.options().getMaxUnappliedBytes() / PAGE_DIVISOR / EntryBatch.ENTRY_BYTES);
      return (int)
          Math.min(Math.clamp(maxCount, 1, MAX_PAGE_ENTRIES), source.endOffset - cursorOffset);
    }

    void readEntries() {
      if (source.hasCopiedEntries()) {
        readEntries(cursorOffset);
      } else {
        OffsetSearch.findOffset(
            queues.getIndexStore(),
            source.queueId,
            queues.getExpiredPosition(source.queueId),
            this::readEntries,
            onFailure);
      }
    }

    private void readEntries(long offset) {
      queues
          .getIndexStore()
          .readEntries(
              source.queueId,
              offset,
              stored.getCapacity(),
              ReadMode.EXACT,
              stored,
              this::selectEntries,
              onFailure);
    }

    /** Offsets that the index skips hold no message. */
    private void selectEntries() {
      firstOffset =
          source.hasCopiedEntries()
              ? cursorOffset
              : Math.min(stored.getFirstOffset(), source.endOffset);
      endOffset =
          Math.min(
              firstOffset + stored.getCapacity(),
              Math.min(source.endOffset, stored.getEndOffset()));
      long recordBytes = 0;
      for (int index = 0; stored.getFirstOffset() + index < endOffset; index++) {
        if (recordBytes >= MAX_RECORD_BYTES) {
          endOffset = stored.getFirstOffset() + index;
        } else if (stored.isPresent(index)) {
          indexes.add(index);
          if ((ownerCount > 1 && !stored.hasRoutingHash(index))
              || heldLowKeyHashes.contains(stored.getLowKeyHash(index))) {
            candidateIndexes.add(index);
            recordBytes += stored.getSize(index);
          }
        }
      }
      if (candidateIndexes.isEmpty()) {
        findTimes();
      } else {
        stored.readRecords(context.recordReader(), candidateIndexes, this);
      }
    }

    /** A timer waits for no transaction, so it is never deferred. */
    @Override
    public void onRead(ByteBuf records) {
      int recordIndex = records.readerIndex();
      for (int index : candidateIndexes) {
        long keyHash = MessageRecord.getKeyHash(records, recordIndex);
        stored.completeKeyHash(index, keyHash);
        if (ranksByHeldKey.getOrDefault(toHeldKey(source.queueId, keyHash), rank) < rank
            && MessageRecord.getDeliverAtMs(records, recordIndex) == MessageRecord.NOT_DELAYED) {
          ByteBuf header =
              Unpooled.wrappedBuffer(
                  ByteBufUtil.getBytes(records, recordIndex, MessageRecord.HEADER_SIZE));
          deferredByIndex.put(
              index,
              new DeferredMessage(
                  rank, stored.getPosition(index), stored.getChecksum(index), header));
        }
        recordIndex += stored.getSize(index);
      }
      records.release();
      indexes.removeIf(deferredByIndex::containsKey);
      findTimes();
    }

    @Override
    public void onFailure(IOException failure) {
      onFailure.accept(failure);
    }

    private void findTimes() {
      if (stored.isImported()) {
        finishPage(indexes.stream().mapToLong(stored::getImportedTimeMs).toArray());
      } else {
        history.findVisibleTimes(
            indexes.stream().mapToLong(stored::getVisiblePosition).toArray(), this::finishPage);
      }
    }

    /** Where the log is compacted, the time is that of the end of the message's timeline span. */
    private boolean mayBeLate(int index, long timeMs) {
      VisibilityTimeline timeline = queues.getTimeline();
      long position = stored.getVisiblePosition(index);
      return stored.mayBeLate(index)
          || (!stored.isImported()
              && timeMs == timeline.clampTime(position, Long.MAX_VALUE)
              && timeMs - timeline.clampTime(position, 0) > MessageFilter.MAX_SEND_MS);
    }

    private void finishPage(long[] timesMs) {
      List<MergePage.Entry> entries = new ArrayList<>();
      for (int index : indexes) {
        long timeMs = timesMs[entries.size()];
        entries.add(
            new MergePage.Entry(
                stored.getFirstOffset() + index,
                stored.getPosition(index),
                stored.getSize(index),
                stored.getChecksum(index),
                stored.getTagHash(index),
                stored.getStoredKeyHash(index),
                IndexEntries.toImportedAttribute(timeMs, mayBeLate(index, timeMs))));
      }
      onPage.accept(
          new MergePage(
              merge.beginPosition,
              rank,
              cursorOffset,
              firstOffset,
              endOffset,
              entries,
              List.copyOf(deferredByIndex.values())));
    }
  }
}
