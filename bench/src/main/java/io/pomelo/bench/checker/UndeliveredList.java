package io.pomelo.bench.checker;

import org.jspecify.annotations.Nullable;

/**
 * Messages of one key that no consumer group has received, sorted by due time and then by id.
 * Messages nearly always enter at the tail and leave near the head, so both take constant time.
 */
final class UndeliveredList {
  private @Nullable TrackedMessage head;
  private @Nullable TrackedMessage tail;

  /**
   * Where the last delivery's scan ended. No message up to {@code last} must precede a message of
   * {@code sender} whose id is below {@code endId}.
   */
  private record ScannedPrefix(TrackedMessage last, Sender sender, long endId) {}

  /** Saves a batch of a hot key from scanning the other producers' sends for each message. */
  private @Nullable ScannedPrefix scannedPrefix;

  boolean isEmpty() {
    return head == null;
  }

  void addMessage(TrackedMessage message) {
    TrackedMessage previous = tail != null && tail.dueAtMs <= message.dueAtMs ? tail : null;
    TrackedMessage next = previous == null ? head : null;
    while (next != null && next.dueAtMs <= message.dueAtMs) {
      previous = next;
      next = next.nextUndelivered;
    }
    linkMessages(previous, message);
    linkMessages(message, next);
  }

  /** Removes a message that must not be delivered, if it is present. */
  void removeProhibited(TrackedMessage message) {
    removeMessage(message, false);
  }

  /** Removes a delivered message, and marks and removes those that had to precede it. */
  void removeDelivered(TrackedMessage message) {
    removeMessage(message, true);
  }

  private void removeMessage(TrackedMessage message, boolean delivered) {
    TrackedMessage previous = null;
    // A send that completes from now on precedes only messages that are not in the list yet.
    long endId = tail == null ? 0 : tail.id + 1;
    ScannedPrefix prefix = scannedPrefix;
    scannedPrefix = null;
    if (prefix != null
        && prefix.sender().equals(message.sender)
        && prefix.last().id < message.id
        && message.id < prefix.endId()) {
      previous = prefix.last();
      endId = prefix.endId();
    }
    TrackedMessage current = previous == null ? head : previous.nextUndelivered;
    while (current != null) {
      TrackedMessage next = current.nextUndelivered;
      if (current.id == message.id) {
        unlinkMessage(previous, current);
        if (delivered && previous != null && !message.isDelayed()) {
          scannedPrefix = new ScannedPrefix(previous, message.sender, endId);
        }
        return;
      }
      if (delivered && current.mustPrecede(message)) {
        current.overtakenById = message.id;

        unlinkMessage(previous, current);
      } else {
        endId = Math.min(endId, current.firstIdAfterCompletion);
        previous = current;
      }
      current = next;
    }
  }

  private void unlinkMessage(@Nullable TrackedMessage previous, TrackedMessage message) {
    linkMessages(previous, message.nextUndelivered);
    message.nextUndelivered = null;
  }

  private void linkMessages(@Nullable TrackedMessage previous, @Nullable TrackedMessage next) {
    if (previous == null) {
      head = next;
    } else {
      previous.nextUndelivered = next;
    }
    if (next == null) {
      tail = previous;
    }
  }
}
