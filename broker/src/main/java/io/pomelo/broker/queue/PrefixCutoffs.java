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

  /** The topic setting whose age a cutoff has. */
  public enum Limit {
    RETENTION,
    MIN_RETENTION
  }

  private record Key(int queueId, Limit limit) {}

  /** The messages of {@code prefix} below {@code position} became visible before {@code timeMs}. */
  private record Cutoff(PrefixScale prefix, long timeMs, long position) {}

  private final QueueIndexStore indexStore;
  private final TimeSearch timeSearch;
  private final Map<Key, Cutoff> cutoffs = new HashMap<>();
  private final SequencedMap<Key, Long> requestedTimes = new LinkedHashMap<>();
  private int activeSearchCount;

  PrefixCutoffs(QueueIndexStore indexStore, TimeSearch timeSearch) {
    this.indexStore = indexStore;
    this.timeSearch = timeSearch;
  }

  /**
   * Returns a visible position below which all messages of the queue's prefix became visible before
   * {@code timeMs}, or 0. A later call returns a more exact one.
   *
   * @param isUnknownPrefixOld whether to return the prefix's end until its first search has ended
   */
  public long findCutoff(int queueId, Limit limit, long timeMs, boolean isUnknownPrefixOld) {
    PrefixScale prefix = findRetainedPrefix(queueId);
    if (prefix == null) {
      return 0;
    }
    Key key = new Key(queueId, limit);
    requestedTimes.put(key, timeMs);
    Cutoff cutoff = cutoffs.get(key);
    if (cutoff == null || !cutoff.prefix().equals(prefix)) {
      return isUnknownPrefixOld ? prefix.getEndPosition() : 0;
    }
    return cutoff.timeMs() <= timeMs ? cutoff.position() : 0;
  }

  void poll() {
    for (int count = 0;
        count < MAX_ACTIVE_SEARCHES
            && activeSearchCount < MAX_ACTIVE_SEARCHES
            && !requestedTimes.isEmpty();
        count++) {
      Map.Entry<Key, Long> request = requestedTimes.pollFirstEntry();
      startSearch(request.getKey(), request.getValue());
    }
  }

  void removeObsoleteCutoffs() {
    cutoffs.keySet().removeIf(key -> findRetainedPrefix(key.queueId()) == null);
  }

  private void startSearch(Key key, long timeMs) {
    PrefixScale prefix = findRetainedPrefix(key.queueId());
    if (prefix == null) {
      return;
    }
    activeSearchCount++;
    timeSearch.findPrefixOffset(
        key.queueId(),
        timeMs,
        offset -> {
          activeSearchCount--;
          long position =
              offset >= prefix.endOffset() ? prefix.getEndPosition() : prefix.toPosition(offset);
          cutoffs.put(key, new Cutoff(prefix, timeMs, position));
        },
        _ -> {
          activeSearchCount--;
          // The messages stay until a later search succeeds.
          cutoffs.merge(
              key,
              new Cutoff(prefix, timeMs, 0),
              (previous, empty) -> previous.prefix().equals(prefix) ? previous : empty);
        });
  }

  private @Nullable PrefixScale findRetainedPrefix(int queueId) {
    PrefixScale prefix = indexStore.getLayout(queueId).prefix();
    return prefix != null
            && indexStore.getLayout(queueId).expiredPosition() < prefix.getEndPosition()
        ? prefix
        : null;
  }
}
