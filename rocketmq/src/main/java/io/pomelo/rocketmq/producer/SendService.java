package io.pomelo.rocketmq.producer;

import io.pomelo.client.Message;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.SendResult;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.connector.cluster.BrokerDirectory;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.message.DueTimes;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.connector.producer.PauseDetector;
import io.pomelo.connector.producer.RecallHandle;
import io.pomelo.connector.producer.SendWindows;
import io.pomelo.connector.producer.TimerCopies;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.node.TimerSendQuery;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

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
  private final RecentTimers recentTimers;
  private final AttemptVerifier verifier;
  private final TimerSequencer timers = new TimerSequencer();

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
    recentTimers = new RecentTimers(gateway);
    verifier = new AttemptVerifier(gateway.getRuntime());
    producer = new BatchingProducer(gateway.getCluster(), options);
    transactions = new TransactionRelay(gateway, sessions, reader, options);
    scheduler =
        new SendScheduler(
            gateway.getRuntime(),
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

  /** Returns whether a client that has sent a message is connected. */
  public boolean hasSenders() {
    return scheduler.hasSenders();
  }

  public boolean confirmTimerSend(TimerSendQuery query) {
    return recentTimers.hasPendingAttempt(query);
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
          .thenCompose(stored -> createResponse(send, List.of(stored), 0));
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
    return gateway
        .awaitPeerClocks()
        .thenCompose(
            _ ->
                gateway
                    .getNamespaces()
                    .claimTopic(request.getPrincipal(), request.getNamespace(), send.topic()))
        .thenCompose(_ -> gateway.loadMetadataWithTopic(send.topic()))
        .thenCompose(
            metadata ->
                send.queueNumber() < 0
                        || gateway.getTopic(send.topic()).acceptsSendsTo(send.queueNumber())
                    ? CompletableFuture.completedFuture(metadata)
                    : gateway.loadLatestMetadata())
        .thenCompose(_ -> storeAndRespond(request, send, deadline, windowRelease));
  }

  private CompletableFuture<RemotingResponse> storeAndRespond(
      RemotingRequest request, SendRequest send, SendDeadline deadline, Runnable windowRelease) {
    RocketMqMessage first = send.messages().getFirst();
    if (SendAttempts.hasCallId(first)) {
      return storeHalfMessage(request, send, deadline)
          .thenCompose(stored -> createResponse(send, List.of(stored), 0));
    }
    Supplier<CompletableFuture<List<SendResult>>> store =
        () ->
            storeAttempt(
                request, send, deadline.withAttempt(SendAttempts.describeAttempt(request, send)));
    boolean isTimer =
        DueTimes.computeDueTimeMs(first.getProperties(), 0) != MessageRecord.NOT_DELAYED;
    // A client neither repeats nor recalls a one-way send.
    CompletableFuture<Void> announcement =
        request.getHeader().isOneWay()
            ? CompletableFuture.completedFuture(null)
            : new CompletableFuture<>();
    CompletableFuture<List<SendResult>> results =
        isTimer ? timers.submitTimer(request.getConnection(), announcement, store) : store.get();
    // A timer's response can also wait for the nodes of other broker groups.
    var _ = results.whenComplete((_, _) -> windowRelease.run());
    CompletableFuture<Long> retryAgeMs =
        isTimer
            ? recentTimers.recordSend(
                request.getConnection(),
                send,
                deadline,
                announcement,
                results.thenApply(stored -> ((StoredMessage) stored.getFirst()).id().groupId()))
            : CompletableFuture.completedFuture(0L);
    return results.thenCompose(
        stored ->
            retryAgeMs
                .exceptionallyCompose(failure -> withdrawTimer(stored.getFirst(), failure))
                .thenCompose(ageMs -> createResponse(send, stored, ageMs)));
  }

  /**
   * The client repeats a fenced attempt, and its handle will not name this timer. A failure of the
   * cancellation must not replace the send's, since it could claim that nothing is stored.
   */
  private <T> CompletableFuture<T> withdrawTimer(SendResult fenced, Throwable failure) {
    if (RequestDispatcher.convertFailure(failure).code() == ResponseCode.OUTCOME_UNKNOWN) {
      return CompletableFuture.failedFuture(failure);
    }
    return LeaderRequests.mapEach(
            fenced.getTimerHandle().stream().toList(), producer::cancelTimerAsync)
        .handle((_, _) -> failure)
        .thenCompose(CompletableFuture::failedFuture);
  }

  /** An abandoned attempt gets no transaction of its own, since a check would commit that too. */
  private CompletableFuture<StoredMessage> storeHalfMessage(
      RemotingRequest request, SendRequest send, SendDeadline deadline) {
    Function<SendAttempt, CompletableFuture<StoredMessage>> store =
        attempt ->
            storeAttempt(request, send, deadline.withAttempt(attempt))
                .thenApply(results -> (StoredMessage) results.getFirst());
    SendAttempt attempt = SendAttempts.describeAttempt(request, send);
    return recentTimers.recordHalfMessage(
        request.getConnection(),
        send,
        deadline,
        store.apply(attempt),
        () ->
            verifier
                .probeClient(request.getConnection(), deadline)
                .thenCompose(
                    isWaiting -> {
                      if (!isWaiting) {
                        throw new RemotingException(
                            ResponseCode.SYSTEM_ERROR,
                            "another attempt with this UNIQ_KEY has opened a transaction, and the client did not answer a probe");
                      }
                      return store.apply(
                          new SendAttempt(null, attempt.bornAtMs(), attempt.timing()));
                    }));
  }

  private CompletableFuture<List<SendResult>> storeAttempt(
      RemotingRequest request, SendRequest send, SendDeadline deadline) {
    if (send.messages().size() == 1) {
      return verifier.storeAttempt(
          request.getConnection(), deadline, current -> storeMessage(send, current));
    }
    List<CompletableFuture<SendResult>> results = new ArrayList<>();
    return verifier
        .storeAttempt(
            request.getConnection(), deadline, current -> storeMissingItems(send, current, results))
        .handle((_, _) -> collectResults(results));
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

  private CompletableFuture<List<SendResult>> storeMessage(
      SendRequest send, SendDeadline deadline) {
    RocketMqMessage first = send.messages().getFirst();
    if (first.isTransactional()) {
      return transactions.prepareMessage(
          send.producerGroup(), convertMessage(send, first), deadline);
    }
    return producer.sendBefore(convertMessage(send, first), deadline).thenApply(List::of);
  }

  /**
   * Stores the items of a batch that are absent from {@code results} or have failed there. It fails
   * only if all failed items may be stored again.
   */
  private CompletableFuture<Void> storeMissingItems(
      SendRequest send, SendDeadline deadline, List<CompletableFuture<SendResult>> results) {
    // Converting checks the limits, so an invalid message refuses its batch before any is sent.
    List<Message> items = new ArrayList<>();
    List<SendDeadline> deadlines = new ArrayList<>();
    for (RocketMqMessage item : send.messages()) {
      items.add(convertMessage(send, item));
      deadlines.add(
          deadline.withAttempt(SendAttempts.describeItem(deadline.attempt(), send, item)));
    }
    for (int index = 0; index < items.size(); index++) {
      if (index == results.size()) {
        results.add(producer.sendBefore(items.get(index), deadlines.get(index)));
      } else if (results.get(index).isCompletedExceptionally()) {
        results.set(index, producer.sendBefore(items.get(index), deadlines.get(index)));
      }
    }
    return ClientFuture.afterAll(gateway.getRuntime(), results)
        .thenRun(
            () -> {
              if (canRepeatFailedItems(items, results)) {
                results.forEach(CompletableFuture::join);
              }
            });
  }

  /** Returns whether each failed item is refused, and no later one of its key is stored. */
  private static boolean canRepeatFailedItems(
      List<Message> items, List<CompletableFuture<SendResult>> results) {
    Set<Long> refusedHashes = new HashSet<>();
    for (int index = 0; index < items.size(); index++) {
      CompletableFuture<SendResult> result = results.get(index);
      long placementHash = items.get(index).getPlacementHash();
      if (!result.isCompletedExceptionally()) {
        if (refusedHashes.contains(placementHash)) {
          return false;
        }
      } else if (result.exceptionNow() instanceof SendRefusedException) {
        refusedHashes.add(placementHash);
      } else {
        return false;
      }
    }
    return true;
  }

  /**
   * A message with an order key is routed by that key, whatever queue the client selected. A half
   * message, for which the client accepts no selector, is otherwise routed by its call id, so that
   * all attempts reach one broker group.
   */
  private Message convertMessage(SendRequest send, RocketMqMessage message) {
    if (send.messages().size() > 1 && message.isTransactional()) {
      throw new RemotingException(
          ResponseCode.MESSAGE_ILLEGAL, "a batch cannot contain a transactional message");
    }
    Message.Builder builder =
        message.toBuilder(
            send.topic(),
            DueTimes.computeDueTimeMs(message.getProperties(), gateway.getWallTimeMs()));
    if (send.queueNumber() >= 0
        && !SendAttempts.hasCallId(message)
        && message.getProperty(MessageProperties.SHARDING_KEY).isEmpty()) {
      builder.queue(gateway.getTopic(send.topic()).selectOpenQueue(send.queueNumber()).metadata());
    }
    return builder.build();
  }

  /**
   * A batch counts as refused only if all its messages were, since the client then sends it again.
   */
  private static List<SendResult> collectResults(List<CompletableFuture<SendResult>> results) {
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

  /** {@code retryAgeMs} is 0 unless an attempt that much earlier may have stored the same timer. */
  private CompletableFuture<RemotingResponse> createResponse(
      SendRequest send, List<SendResult> results, long retryAgeMs) {
    return formatOffsetIds(results)
        .thenApply(
            ids -> {
              RocketMqMessage message = send.messages().getFirst();
              SendResult result = results.getFirst();
              Map<String, String> fields = new HashMap<>();
              fields.put("msgId", ids);
              fields.put("queueId", Integer.toString(send.queueNumber()));
              fields.put("queueOffset", Long.toString(StoreLocation.NO_OFFSET));
              String uniqueKey = message.getProperty(MessageProperties.UNIQUE_KEY);
              if (!uniqueKey.isEmpty()) {
                fields.put("transactionId", uniqueKey);
              }
              if (message.isTransactional()) {
                TransactionIds.addToSendResponse(
                    fields, message, ((StoredMessage) result).id(), gateway.getGroupId());
              }
              result
                  .getTimerHandle()
                  .ifPresent(
                      timerHandle ->
                          fields.put(
                              "recallHandle",
                              new RecallHandle(
                                      send.topic(),
                                      BrokerDirectory.formatBrokerName(gateway.getGroupId()),
                                      timerHandle,
                                      uniqueKey,
                                      retryAgeMs == 0
                                          ? null
                                          : TimerCopies.describeCopies(
                                              send.topic(),
                                              message,
                                              result.getDeliverAtMs(),
                                              retryAgeMs))
                                  .formatText()));
              return RemotingResponse.ofFields(fields);
            });
  }

  private CompletableFuture<String> formatOffsetIds(List<SendResult> results) {
    StringJoiner text = new StringJoiner(",");
    for (SendResult result : results) {
      MessageId id = ((StoredMessage) result).id();
      if (id.groupId() != gateway.getGroupId()) {
        return LeaderRequests.mapEach(results, this::formatOffsetId)
            .thenApply(ids -> String.join(",", ids));
      }
      text.add(gateway.getStoreHost().formatOffsetMessageId(id.position()));
    }
    return CompletableFuture.completedFuture(text.toString());
  }

  private CompletableFuture<String> formatOffsetId(SendResult result) {
    MessageId id = ((StoredMessage) result).id();
    // The message is stored, so nothing may fail its send any more.
    return brokers
        .loadStoreHost(id.groupId())
        .handle(
            (host, _) ->
                Objects.requireNonNullElse(host, HostAddress.UNKNOWN)
                    .formatOffsetMessageId(id.position()));
  }

  private CompletableFuture<RemotingResponse> handleRecall(RemotingRequest request) {
    return RecallHandle.parse(request.getString("recallHandle"))
        .cancelTimer(request.getTopic(), request.getPrincipal(), gateway.getCluster(), producer)
        .thenApply(uniqueKey -> RemotingResponse.ofFields(Map.of("msgId", uniqueKey)));
  }
}
