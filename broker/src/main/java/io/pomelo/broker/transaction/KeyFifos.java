package io.pomelo.broker.transaction;

import static io.pomelo.broker.transaction.RowPool.NO_ROW;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.queue.OrderKey;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.transaction.HeldMessages.State;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.ShardedLongMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayQueue;

/**
 * One FIFO per order key that has an open half message. Later messages of the key join it, so they
 * cannot overtake the half message.
 *
 * <p>Invariant: a key is in {@code releasableKeys} exactly once if its FIFO's head is decided, and
 * otherwise not at all.
 */
final class KeyFifos implements Encodable {
  private static final int HEAD = 0;
  private static final int TAIL = 1;
  private static final int LENGTH = 2;

  // Entry types in a checkpoint.
  private static final int UNDECIDED_ENTRY = 0;
  private static final int DELIVERABLE_ENTRY = 1;
  private static final int ROLLED_BACK_ENTRY = 2;

  private final HeldMessages messages;
  private final QueueTable queues;
  private final RowPool fifos;
  private final ShardedLongMap fifosByKey;
  private final OrderKeyFilter filter;
  private final LongArrayQueue releasableKeys = new LongArrayQueue();

  /**
   * The positions of messages that may wait behind a newer record. Only one that is positioned at
   * its commit can, so this is empty unless a topic's transaction-order was altered.
   */
  private final NavigableSet<Long> reorderedPositions = new TreeSet<>();

  KeyFifos(HeldMessages messages, QueueTable queues) {
    this.queues = queues;
    this.messages = messages;
    fifos = new RowPool(LENGTH + 1);
    fifosByKey = new ShardedLongMap();
    filter = new OrderKeyFilter();
  }

  /** Creates a read-only snapshot of {@code original}, given one of its {@code messages}. */
  KeyFifos(KeyFifos original, HeldMessages messages) {
    this.messages = messages;
    fifos = original.fifos.takeSnapshot();
    fifosByKey = original.fifosByKey.takeSnapshot();
    // Encoding reads neither of these.
    queues = original.queues;
    filter = original.filter;
    releasableKeys.addAll(original.releasableKeys);
  }

  boolean isEmpty() {
    return fifosByKey.getSize() == 0;
  }

  int getLength(long orderKey) {
    int fifo = filter.mayContainKey(orderKey) ? findFifo(orderKey) : NO_ROW;
    return fifo == NO_ROW ? 0 : fifos.getInt(fifo, LENGTH);
  }

  /** Returns the first message of the FIFO that contains {@code message}. */
  int getHead(int message) {
    return fifos.getInt(findFifo(getOrderKey(message)), HEAD);
  }

  /**
   * Returns how many messages wait for the half message {@code message} if it heads a FIFO, and
   * otherwise 0. Rolled-back messages and those of its own transaction do not wait.
   */
  int countSuccessors(int message) {
    if (!messages.isInFifo(message) || getHead(message) != message) {
      return 0;
    }
    int count = 0;
    for (int next = messages.getNextInFifo(message);
        next != NO_ROW;
        next = messages.getNextInFifo(next)) {
      State state = messages.getState(next);
      if (state == State.DELIVERABLE
          || (state == State.UNDECIDED
              && messages.getTransactionPosition(next)
                  != messages.getTransactionPosition(message))) {
        count++;
      }
    }
    return count;
  }

  /** Appends a message. A decided message may only join an existing FIFO. */
  void appendMessage(int message) {
    long orderKey = getOrderKey(message);
    int fifo = findFifo(orderKey);
    if (fifo == NO_ROW) {
      fifo = fifos.allocateRow();
      fifosByKey.put(orderKey, fifo);
      filter.addKey(orderKey);
      fifos.set(fifo, HEAD, message);
      fifos.set(fifo, LENGTH, 1);
    } else {
      messages.setNextInFifo(fifos.getInt(fifo, TAIL), message);
      fifos.set(fifo, LENGTH, fifos.get(fifo, LENGTH) + 1);
    }

    fifos.set(fifo, TAIL, message);
    messages.setNextInFifo(message, NO_ROW);
  }

  /** Appends a message at its commit, when records that are newer than its own may precede it. */
  void appendCommittedMessage(int message) {
    reorderedPositions.add(messages.getPosition(message));
    appendMessage(message);
  }

  /** Appends the next message of another group's FIFO, whose head may be decided. */
  void appendImportedMessage(int message) {
    int fifo = findFifo(getOrderKey(message));
    if (fifo == NO_ROW && messages.getState(message) != State.UNDECIDED) {
      releasableKeys.addLong(getOrderKey(message));
    }
    int tail = fifo == NO_ROW ? NO_ROW : fifos.getInt(fifo, TAIL);
    if (tail != NO_ROW && isBehindNewerRecord(fifo, tail, message)) {
      appendCommittedMessage(message);
    } else {
      appendMessage(message);
    }
  }

  private boolean isBehindNewerRecord(int fifo, int tail, int message) {
    if (!reorderedPositions.contains(messages.getPosition(tail))) {
      return messages.getPosition(tail) > messages.getPosition(message);
    }
    return IntStream.iterate(
            fifos.getInt(fifo, HEAD), row -> row != NO_ROW, messages::getNextInFifo)
        .anyMatch(row -> messages.getPosition(row) > messages.getPosition(message));
  }

  /** Removes the FIFO of {@code orderKey}, whose head is undecided, and returns its messages. */
  List<Integer> removeFifo(long orderKey) {
    int fifo = findFifo(orderKey);
    List<Integer> rows =
        IntStream.iterate(fifos.getInt(fifo, HEAD), row -> row != NO_ROW, messages::getNextInFifo)
            .boxed()
            .toList();
    rows.forEach(row -> reorderedPositions.remove(messages.getPosition(row)));
    fifosByKey.remove(orderKey);
    filter.removeKey(orderKey);
    fifos.freeRow(fifo);
    return rows;
  }

  /** Records the decision of a half message that is in a FIFO. */
  void decideMessage(int message, boolean commit) {
    messages.setState(message, commit ? State.DELIVERABLE : State.ROLLED_BACK);
    long orderKey = getOrderKey(message);
    if (fifos.getInt(findFifo(orderKey), HEAD) == message) {
      releasableKeys.addLong(orderKey);
    }
  }

  /** Returns the lowest position of a message behind a newer record, or Long.MAX_VALUE. */
  long getLowestReorderedPosition() {
    return reorderedPositions.isEmpty() ? Long.MAX_VALUE : reorderedPositions.first();
  }

  boolean hasReleasableMessage() {
    return !releasableKeys.isEmpty();
  }

  /** Removes and returns a decided message that nothing precedes; one must exist. */
  int takeReleasableMessage() {
    long orderKey = releasableKeys.pollLong();
    int fifo = findFifo(orderKey);
    int message = fifos.getInt(fifo, HEAD);
    if (!reorderedPositions.isEmpty()) {
      reorderedPositions.remove(messages.getPosition(message));
    }
    int next = messages.getNextInFifo(message);
    if (next == NO_ROW) {
      fifosByKey.remove(orderKey);
      filter.removeKey(orderKey);
      fifos.freeRow(fifo);
    } else {
      fifos.set(fifo, HEAD, next);
      fifos.set(fifo, LENGTH, fifos.get(fifo, LENGTH) - 1);
      if (messages.getState(next) != State.UNDECIDED) {
        releasableKeys.addLong(orderKey);
      }
    }
    return message;
  }

  @Override
  public void encode(ByteBuf target) {
    // Hash table order depends on history; sorting makes equal states encode equally.
    long[] orderKeys = fifosByKey.listSortedKeys();
    Wire.writeVarInt(target, orderKeys.length);
    for (long orderKey : orderKeys) {
      Wire.writeVarInt(target, fifos.getInt(findFifo(orderKey), LENGTH));
      for (int message = fifos.getInt(findFifo(orderKey), HEAD);
          message != NO_ROW;
          message = messages.getNextInFifo(message)) {
        encodeEntry(target, message);
      }
    }
    Wire.writeList(target, releasableKeys, ByteBuf::writeLong);
  }

  /** Adds the FIFOs that {@link #encode} wrote, given the open half messages by position. */
  void restore(ByteBuf source, Long2LongHashMap halfMessages) {
    for (int fifoCount = Wire.readCount(source); fifoCount > 0; fifoCount--) {
      long highestPosition = 0;
      for (int length = Wire.readCount(source); length > 0; length--) {
        int message = decodeEntry(source, halfMessages);
        if (messages.getPosition(message) < highestPosition) {
          appendCommittedMessage(message);
        } else {
          highestPosition = messages.getPosition(message);
          appendMessage(message);
        }
      }
    }
    releasableKeys.addAll(Wire.readList(source, ByteBuf::readLong));
  }

  private void encodeEntry(ByteBuf target, int message) {
    State state = messages.getState(message);
    if (state == State.UNDECIDED) {
      Wire.writeVarLong(target.writeByte(UNDECIDED_ENTRY), messages.getPosition(message));
    } else {
      messages.encodeMessage(
          target.writeByte(state == State.DELIVERABLE ? DELIVERABLE_ENTRY : ROLLED_BACK_ENTRY),
          message);
    }
  }

  private int decodeEntry(ByteBuf source, Long2LongHashMap halfMessages) {
    int type = source.readByte();
    if (type == UNDECIDED_ENTRY) {
      return (int) halfMessages.get(Wire.readVarLong(source));
    }
    int message = messages.decodeMessage(source);
    messages.setState(message, type == DELIVERABLE_ENTRY ? State.DELIVERABLE : State.ROLLED_BACK);
    return message;
  }

  private int findFifo(long orderKey) {
    return (int) fifosByKey.get(orderKey);
  }

  long getOrderKey(int message) {
    return OrderKey.ofStoredRecord(
        queues,
        messages.getQueueId(message),
        messages.getPosition(message),
        messages.getKeyHash(message));
  }
}
