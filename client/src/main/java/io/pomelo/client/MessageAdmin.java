package io.pomelo.client;

import io.pomelo.protocol.inspection.TimerCount;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds stored messages and pending timers in all broker groups. It is thread-safe. */
public interface MessageAdmin {
  /** Returns a message with its whole body, or fails with MESSAGE_NOT_FOUND. */
  MessageDetails getMessage(String messageId);

  CompletableFuture<MessageDetails> getMessageAsync(String messageId);

  /**
   * Searches the half, waiting, scheduled and visible messages. With a key and no topic, the result
   * is that order's timeline. Nothing is sent before the first page is read.
   */
  MessageSearch findMessages(MessageQuery query);

  /** Searches the scheduled timers, and the cancelled ones that are still stored, by due time. */
  MessageSearch findTimers(MessageQuery query);

  /** Searches the timers that are still to be delivered, by due time. */
  MessageSearch findScheduledTimers(MessageQuery query);

  /**
   * Counts the pending timers that are due from {@code fromMs} to before {@code toMs}. Intervals
   * start at multiples of {@code interval}, and empty ones are omitted. An interval is longer where
   * the brokers count less finely: by second, and by 1,000 s for timers that were sent over an hour
   * ahead.
   */
  List<TimerCount> countTimers(long fromMs, long toMs, Duration interval);

  CompletableFuture<List<TimerCount>> countTimersAsync(long fromMs, long toMs, Duration interval);

  /**
   * Returns the offset of the first message of a queue whose {@linkplain MessageQuery time} is at
   * least {@code timeMs} or which became visible since then, or the queue's end offset if there is
   * none. A commit or a firing of up to a second earlier can count too.
   */
  long findOffsetByTime(String topic, int queue, long timeMs);

  CompletableFuture<Long> findOffsetByTimeAsync(String topic, int queue, long timeMs);
}
