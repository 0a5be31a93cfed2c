package io.pomelo.peers.rocketmq;

import static io.pomelo.peers.rocketmq.RocketMqClients.callUnchecked;
import static io.pomelo.peers.rocketmq.RocketMqClients.runUnchecked;

import io.pomelo.bench.checker.ReportedCancellation;
import io.pomelo.bench.checker.SendOutcome;
import io.pomelo.bench.driver.DriverProducer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.apache.rocketmq.client.impl.factory.MQClientInstance;
import org.apache.rocketmq.client.producer.LocalTransactionState;
import org.apache.rocketmq.client.producer.MessageQueueSelector;
import org.apache.rocketmq.client.producer.SendCallback;
import org.apache.rocketmq.client.producer.SendResult;
import org.apache.rocketmq.client.producer.SendStatus;
import org.apache.rocketmq.client.producer.TransactionMQProducer;
import org.apache.rocketmq.client.producer.selector.SelectMessageQueueByHash;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageAccessor;
import org.apache.rocketmq.common.message.MessageConst;
import org.apache.rocketmq.common.message.MessageQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A RocketMQ producer with its own connections.
 *
 * <p>{@code sendMessageInTransaction} accepts no queue selector, so this class makes that method's
 * two calls itself: the send of the half message, and {@code endTransaction}.
 */
@SuppressWarnings("deprecation") // Only the deprecated accessor reaches endTransaction.
final class RocketMqProducer implements DriverProducer {
  private static final Logger LOG = LoggerFactory.getLogger(RocketMqProducer.class);
  private static final MessageQueueSelector SELECTOR = new SelectMessageQueueByHash();

  private final TransactionMQProducer producer;
  private final Map<String, List<MessageQueue>> queuesByTopic;
  private final Semaphore pipelinePermits;

  /** One thread, because the client's own pool would reorder a producer's asynchronous sends. */
  private final ExecutorService asyncSender = Executors.newSingleThreadExecutor();

  RocketMqProducer(
      String nameServers,
      RocketMqOptions options,
      Map<String, List<MessageQueue>> queuesByTopic,
      String producerGroup,
      Duration sendTimeout,
      @Nullable Predicate<String> checkHandler) {
    this.queuesByTopic = queuesByTopic;
    this.pipelinePermits = new Semaphore(options.maxPipelinedSends);
    producer = new TransactionMQProducer(producerGroup);
    RocketMqClients.configureClient(producer, nameServers);
    producer.setPollNameServerInterval(Math.toIntExact(options.routeRefreshInterval.toMillis()));
    producer.setSendMsgTimeout(Math.toIntExact(sendTimeout.toMillis()));
    producer.setRetryTimesWhenSendAsyncFailed(0);
    producer.setAsyncSenderExecutor(asyncSender);
    // The generator's bodies are incompressible.
    producer.setCompressMsgBodyOverHowmuch(Integer.MAX_VALUE);
    if (options.batchDelay.isPositive()) {
      producer.setAutoBatch(true);
      producer.batchMaxDelayMs(Math.toIntExact(options.batchDelay.toMillis()));
    }
    if (checkHandler != null) {
      producer.setExecutorService(Executors.newVirtualThreadPerTaskExecutor());
      producer.setTransactionCheckListener(
          message ->
              toTransactionState(
                  checkHandler.test(
                      message.getProperty(MessageConst.PROPERTY_UNIQ_CLIENT_MESSAGE_ID_KEYIDX))));
    }
    runUnchecked("start a producer of group " + producerGroup, producer::start);
    // A service that has run for some time has its routes and connections.
    MQClientInstance client = producer.getDefaultMQProducerImpl().getMqClientFactory();
    queuesByTopic.keySet().forEach(client::updateTopicRouteInfoFromNameServer);
    client.sendHeartbeatToAllBrokerWithLock();
  }

  @Override
  public SendReceipt sendMessage(OutgoingMessage message) {
    return sendSynchronously(message, false);
  }

  @Override
  public CompletableFuture<SendReceipt> sendMessageAsync(OutgoingMessage message) {
    CompletableFuture<SendReceipt> receipt = new CompletableFuture<>();
    SendCallback callback =
        new SendCallback() {
          @Override
          public void onSuccess(SendResult result) {
            receipt.complete(createReceipt(message, result, null));
          }

          @Override
          public void onException(Throwable failure) {
            receipt.complete(createFailureReceipt(failure.toString()));
          }
        };
    pipelinePermits.acquireUninterruptibly();
    try {
      runUnchecked("send", () -> producer.send(toMessage(message), selectQueue(message), callback));
    } catch (IllegalStateException e) {
      callback.onException(e);
    }
    return receipt.whenComplete((_, _) -> pipelinePermits.release());
  }

  @Override
  public SendReceipt prepareTransaction(List<OutgoingMessage> messages) {
    if (messages.size() != 1) {
      throw new UnsupportedOperationException(
          "a RocketMQ transaction holds one message, not " + messages.size());
    }
    return sendSynchronously(messages.getFirst(), true);
  }

  @Override
  public void close() {
    producer.shutdown();
    asyncSender.shutdown();
  }

  private SendReceipt sendSynchronously(OutgoingMessage outgoing, boolean transactional) {
    Message message = toMessage(outgoing);
    if (transactional) {
      MessageAccessor.putProperty(message, MessageConst.PROPERTY_TRANSACTION_PREPARED, "true");
      MessageAccessor.putProperty(
          message, MessageConst.PROPERTY_PRODUCER_GROUP, producer.getProducerGroup());
    }
    try {
      SendResult result =
          callUnchecked("send", () -> producer.send(message, selectQueue(outgoing)));
      return createReceipt(
          outgoing, result, transactional ? new HalfMessage(message, result) : null);
    } catch (IllegalStateException e) {
      return createFailureReceipt(e.getMessage());
    }
  }

  /** The client's overloads with a selector would copy the topic's queue list for each message. */
  private MessageQueue selectQueue(OutgoingMessage message) {
    return SELECTOR.select(queuesByTopic.get(message.topic()), null, message.key());
  }

  private final class HalfMessage implements PreparedTransaction {
    private final Message message;
    private final SendResult result;

    HalfMessage(Message message, SendResult result) {
      this.message = message;
      this.result = result;
    }

    @Override
    public String getId() {
      return result.getMsgId();
    }

    /** The request is one-way, so the outcome is unknown whether or not it could be sent. */
    @Override
    public DecisionOutcome reportDecision(boolean commit) {
      try {
        runUnchecked(
            "end transaction " + getId(),
            () ->
                producer
                    .getDefaultMQProducerImpl()
                    .endTransaction(message, result, toTransactionState(commit), null));
      } catch (IllegalStateException e) {
        LOG.debug("Leaving the decision to a check-back", e);
      }
      return DecisionOutcome.UNKNOWN;
    }
  }

  private static SendReceipt createReceipt(
      OutgoingMessage message, SendResult result, @Nullable PreparedTransaction transaction) {
    if (result.getSendStatus() != SendStatus.SEND_OK) {
      return createFailureReceipt("send status " + result.getSendStatus());
    }
    PendingTimer timer = message.dueAtMs() == 0 ? null : RocketMqProducer::rejectCancellation;
    return new SendReceipt(SendOutcome.ACKNOWLEDGED, transaction, timer, null);
  }

  private static ReportedCancellation rejectCancellation() {
    throw new UnsupportedOperationException("the RocketMQ driver does not support cancel steps");
  }

  /** No RocketMQ error promises that the message was not stored. */
  private static SendReceipt createFailureReceipt(@Nullable String error) {
    return new SendReceipt(SendOutcome.UNKNOWN, null, null, error);
  }

  private static LocalTransactionState toTransactionState(boolean commit) {
    return commit ? LocalTransactionState.COMMIT_MESSAGE : LocalTransactionState.ROLLBACK_MESSAGE;
  }

  private static Message toMessage(OutgoingMessage outgoing) {
    Message message = new Message(outgoing.topic(), outgoing.body());
    MessageAccessor.putProperty(message, MessageConst.PROPERTY_SHARDING_KEY, outgoing.key());
    if (outgoing.dueAtMs() != 0) {
      message.setDeliverTimeMs(outgoing.dueAtMs());
    }
    return message;
  }
}
