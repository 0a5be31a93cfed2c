package io.pomelo.grpc.producer;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.MessageType;
import apache.rocketmq.v2.MessagingServiceGrpc;
import apache.rocketmq.v2.RecallMessageRequest;
import apache.rocketmq.v2.RecallMessageResponse;
import apache.rocketmq.v2.SendMessageRequest;
import apache.rocketmq.v2.SendMessageResponse;
import apache.rocketmq.v2.SendResultEntry;
import apache.rocketmq.v2.Status;
import apache.rocketmq.v2.SystemProperties;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.connector.producer.GrpcSender;
import io.pomelo.connector.producer.RecallRelay;
import io.pomelo.connector.producer.SendAge;
import io.pomelo.connector.producer.SendRelay;
import io.pomelo.connector.producer.SendRelay.Acknowledgement;
import io.pomelo.connector.producer.SendWindows;
import io.pomelo.connector.producer.StockMessage;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.grpc.message.ProtobufMessages;
import io.pomelo.grpc.message.ProtobufTimes;
import io.pomelo.grpc.transport.CallDispatcher;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.grpc.transport.GrpcCall;
import io.pomelo.grpc.transport.Statuses;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.security.Privilege;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Serves sends and recalls with one native producer, which batches those of all connections. */
public final class GrpcSendService {
  private static final int MAX_BATCH_MESSAGES = 1024;

  /** Bounds what a check adds to its half message: ids, times, a digest and a status. */
  private static final int CHECK_OVERHEAD_BYTES = 1024;

  /** The heap objects of one message, from its conversion to its entry in the response. */
  private static final int MESSAGE_OVERHEAD_BYTES = 1024;

  /**
   * A send ends this fraction of its call's timeout early, which covers its transit from the
   * client.
   */
  private static final int TIMEOUT_MARGIN_DIVISOR = 6;

  /** A send that expires in flight fails the others of the shared producer too. */
  private static final long MIN_STORE_TIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Gateway gateway;
  private final BatchingProducer producer;
  private final GrpcTransactionService transactions;
  private final SendWindows windows;
  private final SendRelay relay;
  private final RecallRelay recalls;

  public GrpcSendService(
      Gateway gateway, BatchingProducer producer, GrpcTransactionService transactions) {
    this.gateway = gateway;
    this.producer = producer;
    this.transactions = transactions;
    relay = new SendRelay(gateway);
    recalls = new RecallRelay(gateway);
    windows =
        new SendWindows(gateway.getRuntime(), gateway.getCluster().getMetadataCache()::getMetadata);
  }

  public void registerHandlers(CallDispatcher dispatcher) {
    dispatcher.registerHandler(MessagingServiceGrpc.getSendMessageMethod(), this::sendMessages);
    dispatcher.registerHandler(MessagingServiceGrpc.getRecallMessageMethod(), this::recallMessage);
  }

  private CompletableFuture<SendMessageResponse> sendMessages(
      GrpcCall<?> call, SendMessageRequest request) {
    if (request.getMessagesCount() == 0) {
      throw new CallException(Code.BAD_REQUEST, "the request has no message");
    }
    Limits.checkLimit("batch size", request.getMessagesCount(), MAX_BATCH_MESSAGES, "messages");
    SendDeadline deadline = computeDeadline(call, request.getMessages(0).getSystemProperties());
    List<StockMessage> sends = convertMessages(call, request);
    CompletableFuture<?>[] claims =
        request.getMessagesList().stream()
            .map(apache.rocketmq.v2.Message::getTopic)
            .map(
                topic ->
                    gateway
                        .getNamespaces()
                        .claimTopic(call.getPrincipal(), call.getNamespace(topic), topic.getName()))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(claims)
        .thenCompose(_ -> storeWithinWindow(call, sends, deadline));
  }

  private CompletableFuture<SendMessageResponse> storeWithinWindow(
      GrpcCall<?> call, List<StockMessage> sends, SendDeadline deadline) {
    long lastStartNanos =
        deadline.nanos() - Math.min(MIN_STORE_TIME_NANOS, computeTimeoutNanos(call) / 2);
    return windows.submitSend(
        new SendWindows.Send(
            call.getConnection(),
            sends.getFirst().message().getTopic(),
            sends.getFirst().getRoutingHash(),
            sends.stream()
                .mapToLong(send -> 2L * send.message().getContent().getRecordSize())
                .sum(),
            deadline.nanos(),
            () -> call.hasEnded() || gateway.getMonotonicNanos() - lastStartNanos > 0),
        release -> storeMessages(call, sends, deadline, release));
  }

  private CompletableFuture<SendMessageResponse> storeMessages(
      GrpcCall<?> call, List<StockMessage> sends, SendDeadline deadline, Runnable windowRelease) {
    List<CompletableFuture<Acknowledgement>> results =
        relay.relayMessages(
            call.getConnection(),
            sends,
            deadline,
            (send, attemptDeadline) ->
                send.isTransactional()
                    ? transactions.prepareMessage(call, send.message(), attemptDeadline)
                    : producer.sendBefore(send.message(), attemptDeadline),
            windowRelease);
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, failure) -> {
              if (failure == null) {
                results.forEach(result -> result.resultNow().responseListener().run());
              }
              return createResponse(
                  IntStream.range(0, sends.size())
                      .mapToObj(index -> createEntry(sends.get(index), results.get(index)))
                      .toList());
            });
  }

  private static SendDeadline computeDeadline(GrpcCall<?> call, SystemProperties system) {
    long ageMs =
        call.getConnection()
            .measureSendAgeMs(
                ProtobufTimes.toMillis(system.getBornTimestamp()),
                GrpcSender.hasAttemptTimes(call.getLanguage()));
    if (ageMs > SendAge.MAX_AGE_MS) {
      throw new RefusalException(
          RefusalException.Reason.UNAVAILABLE,
          "the send arrived %d ms after its born time, above the limit of %d ms"
              .formatted(ageMs, SendAge.MAX_AGE_MS));
    }

    return new SendDeadline(
        call.getStartNanos() - TimeUnit.MILLISECONDS.toNanos(ageMs) + computeTimeoutNanos(call),
        call::hasEnded);
  }

  /** Checks all messages, so that an invalid one refuses its batch before any is sent. */
  private static List<StockMessage> convertMessages(GrpcCall<?> call, SendMessageRequest request) {
    List<StockMessage> sends = new ArrayList<>();
    GrpcSender sender =
        new GrpcSender(
            call.getPrincipal().getName(),
            call.getClientId(),
            call.getLanguage(),
            call.getConnection().getRemoteHost(),
            TimeUnit.NANOSECONDS.toMillis(computeTimeoutNanos(call)));
    int bodyBytes = 0;
    for (apache.rocketmq.v2.Message sent : request.getMessagesList()) {
      String topic = sent.getTopic().getName();
      call.getPrincipal().checkPermission(Privilege.PRODUCE, topic);
      SystemProperties system = sent.getSystemProperties();
      boolean isTransactional = system.getMessageType() == MessageType.TRANSACTION;
      RocketMqMessage message =
          ProtobufMessages.fromProtobuf(
              sent, call.getConnection().getRemoteHost(), Limits.MAX_BODY_BYTES - bodyBytes);
      bodyBytes += message.getBody().length;
      if (isTransactional && call.isFromNodeJs()) {
        checkSizeOfCheck(sent, message);
      }
      if (isTransactional && system.hasOrphanedTransactionRecoveryDuration()) {
        message
            .getProperties()
            .put(
                MessageProperties.CHECK_IMMUNITY_SECONDS,
                Long.toString(system.getOrphanedTransactionRecoveryDuration().getSeconds()));
      }
      long dueTimeMs = ProtobufTimes.toMillis(system.getDeliveryTimestamp());
      sends.add(sender.convertMessage(topic, message, dueTimeMs, isTransactional));
    }
    // A body exists in its message and in the producer's batch. The call has counted its wire form.
    call.reserveBytes(
        Math.max(bodyBytes, 2L * bodyBytes - request.getSerializedSize())
            + (long) MESSAGE_OVERHEAD_BYTES * sends.size());
    call.getConnection().chargeSend(sends.size(), bodyBytes);
    return sends;
  }

  private static void checkSizeOfCheck(apache.rocketmq.v2.Message sent, RocketMqMessage half) {
    int size = sent.getSerializedSize() - sent.getBody().size() + half.getBody().length;
    int maxSize = GrpcCall.MAX_NODE_JS_MESSAGE_BYTES - CHECK_OVERHEAD_BYTES;
    if (size > maxSize) {
      throw new CallException(
          Code.MESSAGE_BODY_TOO_LARGE,
          "the half message has %d bytes, but a Node.js producer can receive the check of at most %d"
              .formatted(size, maxSize));
    }
  }

  private static long computeTimeoutNanos(GrpcCall<?> call) {
    return call.getTimeoutNanos() - call.getTimeoutNanos() / TIMEOUT_MARGIN_DIVISOR;
  }

  private static SendResultEntry createEntry(
      StockMessage send, CompletableFuture<Acknowledgement> result) {
    SendResultEntry.Builder entry = SendResultEntry.newBuilder().setMessageId(send.uniqueKey());
    if (result.isCompletedExceptionally()) {
      return entry.setStatus(Statuses.convertSendFailure(result.exceptionNow())).build();
    }
    Acknowledgement acknowledgement = result.resultNow();
    if (send.isTransactional()) {
      entry.setTransactionId(acknowledgement.id().toString());
    }
    if (acknowledgement.recallHandle() != null) {
      entry.setRecallHandle(acknowledgement.recallHandle());
    }
    return entry.setStatus(Statuses.OK).setOffset(StoreLocation.NO_OFFSET).build();
  }

  /** A batch counts as refused only if all its messages were refused for the same reason. */
  private static SendMessageResponse createResponse(List<SendResultEntry> entries) {
    Status status = Statuses.findFirstFailure(entries.stream().map(SendResultEntry::getStatus));
    boolean isUniform =
        entries.stream().allMatch(entry -> entry.getStatus().getCode() == status.getCode());
    return SendMessageResponse.newBuilder()
        .addAllEntries(entries)
        .setStatus(
            isUniform
                ? status
                : Statuses.createStatus(
                    Code.PROXY_TIMEOUT,
                    "a part of the batch may be stored: " + status.getMessage()))
        .build();
  }

  private CompletableFuture<RecallMessageResponse> recallMessage(
      GrpcCall<?> call, RecallMessageRequest request) {
    call.getPrincipal().checkPermission(Privilege.PRODUCE, request.getTopic().getName());
    gateway
        .getNamespaces()
        .checkNamespace(call.getNamespace(request.getTopic()), request.getTopic().getName());
    call.getConnection().chargeRequest();
    return recalls
        .recallTimer(request.getRecallHandle(), request.getTopic().getName(), call.getPrincipal())
        .thenApply(
            messageId ->
                RecallMessageResponse.newBuilder()
                    .setStatus(Statuses.OK)
                    .setMessageId(messageId)
                    .build());
  }
}
