package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.protocol.metadata.HashRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive offsets of a queue that one connection was served. Those from before a split
 * include the messages of the other children, in which a commit therefore counts too. That holds
 * only while the client has kept its buffer.
 */
final class ServedOffsets {
  /**
   * The client has handled the keys in {@code hashRange} from {@code startOffset} to {@code
   * endOffset}, if {@code claim} holds.
   *
   * @param pullSequence the sequence of the pull at {@code startOffset}. The messages count for no
   *     reset that the client has confirmed since, because it may have handled them before that
   * @param isFinal whether it holds no further message of them
   */
  record Handled(
      HashRange hashRange,
      long startOffset,
      long endOffset,
      int pullSequence,
      boolean isFinal,
      CommitClaim claim) {
    Handled withEmptyRange() {
      return new Handled(hashRange, startOffset, startOffset, pullSequence, isFinal, claim);
    }

    /** Returns the queues that have these keys in the metadata of {@code parent}. */
    List<LocalQueue> listQueues(LocalQueue parent) {
      return parent.topic().listOpenQueues(hashRange).stream()
          .map(queue -> new LocalQueue(parent.topic(), queue))
          .toList();
    }
  }

  /** The offset up to which the commits of consecutive runs result from the client's own work. */
  private static final class OwnProgress {
    long offset;

    OwnProgress(long offset) {
      this.offset = offset;
    }
  }

  /**
   * The claim that the client has reached a committed offset by handling its buffer. It may instead
   * have adopted the group's offset, through a query or a reset that another node has answered.
   */
  static final class CommitClaim {
    private final OwnProgress progress;
    private final long commitOffset;
    private final long handledEndOffset;

    private CommitClaim(OwnProgress progress, long commitOffset, long handledEndOffset) {
      this.progress = progress;
      this.commitOffset = commitOffset;
      this.handledEndOffset = handledEndOffset;
    }

    boolean isProven() {
      return progress.offset >= handledEndOffset;
    }

    /**
     * Proves the claim if the group has no higher offset than this connection's proven commits.
     *
     * @param groupOffset read after the commit's arrival, and before it is stored
     */
    void verifyAgainst(long groupOffset) {
      if (groupOffset <= progress.offset) {
        progress.offset = Math.max(progress.offset, commitOffset);
      }
    }
  }

  /** The responses of consecutive pulls with one hash range. */
  private static final class Run {
    final HashRange hashRange;
    long startOffset;
    long endOffset;

    /** The offset after the last delivered message. */
    long deliveredEndOffset;

    /** The sequence of the pull at {@link #startOffset}. */
    int pullSequence;

    Run(HashRange hashRange, long offset) {
      this.hashRange = hashRange;
      startOffset = offset;
      endOffset = offset;
      deliveredEndOffset = offset;
    }
  }

  private Run current;
  private OwnProgress progress;
  private int lastPullSequence;

  /**
   * The run that {@link #current} has continued after a split, until its final commit is stored.
   */
  private @Nullable Run beforeSplit;

  ServedOffsets(HashRange hashRange, long offset) {
    current = new Run(hashRange, offset);
    progress = new OwnProgress(offset);
  }

  void recordPull(HashRange hashRange, long offset, int sequence) {
    lastPullSequence = sequence;
    updateRun(hashRange, offset);
  }

  /** Notes that the latest pull, at {@code offset}, reads the keys in {@code hashRange}. */
  void updateRun(HashRange hashRange, long offset) {
    boolean isContinuation = offset == current.endOffset;
    if (!isContinuation || !hashRange.equals(current.hashRange)) {
      beforeSplit = isContinuation && hashRange.end() < current.hashRange.end() ? current : null;
      current = new Run(hashRange, offset);
    }
    if (!isContinuation) {
      progress = new OwnProgress(offset);
    }
    if (current.startOffset == current.endOffset) {
      current.pullSequence = lastPullSequence;
    }
  }

  /**
   * Notes that the client may have dropped what it was served. The runs are emptied and not
   * removed, because their final commit lifts the children's fences.
   */
  void discardBuffer() {
    current.startOffset = current.endOffset;
    if (beforeSplit != null) {
      beforeSplit.startOffset = beforeSplit.endOffset;
    }
    progress = new OwnProgress(current.endOffset);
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
   * Notes a commit of {@code offset}, and returns what it implies for the keys that have left
   * {@code hashRange}, or null.
   */
  @Nullable Handled recordCommit(HashRange hashRange, long offset) {
    Run run = beforeSplit != null ? beforeSplit : current;
    if (run.hashRange.end() <= hashRange.end() || offset < run.startOffset) {
      progress.offset = Math.max(progress.offset, offset);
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
        run.pullSequence,
        isComplete && beforeSplit != null,
        new CommitClaim(progress, offset, Math.min(offset, run.deliveredEndOffset)));
  }

  /** Notes that a final commit is stored. */
  void completeSplit(Handled handled) {
    if (beforeSplit != null && beforeSplit.hashRange.end() == handled.hashRange().end()) {
      beforeSplit = null;
    }
  }
}
