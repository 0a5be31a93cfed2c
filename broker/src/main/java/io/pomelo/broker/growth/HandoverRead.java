package io.pomelo.broker.growth;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.growth.DescribeHandoverResponse;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Answers one DESCRIBE_HANDOVER request. It takes the progress, offsets and held keys of all queues
 * at one moment, and then reads the keys of the unacknowledged messages from the indexes.
 */
final class HandoverRead implements QueueIndexStore.ReadCallback {
  /** A queue whose unacknowledged messages exceed what is left of this has a backlog. */
  static final int MAX_LISTED_MESSAGES = 16_384;

  private static final int READ_ENTRY_COUNT = 256;

  private record Run(int queueId, long startOffset, long endOffset, Set<Integer> keys) {}

  private final QueueIndexStore indexStore;
  private final Request request;
  private final List<Supplier<HandoverState>> states = new ArrayList<>();
  private final Deque<Run> unreadRuns = new ArrayDeque<>();
  private final IndexEntries cachedEntries = new IndexEntries(READ_ENTRY_COUNT);
  private long remainingMessageCount = MAX_LISTED_MESSAGES;

  HandoverRead(QueueIndexStore indexStore, Request request) {
    this.indexStore = indexStore;
    this.request = request;
  }

  void addState(HandoverState state) {
    states.add(() -> state);
  }

  void addQueue(int queueId, long handoverOffset, QueueProgress progress, List<Integer> heldKeys) {
    Set<Integer> keys = new LinkedHashSet<>();
    List<Run> runs = new ArrayList<>();
    long startOffset = progress.watermark();
    for (Iterator<OffsetRange> acknowledged = progress.ranges().iterator();
        startOffset < handoverOffset; ) {
      OffsetRange next =
          acknowledged.hasNext()
              ? acknowledged.next()
              : new OffsetRange(handoverOffset, handoverOffset);
      runs.add(new Run(queueId, startOffset, Math.min(next.startOffset(), handoverOffset), keys));
      startOffset = next.endOffset();
    }
    long messageCount = runs.stream().mapToLong(run -> run.endOffset() - run.startOffset()).sum();
    boolean hasBacklog = messageCount > remainingMessageCount;
    if (!hasBacklog) {
      remainingMessageCount -= messageCount;
      unreadRuns.addAll(runs);
    }
    states.add(() -> new HandoverState(handoverOffset, hasBacklog, List.copyOf(keys), heldKeys));
  }

  /** Reads the remaining keys, and then sends the response. */
  void readKeys() {
    while (!unreadRuns.isEmpty()) {
      Run run = unreadRuns.getFirst();
      int count = (int) Math.min(READ_ENTRY_COUNT, run.endOffset() - run.startOffset());
      if (!indexStore.readCached(run.queueId(), run.startOffset(), count, cachedEntries)) {
        indexStore.readEntries(run.queueId(), run.startOffset(), count, this);
        return;
      }
      collectKeys(cachedEntries);
    }
    request.sendResponse(new DescribeHandoverResponse(states.stream().map(Supplier::get).toList()));
  }

  @Override
  public void onEntries(IndexEntries entries) {
    collectKeys(entries);
    readKeys();
  }

  @Override
  public void onFailure(IOException failure) {
    request.sendError(
        ErrorCode.STORAGE_FAILURE,
        "the replica cannot read the index of a sealed queue: " + failure.getMessage());
  }

  /**
   * The entries start above the run's start, or there are none, if retention has removed the
   * others.
   */
  private void collectKeys(IndexEntries entries) {
    Run run = unreadRuns.removeFirst();
    for (int index = 0;
        index < entries.getCount() && entries.getFirstOffset() + index < run.endOffset();
        index++) {
      run.keys().add(entries.getKeyHash(index));
    }
    if (entries.getCount() > 0 && entries.getEndOffset() < run.endOffset()) {
      unreadRuns.addFirst(
          new Run(run.queueId(), entries.getEndOffset(), run.endOffset(), run.keys()));
    }
  }
}
