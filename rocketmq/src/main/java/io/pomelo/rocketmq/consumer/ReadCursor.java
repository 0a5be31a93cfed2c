package io.pomelo.rocketmq.consumer;

import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.ResolvePullRequest.History;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Caches the leader's last answer for the consecutive pulls of one connection in one queue. */
final class ReadCursor {
  /** After a longer interval between two pulls, another consumer may have had the queue. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** From this offset on, the answer has no message to omit. */
  private long unrestrictedOffset = Long.MAX_VALUE;

  private long respondedNanos;
  private @Nullable QueueProgress omitted;
  private @Nullable History unanswered;

  boolean isUnrestricted(long offset, long nowNanos) {
    return offset >= unrestrictedOffset && nowNanos - respondedNanos < MAX_IDLE_NANOS;
  }

  /** Returns what the last answer omits, or null if there is no answer. */
  @Nullable QueueProgress getOmitted() {
    return omitted;
  }

  /** Returns what the last request to the leader has stated, unless it was answered. */
  @Nullable History getUnanswered() {
    return unanswered;
  }

  void recordRequest(History history) {
    clearAnswer();
    unanswered = history;
  }

  /** Ignores an answer whose request a later one, or {@link #clearAnswer}, has superseded. */
  @SuppressWarnings("ReferenceEquality") // Two requests can state equal facts.
  void recordAnswer(History history, long offset, QueueProgress omittedOffsets) {
    if (unanswered == history) {
      unanswered = null;
      omitted = omittedOffsets;
      unrestrictedOffset = Math.max(offset, omittedOffsets.getEndOffset());
    }
  }

  void recordResponse(long nowNanos) {
    respondedNanos = nowNanos;
  }

  void clearAnswer() {
    unrestrictedOffset = Long.MAX_VALUE;
    omitted = null;
    unanswered = null;
  }
}
