package io.pomelo.grpc.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.connector.settings.FilterExpression;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The content of CALL_GRPC_ADAPTER, which one node's consumers send those of another. Each response
 * is a list.
 */
sealed interface PeerRequest extends Encodable {
  static PeerRequest decode(ByteBuf source) {
    int kind = source.readByte();
    return switch (kind) {
      case AnnounceOffers.KIND ->
          new AnnounceOffers(
              Wire.readVarInt(source), Wire.readList(source, SubscriptionName::decode));
      case BorrowOffers.KIND ->
          new BorrowOffers(
              SubscriptionName.decode(source),
              new FilterExpression(Wire.readString(source), Wire.readString(source)),
              Wire.readVarInt(source));
      case RenewLoans.KIND ->
          new RenewLoans(SubscriptionName.decode(source), Wire.readList(source, ByteBuf::readLong));
      case EndLoan.KIND ->
          new EndLoan(
              SubscriptionName.decode(source),
              source.readLong(),
              Wire.readEnum(source, List.of(Outcome.values())),
              Wire.readVarInt(source),
              Wire.readVarLong(source));
      case StoreAttempts.KIND ->
          new StoreAttempts(Wire.readList(source, AttemptCounts.Entry::decode));
      case ListAttempts.KIND -> new ListAttempts();
      default -> throw Wire.newMalformedException("unknown adapter request kind " + kind);
    };
  }

  /** Names the subscriptions whose offers wait for a poll on the node {@code nodeId}. */
  record AnnounceOffers(int nodeId, List<SubscriptionName> names) implements PeerRequest {
    private static final int KIND = 0;

    @Override
    public void encode(ByteBuf target) {
      target.writeByte(KIND);
      Wire.writeVarInt(target, nodeId);
      Wire.writeList(target, names);
    }
  }

  /** The response has a {@link Loan} for each message. */
  record BorrowOffers(SubscriptionName name, FilterExpression filter, int maxCount)
      implements PeerRequest {
    private static final int KIND = 1;

    @Override
    public void encode(ByteBuf target) {
      target.writeByte(KIND);
      name.encode(target);
      Wire.writeString(target, filter.type());
      Wire.writeString(target, filter.text());
      Wire.writeVarInt(target, maxCount);
    }
  }

  /** The response has the ids of the renewed loans. */
  record RenewLoans(SubscriptionName name, List<Long> loanIds) implements PeerRequest {
    private static final int KIND = 2;

    @Override
    public void encode(ByteBuf target) {
      target.writeByte(KIND);
      name.encode(target);
      Wire.writeList(target, loanIds, ByteBuf::writeLong);
    }
  }

  /** The response has the loan's id if its acknowledgement will be committed. */
  record EndLoan(SubscriptionName name, long loanId, Outcome outcome, int attempt, long delayMs)
      implements PeerRequest {
    private static final int KIND = 3;

    @Override
    public void encode(ByteBuf target) {
      target.writeByte(KIND);
      name.encode(target);
      target.writeLong(loanId).writeByte(outcome.code);
      Wire.writeVarInt(target, attempt);
      Wire.writeVarLong(target, delayMs);
    }
  }

  record StoreAttempts(List<AttemptCounts.Entry> entries) implements PeerRequest {
    private static final int KIND = 4;

    @Override
    public void encode(ByteBuf target) {
      target.writeByte(KIND);
      Wire.writeList(target, entries);
    }
  }

  /** The response has an {@link AttemptCounts.Entry} for each message. */
  record ListAttempts() implements PeerRequest {
    private static final int KIND = 5;

    @Override
    public void encode(ByteBuf target) {
      target.writeByte(KIND);
    }
  }

  enum Outcome {
    ACKNOWLEDGED(0),
    FAILED(1),
    WITHDRAWN(2);

    private final int code;

    Outcome(int code) {
      this.code = code;
    }
  }

  /** A lent offer. {@code protobuf} is its serialized message, with the attempt and the queue. */
  @SuppressWarnings("ArrayRecordComponent") // A loan is never compared.
  record Loan(long id, String nativeId, byte[] protobuf) implements Encodable {
    static Loan decode(ByteBuf source) {
      return new Loan(source.readLong(), Wire.readString(source), Wire.readBytes(source));
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(id);
      Wire.writeString(target, nativeId);
      Wire.writeBytes(target, protobuf);
    }
  }
}
