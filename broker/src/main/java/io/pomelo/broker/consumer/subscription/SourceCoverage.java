package io.pomelo.broker.consumer.subscription;

import java.util.Collection;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** How completely a leader knows the subscriptions of one other broker group. */
final class SourceCoverage {
  /** {@code copyNumber} is that of the full copy in which a limit last refused a subscription. */
  record Refusal(String message, int copyNumber) {}

  private final Map<Integer, Refusal> refusalsByTopicId = new TreeMap<>();
  private int copyNumber;
  private long confirmedMs;
  private long confirmedEpoch;
  private boolean isConfirmed;
  private boolean isSilent;
  private OptionalLong firstAttemptNanos;

  SourceCoverage(long confirmedMs, long nowNanos) {
    this.confirmedMs = confirmedMs;
    firstAttemptNanos = OptionalLong.of(nowNanos);
  }

  /** Returns a time by which every subscription that the group had created is known here. */
  long getConfirmedMs() {
    return confirmedMs;
  }

  /** Returns whether the last round received all changes. */
  boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns whether the last round received all changes, and no limit has refused one. */
  boolean isComplete() {
    return isConfirmed && refusalsByTopicId.isEmpty();
  }

  /** Returns whether no node of the group answered in the last round. */
  boolean isSilent() {
    return isSilent;
  }

  /**
   * Returns for how long this leader has asked in vain. The time since the last confirmed round is
   * no measure, because a group outside the ring is asked only in full rounds.
   */
  long getWaitNanos(long nowNanos) {
    return nowNanos - firstAttemptNanos.orElse(nowNanos);
  }

  Collection<Refusal> getRefusals() {
    return refusalsByTopicId.values();
  }

  /**
   * Returns whether a round of at least {@code epoch} has copied all subscriptions to the topic.
   */
  boolean coversTopic(int topicId, long epoch) {
    return confirmedEpoch >= epoch && !refusalsByTopicId.containsKey(topicId);
  }

  void addRefusal(int topicId, String message) {
    refusalsByTopicId.put(topicId, new Refusal(message, copyNumber));
  }

  /** The next confirmed round forgets the refusals that have not been repeated since this call. */
  void beginRetry() {
    copyNumber++;
  }

  void beginRound(long nowNanos) {
    if (firstAttemptNanos.isEmpty()) {
      firstAttemptNanos = OptionalLong.of(nowNanos);
    }
  }

  void confirmRound(long epoch, long roundStartMs) {
    confirmedEpoch = epoch;
    isConfirmed = true;
    isSilent = false;
    firstAttemptNanos = OptionalLong.empty();
    refusalsByTopicId.values().removeIf(refusal -> refusal.copyNumber() < copyNumber);
    if (refusalsByTopicId.isEmpty()) {
      confirmedMs = Math.max(confirmedMs, roundStartMs);
    }
  }

  void failRound(boolean hasAnswered) {
    isConfirmed = false;
    isSilent = !hasAnswered;
  }
}
