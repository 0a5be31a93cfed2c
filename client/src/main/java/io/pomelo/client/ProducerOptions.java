package io.pomelo.client;

import java.time.Duration;

/**
 * The settings of a producer. Derive them from {@link #DEFAULT}.
 *
 * @param sendTimeout the time from a send call to its failure, retries and backpressure included
 * @param bufferBytes the size limit of all incomplete sends. Each broker group has an equal share,
 *     of at least 1 MiB, so that a stalled group cannot use up the buffer.
 * @param blockWhenFull whether a send waits for buffer space, or is refused at once
 * @param checkConcurrency the limit of concurrent {@link TransactionChecker} calls. With 0, the
 *     producer leaves all checks to the other members of its producer group.
 */
public record ProducerOptions(
    Duration sendTimeout, long bufferBytes, boolean blockWhenFull, int checkConcurrency) {
  public static final ProducerOptions DEFAULT =
      new ProducerOptions(Timeouts.DEFAULT, 32 << 20, true, 128);

  public ProducerOptions {
    Timeouts.checkTimeout("send timeout", sendTimeout);
    if (bufferBytes <= 0) {
      throw new IllegalArgumentException(
          "bufferBytes is " + bufferBytes + ", but must be positive");
    }
    if (checkConcurrency < 0) {
      throw new IllegalArgumentException(
          "checkConcurrency is " + checkConcurrency + ", but must not be negative");
    }
  }

  public ProducerOptions withSendTimeout(Duration sendTimeout) {
    return new ProducerOptions(sendTimeout, bufferBytes, blockWhenFull, checkConcurrency);
  }

  public ProducerOptions withBufferBytes(long bufferBytes) {
    return new ProducerOptions(sendTimeout, bufferBytes, blockWhenFull, checkConcurrency);
  }

  public ProducerOptions withBlockWhenFull(boolean blockWhenFull) {
    return new ProducerOptions(sendTimeout, bufferBytes, blockWhenFull, checkConcurrency);
  }

  public ProducerOptions withCheckConcurrency(int checkConcurrency) {
    return new ProducerOptions(sendTimeout, bufferBytes, blockWhenFull, checkConcurrency);
  }
}
