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
import io.pomelo.client.Message;
import io.pomelo.client.SendResult;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.connector.cluster.BrokerDirectory;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.connector.producer.Fingerprints;
import io.pomelo.connector.producer.RecallHandle;
import io.pomelo.connector.producer.SendAge;
import io.pomelo.connector.producer.SendWindows;
import io.pomelo.connector.producer.TimerCopies;
import io.pomelo.grpc.message.ProtobufMessages;
import io.pomelo.grpc.message.ProtobufTimes;
import io.pomelo.grpc.transport.CallDispatcher;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.grpc.transport.GrpcCall;
import io.pomelo.grpc.transport.Statuses;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.security.Privilege;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves sends and recalls with one native producer, which batches those of all connections. */
public final class GrpcSendService {
  /** The clients that set a new born time for each attempt. That of Node.js calls itself HTTP. */
  private static final Set<String> ATTEMPT_TIME_LANGUAGES = Set.of("JAVA", "HTTP");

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

  private record ConvertedSend(
      Message message,
      String messageId,
      boolean isTransactional,
      SendAttempt attempt,
      Supplier<TimerCopies> copies) {
    /** Returns the hash by which the producer selects a queue while all groups are healthy. */
    long getRoutingHash() {
      UUID callId = attempt.callId();
      return message.getPlacementHash() == KeyHash.NO_KEY && callId != null
          ? callId.getLeastSignificantBits()
          : message.getPlacementHash();
    }
  }

  private final Gateway gateway;
  private final BatchingProducer producer;
  private final GrpcTransactionService transactions;
  private final SendWindows windows;

  public GrpcSendService(
      Gateway gateway, BatchingProducer producer, GrpcTransactionService transactions) {
    this.gateway = gateway;
    this.producer = producer;
    this.transactions = transactions;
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
    List<ConvertedSend> sends = convertMessages(call, request);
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
      GrpcCall<?> call, List<ConvertedSend> sends, SendDeadline deadline) {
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
        _ -> storeMessages(call, sends, deadline));
  }

  private CompletableFuture<SendMessageResponse> storeMessages(
      GrpcCall<?> call, List<ConvertedSend> sends, SendDeadline deadline) {
    List<CompletableFuture<SendResultEntry>> entries = new ArrayList<>();
    for (ConvertedSend send : sends) {
      CompletableFuture<SendResult> result =
          send.isTransactional()
              ? transactions.prepareMessage(
                  call, send.message(), deadline.withAttempt(send.attempt()))
              : producer.sendBefore(send.message(), deadline.withAttempt(send.attempt()));
      entries.add(
          result.handle(
              (stored, failure) ->
                  failure == null
                      ? createEntry(send, stored)
                      : SendResultEntry.newBuilder()
                          .setMessageId(send.messageId())
                          .setStatus(Statuses.convertFailure(failure))
                          .build()));
    }
    return CompletableFuture.allOf(entries.toArray(CompletableFuture[]::new))
        .thenApply(_ -> createResponse(entries.stream().map(CompletableFuture::join).toList()));
  }

  private static SendDeadline computeDeadline(GrpcCall<?> call, SystemProperties system) {
    long ageMs =
        call.getConnection()
            .measureSendAgeMs(
                ProtobufTimes.toMillis(system.getBornTimestamp()),
                ATTEMPT_TIME_LANGUAGES.contains(call.getLanguage()));
    if (ageMs > SendAge.MAX_AGE_MS) {
      throw new CallException(
          Code.HA_NOT_AVAILABLE,
          "the send arrived %d ms after its born time, above the limit of %d ms"
              .formatted(ageMs, SendAge.MAX_AGE_MS));
    }

    return new SendDeadline(
        call.getStartNanos() - TimeUnit.MILLISECONDS.toNanos(ageMs) + computeTimeoutNanos(call),
        call::hasEnded);
  }

  /** Checks all messages, so that an invalid one refuses its batch before any is sent. */
  private static List<ConvertedSend> convertMessages(GrpcCall<?> call, SendMessageRequest request) {
    List<ConvertedSend> sends = new ArrayList<>();
    int bodyBytes = 0;
    for (apache.rocketmq.v2.Message sent : request.getMessagesList()) {
      String topic = sent.getTopic().getName();
      call.getPrincipal().checkPermission(Privilege.PRODUCE, topic);
      SystemProperties system = sent.getSystemProperties();
      boolean isTransactional = system.getMessageType() == MessageType.TRANSACTION;
      if (isTransactional && request.getMessagesCount() > 1) {
        throw new CallException(Code.BAD_REQUEST, "a batch cannot contain a transactional message");
      }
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
      SendAttempt attempt = describeAttempt(call, sent, message);
      sends.add(
          new ConvertedSend(
              message.toBuilder(topic, dueTimeMs).build(),
              system.getMessageId(),
              isTransactional,
              attempt,
              () -> TimerCopies.describeCopiesOfUniqueCall(topic, message, dueTimeMs)));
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

  private static SendAttempt describeAttempt(
      GrpcCall<?> call, apache.rocketmq.v2.Message sent, RocketMqMessage message) {
    SystemProperties system = sent.getSystemProperties();
    long bornAtMs = ProtobufTimes.toMillis(system.getBornTimestamp());
    SendAttempt.Timing timing = null;
    if (ATTEMPT_TIME_LANGUAGES.contains(call.getLanguage())
        && bornAtMs > 0
        && !call.getClientId().isEmpty()) {
      timing =
          new SendAttempt.Timing(
              Fingerprints.hashFields(call.getPrincipal().getName(), call.getClientId()),
              Fingerprints.hashFields(call.getConnection().getRemoteHost().formatHex()),
              0,
              Math.clamp(
                  TimeUnit.NANOSECONDS.toMillis(computeTimeoutNanos(call)),
                  (int) SendAge.MAX_AGE_MS,
                  Integer.MAX_VALUE));
    }
    return new SendAttempt(computeCallId(call, sent, message), bornAtMs, timing, true);
  }

  /**
   * A client generates a message id for each call, and keeps it for that call's attempts. The id is
   * unique only within its client. Worker threads of Node.js can share their client id too, so
   * nothing distinguishes a retry of one from an equal send of another.
   */
  private static @Nullable UUID computeCallId(
      GrpcCall<?> call, apache.rocketmq.v2.Message sent, RocketMqMessage message) {
    if (sent.getSystemProperties().getMessageId().isEmpty()
        || call.getClientId().isEmpty()
        || call.isFromNodeJs()) {
      return null;
    }
    return Fingerprints.hashMessage(
        sent.getTopic().getName(), message, call.getPrincipal().getName(), call.getClientId());
  }

  private static long computeTimeoutNanos(GrpcCall<?> call) {
    return call.getTimeoutNanos() - call.getTimeoutNanos() / TIMEOUT_MARGIN_DIVISOR;
  }

  private SendResultEntry createEntry(ConvertedSend send, SendResult result) {
    SendResultEntry.Builder entry =
        SendResultEntry.newBuilder()
            .setStatus(Statuses.OK)
            .setMessageId(send.messageId())
            .setOffset(StoreLocation.NO_OFFSET);
    if (send.isTransactional()) {
      entry.setTransactionId(result.getMessageId());
    }
    result
        .getTimerHandle()
        .ifPresent(
            timerHandle ->
                entry.setRecallHandle(
                    new RecallHandle(
                            send.message().getTopic(),
                            BrokerDirectory.formatBrokerName(gateway.getGroupId()),
                            timerHandle,
                            send.messageId(),
                            mayHaveCopies(send, (StoredMessage) result)
                                ? send.copies().get()
                                : null)
                        .formatText()));
    return entry.build();
  }

  /**
   * Returns whether an earlier attempt may have reached another broker group. Without a key, that
   * is the group of the call id, which this attempt has then avoided.
   */
  private boolean mayHaveCopies(ConvertedSend send, StoredMessage stored) {
    if (send.attempt().callId() == null || send.message().getPlacementHash() != KeyHash.NO_KEY) {
      return false;
    }
    TopicMetadata topic =
        gateway.getCluster().getMetadataCache().getMetadata().findTopic(send.message().getTopic());
    return MessageIdAge.isRetry(send.messageId(), send.attempt().bornAtMs())
        || (topic != null
            && topic.routeKey(send.getRoutingHash()).groupId() != stored.id().groupId());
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
    return RecallHandle.parse(request.getRecallHandle())
        .cancelTimer(
            request.getTopic().getName(), call.getPrincipal(), gateway.getCluster(), producer)
        .thenApply(
            messageId ->
                RecallMessageResponse.newBuilder()
                    .setStatus(Statuses.OK)
                    .setMessageId(messageId)
                    .build());
  }
}
