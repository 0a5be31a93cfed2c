package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.protocol.metadata.HashRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive offsets of a queue that one connection was served. Those from before a split
 * include the messages of the other children, in which a commit therefore counts too.
 */
final class ServedOffsets {
  /**
   * The client has handled the keys in {@code hashRange} from {@code startOffset} to {@code
   * endOffset}.
   *
   * @param isFinal whether it holds no further message of them
   */
  record Handled(HashRange hashRange, long startOffset, long endOffset, boolean isFinal) {
    /** Returns the queues that have these keys in the metadata of {@code parent}. */
    List<LocalQueue> listQueues(LocalQueue parent) {
      return parent.topic().listOpenQueues(hashRange).stream()
          .map(queue -> new LocalQueue(parent.topic(), queue))
          .toList();
    }
  }

  /** The responses of consecutive pulls with one hash range. */
  private static final class Run {
    final HashRange hashRange;
    final long startOffset;
    long endOffset;

    /** The offset after the last delivered message. */
    long deliveredEndOffset;

    Run(HashRange hashRange, long offset) {
      this.hashRange = hashRange;
      startOffset = offset;
      endOffset = offset;
      deliveredEndOffset = offset;
    }
  }

  private Run current;

  /**
   * The run that {@link #current} has continued after a split, until its final commit is stored.
   */
  private @Nullable Run beforeSplit;

  ServedOffsets(HashRange hashRange, long offset) {
    current = new Run(hashRange, offset);
  }

  void recordPull(HashRange hashRange, long offset) {
    boolean isContinuation = offset == current.endOffset;
    if (!isContinuation || !hashRange.equals(current.hashRange)) {
      beforeSplit = isContinuation && hashRange.end() < current.hashRange.end() ? current : null;
      current = new Run(hashRange, offset);
    }
  }

  /**
   * Notes the response to the latest pull. {@code deliveredEndOffset} is -1 if it has no message.
   */
  void recordResponse(long nextOffset, long deliveredEndOffset) {
    current.endOffset = Math.max(current.endOffset, nextOffset);
    current.deliveredEndOffset = Math.max(current.deliveredEndOffset, deliveredEndOffset);
  }

  /** Returns whether the latest responses ended with a message, whose commit reaches their end. */
  boolean endsWithMessage() {
    return current.startOffset < current.endOffset
        && current.deliveredEndOffset == current.endOffset;
  }

  /**
   * Returns what a commit of {@code offset} implies for the keys that have left {@code hashRange},
   * or null.
   */
  @Nullable Handled findHandled(HashRange hashRange, long offset) {
    Run run = beforeSplit != null ? beforeSplit : current;
    if (run.hashRange.end() <= hashRange.end() || offset < run.startOffset) {
      return null;
    }
    boolean isComplete = offset >= run.deliveredEndOffset;
    // The keys of a second split were still served by the current run, so their commit is not
    // final.
    long firstHash = beforeSplit != null ? current.hashRange.end() : hashRange.end();
    return new Handled(
        new HashRange(firstHash, run.hashRange.end()),
        run.startOffset,
        isComplete ? run.endOffset : offset,
        isComplete && beforeSplit != null);
  }

  /** Notes that a final commit is stored. */
  void completeSplit(Handled handled) {
    if (beforeSplit != null && beforeSplit.hashRange.end() == handled.hashRange().end()) {
      beforeSplit = null;
    }
  }
}
