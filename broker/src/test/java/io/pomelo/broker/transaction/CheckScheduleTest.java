package io.pomelo.broker.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;
import org.junit.jupiter.api.Test;

class CheckScheduleTest {
  private static final int TRANSACTION_COUNT = 1000;
  private static final int ENTRIES_PER_STEP = 64;

  private final HeldMessages messages = new HeldMessages();
  private final OpenTransactions transactions = new OpenTransactions(messages);
  private final CheckSchedule schedule = new CheckSchedule(transactions);

  @Test
  void sessionScanWorksInBoundedStepsAndKeepsTheOtherEntriesInOrder() {
    ByteBuf record = Unpooled.buffer();
    new RecordContent("", "", Map.of(), new byte[0])
        .writeRecord(record, 0, 0, MessageRecord.NOT_DELAYED, 0);
    for (int position = 0; position < TRANSACTION_COUNT; position++) {
      int transaction =
          transactions.addTransaction(
              messages.addMessage(record, 0, position, 1), position % 2, "checkout", 0);
      schedule.scheduleFirstCheck(transaction, position, 0);
    }
    LongHashSet closedSessionIds = new LongHashSet();
    closedSessionIds.add(0);
    List<Long> orphaned = new ArrayList<>();
    List<Long> due = new ArrayList<>();
    long firstDueNanos = TimeUnit.SECONDS.toNanos(3);

    schedule.startSessionScan(closedSessionIds);
    schedule.advanceSessionScan(
        ENTRIES_PER_STEP, row -> orphaned.add(transactions.getPosition(row)));
    assertThat(orphaned).hasSize(ENTRIES_PER_STEP / 2);
    schedule.takeDueTransactions(
        firstDueNanos + 3, TRANSACTION_COUNT, row -> due.add(transactions.getPosition(row)));
    assertThat(due).containsExactly(1L, 3L);
    while (schedule.isScanningSessions()) {
      schedule.advanceSessionScan(
          ENTRIES_PER_STEP, row -> orphaned.add(transactions.getPosition(row)));
    }
    schedule.takeDueTransactions(
        2 * firstDueNanos, TRANSACTION_COUNT, row -> due.add(transactions.getPosition(row)));

    assertThat(orphaned).isEqualTo(listEverySecondPosition(0));
    assertThat(due).isEqualTo(listEverySecondPosition(1));
  }

  private static List<Long> listEverySecondPosition(long first) {
    return LongStream.range(0, TRANSACTION_COUNT / 2).mapToObj(index -> first + 2 * index).toList();
  }
}
