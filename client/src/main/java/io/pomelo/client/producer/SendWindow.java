package io.pomelo.client.producer;

import io.pomelo.protocol.producer.ProduceBatch;

/**
 * The limit on a session's unanswered batches. A leader discards everything after a batch that it
 * refuses, so the limit halves with each overload and then grows by one batch per round trip.
 */
final class SendWindow {
  private static final int MAX_BATCH_COUNT = ProduceBatch.MAX_UNANSWERED_BATCHES / 2;

  /** In full batches. A batch with a large message counts as several. */
  private double size = MAX_BATCH_COUNT;

  /** Returns whether a batch may follow {@code batchCount} batches of {@code byteCount} in all. */
  boolean hasCapacity(int batchCount, long byteCount) {
    return batchCount < size && (double) byteCount < size * Batch.FULL_BYTES;
  }

  void recordOverload() {
    size = Math.max(1, size / 2);
  }

  void recordSuccess() {
    size = Math.min(MAX_BATCH_COUNT, size + 1 / size);
  }
}
