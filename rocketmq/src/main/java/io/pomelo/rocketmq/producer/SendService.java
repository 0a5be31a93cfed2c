package io.pomelo.rocketmq.producer;

import io.pomelo.client.Message;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.connector.cluster.BrokerDirectory;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.connector.producer.PauseDetector;
import io.pomelo.connector.producer.RecallRelay;
import io.pomelo.connector.producer.RemotingSender;
import io.pomelo.connector.producer.SendRelay;
import io.pomelo.connector.producer.SendRelay.Acknowledgement;
import io.pomelo.connector.producer.SendWindows;
import io.pomelo.connector.request.Futures;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;

/**
 * Serves sends and recalls. All connections share one native producer, which batches their
 * messages, keeps them in arrival order, and stores each once however often it has to retry.
 */
public final class SendService {
  private final Gateway gateway;
  private final BrokerDirectory brokers;
  private final SessionRegistry sessions;
  private final BatchingProducer producer;
  private final TransactionRelay transactions;
  private final RetryService retries;
  private final SendScheduler scheduler;
  private final SendRelay sends;
  private final RecallRelay recalls;

  public SendService(
      Gateway gateway,
      BrokerDirectory brokers,
      SessionRegistry sessions,
      MessageReader reader,
      ProducerOptions options,
      PauseDetector pauses,
      long decodedBytes) {
    this.gateway = gateway;
    this.brokers = brokers;
    this.sessions = sessions;
    sends = new SendRelay(gateway);
    recalls = new RecallRelay(gateway);
    producer = new BatchingProducer(gateway.getCluster(), options);
    transactions = new TransactionRelay(gateway, sessions, reader, options);
    scheduler =
        new SendScheduler(
            gateway.getRuntime(),
            gateway.getClock(),
            pauses,
            new SendWindows(
                gateway.getRuntime(), gateway.getCluster().getMetadataCache()::getMetadata),
            decodedBytes,
            this::storeSend);
    retries = new RetryService(gateway, reader, producer, scheduler);
  }

  public void registerHandlers(RequestDispatcher dispatcher) {
    for (RequestCode code :
        List.of(
            RequestCode.SEND_MESSAGE,
            RequestCode.SEND_MESSAGE_V2,
            RequestCode.SEND_BATCH_MESSAGE)) {
      dispatcher.registerHandler(code, scheduler::submitSend);
    }
    dispatcher.registerHandler(RequestCode.RECALL_MESSAGE, this::handleRecall);
    dispatcher.registerHandler(RequestCode.END_TRANSACTION, transactions::handleDecision);
    dispatcher.registerHandler(RequestCode.CONSUMER_SEND_MSG_BACK, retries::handleSendBack);
  }

  /** Stores a message of a retry or dead-letter topic, which is created if necessary. */
  public CompletableFuture<?> storeCopy(Message copy) {
    return retries.storeFailureCopy(copy, () -> producer.sendAsync(copy));
  }

  /** Returns whether a client that has sent a message is connected. */
  public boolean hasSenders() {
    return scheduler.hasSenders();
  }

  /** Gives later sends a certain outcome, which a closed connection would not. */
  public void refuseFurtherSends() {
    scheduler.refuseFurtherSends();
  }

  private CompletableFuture<RemotingResponse> storeSend(
      RemotingRequest request, SendRequest send, SendDeadline deadline, Runnable windowRelease) {
    request.getConnection().chargeSend(send.messages().size(), send.bodyBytes());
    if (TopicNames.isRetryTopic(send.topic())) {
      String group = TopicNames.getGroupOfRetryTopic(send.topic());
      boolean isPullConsumer =
          sessions.listConsumers(group).stream()
              .filter(member -> member.getConnection() == request.getConnection())
              .anyMatch(member -> !member.getConsumer(group).isPushConsumer());
      return retries
          .storeResentMessage(send, isPullConsumer, deadline)
          .thenCompose(
              stored -> {
                windowRelease.run();
                return retries.awaitStandby(stored).thenApply(_ -> stored);
              })
          .thenCompose(
              stored ->
                  createResponse(
                      send,
                      List.of(new Acknowledgement(((StoredMessage) stored).id(), null, () -> {}))));
    }

    RocketMqMessage first = send.messages().getFirst();
    if (first.getProperties().containsKey(MessageProperties.REPLY_TO_CLIENT)) {
      throw new RemotingException(
          ResponseCode.REQUEST_CODE_NOT_SUPPORTED,
          "request-reply is not supported; send the reply to a topic that the requester consumes");
    }
    if (first.isTransactional()) {
      checkTransaction(send, first);
      request.getPrincipal().checkPermission(Privilege.PRODUCER_GROUP, send.producerGroup());
      sessions.addProducer(request, send.producerGroup());
    }
    CompletableFuture<ClusterMetadata> metadata =
        gateway
            .awaitPeerClocks()
            .thenCompose(_ -> RemotingSender.awaitDelayStart(gateway, send.messages(), deadline))
            .thenCompose(
                _ ->
                    gateway
                        .getNamespaces()
                        .claimTopic(request.getPrincipal(), request.getNamespace(), send.topic()))
            .thenCompose(_ -> gateway.loadMetadataWithTopic(send.topic()))
            .thenCompose(
                cached ->
                    send.queueNumber() < 0
                            || gateway
                                .getQueues()
                                .getTopic(send.topic(), request.getBrokerName())
                                .acceptsSendsTo(send.queueNumber())
                        ? CompletableFuture.completedFuture(cached)
                        : gateway.loadLatestMetadata());
    return Futures.composeDirectly(
        metadata, _ -> storeAndRespond(request, send, deadline, windowRelease));
  }

  private CompletableFuture<RemotingResponse> storeAndRespond(
      RemotingRequest request, SendRequest send, SendDeadline deadline, Runnable windowRelease) {
    RemotingSender sender =
        new RemotingSender(
            request.getPrincipal().getName(),
            send.producerGroup(),
            request.getConnection().getRemoteAddress(),
            request.getHeader().opaque(),
            request.getHeader().isOneWay());
    List<CompletableFuture<Acknowledgement>> results =
        sends.relayMessages(
            request.getConnection(),
            sender.convertMessages(
                gateway,
                new MessageQueue(send.topic(), request.getBrokerName(), send.queueNumber()),
                send.messages()),
            deadline,
            (message, attemptDeadline) ->
                message.isTransactional()
                    ? transactions.prepareMessage(
                        send.producerGroup(), message.message(), attemptDeadline)
                    : producer.sendBefore(message.message(), attemptDeadline),
            windowRelease);
    if (results.size() == 1) {
      return results.getFirst().thenCompose(result -> createResponse(send, List.of(result)));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> collectResults(results))
        .thenCompose(acknowledgements -> createResponse(send, acknowledgements));
  }

  private static void checkTransaction(SendRequest send, RocketMqMessage message) {

    String checkedGroup = message.getProperty(MessageProperties.PRODUCER_GROUP);
    if (!checkedGroup.equals(send.producerGroup())) {
      throw new RemotingException(
          ResponseCode.MESSAGE_ILLEGAL,
          "producer group '%s' sent a message with TRAN_MSG=true and PGROUP='%s'; clear TRAN_MSG before forwarding a received message"
              .formatted(send.producerGroup(), checkedGroup));
    }
  }

  /**
   * A batch counts as refused only if all its messages were, since the client then sends it again.
   */
  private static List<Acknowledgement> collectResults(
      List<CompletableFuture<Acknowledgement>> results) {
    List<Throwable> failures =
        results.stream()
            .filter(CompletableFuture::isCompletedExceptionally)
            .map(CompletableFuture::exceptionNow)
            .toList();
    if (!failures.isEmpty()
        && failures.stream().filter(SendRefusedException.class::isInstance).count()
            < results.size()) {
      throw new RemotingException(
          ResponseCode.OUTCOME_UNKNOWN,
          "%d of the batch's %d messages failed: %s"
              .formatted(failures.size(), results.size(), failures.getFirst().getMessage()));
    }
    return results.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<RemotingResponse> createResponse(
      SendRequest send, List<Acknowledgement> results) {
    return formatOffsetIds(results)
        .thenApply(
            ids -> {
              RocketMqMessage message = send.messages().getFirst();
              Acknowledgement result = results.getFirst();
              Map<String, String> fields = new HashMap<>();
              fields.put("msgId", ids);
              fields.put("queueId", Integer.toString(send.queueNumber()));
              fields.put("queueOffset", Long.toString(StoreLocation.NO_OFFSET));
              String uniqueKey = message.getProperty(MessageProperties.UNIQUE_KEY);
              if (!uniqueKey.isEmpty()) {
                fields.put("transactionId", uniqueKey);
              }
              if (message.isTransactional()) {
                TransactionIds.addToSendResponse(fields, message, result.id());
              }
              if (result.recallHandle() != null) {
                fields.put("recallHandle", result.recallHandle());
              }
              results.forEach(acknowledgement -> acknowledgement.responseListener().run());
              return RemotingResponse.ofFields(fields);
            });
  }

  private CompletableFuture<String> formatOffsetIds(List<Acknowledgement> results) {
    StringJoiner text = new StringJoiner(",");
    for (Acknowledgement result : results) {
      MessageId id = result.id();
      if (id.groupId() != gateway.getGroupId()) {
        return LeaderRequests.mapEach(results, this::formatOffsetId)
            .thenApply(ids -> String.join(",", ids));
      }
      text.add(gateway.getStoreHost().formatOffsetMessageId(id.position()));
    }
    return CompletableFuture.completedFuture(text.toString());
  }

  private CompletableFuture<String> formatOffsetId(Acknowledgement result) {
    MessageId id = result.id();
    // The message is stored, so nothing may fail its send any more.
    return brokers
        .loadStoreHost(id.groupId())
        .handle(
            (host, _) ->
                Objects.requireNonNullElse(host, HostAddress.UNKNOWN)
                    .formatOffsetMessageId(id.position()));
  }

  private CompletableFuture<RemotingResponse> handleRecall(RemotingRequest request) {
    return recalls
        .recallTimer(request.getString("recallHandle"), request.getTopic(), request.getPrincipal())
        .thenApply(uniqueKey -> RemotingResponse.ofFields(Map.of("msgId", uniqueKey)));
  }
}
