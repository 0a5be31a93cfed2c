package io.pomelo.broker.transaction;

import io.pomelo.broker.transaction.HeldMessages.State;
import io.pomelo.protocol.inspection.FoundMessage;

/**
 * Iterates over the half and waiting messages in a bounded range of rows. It is valid until the
 * next command is applied.
 */
public final class HeldMessageScan {
  private static final int MAX_ROWS = 32_768;

  private final HeldMessages messages;
  private final KeyFifos fifos;
  private final int endRow;
  private int row;

  HeldMessageScan(HeldMessages messages, KeyFifos fifos, long firstRow) {
    this.messages = messages;
    this.fifos = fifos;
    row = (int) Math.min(firstRow, messages.getRowLimit()) - 1;
    endRow = Math.min(messages.getRowLimit(), row + MAX_ROWS);
  }

  /** Moves to the next message, or returns false at the end of the range. */
  public boolean nextMessage() {
    while (row + 1 < endRow) {
      row++;
      if (getSize() > 0 && messages.getState(row) != State.ROLLED_BACK) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether no row follows {@link #getRow}. */
  public boolean isComplete() {
    return row + 1 == messages.getRowLimit();
  }

  /** Returns the last row that was examined. A message keeps its row while it is held. */
  public int getRow() {
    return row;
  }

  public long getPosition() {
    return messages.getPosition(row);
  }

  public int getSize() {
    return messages.getSize(row);
  }

  public int getChecksum() {
    return messages.getChecksum(row);
  }

  public int getQueueId() {
    return messages.getQueueId(row);
  }

  /** Returns the low 32 bits of the key hash. */
  public int getKeyHash() {
    return (int) messages.getKeyHash(row);
  }

  public boolean isHalf() {
    return messages.getState(row) == State.UNDECIDED;
  }

  /**
   * Returns the position of a half message's own transaction, or of the first one that blocks a
   * waiting message. It is {@link FoundMessage#NONE} while the key's backlog is being released.
   */
  public long findAwaitedTransaction() {
    int half = isHalf() ? row : fifos.getHead(row);
    return messages.getState(half) == State.UNDECIDED
        ? messages.getTransactionPosition(half)
        : FoundMessage.NONE;
  }
}
