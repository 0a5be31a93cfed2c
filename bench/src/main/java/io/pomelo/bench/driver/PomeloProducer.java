package io.pomelo.bench.driver;

import io.pomelo.bench.checker.ReportedCancellation;
import io.pomelo.bench.checker.SendOutcome;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.SendOutcomeUnknownException;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionConflictException;
import io.pomelo.client.TransactionProducer;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Translates between the driver's values and a Pomelo producer's results and exceptions. */
public class PomeloProducer implements DriverProducer {
  private final PomeloClient client;
  private final Producer producer;

  /**
   * Steps that are in progress may outlive the client. Its calls then throw IllegalStateException.
   */
  private volatile boolean closed;

  protected PomeloProducer(PomeloClient client, Producer producer) {
    this.client = client;
    this.producer = producer;
  }

  @Override
  public SendReceipt sendMessage(OutgoingMessage message) {
    try {
      return createReceipt(producer.send(toMessage(message)), null);
    } catch (PomeloException e) {
      return createFailureReceipt(e);
    }
  }

  @Override
  public CompletableFuture<SendReceipt> sendMessageAsync(OutgoingMessage message) {
    return producer
        .sendAsync(toMessage(message))
        .handle(
            (result, failure) ->
                failure == null ? createReceipt(result, null) : createFailureReceipt(failure));
  }

  @Override
  public SendReceipt prepareTransaction(List<OutgoingMessage> messages) {
    try {
      Transaction transaction =
          ((TransactionProducer) producer)
              .prepare(messages.stream().map(PomeloProducer::toMessage).toList());
      return createReceipt(
          transaction.getSendResults().getLast(), new PomeloTransaction(transaction));
    } catch (PomeloException e) {
      return createFailureReceipt(e);
    }
  }

  @Override
  public void close() {
    closed = true;
    client.close();
  }

  private final class PomeloTransaction implements PreparedTransaction {
    private final Transaction transaction;

    PomeloTransaction(Transaction transaction) {
      this.transaction = transaction;
    }

    @Override
    public String getId() {
      return transaction.getId();
    }

    @Override
    public DecisionOutcome reportDecision(boolean commit) {
      try {
        if (commit) {
          transaction.commit();
        } else {
          transaction.rollback();
        }
        return DecisionOutcome.ACKNOWLEDGED;
      } catch (TransactionConflictException e) {
        return DecisionOutcome.CONFLICT;
      } catch (PomeloException e) {
        // The ledger's decision stands, and the broker must obtain it with a check.
        return DecisionOutcome.UNKNOWN;
      } catch (IllegalStateException e) {
        rethrowUnlessClosed(e);
        return DecisionOutcome.UNKNOWN;
      }
    }
  }

  protected SendReceipt createReceipt(
      SendResult result, @Nullable PreparedTransaction transaction) {
    if (transaction == null && result.getDeliverAtMs() == 0) {
      return SendReceipt.ACKNOWLEDGED;
    }
    PendingTimer timer = result.getDeliverAtMs() == 0 ? null : () -> cancelTimer(result);
    return new SendReceipt(SendOutcome.ACKNOWLEDGED, transaction, timer, null);
  }

  private ReportedCancellation cancelTimer(SendResult result) {
    try {
      return switch (producer.cancelTimer(result.getTimerHandle().orElseThrow())) {
        case CANCELLED -> ReportedCancellation.CANCELLED;
        case ALREADY_FIRED -> ReportedCancellation.NOT_CANCELLED;
      };
    } catch (PomeloException e) {
      // A broker that does not know a timer has not cancelled it, so the timer remains required.
      return e.getErrorCode() == ErrorCode.TIMER_NOT_FOUND
          ? ReportedCancellation.NOT_CANCELLED
          : ReportedCancellation.UNKNOWN;
    } catch (IllegalStateException e) {
      rethrowUnlessClosed(e);
      return ReportedCancellation.UNKNOWN;
    }
  }

  private void rethrowUnlessClosed(IllegalStateException failure) {
    if (!closed) {
      throw failure;
    }
  }

  private static SendReceipt createFailureReceipt(Throwable failure) {
    SendOutcome outcome =
        switch (failure) {
          case SendRefusedException _ -> SendOutcome.REFUSED;
          case SendOutcomeUnknownException _ -> SendOutcome.UNKNOWN;
          default ->
              throw new IllegalStateException(
                  "a send error is neither refused nor unknown: " + failure, failure);
        };
    return new SendReceipt(outcome, null, null, failure.getMessage());
  }

  public static Message toMessage(OutgoingMessage message) {
    Message.Builder builder =
        Message.builder(message.topic()).key(message.key()).body(message.body());
    if (message.dueAtMs() != 0) {
      builder.deliverAt(Instant.ofEpochMilli(message.dueAtMs()));
    }
    return builder.build();
  }
}
