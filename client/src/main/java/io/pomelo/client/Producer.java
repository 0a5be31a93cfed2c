package io.pomelo.client;

import java.util.concurrent.CompletableFuture;

/**
 * Sends messages. It is thread-safe, and batches best when threads share it.
 *
 * <p>Messages of one topic and key are stored in call order, once each, whatever is retried. When a
 * send fails, the later sends of its key that are still incomplete fail too.
 *
 * <p>Futures complete on the client's event loop. Attach a callback that blocks with an {@code
 * Async} method of {@link CompletableFuture}. Cancelling a future does not withdraw its request.
 */
public interface Producer extends AutoCloseable {
  /**
   * Sends {@code message} and waits until it is on disk on a majority of its broker group.
   *
   * @throws SendRefusedException if the message will never be delivered
   * @throws SendOutcomeUnknownException if it may be delivered
   */
  SendResult send(Message message);

  /**
   * Like {@link #send}, with all failures reported through the future. It blocks only while the
   * buffer of the message's broker group is full: see {@link ProducerOptions#blockWhenFull}.
   */
  CompletableFuture<SendResult> sendAsync(Message message);

  /**
   * Cancels the delayed message with the {@link SendResult#getTimerHandle handle} {@code
   * timerHandle}. Any producer may do so, repeatedly.
   *
   * @throws io.pomelo.protocol.PomeloException with TIMER_NOT_FOUND, or with TIMEOUT if the outcome
   *     is unknown
   */
  CancelResult cancelTimer(String timerHandle);

  CompletableFuture<CancelResult> cancelTimerAsync(String timerHandle);

  /** Waits until all earlier sends have succeeded or failed. */
  void flush();

  CompletableFuture<Void> flushAsync();

  /** Refuses further sends, and waits until the earlier ones have succeeded or failed. */
  @Override
  void close();

  CompletableFuture<Void> closeAsync();
}
