package io.pomelo.client.producer;

import io.pomelo.protocol.producer.ProduceBatch;

/**
 * The limit on a session's unanswered batches. A leader discards everything after a batch that it
 * refuses, so the limit halves with each overload and then grows by one batch per round trip.
 */
final class SendWindow {
  private static final int MAX_BATCH_COUNT = ProduceBatch.MAX_UNANSWERED_BATCHES / 2;

  /**
   * The acknowledged batches after an overload during which the limit grows only up to two. Each
   * refusal makes a saturated leader receive a batch twice, so probing its limit must be rare.
   */
  private static final int HOLD_BATCH_COUNT = 32;

  private int remainingHoldCount;

  /** In full batches. A batch with a large message counts as several. */
  private double size = MAX_BATCH_COUNT;

  /** Returns whether a batch may follow {@code batchCount} batches of {@code byteCount} in all. */
  boolean hasCapacity(int batchCount, long byteCount) {
    return batchCount < size && (double) byteCount < size * Batch.FULL_BYTES;
  }

  /**
   * Halves the {@code unansweredBytes} of the session, since it may not have used its whole limit.
   */
  void recordOverload(long unansweredBytes) {
    size = Math.max(1, Math.min(size, (double) unansweredBytes / Batch.FULL_BYTES) / 2);
    remainingHoldCount = HOLD_BATCH_COUNT;
  }

  void recordSuccess() {
    if (remainingHoldCount > 0 && size >= 2) {
      remainingHoldCount--;
    } else {
      size = Math.min(MAX_BATCH_COUNT, size + 1 / size);
    }
  }
}
