package io.pomelo.broker.queue;

import io.pomelo.storage.index.PrefixScale;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Converts a retention time to a visible position in the prefix of a moved queue, whose messages
 * are older than their positions. It is local state, which each request refreshes in the
 * background.
 */
public final class PrefixCutoffs {
  private static final int MAX_ACTIVE_SEARCHES = 4;

  /** The messages of {@code prefix} below {@code position} became visible before {@code timeMs}. */
  private record Cutoff(PrefixScale prefix, long timeMs, long position) {}

  private final QueueIndexStore indexStore;
  private final TimeSearch timeSearch;
  private final Map<Integer, Cutoff> cutoffsByQueueId = new HashMap<>();
  private final SequencedMap<Integer, Long> requestedTimesByQueueId = new LinkedHashMap<>();
  private int activeSearchCount;

  PrefixCutoffs(QueueIndexStore indexStore, TimeSearch timeSearch) {
    this.indexStore = indexStore;
    this.timeSearch = timeSearch;
  }

  /**
   * Returns a visible position below which all messages of the queue's prefix became visible before
   * {@code timeMs}, or 0. A later call returns a more exact one.
   */
  public long findCutoff(int queueId, long timeMs) {
    PrefixScale prefix = findRetainedPrefix(queueId);
    if (prefix == null) {
      return 0;
    }
    requestedTimesByQueueId.put(queueId, timeMs);
    Cutoff cutoff = cutoffsByQueueId.get(queueId);
    return cutoff != null && cutoff.prefix().equals(prefix) && cutoff.timeMs() <= timeMs
        ? cutoff.position()
        : 0;
  }

  void poll() {
    for (int count = 0;
        count < MAX_ACTIVE_SEARCHES
            && activeSearchCount < MAX_ACTIVE_SEARCHES
            && !requestedTimesByQueueId.isEmpty();
        count++) {
      Map.Entry<Integer, Long> request = requestedTimesByQueueId.pollFirstEntry();
      startSearch(request.getKey(), request.getValue());
    }
  }

  void removeObsoleteCutoffs() {
    cutoffsByQueueId.keySet().removeIf(queueId -> findRetainedPrefix(queueId) == null);
  }

  private void startSearch(int queueId, long timeMs) {
    PrefixScale prefix = findRetainedPrefix(queueId);
    if (prefix == null) {
      return;
    }
    activeSearchCount++;
    timeSearch.findPrefixOffset(
        queueId,
        timeMs,
        offset -> {
          activeSearchCount--;
          long position =
              offset >= prefix.endOffset() ? prefix.getEndPosition() : prefix.toPosition(offset);
          cutoffsByQueueId.put(queueId, new Cutoff(prefix, timeMs, position));
        },
        // The messages stay until a later search succeeds.
        _ -> activeSearchCount--);
  }

  private @Nullable PrefixScale findRetainedPrefix(int queueId) {
    PrefixScale prefix = indexStore.getLayout(queueId).prefix();
    return prefix != null
            && indexStore.getLayout(queueId).expiredPosition() < prefix.getEndPosition()
        ? prefix
        : null;
  }
}
