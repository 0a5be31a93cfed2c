package io.pomelo.broker.transaction;

import static io.pomelo.broker.transaction.RowPool.NO_ROW;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.ShardedLongMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/** The undecided transactions, in log order. A transaction is a row number. */
final class OpenTransactions implements Encodable {
  /** A position in the log order of the transactions that stays valid while they are decided. */
  final class Cursor {
    private int next = NO_ROW;

    void moveToOldest() {
      next = oldest;
    }

    /** Returns the next transaction. After NO_ROW, the cursor ignores newer ones. */
    int takeTransaction() {
      int transaction = next;
      if (transaction != NO_ROW) {
        next = getNext(transaction);
      }
      return transaction;
    }

    boolean hasTransaction() {
      return next != NO_ROW;
    }
  }

  private static final int FIRST_MESSAGE = 0;
  private static final int SESSION_ID = 1;
  private static final int PREPARED_AT = 2;
  private static final int PREVIOUS = 3;
  private static final int NEXT = 4;
  private static final int PRODUCER_GROUP = 5;

  /** Local to the leader; not replicated. */
  private static final int CHECK_COUNT = 6;

  private final HeldMessages messages;
  private final RowPool rows;
  private final ProducerGroupIds producerGroups;
  private final ShardedLongMap rowsByPosition;
  private final List<Cursor> cursors = new ArrayList<>();
  private int oldest = NO_ROW;
  private int newest = NO_ROW;

  OpenTransactions(HeldMessages messages) {
    this.messages = messages;
    rows = new RowPool(CHECK_COUNT + 1);
    producerGroups = new ProducerGroupIds();
    rowsByPosition = new ShardedLongMap();
  }

  /** Creates a read-only snapshot of {@code original}, given one of its {@code messages}. */
  OpenTransactions(OpenTransactions original, HeldMessages messages) {
    this.messages = messages;
    rows = original.rows.takeSnapshot();
    producerGroups = original.producerGroups.takeSnapshot();
    rowsByPosition = original.rowsByPosition.takeSnapshot();
    oldest = original.oldest;
    newest = original.newest;
  }

  /** Adds a transaction that is newer than all others; its messages are linked from the first. */
  int addTransaction(int firstMessage, long sessionId, String producerGroup, long preparedAtMs) {
    return linkTransaction(firstMessage, sessionId, producerGroup, preparedAtMs, newest, NO_ROW);
  }

  /** Adds a transaction at its index in log order. {@code later} is a newer one, or NO_ROW. */
  int insertTransaction(
      int firstMessage, long sessionId, String producerGroup, long preparedAtMs, int later) {
    int next = later;
    int previous = later == NO_ROW ? newest : rows.getInt(later, PREVIOUS);
    while (previous != NO_ROW && getPosition(previous) > messages.getPosition(firstMessage)) {
      next = previous;
      previous = rows.getInt(previous, PREVIOUS);
    }
    return linkTransaction(firstMessage, sessionId, producerGroup, preparedAtMs, previous, next);
  }

  private int linkTransaction(
      int firstMessage,
      long sessionId,
      String producerGroup,
      long preparedAtMs,
      int previous,
      int next) {
    int transaction = rows.allocateRow();
    rows.set(transaction, FIRST_MESSAGE, firstMessage);
    rows.set(transaction, SESSION_ID, sessionId);
    rows.set(transaction, PREPARED_AT, preparedAtMs);
    rows.set(transaction, CHECK_COUNT, 0);
    rows.set(transaction, PRODUCER_GROUP, producerGroups.acquireId(producerGroup));
    linkRows(previous, transaction);
    linkRows(transaction, next);
    rowsByPosition.put(getPosition(transaction), transaction);
    return transaction;
  }

  /** Removes a transaction, before its messages are freed. */
  void removeTransaction(int transaction) {
    for (int i = 0; i < cursors.size(); i++) {
      if (cursors.get(i).next == transaction) {
        cursors.get(i).takeTransaction();
      }
    }
    rowsByPosition.remove(getPosition(transaction));
    linkRows(rows.getInt(transaction, PREVIOUS), getNext(transaction));
    producerGroups.releaseId(rows.getInt(transaction, PRODUCER_GROUP));
    rows.freeRow(transaction);
  }

  /** Returns the transaction whose first record is at {@code position}, or NO_ROW. */
  int findTransaction(long position) {
    return position < 0 ? NO_ROW : (int) rowsByPosition.get(position);
  }

  /** Returns the oldest transaction above {@code position}, or NO_ROW. */
  int findTransactionAfter(long position) {
    int transaction = findTransaction(position);
    if (transaction == NO_ROW) {
      transaction = oldest;
    }
    while (transaction != NO_ROW && getPosition(transaction) <= position) {
      transaction = getNext(transaction);
    }
    return transaction;
  }

  /** Returns a cursor at the oldest transaction, which is valid until {@link #closeCursors}. */
  Cursor openCursor() {
    cursors.add(new Cursor());
    cursors.getLast().moveToOldest();
    return cursors.getLast();
  }

  void closeCursors() {
    cursors.clear();
  }

  IntStream streamTransactions() {
    return IntStream.iterate(oldest, transaction -> transaction != NO_ROW, this::getNext);
  }

  int getOldest() {
    return oldest;
  }

  int getNext(int transaction) {
    return rows.getInt(transaction, NEXT);
  }

  int getCount() {
    return rowsByPosition.getSize();
  }

  long getPosition(int transaction) {
    return messages.getPosition(getFirstMessage(transaction));
  }

  int getFirstMessage(int transaction) {
    return rows.getInt(transaction, FIRST_MESSAGE);
  }

  int getMessageCount(int transaction) {
    int count = 0;
    for (int message = getFirstMessage(transaction);
        message != NO_ROW;
        message = messages.getNextInTransaction(message)) {
      count++;
    }
    return count;
  }

  long getSessionId(int transaction) {
    return rows.get(transaction, SESSION_ID);
  }

  String getProducerGroup(int transaction) {
    return producerGroups.getName(rows.getInt(transaction, PRODUCER_GROUP));
  }

  long getPreparedAtMs(int transaction) {
    return rows.get(transaction, PREPARED_AT);
  }

  void setPreparedAtMs(int transaction, long preparedAtMs) {
    rows.set(transaction, PREPARED_AT, preparedAtMs);
  }

  int getCheckCount(int transaction) {
    return rows.getInt(transaction, CHECK_COUNT);
  }

  void setCheckCount(int transaction, int checkCount) {
    rows.set(transaction, CHECK_COUNT, checkCount);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, getCount());
    for (int transaction = oldest; transaction != NO_ROW; transaction = getNext(transaction)) {
      for (int message = getFirstMessage(transaction);
          message != NO_ROW;
          message = messages.getNextInTransaction(message)) {
        messages.encodeMessage(target, message);
        target.writeBoolean(messages.getNextInTransaction(message) != NO_ROW);
      }
      Wire.writeVarLong(target, getSessionId(transaction));
      Wire.writeString(target, getProducerGroup(transaction));
      Wire.writeVarLong(target, getPreparedAtMs(transaction));
    }
  }

  /** Adds the transactions that {@link #encode} wrote, and returns their messages by position. */
  Long2LongHashMap restore(ByteBuf source) {
    Long2LongHashMap messagesByPosition = new Long2LongHashMap(NO_ROW);
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      int firstMessage = messages.decodeMessage(source);
      for (int message = firstMessage;
          message != NO_ROW;
          message = messages.getNextInTransaction(message)) {
        messagesByPosition.put(messages.getPosition(message), message);
        if (source.readBoolean()) {
          messages.setNextInTransaction(message, messages.decodeMessage(source));
        }
      }
      addTransaction(
          firstMessage,
          Wire.readVarLong(source),
          Wire.readString(source).intern(),
          Wire.readVarLong(source));
    }
    return messagesByPosition;
  }

  private void linkRows(int previous, int next) {
    if (previous == NO_ROW) {
      oldest = next;
    } else {
      rows.set(previous, NEXT, next);
    }
    if (next == NO_ROW) {
      newest = previous;
    } else {
      rows.set(next, PREVIOUS, previous);
    }
  }
}
