package io.pomelo.broker.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.shard.StateParts;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The open transactions and FIFOs of a frozen shard. Records are named by the source's ids.
 *
 * @param transactions in log order
 * @param fifoEntries in the order of each key's FIFO, without rolled-back messages
 */
record HeldState(List<Transaction> transactions, List<FifoEntry> fifoEntries) {
  private static final int TRANSACTION_TYPE = 0;
  private static final int FIFO_ENTRY_TYPE = 1;

  record HalfMessage(long recordId, boolean isCancelledTimer) implements Encodable {
    static HalfMessage decode(ByteBuf source) {
      return new HalfMessage(source.readLong(), source.readBoolean());
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(recordId).writeBoolean(isCancelledTimer);
    }
  }

  record Transaction(String producerGroup, long preparedAtMs, List<HalfMessage> messages)
      implements Encodable {
    @Override
    public void encode(ByteBuf target) {
      Wire.writeString(target.writeByte(TRANSACTION_TYPE), producerGroup);
      Wire.writeList(target.writeLong(preparedAtMs), messages);
    }
  }

  /** A message that is either deliverable or a half message of one of the transactions. */
  record FifoEntry(long recordId, boolean isDeliverable) implements Encodable {
    @Override
    public void encode(ByteBuf target) {
      target.writeByte(FIFO_ENTRY_TYPE).writeLong(recordId).writeBoolean(isDeliverable);
    }
  }

  static HeldState decodeParts(List<byte[]> parts) {
    HeldState state = new HeldState(new ArrayList<>(), new ArrayList<>());
    StateParts.readEntries(
        parts,
        source -> {
          if (source.readByte() == TRANSACTION_TYPE) {
            state.transactions.add(
                new Transaction(
                    Wire.readString(source).intern(),
                    source.readLong(),
                    Wire.readList(source, HalfMessage::decode)));
          } else {
            state.fifoEntries.add(new FifoEntry(source.readLong(), source.readBoolean()));
          }
        });
    return state;
  }

  List<byte[]> encodeParts() {
    StateParts parts = new StateParts();
    transactions.forEach(parts::addEntry);
    fifoEntries.forEach(parts::addEntry);
    return parts.listParts();
  }

  LongStream streamRecordIds() {
    return LongStream.concat(
        transactions.stream()
            .flatMap(transaction -> transaction.messages().stream())
            .mapToLong(HalfMessage::recordId),
        fifoEntries.stream().mapToLong(FifoEntry::recordId));
  }
}
