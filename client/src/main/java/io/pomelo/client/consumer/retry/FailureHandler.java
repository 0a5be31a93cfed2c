package io.pomelo.client.consumer.retry;

import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.consumer.options.ConsumerOptions;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.options.Ordering;
import io.pomelo.client.consumer.options.RetryPolicy;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.client.consumer.origin.OriginTopic;
import io.pomelo.client.consumer.origin.UnsubscribedTopicException;
import io.pomelo.client.consumer.queue.BufferedMessage;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.protocol.TopicNames;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs failed handler calls, and copies their messages to the retry and dead-letter topics. */
public final class FailureHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureHandler.class);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(5);

  /** This member's settings do not apply to the messages of another member's topic. */
  private static final RetryPolicy UNSUBSCRIBED_TOPIC_POLICY =
      RetryPolicy.forDefaultPeriod(
          RetryPolicy.DEFAULT_INITIAL_DELAY, RetryPolicy.DEFAULT_ORDERED_MAX_DELAY);

  private final ClusterClient cluster;
  private final ConsumerOptions options;
  private final Deadline nextLogLine;
  private final Deadline nextForwardingLogLine;
  private long unloggedFailureCount;
  private @Nullable Producer producer;
  private @Nullable CompletableFuture<?> deadLetterTopicCreation;

  public FailureHandler(ClusterClient cluster, ConsumerOptions options) {
    this.cluster = cluster;
    this.options = options;
    this.nextLogLine = new Deadline(cluster.getRuntime().getClock());
    this.nextForwardingLogLine = new Deadline(cluster.getRuntime().getClock());
  }

  /** Logs one failure per interval, because an outage of a database fails every handler call. */
  public void logFailure(ReceivedMessage message, Throwable failure) {
    if (nextLogLine.hasPassed()) {
      nextLogLine.setAfter(LOG_INTERVAL);
      LOGGER.warn(
          "The handler failed at attempt {} for {}; {} earlier failures were not logged",
          message.getAttempt(),
          message,
          unloggedFailureCount,
          failure);
      unloggedFailureCount = 0;
    } else {
      unloggedFailureCount++;
    }
  }

  /**
   * Replaces an exception whose description throws, which would leave its message without a retry.
   */
  public static Throwable toPrintable(Throwable failure) {
    try {
      Set<Throwable> visited = Collections.newSetFromMap(new IdentityHashMap<>());
      for (Throwable cause = failure;
          cause != null && visited.add(cause);
          cause = cause.getCause()) {
        Objects.requireNonNull(cause.toString());
      }
      return failure;
    } catch (RuntimeException | StackOverflowError e) {
      return new IllegalStateException(
          "the handler threw a "
              + failure.getClass().getName()
              + " whose description throws a "
              + e.getClass().getName());
    }
  }

  /** Returns whether a failed message moves to another topic instead of being retried in place. */
  public boolean isForwarded(ReceivedMessage message, Throwable failure) {
    return options.ordering() == Ordering.NONE
        || failure instanceof UnsubscribedTopicException
        || options.retryPolicy().isLastAttempt(message.getAttempt());
  }

  /** Sends a copy of {@code message}, and reports on the event loop whether it is stored. */
  public void forwardMessage(
      BufferedMessage message, Throwable failure, Consumer<Boolean> completion) {
    boolean isDeadLetter = getRetryPolicy(failure).isLastAttempt(message.getAttempt());
    CompletableFuture<?> topicReady =
        isDeadLetter ? createDeadLetterTopic() : CompletableFuture.completedFuture(true);
    var unused =
        topicReady
            .thenCompose(
                ready -> getProducer().sendAsync(createCopy(message, failure, isDeadLetter)))
            .thenCompose(
                stored -> cluster.getStandbyConfirmer().awaitRecord(((StoredMessage) stored).id()))
            .whenCompleteAsync(
                (result, sendFailure) -> {
                  if (sendFailure != null && nextForwardingLogLine.hasPassed()) {
                    nextForwardingLogLine.setAfter(LOG_INTERVAL);
                    LOGGER.warn(
                        "Cannot copy {} to the {} topic, so it is retried in place",
                        message,
                        isDeadLetter ? "dead-letter" : "retry",
                        sendFailure);
                  }
                  completion.accept(sendFailure == null);
                },
                cluster.getRuntime());
  }

  /** Call this once no copy is being sent. */
  public void close() {
    if (producer != null) {
      var unused = producer.closeAsync();
    }
  }

  /** Concurrent dead letters share one attempt. */
  private CompletableFuture<?> createDeadLetterTopic() {
    if (deadLetterTopicCreation == null || deadLetterTopicCreation.isDone()) {
      deadLetterTopicCreation =
          FailureTopics.createMissingTopic(
              cluster, TopicNames.getDeadLetterTopic(options.consumerGroup()));
    }
    return deadLetterTopicCreation;
  }

  private Message createCopy(BufferedMessage message, Throwable failure, boolean isDeadLetter) {
    Message.Builder copy =
        isDeadLetter
            ? Message.builder(TopicNames.getDeadLetterTopic(options.consumerGroup()))
            : Message.builder(TopicNames.getRetryTopic(options.consumerGroup()))
                .delay(getRetryPolicy(failure).getDelayAfter(message.getAttempt()));
    if (!isDeadLetter && failure instanceof UnsubscribedTopicException) {
      // With its key, the copy would return to the same queue, and so to this member.
      copy.property(MessageOrigin.KEY, message.getKey());
    } else {
      copy.key(message.getKey());
    }
    OriginTopic originTopic = message.findOriginTopic();
    if (!isDeadLetter && originTopic != null) {
      copy.property(OriginTopic.PROPERTY, originTopic.formatProperty());
    }
    return copy.tag(message.getTag())
        .properties(MessageOrigin.addOriginProperties(message, failure))
        .body(message.getBody())
        .build();
  }

  private RetryPolicy getRetryPolicy(Throwable failure) {
    return failure instanceof UnsubscribedTopicException
        ? UNSUBSCRIBED_TOPIC_POLICY
        : options.retryPolicy();
  }

  private Producer getProducer() {
    if (producer == null) {
      producer = new BatchingProducer(cluster, ProducerOptions.DEFAULT.withBlockWhenFull(false));
    }
    return producer;
  }
}
