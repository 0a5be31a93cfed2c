package io.pomelo.broker.transaction;

import static io.pomelo.broker.transaction.RowPool.NO_ROW;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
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
      Arrays.stream(DELAYS_SECONDS)
          .mapToObj(_ -> new LongArrayQueue())
          .collect(Collectors.toCollection(ArrayList::new));

  /**
   * The oldest entries of the first level, which the running session scan has examined and kept.
   */
  private LongArrayQueue scannedEntries = new LongArrayQueue();

  private LongHashSet scannedSessionIds = new LongHashSet();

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
    takeDueEntries(scannedEntries, nowNanos, maxCount, consumer);
    for (LongArrayQueue level : levels) {
      takeDueEntries(level, nowNanos, maxCount, consumer);
    }
  }

  /**
   * Starts a scan for the unchecked transactions of {@code sessionIds}, and takes that set over.
   */
  void startSessionScan(LongHashSet sessionIds) {
    scannedSessionIds = sessionIds;
  }

  boolean isScanningSessions() {
    return !scannedSessionIds.isEmpty();
  }

  /**
   * Examines up to {@code maxCount} entries, and removes and passes on those that the scan finds.
   */
  void advanceSessionScan(int maxCount, IntConsumer consumer) {
    LongArrayQueue level = levels.getFirst();
    for (int count = 0; count < maxCount && !level.isEmpty(); count++) {
      long dueNanos = level.pollLong();
      long position = level.pollLong();
      long sessionId = level.pollLong();
      if (scannedSessionIds.contains(sessionId)) {
        passOnIfOpen(position, consumer);
      } else {
        scannedEntries.addLong(dueNanos);
        scannedEntries.addLong(position);
        scannedEntries.addLong(sessionId);
      }
    }
    if (level.isEmpty()) {
      levels.set(0, scannedEntries);
      scannedEntries = level;
      scannedSessionIds.clear();
    }
  }

  private void takeDueEntries(
      LongArrayQueue entries, long nowNanos, int maxCount, IntConsumer consumer) {
    for (int count = 0;
        count < maxCount && !entries.isEmpty() && nowNanos - entries.peekLong() >= 0;
        count++) {
      entries.pollLong();
      passOnIfOpen(entries.pollLong(), consumer);
      entries.pollLong();
    }
  }

  private void passOnIfOpen(long position, IntConsumer consumer) {
    int transaction = transactions.findTransaction(position);
    if (transaction != NO_ROW) {
      consumer.accept(transaction);
    }
  }

  private void addEntry(int level, long startNanos, int transaction) {
    levels.get(level).addLong(startNanos + TimeUnit.SECONDS.toNanos(DELAYS_SECONDS[level]));
    levels.get(level).addLong(transactions.getPosition(transaction));
    levels.get(level).addLong(transactions.getSessionId(transaction));
  }
}
