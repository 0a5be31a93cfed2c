package io.pomelo.grpc.consumer;

import apache.rocketmq.v2.Message;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.consumer.DeferredCall;
import io.pomelo.grpc.message.ProtobufMessages;
import io.pomelo.grpc.message.ProtobufTimes;
import io.pomelo.rocketmq.message.RocketMqMessage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * A message whose native handler call waits for a gRPC client. While it waits, the native consumer
 * neither acknowledges the message nor, if it is ordered, starts the key's next one.
 */
final class Offer {
  private final ReceivedMessage received;
  private final RocketMqMessage message;
  private final SubscriptionName name;
  private final Message.Builder protobuf;
  private final DeferredCall handlerCall = DeferredCall.ofCurrentThread();
  private final Runnable takeListener;

  /** Whether the message is acknowledged. */
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();

  private int attempt;

  /**
   * Call this in the handler. {@code takeListener} runs once the offer no longer waits for a poll.
   */
  Offer(
      ReceivedMessage received,
      RocketMqMessage message,
      SubscriptionName name,
      int attempt,
      Runnable takeListener) {
    this.received = received;
    this.message = message;
    this.name = name;
    this.attempt = attempt;
    this.takeListener = takeListener;
    protobuf =
        ProtobufMessages.toProtobuf(
            message, name.topic(), received.getCreatedAtMs(), received.getDeliverAtMs());
    protobuf
        .getSystemPropertiesBuilder()
        .setQueueId(received.getQueueIndex())
        .setQueueOffset(received.getOffset());
  }

  /** Blocks the handler's thread, and returns normally only if the message is acknowledged. */
  void awaitAcknowledgement() throws InterruptedException, ExecutionException {
    try {
      if (!outcome.get()) {
        throw new DeferredCall.WithdrawnException();
      }
    } finally {
      outcome.complete(false);
    }
  }

  SubscriptionName getName() {
    return name;
  }

  RocketMqMessage getMessage() {
    return message;
  }

  String getNativeId() {
    return received.getMessageId();
  }

  boolean isRetry() {
    return !received.getTopic().equals(name.topic());
  }

  int getQueueIndex() {
    return received.getQueueIndex();
  }

  int getAttempt() {
    return attempt;
  }

  void raiseAttempt(int minAttempt) {
    attempt = Math.max(attempt, minAttempt);
  }

  /**
   * Returns false once the lease has ended or the queue is to move, as for a native handler call.
   */
  boolean isDeliverable() {
    return !hasEnded() && handlerCall.mayStart();
  }

  /** An operator or a closing consumer can end the call too, by interrupting it. */
  boolean hasEnded() {
    return outcome.isDone();
  }

  /** Call this exactly once. */
  void markTaken() {
    takeListener.run();
  }

  Message toProtobuf(String receiptHandle, long invisibleMs) {
    protobuf
        .getSystemPropertiesBuilder()
        .setReceiptHandle(receiptHandle)
        .setDeliveryAttempt(attempt)
        .setInvisibleDuration(ProtobufTimes.toDuration(invisibleMs));
    return protobuf.build();
  }

  void acknowledgeMessage() {
    outcome.complete(true);
  }

  /** Ends the call without an effect, so that the queue's owner offers the message again. */
  void withdrawMessage() {
    outcome.complete(false);
  }
}
