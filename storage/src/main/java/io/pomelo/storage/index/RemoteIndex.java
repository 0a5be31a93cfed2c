package io.pomelo.storage.index;

import io.pomelo.protocol.history.HistorySource;
import java.io.IOException;
import java.util.function.Consumer;

/** Reads the index entries of remote prefixes. */
@FunctionalInterface
public interface RemoteIndex {
  /** The source did not answer, or its answer is outdated. The same read may succeed later. */
  class UnavailableException extends IOException {
    public UnavailableException(String message) {
      super(message);
    }
  }

  /**
   * Fills {@code target} from its first offset, or from a higher one if the messages between have
   * expired. An empty result has advanced. One of the callbacks runs after this call has returned.
   *
   * @param needsRoutingHashes whether each entry must have its whole key hash
   */
  void readEntries(
      HistorySource source,
      int maxCount,
      boolean needsRoutingHashes,
      IndexEntries target,
      Runnable onSuccess,
      Consumer<IOException> onFailure);
}
