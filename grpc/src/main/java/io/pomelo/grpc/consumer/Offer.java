package io.pomelo.grpc.consumer;

import apache.rocketmq.v2.Message;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.consumer.origin.RocketMqCopies;
import io.pomelo.client.consumer.pool.DeferredCall;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.grpc.message.ProtobufMessages;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A message whose native handler call waits for a gRPC client. While it waits, the native consumer
 * neither acknowledges the message nor, if it is ordered, starts the key's next one. The content is
 * in memory only while the offer waits for a poll, and a budget covers it.
 */
final class Offer implements OfferedMessage {
  private final ConsumerEnvironment environment;
  private final EmbeddedMember member;
  private final DeferredCall handlerCall;
  private final SubscriptionName name;
  private final String nativeId;
  private final int queueIndex;
  private final int recordSize;

  /** Whether the message is acknowledged. */
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();

  private Message.@Nullable Builder protobuf;
  private int attempt;
  private long queuedNanos;
  private boolean wasTaken;
  private boolean isLoading;
  private boolean holdsLoaderBytes;

  /** Call this in the handler. {@code message} is the conversion of {@code received}. */
  Offer(
      ConsumerEnvironment environment,
      EmbeddedMember member,
      ReceivedMessage received,
      RocketMqMessage message,
      SubscriptionName name) {
    this.environment = environment;
    this.member = member;
    this.name = name;
    handlerCall = DeferredCall.ofCurrentThread();
    nativeId = received.getMessageId();
    queueIndex = received.getQueueIndex();
    recordSize = handlerCall.getRecordSize();
    attempt = Math.clamp(received.getAttempt(), 1, Integer.MAX_VALUE - 1);
    protobuf = handlerCall.hasBody() ? createProtobuf(received, message, name) : null;
  }

  static RocketMqMessage convertMessage(ReceivedMessage received, boolean includesBody) {
    RocketMqMessage message =
        RocketMqMessage.fromNative(
            received::getMessageId,
            received.getKey(),
            received.getTag(),
            received.getProperties(),
            received.getCreatedAtMs(),
            includesBody ? received.getBody() : new byte[0]);
    message.getProperties().remove(RocketMqCopies.KEY);
    message.getProperties().remove(FailureCopier.PASS_COUNT_PROPERTY);
    return message;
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

  @Override
  public SubscriptionName getName() {
    return name;
  }

  @Override
  public String getNativeId() {
    return nativeId;
  }

  DeferredCall getHandlerCall() {
    return handlerCall;
  }

  @Override
  public int getQueueIndex() {
    return queueIndex;
  }

  int getRecordSize() {
    return recordSize;
  }

  @Override
  public int getAttempt() {
    return attempt;
  }

  @Override
  public void raiseAttempt(int minAttempt) {
    attempt = Math.max(attempt, minAttempt);
  }

  /**
   * Returns false once the lease has ended or the queue is to move, as for a native handler call.
   */
  boolean isDeliverable() {
    return !hasEnded() && !member.isStopping() && handlerCall.mayStart();
  }

  @Override
  public boolean hasEnded() {
    return outcome.isDone();
  }

  @Override
  public boolean isObsolete() {
    return hasEnded() || handlerCall.isGrantLost();
  }

  long getQueuedNanos() {
    return queuedNanos;
  }

  /** Call this whenever the offer starts to wait for a poll. */
  void markQueued() {
    queuedNanos = environment.gateway().getMonotonicNanos();
  }

  /** Call this whenever the offer stops waiting for a poll. */
  void markTaken() {
    if (!wasTaken) {
      wasTaken = true;
      member.onOfferTaken();
    }
    unloadBody();
    protobuf = null;
  }

  boolean hasBody() {
    return protobuf != null;
  }

  /** Starts to load the body, unless that is in progress, and runs {@code listener} on success. */
  void loadBody(BooleanSupplier isNeeded, Runnable listener) {
    if (isLoading) {
      return;
    }
    isLoading = true;
    ClientRuntime runtime = environment.gateway().getRuntime();
    CompletableFuture<ReceivedMessage> load =
        environment
            .loader()
            .loadMessage(handlerCall, recordSize, () -> isDeliverable() && isNeeded.getAsBoolean());
    var _ =
        load.thenApplyAsync(
                received -> createProtobuf(received, convertMessage(received, true), name),
                runtime.getBlockingExecutor())
            .whenCompleteAsync(
                (loaded, failure) -> {
                  isLoading = false;
                  holdsLoaderBytes = !load.isCompletedExceptionally();
                  protobuf = loaded;
                  if (failure == null && !hasEnded()) {
                    listener.run();
                  } else if (!load.isCancelled()) {
                    unloadBody();
                    // The member refetches a released message, and notices if it has expired.
                    handlerCall.releaseMessage();
                    withdrawMessage();
                  }
                },
                runtime);
  }

  /** Frees a body that {@link #loadBody} has loaded. */
  void unloadBody() {
    if (holdsLoaderBytes) {
      holdsLoaderBytes = false;
      protobuf = null;
      environment.loader().releaseBytes(recordSize);
    }
  }

  /** Loads the message, which counts against the loader's budget until {@code copy} completes. */
  CompletableFuture<?> copyMessage(Function<ReceivedMessage, CompletableFuture<?>> copy) {
    BodyLoader loader = environment.loader();
    return loader
        .loadMessage(handlerCall, recordSize, () -> !isObsolete())
        .thenCompose(
            received ->
                CompletableFuture.completedFuture(received)
                    .thenCompose(copy::apply)
                    .whenComplete((_, _) -> loader.releaseBytes(recordSize)));
  }

  /** Requires {@link #hasBody}. */
  @Override
  public Message takeProtobuf(String receiptHandle, long invisibleMs) {
    Message message =
        ProtobufMessages.addReceipt(
            Objects.requireNonNull(protobuf), receiptHandle, attempt, invisibleMs);
    markTaken();
    handlerCall.releaseMessage();
    return message;
  }

  void acknowledgeMessage() {
    outcome.complete(true);
  }

  @Override
  public void withdrawMessage() {
    outcome.complete(false);
  }

  private static Message.Builder createProtobuf(
      ReceivedMessage received, RocketMqMessage message, SubscriptionName name) {
    Message.Builder result =
        ProtobufMessages.toProtobuf(
            message, name.topic(), received.getCreatedAtMs(), received.getDeliverAtMs());
    result
        .getSystemPropertiesBuilder()
        .setQueueId(received.getQueueIndex())
        .setQueueOffset(received.getOffset());
    return result;
  }
}
