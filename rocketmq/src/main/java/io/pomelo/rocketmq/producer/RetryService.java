package io.pomelo.rocketmq.producer;

import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.MessageReader;
import io.pomelo.rocketmq.message.DueTimes;
import io.pomelo.rocketmq.message.MessageProperties;
import io.pomelo.rocketmq.message.RocketMqMessage;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ConsumerData;
import java.util.concurrent.CompletableFuture;

/**
 * Copies messages that a consumer has failed to handle to its group's retry or dead-letter topic.
 */
final class RetryService {
  static final int DEFAULT_MAX_RECONSUME_COUNT = 16;

  /** Added to the reconsume count, this gives a first retry after 10 s. */
  private static final int DELAY_LEVEL_OFFSET = 2;

  /** Lets the broker choose the delay. A negative level asks for the dead-letter topic. */
  private static final int AUTOMATIC_DELAY_LEVEL = 0;

  private final Gateway gateway;
  private final MessageReader reader;
  private final Producer producer;
  private final SendScheduler scheduler;

  RetryService(Gateway gateway, MessageReader reader, Producer producer, SendScheduler scheduler) {
    this.scheduler = scheduler;
    this.gateway = gateway;
    this.reader = reader;
    this.producer = producer;
  }

  CompletableFuture<RemotingResponse> handleSendBack(RemotingRequest request) {
    int delayLevel = request.getInt("delayLevel", AUTOMATIC_DELAY_LEVEL);
    int maxReconsumeCount = request.getInt("maxReconsumeTimes", DEFAULT_MAX_RECONSUME_COUNT);
    return reader
        .readVisibleMessage(request.getLong("offset"))
        .thenApply(original -> original.checkReadableBy(request.getPrincipal()))
        .thenCompose(
            original ->
                scheduler.storeWithinBudget(
                    SendRequest.estimateHeapBytes(original.message().getBody().length, 1),
                    () ->
                        storeCopy(
                            request.getGroup(),
                            original.message().createRetryCopy(original.location().topic()),
                            delayLevel,
                            maxReconsumeCount)))
        .thenApply(_ -> RemotingResponse.EMPTY);
  }

  /**
   * Stores a copy that the consumer has made itself. An orderly consumer does so only after its
   * last attempt, so its message is dead-lettered and never redelivered out of order.
   */
  CompletableFuture<SendResult> storeResentMessage(SendRequest send) {
    if (send.messages().size() > 1) {
      throw new RemotingException(
          ResponseCode.MESSAGE_ILLEGAL, "retry topic '" + send.topic() + "' accepts no batch");
    }
    return storeCopy(
        TopicNames.getGroupOfRetryTopic(send.topic()),
        send.messages().getFirst(),
        AUTOMATIC_DELAY_LEVEL,
        send.maxReconsumeCount());
  }

  private CompletableFuture<SendResult> storeCopy(
      String group, RocketMqMessage copy, int delayLevel, int maxReconsumeCount) {
    ConsumerData.checkGroupName(group);
    long reconsumeCount = copy.getEnvelope().reconsumeCount();
    boolean isDeadLetter = delayLevel < 0 || reconsumeCount > maxReconsumeCount;
    long level =
        delayLevel == AUTOMATIC_DELAY_LEVEL ? reconsumeCount + DELAY_LEVEL_OFFSET : delayLevel;
    copy.getProperties()
        .put(MessageProperties.DELAY_LEVEL, Long.toString(isDeadLetter ? 0 : level));
    Message message =
        (isDeadLetter
                ? copy.toBuilder(TopicNames.getDeadLetterTopic(group), MessageRecord.NOT_DELAYED)
                : copy.toBuilder(
                    TopicNames.getRetryTopic(group),
                    DueTimes.addLevelDelay(level, gateway.getWallTimeMs())))
            .build();
    return gateway
        .createMissingTopic(message.getTopic(), 1)
        .thenCompose(_ -> producer.sendAsync(message));
  }
}
