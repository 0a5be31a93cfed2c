package io.pomelo.grpc.consumer;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.grpc.consumer.PeerRequest.EndLoan;
import io.pomelo.grpc.consumer.PeerRequest.Loan;
import io.pomelo.grpc.consumer.PeerRequest.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The offers of one subscription that other nodes have given to their clients. A queue cannot move
 * while one of its messages is invisible, so this is how its other messages reach those clients.
 * The borrowing node decides when an invisibility ends, and renews the loan until then.
 */
final class OfferLender {
  /** The offers of a borrower that has failed return after this long, and that is no attempt. */
  static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record LentOffer(Offer offer, long expiryNanos) {}

  private final Gateway gateway;
  private final AttemptCounts attempts;
  private final ReceiptTable receipts;
  private final Map<Long, LentOffer> offersByLoanId = new HashMap<>();

  /** Starts at random, so that a loan of an earlier lender matches none of these. */
  private long nextLoanId;

  OfferLender(ConsumerEnvironment environment, ReceiptTable receipts) {
    this.receipts = receipts;
    gateway = environment.gateway();
    attempts = environment.attempts();
    nextLoanId = gateway.getRuntime().getRandom().nextLong();
  }

  boolean hasLoans() {
    return !offersByLoanId.isEmpty();
  }

  Loan lendOffer(Offer offer) {
    attempts.restoreAttempt(offer);
    long loanId = nextLoanId++;
    startLease(loanId, offer);
    return new Loan(loanId, offer.getNativeId(), offer.takeProtobuf("", 0).toByteArray());
  }

  /** Returns the ids of the loans that are still open. */
  List<Long> renewLoans(List<Long> loanIds) {
    List<Long> renewedIds = new ArrayList<>();
    for (long loanId : loanIds) {
      LentOffer lent = offersByLoanId.get(loanId);
      if (lent != null) {
        startLease(loanId, lent.offer());
        renewedIds.add(loanId);
      }
    }
    return renewedIds;
  }

  /** Returns whether the request is an acknowledgement that will be committed. */
  CompletableFuture<Boolean> endLoan(EndLoan request) {
    LentOffer lent = offersByLoanId.remove(request.loanId());
    if (lent != null) {
      Offer offer = lent.offer();
      if (offer.isObsolete()) {
        receipts.discardMessage(offer);
      } else if (request.outcome() == Outcome.ACKNOWLEDGED) {
        long deadlineNanos = gateway.getMonotonicNanos() + LEASE_NANOS;
        return receipts.confirmAcknowledgement(
            offer, () -> gateway.getMonotonicNanos() - deadlineNanos >= 0);
      } else if (request.outcome() == Outcome.FAILED) {
        offer.raiseAttempt(request.attempt());
        receipts.retryMessage(offer, request.delayMs());
      } else {
        offer.withdrawMessage();
      }
    }
    return CompletableFuture.completedFuture(false);
  }

  void expireLoans(long nowNanos) {
    offersByLoanId
        .values()
        .removeIf(
            lent -> {
              if (lent.offer().hasEnded()) {
                receipts.discardMessage(lent.offer());
              } else if (nowNanos - lent.expiryNanos() >= 0) {
                lent.offer().withdrawMessage();
              }
              return lent.offer().hasEnded();
            });
  }

  private void startLease(long loanId, Offer offer) {
    offersByLoanId.put(loanId, new LentOffer(offer, gateway.getMonotonicNanos() + LEASE_NANOS));
  }
}
