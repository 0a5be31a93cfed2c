package io.pomelo.broker.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;

/**
 * References to stored records that are not yet visible: half messages, and messages that wait
 * behind one. A reference is a row number. It can be linked into a transaction's list and into a
 * key's FIFO at once.
 */
final class HeldMessages {
  /** What happens to a held message when nothing precedes it. */
  enum State {
    UNDECIDED,
    DELIVERABLE,
    ROLLED_BACK
  }

  private static final State[] STATES = State.values();

  // The columns before STATE are stored in checkpoints.
  private static final int POSITION = 0;
  private static final int SIZE = 1;
  private static final int QUEUE_ID = 2;

  /** The checksum is the high half, so a message without one is encoded as in version 3. */
  private static final int CHECKSUM_AND_TAG_HASH = 3;

  private static final int KEY_HASH = 4;
  private static final int DELIVER_AT = 5;
  private static final int STATE = 6;
  private static final int NEXT_IN_TRANSACTION = 7;
  private static final int NEXT_IN_FIFO = 8;
  private static final int TRANSACTION_POSITION = 9;

  /** The value of NEXT_IN_FIFO for a message that is in no FIFO. */
  private static final int NOT_IN_FIFO = -2;

  private final RowPool rows;

  HeldMessages() {
    rows = new RowPool(TRANSACTION_POSITION + 1);
  }

  /** Creates a read-only snapshot of {@code original}. */
  HeldMessages(HeldMessages original) {
    rows = original.rows.takeSnapshot();
  }

  /** Adds an undecided reference to the record at {@code index}, stored at log {@code position}. */
  int addMessage(ByteBuf buffer, int index, long position, int checksum) {
    int message = allocateMessage();
    rows.set(message, POSITION, position);
    rows.set(message, TRANSACTION_POSITION, position);
    rows.set(message, SIZE, MessageRecord.getSize(buffer, index));
    rows.set(message, QUEUE_ID, MessageRecord.getQueueId(buffer, index));
    rows.set(
        message,
        CHECKSUM_AND_TAG_HASH,
        (long) checksum << Integer.SIZE
            | Integer.toUnsignedLong(MessageRecord.getTagHash(buffer, index)));
    rows.set(message, KEY_HASH, MessageRecord.getKeyHash(buffer, index));
    rows.set(message, DELIVER_AT, MessageRecord.getDeliverAtMs(buffer, index));
    return message;
  }

  /** Adds an undecided reference that {@link #encodeMessage} wrote. */
  int decodeMessage(ByteBuf source) {
    int message = allocateMessage();
    for (int column = 0; column < STATE; column++) {
      rows.set(message, column, Wire.readVarLong(source));
    }
    rows.set(message, TRANSACTION_POSITION, getPosition(message));
    return message;
  }

  void encodeMessage(ByteBuf target, int message) {
    for (int column = 0; column < STATE; column++) {
      Wire.writeVarLong(target, rows.get(message, column));
    }
  }

  void freeMessage(int message) {
    rows.set(message, SIZE, 0);
    rows.freeRow(message);
  }

  /** Scans by row number, which a message keeps while it is held. Unused rows have size 0. */
  ReferenceScan scanReferences() {
    return new ReferenceScan() {
      private int row;

      @Override
      public ScanStatus advanceScan(Visitor visitor) {
        int endRow = Math.min(rows.getCapacity(), row + STEP_REFERENCES);
        for (; row < endRow; row++) {
          if (getSize(row) > 0) {
            visitor.visitReference(getPosition(row), getSize(row), getChecksum(row));
          }
        }
        return row >= rows.getCapacity() ? ScanStatus.COMPLETE : ScanStatus.YIELDED;
      }
    };
  }

  long getPosition(int message) {
    return rows.get(message, POSITION);
  }

  int getSize(int message) {
    return rows.getInt(message, SIZE);
  }

  int getQueueId(int message) {
    return rows.getInt(message, QUEUE_ID);
  }

  void setQueueId(int message, int queueId) {
    rows.set(message, QUEUE_ID, queueId);
  }

  int getTagHash(int message) {
    return rows.getInt(message, CHECKSUM_AND_TAG_HASH);
  }

  int getChecksum(int message) {
    return (int) (rows.get(message, CHECKSUM_AND_TAG_HASH) >> Integer.SIZE);
  }

  long getKeyHash(int message) {
    return rows.get(message, KEY_HASH);
  }

  long getDeliverAtMs(int message) {
    return rows.get(message, DELIVER_AT);
  }

  boolean isDelayed(int message) {
    return getDeliverAtMs(message) != MessageRecord.NOT_DELAYED;
  }

  State getState(int message) {
    return STATES[rows.getInt(message, STATE)];
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal never leaves memory.
  void setState(int message, State state) {
    rows.set(message, STATE, state.ordinal());
  }

  int getNextInTransaction(int message) {
    return rows.getInt(message, NEXT_IN_TRANSACTION);
  }

  void setNextInTransaction(int message, int next) {
    rows.set(message, NEXT_IN_TRANSACTION, next);
    rows.set(next, TRANSACTION_POSITION, getTransactionPosition(message));
  }

  /** Returns the position of the transaction of an undecided message. */
  long getTransactionPosition(int message) {
    return rows.get(message, TRANSACTION_POSITION);
  }

  /** Returns a number above the row of every message. */
  int getRowLimit() {
    return rows.getCapacity();
  }

  boolean isInFifo(int message) {
    return getNextInFifo(message) != NOT_IN_FIFO;
  }

  int getNextInFifo(int message) {
    return rows.getInt(message, NEXT_IN_FIFO);
  }

  void setNextInFifo(int message, int next) {
    rows.set(message, NEXT_IN_FIFO, next);
  }

  private int allocateMessage() {
    int message = rows.allocateRow();
    setState(message, State.UNDECIDED);
    rows.set(message, NEXT_IN_TRANSACTION, RowPool.NO_ROW);
    setNextInFifo(message, NOT_IN_FIFO);
    return message;
  }
}
