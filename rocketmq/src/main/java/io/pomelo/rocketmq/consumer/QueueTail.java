package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.protocol.consumer.QueueDescription;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The newest messages of one queue, and the pulls that wait for the next one. */
final class QueueTail {
  private final LocalQueue queue;

  /**
   * From {@link #headIndex} on, the retained messages from {@link #startOffset} to {@link
   * #endOffset}.
   */
  private final List<EncodedMessage> messages = new ArrayList<>();

  private @Nullable Pull firstWaiting;
  private long earliestDeadlineNanos;
  private int headIndex;
  private long startOffset;
  private long endOffset;
  private long minOffset;

  /** The queue's end at the leader when it was last asked. The local replica can be behind that. */
  private long leaderEndOffset;

  /** Whether a pull has used this tail since the last {@link #takeUsage}. */
  private boolean isUsed = true;

  /** Whether the stream is known to deliver the hash range of {@link #queue}. */
  private boolean isVerified;

  QueueTail(LocalQueue queue, long offset) {
    this.queue = queue;
    startOffset = offset;
    endOffset = offset;
  }

  LocalQueue getQueue() {
    return queue;
  }

  boolean isVerified() {
    return isVerified;
  }

  void markVerified() {
    isVerified = true;
  }

  /** Returns whether the tail has exactly the keys of {@code other}, from the same queue id. */
  boolean matchesQueue(LocalQueue other) {
    return queue.getStableId() == other.getStableId()
        && queue.metadata().hashRange().equals(other.metadata().hashRange());
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Returns the start of the whole queue, when the leader was last asked. */
  long getMinOffset() {
    return minOffset;
  }

  void recordLeaderOffsets(QueueDescription offsets) {
    minOffset = offsets.startOffset();
    leaderEndOffset = Math.max(leaderEndOffset, offsets.endOffset());
  }

  /** Returns whether {@code offset} is valid, and every message from it on is or will be here. */
  boolean coversOffset(long offset) {
    return offset >= startOffset && offset <= Math.max(endOffset, leaderEndOffset);
  }

  /** Returns a view of the messages from {@code offset} on. */
  List<EncodedMessage> getMessagesFrom(long offset) {
    isUsed = true;
    // Offsets are consecutive except around expired and inherited messages, so the search rarely
    // moves.
    int index = Math.clamp(messages.size() - (endOffset - offset), headIndex, messages.size());
    while (index < messages.size() && messages.get(index).getOffset() < offset) {
      index++;
    }
    return messages.subList(index, messages.size());
  }

  void addMessage(EncodedMessage message) {
    messages.add(message);
  }

  void setEndOffset(long endOffset) {
    this.endOffset = endOffset;
  }

  /** Removes and returns the oldest message. */
  EncodedMessage evictMessage() {
    EncodedMessage message = messages.set(headIndex++, messages.getLast());
    startOffset = message.getOffset() + 1;
    if (2 * headIndex >= messages.size()) {
      messages.subList(0, headIndex).clear();
      headIndex = 0;
    }
    return message;
  }

  void addWaitingPull(Pull pull) {
    if (firstWaiting == null || pull.getDeadlineNanos() - earliestDeadlineNanos < 0) {
      earliestDeadlineNanos = pull.getDeadlineNanos();
    }
    pull.nextWaiting = firstWaiting;
    firstWaiting = pull;
  }

  boolean hasExpiredPull(long nowNanos) {
    return firstWaiting != null && nowNanos - earliestDeadlineNanos >= 0;
  }

  /** Removes the waiting pulls and passes them to {@code receiver}, which may add them again. */
  void drainWaitingPulls(Consumer<Pull> receiver) {
    Pull pull = firstWaiting;
    firstWaiting = null;
    while (pull != null) {
      Pull next = pull.nextWaiting;
      pull.nextWaiting = null;
      receiver.accept(pull);
      pull = next;
    }
  }

  /** Returns whether a pull waits here, or has read here since the previous call. */
  boolean takeUsage() {
    boolean wasUsed = isUsed || firstWaiting != null;
    isUsed = false;
    return wasUsed;
  }
}
