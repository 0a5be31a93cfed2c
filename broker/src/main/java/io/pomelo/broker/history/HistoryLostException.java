package io.pomelo.broker.history;

import io.pomelo.protocol.history.HistorySource;
import io.pomelo.storage.index.RemoteIndex;

/**
 * The source no longer has the start of a read. A reader still waits: either its replica has not
 * applied the copy yet, or the leader is about to log the loss.
 */
final class HistoryLostException extends RemoteIndex.UnavailableException {
  private final long endOffset;

  HistoryLostException(HistorySource source, long endOffset) {
    super(
        "broker group %d no longer has that history of queue %d"
            .formatted(source.groupId(), source.id().queueIndex()));
    this.endOffset = endOffset;
  }

  /** Returns the first offset that the source may have. */
  long getEndOffset() {
    return endOffset;
  }
}
