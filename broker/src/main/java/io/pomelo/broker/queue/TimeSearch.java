package io.pomelo.broker.queue;

import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.PrefixScale;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.QueueLayout;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Finds the first message of a queue that became visible since some time. The log has the times of
 * this group's messages; those of a moved queue's prefix are in its entries, or in another group.
 * Each method calls one of its handlers, possibly before it returns.
 */
public final class TimeSearch {
  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final LogTimeSearch logSearch;
  private final RemoteHistory remoteHistory;

  TimeSearch(QueueTable queues, LogTimeSearch logSearch, RemoteHistory remoteHistory) {
    this.queues = queues;
    indexStore = queues.getIndexStore();
    this.logSearch = logSearch;
    this.remoteHistory = remoteHistory;
  }

  /** The result is the queue's end offset if no message qualifies. */
  public void findOffset(
      int queueId, long timeMs, LongConsumer onFound, Consumer<IOException> onFailure) {
    logSearch.findPosition(
        timeMs, position -> findOffset(queueId, timeMs, position, onFound, onFailure));
  }

  /** As the other overload, given the {@link LogTimeSearch} result for {@code timeMs}. */
  public void findOffset(
      int queueId,
      long timeMs,
      long visiblePosition,
      LongConsumer onFound,
      Consumer<IOException> onFailure) {
    PrefixScale prefix = indexStore.getLayout(queueId).prefix();
    if (prefix == null) {
      findOwnOffset(queueId, visiblePosition, onFound, onFailure);
      return;
    }
    findPrefixOffset(
        queueId,
        timeMs,
        offset -> {
          if (offset < prefix.endOffset()) {
            onFound.accept(offset);
          } else {
            findOwnOffset(
                queueId, Math.max(visiblePosition, prefix.getEndPosition()), onFound, onFailure);
          }
        },
        onFailure);
  }

  /** Searches only the prefix. The result is at least its end if none of its messages qualifies. */
  public void findPrefixOffset(
      int queueId, long timeMs, LongConsumer onFound, Consumer<IOException> onFailure) {
    PrefixScale prefix = indexStore.getLayout(queueId).prefix();
    if (prefix == null || timeMs > prefix.activatedAtMs()) {
      onFound.accept(prefix == null ? 0 : prefix.endOffset());
    } else {
      searchParts(queueId, timeMs, 0, onFound, onFailure);
    }
  }

  private void findOwnOffset(
      int queueId, long visiblePosition, LongConsumer onFound, Consumer<IOException> onFailure) {
    if (queues.findTopic(queueId) == null) {
      OffsetSearch.findOffset(indexStore, queueId, visiblePosition, onFound, onFailure);
    } else {
      OffsetSearch.findOffset(queues, queueId, visiblePosition, onFound, onFailure);
    }
  }

  private void searchParts(
      int queueId,
      long timeMs,
      long offset,
      LongConsumer onFound,
      Consumer<IOException> onFailure) {
    QueueLayout layout = indexStore.getLayout(queueId);
    IndexPart part = layout.findPart(offset);
    if (part == null || part instanceof IndexPart.Inherited) {
      onFound.accept(layout.prefix() == null ? offset : layout.prefix().endOffset());
      return;
    }
    long startOffset = Math.max(offset, part.startOffset());
    LongConsumer onPartSearched =
        found -> {
          if (found < part.endOffset()) {
            onFound.accept(Math.max(found, startOffset));
          } else {
            searchParts(queueId, timeMs, part.endOffset(), onFound, onFailure);
          }
        };
    if (timeMs <= 0) {
      onPartSearched.accept(startOffset);
    } else if (part instanceof IndexPart.Remote remote) {
      remoteHistory.findOffset(
          remote.source(),
          timeMs,
          found -> {
            // The source may have released what this group has copied meanwhile.
            if (remote.equals(indexStore.getLayout(queueId).findPart(startOffset))
                || found > getRemoteStartOffset(queueId)) {
              onPartSearched.accept(found);
            } else {
              searchParts(queueId, timeMs, offset, onFound, onFailure);
            }
          },
          failure -> {
            if (indexStore.getLayout(queueId).findRemotePart() == null) {
              searchParts(queueId, timeMs, offset, onFound, onFailure);
            } else {
              onFailure.accept(failure);
            }
          });
    } else if (part instanceof IndexPart.Imported imported && imported.lastTimeMs() < timeMs) {
      onPartSearched.accept(part.endOffset());
    } else {
      new OffsetSearch(
              indexStore,
              queueId,
              (entries, index) ->
                  !entries.isImported() || entries.getImportedTimeMs(index) >= timeMs,
              onPartSearched,
              onFailure)
          .searchRange(startOffset, part.endOffset());
    }
  }

  private long getRemoteStartOffset(int queueId) {
    IndexPart.Remote remote = indexStore.getLayout(queueId).findRemotePart();
    return remote == null ? Long.MAX_VALUE : remote.startOffset();
  }
}
