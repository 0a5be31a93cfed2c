package io.pomelo.broker.inspection;

import io.pomelo.broker.queue.OffsetSearch;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Finds whether a queue's index has an entry for the record at {@code position}. */
record EntrySearch(
    QueueIndexStore indexStore,
    int queueId,
    long position,
    Consumer<Boolean> onResult,
    Consumer<IOException> failureHandler)
    implements QueueIndexStore.ReadCallback {
  private static final int BATCH_ENTRIES = 16_384;

  /** Scans the entries from {@code visiblePosition} on. */
  void startSearch(long visiblePosition) {
    OffsetSearch.findOffset(indexStore, queueId, visiblePosition, this::readFrom, failureHandler);
  }

  @Override
  public void onEntries(IndexEntries entries) {
    boolean isFound =
        IntStream.range(0, entries.getCount())
            .anyMatch(index -> entries.isPresent(index) && entries.getPosition(index) == position);
    if (isFound || entries.getCount() == 0) {
      onResult.accept(isFound);
    } else {
      readFrom(entries.getEndOffset());
    }
  }

  @Override
  public void onFailure(IOException failure) {
    failureHandler.accept(failure);
  }

  private void readFrom(long offset) {
    indexStore.readEntries(queueId, offset, BATCH_ENTRIES, this);
  }
}
