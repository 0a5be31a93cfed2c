package io.pomelo.grpc.consumer;

import apache.rocketmq.v2.Message;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pomelo.grpc.consumer.PeerRequest.EndLoan;
import io.pomelo.grpc.consumer.PeerRequest.Loan;
import io.pomelo.grpc.consumer.PeerRequest.Outcome;
import io.pomelo.grpc.message.ProtobufMessages;
import io.pomelo.protocol.Wire;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A message from the {@link OfferLender} of another node, which applies its outcome. */
final class BorrowedMessage implements OfferedMessage {
  private final OfferBorrower borrower;
  private final int lenderNodeId;
  private final long loanId;
  private final String nativeId;
  private final int queueIndex;
  private Message.@Nullable Builder protobuf;
  private int attempt;
  private long expiryNanos;
  private boolean isReturned;

  BorrowedMessage(OfferBorrower borrower, int lenderNodeId, Loan loan, long requestNanos) {
    this.borrower = borrower;
    this.lenderNodeId = lenderNodeId;
    loanId = loan.id();
    nativeId = loan.nativeId();
    try {
      protobuf = Message.parseFrom(loan.protobuf()).toBuilder();
    } catch (InvalidProtocolBufferException e) {
      throw Wire.newMalformedException("a lent message is invalid: " + e.getMessage());
    }
    queueIndex = protobuf.getSystemProperties().getQueueId();
    attempt = protobuf.getSystemProperties().getDeliveryAttempt();
    expiryNanos = requestNanos + OfferLender.LEASE_NANOS;
  }

  int getLenderNodeId() {
    return lenderNodeId;
  }

  long getLoanId() {
    return loanId;
  }

  /** Requires that {@link #takeProtobuf} has not been called. */
  int getBodySize() {
    return Objects.requireNonNull(protobuf).getBody().size();
  }

  /** The lease counts from the request, so that it ends here before it does at the lender. */
  void recordRenewal(long requestNanos, boolean isRenewed) {
    expiryNanos = isRenewed ? requestNanos + OfferLender.LEASE_NANOS : requestNanos;
  }

  @Override
  public SubscriptionName getName() {
    return borrower.getName();
  }

  @Override
  public String getNativeId() {
    return nativeId;
  }

  @Override
  public int getQueueIndex() {
    return queueIndex;
  }

  @Override
  public int getAttempt() {
    return attempt;
  }

  @Override
  public void raiseAttempt(int minAttempt) {
    attempt = Math.max(attempt, minAttempt);
  }

  @Override
  public boolean hasEnded() {
    return isReturned || borrower.getNowNanos() - expiryNanos >= 0;
  }

  @Override
  public boolean isObsolete() {
    return hasEnded();
  }

  @Override
  public Message takeProtobuf(String receiptHandle, long invisibleMs) {
    Message message =
        ProtobufMessages.addReceipt(
            Objects.requireNonNull(protobuf), receiptHandle, attempt, invisibleMs);
    protobuf = null;
    return message;
  }

  @Override
  public void withdrawMessage() {
    var _ = endLoan(Outcome.WITHDRAWN, 0);
  }

  /** Returns whether {@code outcome} is an acknowledgement that the lender will commit. */
  CompletableFuture<Boolean> endLoan(Outcome outcome, long delayMs) {
    isReturned = true;
    return borrower.returnMessage(this, new EndLoan(getName(), loanId, outcome, attempt, delayMs));
  }
}
