package io.pomelo.grpc.consumer;

import java.util.LinkedHashMap;

/**
 * The next attempt of each message that this node retries in place. The counts outlive a
 * subscription's clients, because the message may be what ends them.
 */
final class AttemptCounts {
  /** The counts of messages whose queue has moved are never removed otherwise. */
  private static final int MAX_ENTRY_COUNT = 16_384;

  private record MessageKey(String group, String nativeId) {
    MessageKey(Offer offer) {
      this(offer.getName().group(), offer.getNativeId());
    }
  }

  private final LinkedHashMap<MessageKey, Integer> attemptsByMessage = new LinkedHashMap<>();

  void storeAttempt(Offer offer) {
    attemptsByMessage.putLast(new MessageKey(offer), offer.getAttempt());
    if (attemptsByMessage.size() > MAX_ENTRY_COUNT) {
      attemptsByMessage.pollFirstEntry();
    }
  }

  void restoreAttempt(Offer offer) {
    if (!attemptsByMessage.isEmpty()) {
      offer.raiseAttempt(attemptsByMessage.getOrDefault(new MessageKey(offer), 1));
    }
  }

  void removeAttempt(Offer offer) {
    if (offer.getAttempt() > 1) {
      attemptsByMessage.remove(new MessageKey(offer));
    }
  }
}
