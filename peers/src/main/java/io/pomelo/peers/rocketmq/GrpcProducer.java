package io.pomelo.peers.rocketmq;

import io.pomelo.bench.checker.ReportedCancellation;
import io.pomelo.bench.checker.SendOutcome;
import io.pomelo.bench.driver.DriverProducer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.rocketmq.client.apis.ClientConfiguration;
import org.apache.rocketmq.client.apis.ClientException;
import org.apache.rocketmq.client.apis.ClientServiceProvider;
import org.apache.rocketmq.client.apis.message.Message;
import org.apache.rocketmq.client.apis.message.MessageBuilder;
import org.apache.rocketmq.client.apis.producer.Producer;
import org.apache.rocketmq.client.apis.producer.ProducerBuilder;
import org.apache.rocketmq.client.apis.producer.Transaction;
import org.apache.rocketmq.client.apis.producer.TransactionResolution;
import org.apache.rocketmq.common.message.MessageConst;
import org.jspecify.annotations.Nullable;

/** A gRPC producer. It makes one attempt, because a second can store its message twice. */
final class GrpcProducer implements DriverProducer {
  private static final ClientServiceProvider PROVIDER = ClientServiceProvider.loadService();

  private record StoredTransaction(String messageId, Transaction transaction)
      implements PreparedTransaction {
    @Override
    public String getId() {
      return messageId;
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
      } catch (ClientException | RuntimeException _) {
        return DecisionOutcome.UNKNOWN;
      }
    }
  }

  private final Producer producer;

  GrpcProducer(
      ClientConfiguration configuration,
      Set<String> topics,
      @Nullable Predicate<String> checkHandler) {
    ProducerBuilder builder =
        PROVIDER
            .newProducerBuilder()
            .setClientConfiguration(configuration)
            .setTopics(topics.toArray(String[]::new))
            .setMaxAttempts(1);
    if (checkHandler != null) {
      builder.setTransactionChecker(
          message ->
              checkHandler.test(message.getMessageId().toString())
                  ? TransactionResolution.COMMIT
                  : TransactionResolution.ROLLBACK);
    }
    try {
      producer = builder.build();
    } catch (ClientException e) {
      throw new IllegalStateException("cannot start a producer", e);
    }
  }

  @Override
  public SendReceipt sendMessage(OutgoingMessage message) {
    return sendMessageAsync(message).join();
  }

  @Override
  public CompletableFuture<SendReceipt> sendMessageAsync(OutgoingMessage message) {
    return producer
        .sendAsync(toMessage(message, false))
        .handle(
            (result, failure) -> {
              if (failure != null) {
                return createFailureReceipt(failure);
              }
              String topic = message.topic();
              String handle = result.getRecallHandle();
              return new SendReceipt(
                  SendOutcome.ACKNOWLEDGED,
                  null,
                  message.dueAtMs() == 0 ? null : () -> recallMessage(topic, handle),
                  null);
            });
  }

  @Override
  public SendReceipt prepareTransaction(List<OutgoingMessage> messages) {
    if (messages.size() != 1 || messages.getFirst().dueAtMs() != 0) {
      throw new UnsupportedOperationException("a gRPC transaction holds one undelayed message");
    }
    try {
      Transaction transaction = producer.beginTransaction();
      String messageId =
          producer
              .send(toMessage(messages.getFirst(), true), transaction)
              .getMessageId()
              .toString();
      return new SendReceipt(
          SendOutcome.ACKNOWLEDGED, new StoredTransaction(messageId, transaction), null, null);
    } catch (ClientException | RuntimeException e) {
      // The client reports transport errors with unchecked exceptions.
      return createFailureReceipt(e);
    }
  }

  @Override
  public void close() {
    RocketMqClients.closeWithTimeout(producer);
  }

  private ReportedCancellation recallMessage(String topic, String handle) {
    try {
      producer.recallMessage(topic, handle);
      return ReportedCancellation.CANCELLED;
    } catch (ClientException | RuntimeException _) {
      return ReportedCancellation.UNKNOWN;
    }
  }

  private static SendReceipt createFailureReceipt(Throwable failure) {
    return new SendReceipt(SendOutcome.UNKNOWN, null, null, failure.toString());
  }

  private static Message toMessage(OutgoingMessage outgoing, boolean isTransactional) {
    MessageBuilder builder =
        PROVIDER.newMessageBuilder().setTopic(outgoing.topic()).setBody(outgoing.body());
    if (outgoing.dueAtMs() != 0) {
      builder.setDeliveryTimestamp(outgoing.dueAtMs());
    } else if (!isTransactional) {
      return builder.setMessageGroup(outgoing.key()).build();
    }
    // The client allows no message group on these two types.
    return builder.addProperty(MessageConst.PROPERTY_SHARDING_KEY, outgoing.key()).build();
  }
}
