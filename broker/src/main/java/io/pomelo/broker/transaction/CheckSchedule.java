package io.pomelo.broker.transaction;

import static io.pomelo.broker.transaction.RowPool.NO_ROW;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.agrona.collections.LongArrayQueue;
import org.agrona.collections.LongHashSet;

/**
 * The leader's open transactions by next check time. Delays come from a fixed list, so one FIFO per
 * delay is already sorted. A decided transaction is dropped when it reaches the head.
 */
final class CheckSchedule {
  /** The delay before a transaction's check, by the number of its earlier checks. */
  private static final int[] DELAYS_SECONDS = {3, 1, 2, 4, 8, 15, 60};

  private static final int LONG_OPEN_LEVEL = DELAYS_SECONDS.length - 1;

  private final OpenTransactions transactions;

  /**
   * Each holds triples of a monotonic due time, a transaction position and a session id. The last
   * saves a lookup of every transaction when a session closes.
   */
  private final List<LongArrayQueue> levels =
      Arrays.stream(DELAYS_SECONDS).mapToObj(_ -> new LongArrayQueue()).toList();

  CheckSchedule(OpenTransactions transactions) {
    this.transactions = transactions;
  }

  /** Schedules the first check of a transaction that is {@code ageMs} old. */
  void scheduleFirstCheck(int transaction, long nowNanos, long ageMs) {
    long elapsedMs = Math.clamp(ageMs, 0, TimeUnit.SECONDS.toMillis(DELAYS_SECONDS[0]));
    addEntry(0, nowNanos - TimeUnit.MILLISECONDS.toNanos(elapsedMs), transaction);
  }

  /**
   * Schedules a further check with backoff. Only a long-open transaction gets the longest delay.
   */
  void scheduleNextCheck(int transaction, long nowNanos, boolean longOpen) {
    int level =
        Math.min(
            transactions.getCheckCount(transaction),
            longOpen ? LONG_OPEN_LEVEL : LONG_OPEN_LEVEL - 1);
    addEntry(level, nowNanos, transaction);
  }

  /** Removes up to {@code maxCount} due entries per delay, and passes on those still open. */
  void takeDueTransactions(long nowNanos, int maxCount, IntConsumer consumer) {
    for (LongArrayQueue level : levels) {
      for (int count = 0;
          count < maxCount && !level.isEmpty() && nowNanos - level.peekLong() >= 0;
          count++) {
        level.pollLong();
        int transaction = transactions.findTransaction(level.pollLong());
        level.pollLong();
        if (transaction != NO_ROW) {
          consumer.accept(transaction);
        }
      }
    }
  }

  /** Removes and passes on the transactions of {@code sessionIds} that await their first check. */
  void takeUncheckedTransactions(LongHashSet sessionIds, IntConsumer consumer) {
    LongArrayQueue level = levels.getFirst();
    for (int remaining = level.size() / 3; remaining > 0; remaining--) {
      long dueNanos = level.pollLong();
      long position = level.pollLong();
      long sessionId = level.pollLong();
      if (!sessionIds.contains(sessionId)) {
        level.addLong(dueNanos);
        level.addLong(position);
        level.addLong(sessionId);
        continue;
      }
      int transaction = transactions.findTransaction(position);
      if (transaction != NO_ROW) {
        consumer.accept(transaction);
      }
    }
  }

  private void addEntry(int level, long startNanos, int transaction) {
    levels.get(level).addLong(startNanos + TimeUnit.SECONDS.toNanos(DELAYS_SECONDS[level]));
    levels.get(level).addLong(transactions.getPosition(transaction));
    levels.get(level).addLong(transactions.getSessionId(transaction));
  }
}
