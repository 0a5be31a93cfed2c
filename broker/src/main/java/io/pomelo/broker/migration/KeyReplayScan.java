package io.pomelo.broker.migration;

import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;

/**
 * Reads a queue's index, and computes the progress that acknowledges everything below an offset
 * except the messages of some keys. At the limit of ranges, all later messages stay unacknowledged.
 */
public final class KeyReplayScan implements QueueIndexStore.ReadCallback {
  private static final int READ_ENTRY_COUNT = 8192;

  private final QueueIndexStore indexStore;
  private final QueueOffset end;
  private final IntHashSet keys = new IntHashSet();
  private final Consumer<QueueProgress> resultHandler;
  private final Consumer<IOException> failureHandler;

  /** The runs of acknowledged offsets. The first starts at 0, and may be empty. */
  private final List<OffsetRange> runs = new ArrayList<>();

  private long runStartOffset;

  /** {@code keys} are the low 32 bits of key hashes. */
  public KeyReplayScan(
      QueueIndexStore indexStore,
      QueueOffset end,
      Collection<Integer> keys,
      Consumer<QueueProgress> resultHandler,
      Consumer<IOException> failureHandler) {
    this.indexStore = indexStore;
    this.end = end;
    this.keys.addAll(keys);
    this.resultHandler = resultHandler;
    this.failureHandler = failureHandler;
  }

  public void startScan() {
    scanFrom(indexStore.getStartOffset(end.queueId()));
  }

  @Override
  public void onEntries(IndexEntries entries) {
    for (int index = 0; index < entries.getCount(); index++) {
      long offset = entries.getFirstOffset() + index;
      if (offset < end.offset() && keys.contains(entries.getLowKeyHash(index))) {
        endRun(offset);
      }
    }
    scanFrom(entries.getCount() == 0 ? end.offset() : entries.getEndOffset());
  }

  @Override
  public void onFailure(IOException failure) {
    failureHandler.accept(failure);
  }

  private void scanFrom(long offset) {
    if (offset < end.offset() && runs.size() <= QueueProgress.MAX_RANGE_COUNT) {
      indexStore.readEntries(
          end.queueId(), offset, (int) Math.min(READ_ENTRY_COUNT, end.offset() - offset), this);
      return;
    }
    // After an early end, this run exceeds the limit, and the progress omits it.
    endRun(end.offset());
    resultHandler.accept(
        new QueueProgress(runs.getFirst().endOffset(), runs.subList(1, runs.size())));
  }

  private void endRun(long endOffset) {
    if (runs.isEmpty() || runStartOffset < endOffset) {
      runs.add(new OffsetRange(runStartOffset, endOffset));
    }
    runStartOffset = endOffset + 1;
  }
}
