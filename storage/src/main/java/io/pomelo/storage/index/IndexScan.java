package io.pomelo.storage.index;

import io.pomelo.storage.compaction.ScanStatus;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Visits the messages of many queues, each queue's in the order of an {@link IndexCursor}. A cursor
 * for each queue would read a split queue's index once for each child. This scan defers such
 * queues, and then reads each part once for all that share it.
 */
public final class IndexScan {
  /** Bounds the memory of the visitors. A part is read once for this many queues. */
  private static final int MAX_DEFERRED_QUEUES = 16_384;

  /** Receives the messages of one queue. */
  public interface Visitor {
    /** Returns whether the queue's next message matters. */
    boolean visitMessage(long offset, long position, int size, int checksum, long visiblePosition);

    /** Is called once, last. With a {@code failure}, the later messages are unreadable. */
    default void onEnd(@Nullable IOException failure) {}
  }

  private static final class QueueVisit {
    final int queueId;
    final QueueLayout layout;
    final long endOffset;
    final Visitor visitor;
    long nextOffset;
    boolean isStopped;
    @Nullable IOException failure;

    /** Set while the visit waits for a shared part, or is in it. */
    @Nullable PartShare share;

    QueueVisit(int queueId, QueueLayout layout, long offset, long endOffset, Visitor visitor) {
      this.queueId = queueId;
      this.layout = layout;
      this.endOffset = endOffset;
      this.visitor = visitor;
      nextOffset = offset;
    }

    PartShare getShare() {
      return Objects.requireNonNull(share);
    }

    boolean hasStoredPartBelow(long offset) {
      return layout.parts().stream()
          .anyMatch(
              part ->
                  part instanceof IndexPart.Local
                      && part.endOffset() > nextOffset
                      && part.endOffset() <= offset);
    }

    /** Returns the shared parts that the visit has yet to read. */
    List<PartShare> listShares() {
      if (nextOffset >= layout.ownStartOffset()) {
        return List.of();
      }
      return layout.parts().stream()
          .filter(part -> part.endOffset() > nextOffset && part.startOffset() < endOffset)
          .map(part -> PartShare.findShare(layout, part))
          .filter(Objects::nonNull)
          .toList();
    }
  }

  /** The visits that read one stored part. It is read once all of them have reached it. */
  private static final class SharedPart {
    List<QueueVisit> arrivedVisits = new ArrayList<>();
    int awaitedCount;
  }

  private final QueueIndexStore store;
  private final IndexCursor cursor;
  private final int batchEntries;

  /** The visits that are between two shared parts, or need none. */
  private final Deque<QueueVisit> runnableVisits = new ArrayDeque<>();

  private final Map<PartShare.Key, SharedPart> partsByKey = new LinkedHashMap<>();

  /** Has those with arrived visits; first the ones that await no other. */
  private final SequencedMap<PartShare.Key, SharedPart> reachedParts = new LinkedHashMap<>();

  private int visitCount;
  private boolean isDraining;
  private @Nullable QueueVisit cursorVisit;
  private @Nullable PartRead partRead;

  IndexScan(QueueIndexStore store, int batchEntries) {
    this.store = store;
    this.batchEntries = batchEntries;
    cursor = store.newCursor(batchEntries);
  }

  /** Adds the messages between two offsets. The last step must have been complete. */
  public void addQueue(int queueId, long startOffset, long endOffset, Visitor visitor) {
    QueueVisit visit =
        new QueueVisit(queueId, store.getLayout(queueId), startOffset, endOffset, visitor);
    for (PartShare share : visit.listShares()) {
      partsByKey.computeIfAbsent(share.getKey(), _ -> new SharedPart()).awaitedCount++;
    }
    visitCount++;
    runnableVisits.add(visit);
  }

  /**
   * Visits at most one message. COMPLETE asks for the next queue, or with {@code isLastQueue} means
   * that all visits have ended.
   */
  public ScanStatus runStep(boolean isLastQueue) {
    if (cursorVisit != null) {
      return advanceCursor(cursorVisit);
    }
    if (partRead != null) {
      return partRead.runStep();
    }
    if (!runnableVisits.isEmpty()) {
      continueVisit(runnableVisits.remove());
      return ScanStatus.YIELDED;
    }
    isDraining = visitCount > 0 && (isDraining || isLastQueue || visitCount >= MAX_DEFERRED_QUEUES);
    if (!isDraining) {
      return ScanStatus.COMPLETE;
    }
    // If each part awaits a visit, because a queue has several ranges of one row, any can go first.
    SharedPart part = reachedParts.pollFirstEntry().getValue();
    partRead = new PartRead(part.arrivedVisits);
    part.arrivedVisits = new ArrayList<>();
    return ScanStatus.YIELDED;
  }

  /** Reads alone up to the visit's next shared part, or else waits for that. */
  private void continueVisit(QueueVisit visit) {
    List<PartShare> shares = visit.listShares();
    if (visit.isStopped || visit.nextOffset >= visit.endOffset) {
      shares.forEach(share -> markArrival(share.getKey(), null));
      if (--visitCount == 0) {
        partsByKey.clear();
      }
      visit.visitor.onEnd(visit.failure);
    } else if (shares.isEmpty()) {
      startCursor(visit, visit.endOffset);
    } else if (visit.hasStoredPartBelow(shares.getFirst().part().startOffset())) {
      startCursor(visit, shares.getFirst().part().startOffset());
    } else {
      visit.share = shares.getFirst();
      markArrival(visit.getShare().getKey(), visit);
    }
  }

  /** {@code visit} is null for one that has ended before the part. */
  private void markArrival(PartShare.Key key, @Nullable QueueVisit visit) {
    SharedPart part = Objects.requireNonNull(partsByKey.get(key));
    part.awaitedCount--;
    if (visit != null) {
      part.arrivedVisits.add(visit);
      reachedParts.putIfAbsent(key, part);
    }
    if (part.awaitedCount == 0 && !part.arrivedVisits.isEmpty()) {
      reachedParts.putFirst(key, part);
    }
  }

  private void startCursor(QueueVisit visit, long endOffset) {
    cursor.seekRange(visit.queueId, visit.nextOffset, endOffset);
    visit.nextOffset = endOffset;
    cursorVisit = visit;
  }

  private ScanStatus advanceCursor(QueueVisit visit) {
    try {
      if (!cursor.tryLoad()) {
        return ScanStatus.READING;
      }
      if (cursor.hasEntry()) {
        visit.isStopped =
            !visit.visitor.visitMessage(
                cursor.getOffset(),
                cursor.getPosition(),
                cursor.getSize(),
                cursor.getChecksum(),
                cursor.getAttribute());
        if (!visit.isStopped) {
          cursor.nextEntry();
          return ScanStatus.YIELDED;
        }
      }
    } catch (IOException e) {
      visit.isStopped = true;
      visit.failure = e;
    }
    cursorVisit = null;
    continueVisit(visit);
    return ScanStatus.YIELDED;
  }

  /** Passes each entry of one stored part to the visit whose queue has it. */
  private final class PartRead {
    private final List<QueueVisit> visits;
    private final OwnerIndex<QueueVisit> owners;
    private final QueueLayout layout;
    private final IndexEntries entries;
    private final long endOffset;
    private int index;
    private int activeCount;
    private boolean isReading;
    private boolean isExhausted;
    private @Nullable IOException failure;

    PartRead(List<QueueVisit> visits) {
      this.visits = visits;
      activeCount = visits.size();
      owners = new OwnerIndex<>(visits, visit -> visit.getShare().findKeyRange());
      layout = PartShare.combineShares(visits.stream().map(QueueVisit::getShare).toList());
      long startOffset =
          Math.max(
              layout.parts().getFirst().startOffset(),
              visits.stream().mapToLong(visit -> visit.nextOffset).min().orElseThrow());
      endOffset =
          Math.min(
              layout.ownStartOffset(),
              visits.stream().mapToLong(visit -> visit.endOffset).max().orElseThrow());
      entries = new IndexEntries(Math.clamp(endOffset - startOffset, 1, batchEntries));
      entries.reset(startOffset);
    }

    ScanStatus runStep() {
      if (isReading) {
        return ScanStatus.READING;
      }
      if (failure != null || activeCount == 0 || isExhausted) {
        finishRead();
      } else if (index < entries.getCount()) {
        visitEntry();
        index++;
      } else if (entries.getEndOffset() >= endOffset) {
        finishRead();
      } else {
        readBatch(entries.getEndOffset());
      }
      return isReading ? ScanStatus.READING : ScanStatus.YIELDED;
    }

    private void readBatch(long offset) {
      isReading = true;
      index = 0;
      store.readCombinedPart(
          layout,
          offset,
          ReadMode.ON_DISK,
          entries,
          () -> {
            isReading = false;
            isExhausted = entries.getEndOffset() <= offset;
          },
          cause -> {
            isReading = false;
            failure = cause;
          });
    }

    private void visitEntry() {
      if (!entries.isPresent(index)) {
        return;
      }
      long offset = entries.getFirstOffset() + index;
      long keyHash = PartReader.getLocalKeyHash(layout.parts().getFirst(), entries, index);
      QueueVisit visit =
          owners.findOwner(keyHash, owner -> owner.getShare().hasEntry(entries, index, keyHash));
      if (visit != null
          && !visit.isStopped
          && offset >= visit.nextOffset
          && offset < visit.endOffset) {
        visit.isStopped =
            !visit.visitor.visitMessage(
                offset,
                entries.getPosition(index),
                entries.getSize(index),
                entries.getChecksum(index),
                visit.getShare().getVisiblePosition(entries, index));
        activeCount -= visit.isStopped ? 1 : 0;
      }
    }

    private void finishRead() {
      partRead = null;
      for (QueueVisit visit : visits) {
        visit.nextOffset = visit.getShare().part().endOffset();
        visit.share = null;
        if (failure != null && !visit.isStopped) {
          visit.isStopped = true;
          visit.failure = failure;
        }
        runnableVisits.add(visit);
      }
    }
  }
}
