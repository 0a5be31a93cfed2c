package io.pomelo.protocol.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.GlobalRecordId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The body of a LIST_TRANSACTIONS response, and of a CHECK_TRANSACTIONS push. A push names one
 * producer group and spends one credit per transaction.
 *
 * @param unreadablePositions the listed transactions whose key is empty because the leader cannot
 *     read their record. A broker before version 0.3 sends none
 * @param origins the ids of the listed transactions that have moved here, by their position
 */
public record TransactionList(
    List<TransactionDescription> transactions,
    List<Long> unreadablePositions,
    Map<Long, GlobalRecordId> origins)
    implements Encodable {
  public TransactionList(List<TransactionDescription> transactions) {
    this(transactions, List.of(), Map.of());
  }

  public static TransactionList decode(ByteBuf source) {
    List<TransactionDescription> transactions =
        Wire.readList(source, TransactionDescription::decode);
    if (!source.isReadable()) {
      return new TransactionList(transactions);
    }
    List<Long> unreadablePositions = Wire.readList(source, ByteBuf::readLong);
    Map<Long, GlobalRecordId> origins = new LinkedHashMap<>();
    // An empty list is written only for the sake of the origins after it.
    boolean hasOrigins = unreadablePositions.isEmpty() || source.isReadable();
    for (int remaining = hasOrigins ? Wire.readCount(source) : 0; remaining > 0; remaining--) {
      origins.put(source.readLong(), GlobalRecordId.decode(source));
    }
    return new TransactionList(transactions, unreadablePositions, origins);
  }

  /** Returns the id that the producer of a transaction in the list of {@code groupId} has. */
  public GlobalRecordId getTransactionId(int groupId, TransactionDescription transaction) {
    return origins.getOrDefault(
        transaction.position(), new GlobalRecordId(groupId, transaction.position()));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, transactions);
    if (!unreadablePositions.isEmpty() || !origins.isEmpty()) {
      Wire.writeList(target, unreadablePositions, ByteBuf::writeLong);
    }
    if (!origins.isEmpty()) {
      Wire.writeVarInt(target, origins.size());
      origins.forEach((position, origin) -> origin.encode(target.writeLong(position)));
    }
  }
}
