package io.pomelo.broker.queue;

import io.pomelo.protocol.history.HistorySource;
import io.pomelo.storage.index.RemoteIndex;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Reads remote prefixes, whatever holds them. Each call ends within a few seconds, after it has
 * returned. It fails with a {@link RemoteIndex.UnavailableException} rather than omit a message.
 */
public interface RemoteHistory extends RemoteIndex {
  /**
   * Passes the records at {@code offsets}, which ascend, to {@code callback}. Each has its origin
   * and {@code targetQueueId}, so it can be larger than its index entry says.
   */
  void readRecords(
      HistorySource source, List<Long> offsets, int targetQueueId, ReadCallback callback);

  /** Finds the first offset whose message became visible since {@code timeMs}. */
  void findOffset(
      HistorySource source, long timeMs, LongConsumer onFound, Consumer<IOException> onFailure);
}
