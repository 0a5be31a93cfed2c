package io.pomelo.broker.transaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.shard.StateParts;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The open transactions and FIFOs of a frozen shard. Records are named by the source's ids.
 *
 * @param transactions in log order
 * @param fifoEntries in the order of each key's FIFO, without rolled-back messages
 */
record HeldState(List<Transaction> transactions, List<FifoEntry> fifoEntries) {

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
    static Transaction decode(ByteBuf source) {
      return new Transaction(
          Wire.readString(source).intern(),
          source.readLong(),
          Wire.readList(source, HalfMessage::decode));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeString(target, producerGroup);
      Wire.writeList(target.writeLong(preparedAtMs), messages);
    }
  }

  /** A message that is either deliverable or a half message of one of the transactions. */
  record FifoEntry(long recordId, boolean isDeliverable) implements Encodable {
    static FifoEntry decode(ByteBuf source) {
      return new FifoEntry(source.readLong(), source.readBoolean());
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(recordId).writeBoolean(isDeliverable);
    }
  }

  static HeldState decodeParts(List<byte[]> parts) {
    ByteBuf source = StateParts.joinBytes(parts);
    return parts.isEmpty()
        ? new HeldState(List.of(), List.of())
        : new HeldState(
            Wire.readList(source, Transaction::decode), Wire.readList(source, FifoEntry::decode));
  }

  List<byte[]> encodeParts() {
    ByteBuf state = Unpooled.buffer();
    Wire.writeList(state, transactions);
    Wire.writeList(state, fifoEntries);
    return StateParts.splitBytes(state);
  }

  LongStream streamRecordIds() {
    return LongStream.concat(
        transactions.stream()
            .flatMap(transaction -> transaction.messages().stream())
            .mapToLong(HalfMessage::recordId),
        fifoEntries.stream().mapToLong(FifoEntry::recordId));
  }
}
