package io.pomelo.rocketmq.producer;

import io.pomelo.client.Message;
import io.pomelo.client.SendResult;
import io.pomelo.client.consumer.origin.OriginTopic;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocatedMessage;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.cluster.RetryTopicWait;
import io.pomelo.connector.message.DeliveryOrigin;
import io.pomelo.connector.message.DueTimes;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.FailureCopies;
import io.pomelo.connector.request.Futures;
import io.pomelo.protocol.TopicNames;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies messages that a consumer has failed to handle to its group's retry or dead-letter topic.
 */
final class RetryService {
  static final int DEFAULT_MAX_RECONSUME_COUNT = 16;

  /** Added to the reconsume count, this gives a first retry after 10 s. */
  private static final int DELAY_LEVEL_OFFSET = 2;

  /** Lets the broker choose the delay. A negative level asks for the dead-letter topic. */
  private static final int AUTOMATIC_DELAY_LEVEL = 0;

  private static final String CONSUME_START_TIME = "CONSUME_START_TIME";

  /** A consumer adds these to its own copy only, so a copy from a send-back lacks them. */
  private static final Set<String> CLIENT_PROPERTIES =
      Set.of(CONSUME_START_TIME, "RECONSUME_TIME", "MAX_RECONSUME_TIMES");

  /** The migration sets this, so that a retry keeps the due time that it had in RocketMQ. */
  private static final String RETRY_DUE_TIME = "POMELO_RETRY_DUE_MS";

  private record Copy(RocketMqMessage message, @Nullable OriginTopic originTopic) {}

  private final Gateway gateway;
  private final MessageReader reader;
  private final BatchingProducer producer;
  private final SendScheduler scheduler;
  private final RetrySubscriptions subscriptions;

  RetryService(
      Gateway gateway, MessageReader reader, BatchingProducer producer, SendScheduler scheduler) {
    this.scheduler = scheduler;
    this.gateway = gateway;
    this.reader = reader;
    this.producer = producer;
    subscriptions = new RetrySubscriptions(gateway);
  }

  CompletableFuture<RemotingResponse> handleSendBack(RemotingRequest request) {
    int delayLevel = request.getInt("delayLevel", AUTOMATIC_DELAY_LEVEL);
    int maxReconsumeCount = request.getInt("maxReconsumeTimes", DEFAULT_MAX_RECONSUME_COUNT);
    RemotingConnection connection = request.getConnection();
    boolean isOneWay = request.getHeader().isOneWay();
    SendDeadline deadline =
        new SendDeadline(
            gateway.getMonotonicNanos() + gateway.getCluster().getRequestTimeout().toNanos(),
            () -> !isOneWay && !connection.isOpen());
    return reader
        .getLookups()
        .readDeliveredMessage(request.getLong("offset"), request.getString("originMsgId", ""))
        .thenApply(original -> original.checkReadableBy(request.getPrincipal()))
        .thenCompose(
            original -> {
              int bodyBytes = original.message().getBody().length;
              request.getConnection().chargeSend(1, bodyBytes);
              return scheduler.storeWithinBudget(
                  SendRequest.estimateHeapBytes(bodyBytes, 1),
                  () ->
                      storeCopy(
                          request.getGroup(),
                          createCopy(request.getGroup(), original),
                          delayLevel,
                          maxReconsumeCount,
                          deadline));
            })
        .thenCompose(this::awaitStandby)
        .thenApply(_ -> RemotingResponse.EMPTY);
  }

  /** The response to a copy lets the consumer commit past the original. */
  CompletableFuture<?> awaitStandby(SendResult copy) {
    return gateway.getCluster().getStandbyConfirmer().awaitRecord(((StoredMessage) copy).id());
  }

  private Copy createCopy(String group, LocatedMessage failed) {
    RocketMqMessage message = failed.message();
    int failureCount = message.getEnvelope().reconsumeCount() + 1;
    String topic = failed.location().topic();
    boolean isRetry =
        topic.equals(TopicNames.getRetryTopic(group)) && !message.getRetriedTopic().isEmpty();
    DeliveryOrigin origin = isRetry ? DeliveryOrigin.ofRetry(message) : failed.getOrigin();
    return new Copy(
        origin.createCopy(isRetry ? message.toDeliveredRetry() : message, failureCount),
        origin.findTopic());
  }

  /**
   * Stores a copy that the consumer has made itself. An orderly consumer does so only after its
   * last attempt, so its message is dead-lettered and never redelivered out of order.
   */
  CompletableFuture<SendResult> storeResentMessage(
      SendRequest send, boolean isPullConsumer, SendDeadline deadline) {
    if (send.messages().size() > 1) {
      throw new RemotingException(
          ResponseCode.MESSAGE_ILLEGAL, "retry topic '" + send.topic() + "' accepts no batch");
    }
    RocketMqMessage message = send.messages().getFirst();
    Map<String, String> properties = message.getProperties();
    String topic = message.getProperty(MessageProperties.RETRY_TOPIC);
    String delayLevel = message.getProperty(MessageProperties.DELAY_LEVEL);
    // A client's first attempt removes the count and its limit from the message. Its repetition
    // still has the count in its delay level, and the mark that only a concurrent consumer adds.
    boolean isRepetition =
        send.producerGroup().equals(SessionRegistry.INNER_PRODUCER_GROUP)
            && message.getEnvelope().reconsumeCount() == 0
            && delayLevel.matches("\\d{1,9}");
    boolean isOrderly = !isPullConsumer && !properties.containsKey(CONSUME_START_TIME);
    int failureCount =
        isRepetition
            ? Math.max(1, Integer.parseInt(delayLevel) - DELAY_LEVEL_OFFSET)
            : message.getEnvelope().reconsumeCount();
    int maxReconsumeCount =
        isRepetition ? (isOrderly ? 0 : Integer.MAX_VALUE) : send.maxReconsumeCount();
    DeliveryOrigin delivery = DeliveryOrigin.ofOwnCopy(topic, properties);
    RocketMqMessage copy = delivery.createCopy(message, failureCount);
    copy.getProperties().keySet().removeAll(CLIENT_PROPERTIES);
    OriginTopic deliveredTopic = delivery.findTopic();
    return (failureCount > maxReconsumeCount || deliveredTopic != null
            ? CompletableFuture.completedFuture(Optional.ofNullable(deliveredTopic))
            : loadOriginTopic(topic))
        .thenCompose(
            origin ->
                storeCopy(
                    TopicNames.getGroupOfRetryTopic(send.topic()),
                    new Copy(copy, origin.orElse(null)),
                    AUTOMATIC_DELAY_LEVEL,
                    maxReconsumeCount,
                    deadline));
  }

  /**
   * Serves a copy of a delivery that named no topic id. This node's cache may have the id of an
   * earlier topic.
   */
  private CompletableFuture<Optional<OriginTopic>> loadOriginTopic(String name) {
    return RetryTopicWait.limitWait(
        gateway,
        gateway
            .loadLatestMetadata()
            .thenApply(
                metadata -> Optional.ofNullable(metadata.findTopic(name)).map(OriginTopic::of)),
        Optional::empty);
  }

  /** After {@code deadline}, the consumer calls its listener again or sends another copy. */
  private CompletableFuture<SendResult> storeCopy(
      String group, Copy source, int delayLevel, int maxReconsumeCount, SendDeadline deadline) {
    return Futures.composeDirectly(
        gateway.awaitGroupTime(deadline.nanos()),
        _ -> storeDatedCopy(group, source, delayLevel, maxReconsumeCount, deadline));
  }

  private CompletableFuture<SendResult> storeDatedCopy(
      String group, Copy source, int delayLevel, int maxReconsumeCount, SendDeadline deadline) {
    RocketMqMessage copy = source.message();
    ConsumerData.checkGroupName(group);
    long reconsumeCount = copy.getEnvelope().reconsumeCount();
    boolean isDeadLetter = delayLevel < 0 || reconsumeCount > maxReconsumeCount;
    long level =
        delayLevel == AUTOMATIC_DELAY_LEVEL ? reconsumeCount + DELAY_LEVEL_OFFSET : delayLevel;
    copy.getProperties()
        .put(MessageProperties.DELAY_LEVEL, Long.toString(isDeadLetter ? 0 : level));
    String movedDueTime = copy.getProperties().remove(RETRY_DUE_TIME);
    long dueTimeMs =
        movedDueTime != null && movedDueTime.matches("\\d{1,13}")
            ? Math.max(Long.parseLong(movedDueTime), gateway.getWallTimeMs())
            : DueTimes.addLevelDelay(level, gateway.getWallTimeMs());
    if (!isDeadLetter) {
      // After a refusal, the consumer retries the message itself, with all its properties.
      MessageProperties.checkEncodedSize(copy.getProperties());
    }
    Message message =
        isDeadLetter
            ? FailureCopies.buildDeadLetter(group, copy)
            : FailureCopies.buildRetry(group, copy, source.originTopic(), dueTimeMs);
    return storeFailureCopy(message, () -> producer.sendBefore(message, deadline));
  }

  /** Runs {@code store} once the topic of {@code copy} exists and retains it for its group. */
  <T> CompletableFuture<T> storeFailureCopy(Message copy, Supplier<CompletableFuture<T>> store) {
    String topic = copy.getTopic();
    return FailureCopies.storeCopy(
        gateway,
        topic,
        () ->
            TopicNames.isRetryTopic(topic)
                ? subscriptions
                    .ensureSubscribed(TopicNames.getGroupOfRetryTopic(topic))
                    .thenCompose(_ -> store.get())
                : store.get());
  }
}
