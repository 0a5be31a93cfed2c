package io.pomelo.rocketmq.producer;

import io.pomelo.client.Message;
import io.pomelo.client.SendResult;
import io.pomelo.client.consumer.OriginTopic;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.LocatedMessage;
import io.pomelo.rocketmq.cluster.MessageReader;
import io.pomelo.rocketmq.message.DueTimes;
import io.pomelo.rocketmq.message.MessageProperties;
import io.pomelo.rocketmq.message.RocketMqMessage;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ConsumerData;
import java.util.concurrent.CompletableFuture;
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

  private record Copy(RocketMqMessage message, @Nullable OriginTopic originTopic) {}

  private final Gateway gateway;
  private final MessageReader reader;
  private final BatchingProducer producer;
  private final CopyProducers copyProducers;
  private final SendScheduler scheduler;

  RetryService(
      Gateway gateway, MessageReader reader, BatchingProducer producer, SendScheduler scheduler) {
    this.scheduler = scheduler;
    this.gateway = gateway;
    this.reader = reader;
    this.producer = producer;
    copyProducers = new CopyProducers(gateway.getCluster());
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
        .readVisibleMessage(request.getLong("offset"))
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
        .thenApply(_ -> RemotingResponse.EMPTY);
  }

  private Copy createCopy(String group, LocatedMessage failed) {
    RocketMqMessage message = failed.message();
    int failureCount = message.getEnvelope().reconsumeCount() + 1;
    String topic = failed.location().topic();
    if (topic.equals(TopicNames.getRetryTopic(group)) && !message.getRetriedTopic().isEmpty()) {
      return new Copy(
          message.toDeliveredRetry().createRetryCopy(message.getRetriedTopic(), failureCount),
          message.findOriginTopic());
    }
    TopicMetadata metadata = gateway.getCluster().getMetadataCache().getMetadata().findTopic(topic);
    return new Copy(
        message.createRetryCopy(topic, failureCount),
        metadata == null ? null : OriginTopic.of(metadata));
  }

  /**
   * Stores a copy that the consumer has made itself. An orderly consumer does so only after its
   * last attempt, so its message is dead-lettered and never redelivered out of order.
   */
  CompletableFuture<SendResult> storeResentMessage(SendRequest send, SendDeadline deadline) {
    if (send.messages().size() > 1) {
      throw new RemotingException(
          ResponseCode.MESSAGE_ILLEGAL, "retry topic '" + send.topic() + "' accepts no batch");
    }
    RocketMqMessage message = send.messages().getFirst();
    // This node has not read the original, so its metadata may have the id of an earlier topic.
    Copy copy =
        new Copy(
            message.createRetryCopy(
                message.getProperty(MessageProperties.RETRY_TOPIC),
                message.getEnvelope().reconsumeCount()),
            null);
    return storeCopy(
        TopicNames.getGroupOfRetryTopic(send.topic()),
        copy,
        AUTOMATIC_DELAY_LEVEL,
        send.maxReconsumeCount(),
        deadline);
  }

  /** After {@code deadline}, the consumer calls its listener again or sends another copy. */
  private CompletableFuture<SendResult> storeCopy(
      String group, Copy source, int delayLevel, int maxReconsumeCount, SendDeadline deadline) {
    RocketMqMessage copy = source.message();
    ConsumerData.checkGroupName(group);
    long reconsumeCount = copy.getEnvelope().reconsumeCount();
    boolean isDeadLetter = delayLevel < 0 || reconsumeCount > maxReconsumeCount;
    long level =
        delayLevel == AUTOMATIC_DELAY_LEVEL ? reconsumeCount + DELAY_LEVEL_OFFSET : delayLevel;
    copy.getProperties()
        .put(MessageProperties.DELAY_LEVEL, Long.toString(isDeadLetter ? 0 : level));
    if (!isDeadLetter) {
      // After a refusal, the consumer retries the message itself, with all its properties.
      MessageProperties.checkEncodedSize(copy.getProperties());
      if (source.originTopic() != null) {
        copy.getProperties().put(OriginTopic.PROPERTY, source.originTopic().formatProperty());
      }
    }
    Message message =
        (isDeadLetter
                ? copy.toBuilder(TopicNames.getDeadLetterTopic(group), MessageRecord.NOT_DELAYED)
                : copy.toBuilder(
                    TopicNames.getRetryTopic(group),
                    DueTimes.addLevelDelay(level, gateway.getWallTimeMs())))
            .build();
    return gateway
        .createMissingTopic(message.getTopic(), 1)
        .thenCompose(
            _ ->
                copyProducers
                    .findSeparateProducer(message)
                    .orElse(producer)
                    .sendBefore(message, deadline));
  }
}
