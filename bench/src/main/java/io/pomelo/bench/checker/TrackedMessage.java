package io.pomelo.bench.checker;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The checker's record of one send. The monitor of {@link #key} guards all mutable fields. */
public final class TrackedMessage {
  /** The due time of a message that has no delay. */
  public static final long NOT_DELAYED = 0;

  static final long NEVER = Long.MAX_VALUE;
  static final long NO_ID = -1;

  final long id;
  final KeyHistory key;
  final Sender sender;
  final long dueAtMs;
  final @Nullable TrackedTransaction transaction;
  final DeliveryListener listener;

  @Nullable SendOutcome outcome;
  @Nullable ReportedCancellation cancelOutcome;
  long acknowledgedAtMs = NEVER;
  boolean prohibitionRecorded;

  /** Sends of this key with this id or a higher one began after this send had completed. */
  long firstIdAfterCompletion = Long.MAX_VALUE;

  /** A later message that was delivered first, after which this one must never be delivered. */
  long overtakenById = NO_ID;

  // The state of UnfinishedMessages, which reads the first field without the monitor too.
  volatile boolean isFinished;
  boolean isEvicted;

  /** The link of {@link UndeliveredList}. */
  @Nullable TrackedMessage nextUndelivered;

  // One bit for each consumer group that has received the message. The first 32 are inline, which
  // saves each delivery two cache misses.
  private int receivedLowGroups;
  private @Nullable BitSet receivedHighGroups;
  private int receivedGroupCount;

  // Set by the first delivery to any consumer group.
  int queue;
  long offset;
  long indexInKey;

  TrackedMessage(
      long id,
      KeyHistory key,
      Sender sender,
      long dueAtMs,
      @Nullable TrackedTransaction transaction,
      DeliveryListener listener) {
    this.id = id;
    this.key = key;

    this.sender = sender;
    this.dueAtMs = dueAtMs;
    this.transaction = transaction;
    this.listener = listener;
  }

  boolean isDelayed() {
    return dueAtMs != NOT_DELAYED;
  }

  boolean isDelivered() {
    return receivedGroupCount > 0;
  }

  boolean isReceivedBy(int groupIndex) {
    return groupIndex < Integer.SIZE
        ? (receivedLowGroups & (1 << groupIndex)) != 0
        : receivedHighGroups != null && receivedHighGroups.get(groupIndex);
  }

  /** Adds a group that had not received the message, and returns the number of those that have. */
  int addReceivingGroup(int groupIndex) {
    if (groupIndex < Integer.SIZE) {
      receivedLowGroups |= 1 << groupIndex;
    } else {
      if (receivedHighGroups == null) {
        receivedHighGroups = new BitSet();
      }
      receivedHighGroups.set(groupIndex);
    }
    return ++receivedGroupCount;
  }

  /** Returns the time from which the broker provably had to deliver this, or {@link #NEVER}. */
  long getConfirmedAtMs() {
    return transaction == null ? acknowledgedAtMs : transaction.getConfirmedAtMs();
  }

  /** Returns whether P2 orders this before {@code other}, a later element of the same list. */
  boolean mustPrecede(TrackedMessage other) {
    if (isDelayed()) {
      // A timer that was stored after its due time may find that later ones have already fired.
      return dueAtMs < other.dueAtMs && getConfirmedAtMs() < dueAtMs;
    }
    boolean completedFirst = other.id >= firstIdAfterCompletion;
    if (sender.producerIndex() == other.sender.producerIndex()) {
      return completedFirst || (sender.pipelined() && other.sender.pipelined());
    }
    return completedFirst && outcome == SendOutcome.ACKNOWLEDGED;
  }

  /** Returns the violation that any delivery is, or null if the message may be delivered. */
  @Nullable ViolationType getProhibition() {
    if (outcome == SendOutcome.REFUSED) {
      return ViolationType.REFUSED_BUT_DELIVERED;
    }
    if (transaction != null && transaction.state == TrackedTransaction.State.ROLLED_BACK) {
      return ViolationType.ROLLED_BACK_DELIVERED;
    }
    return cancelOutcome == ReportedCancellation.CANCELLED
        ? ViolationType.CANCELLED_BUT_DELIVERED
        : null;
  }

  /** Returns whether every consumer group must receive the message. */
  boolean isRequired() {
    if (getProhibition() != null) {
      return false;
    }
    if (isDelivered()) {
      return true;
    }
    return outcome == SendOutcome.ACKNOWLEDGED
        && cancelOutcome != ReportedCancellation.UNKNOWN
        && (transaction == null || transaction.state == TrackedTransaction.State.COMMITTED);
  }

  @Override
  public String toString() {
    return "message "
        + id
        + " (topic "
        + key.getTopic()
        + ", key "
        + key.getKey()
        + ", producer "
        + sender.producerIndex()
        + ", outcome "
        + outcome
        + (isDelayed() ? ", due at " + dueAtMs : "")
        + (isDelivered() ? ", queue " + queue + ", offset " + offset : "")
        + ")";
  }
}
