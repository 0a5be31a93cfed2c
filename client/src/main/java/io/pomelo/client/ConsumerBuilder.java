package io.pomelo.client;

import java.io.Flushable;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Configures and starts a member of a consumer group, or a reader, which has no group and stores no
 * progress. An invalid value is refused at once with a {@code PomeloException}.
 */
public interface ConsumerBuilder {
  /** Subscribes to all messages of {@code topics}. */
  ConsumerBuilder topics(Collection<String> topics);

  /** Subscribes to all messages of {@code topics}. */
  default ConsumerBuilder topics(String... topics) {
    return topics(List.of(topics));
  }

  /**
   * Subscribes to the messages of {@code topic} that have one of {@code tags}; none means all. If
   * several calls name one topic, the consumer receives the messages that any of them selects.
   */
  ConsumerBuilder topic(String topic, String... tags);

  /**
   * Subscribes to the messages of {@code topic} whose tag and properties satisfy a SQL92 {@code
   * condition}, such as {@code TAGS = 'paid' AND amount > 100}.
   */
  ConsumerBuilder filteredTopic(String topic, String condition);

  /**
   * Handles the messages of one key serially and in order, and different keys in parallel. A
   * failing message is retried and blocks only its key. This is the default.
   */
  ConsumerBuilder ordered();

  /**
   * Handles all messages of one queue serially and in order. A failing message blocks its queue.
   */
  ConsumerBuilder orderedByQueue();

  /**
   * Handles all messages in parallel. A failing message is retried through the topic {@code
   * %RETRY%group}, and moved to {@code %DLQ%group} after {@link #deadLetterAfter} attempts.
   */
  ConsumerBuilder unordered();

  /** Starts a new subscription at the end of its queues instead of at their earliest message. */
  ConsumerBuilder startAtLatest();

  /**
   * Starts a reader at {@code position}. That needs a leader in each broker group of its topics. A
   * topic that the position does not name starts as it would without one.
   */
  ConsumerBuilder startAt(ReadPosition position);

  /**
   * Reads from each broker group's leader while it is reachable. A message then arrives one network
   * hop earlier than from a follower. Followers are the default, because the leader's network and
   * replica thread also carry all sends. Use it for a consumer with little traffic and strict
   * latency needs; see journal/delivery-source.md.
   */
  ConsumerBuilder readFromLeader();

  /** Limits the number of concurrent handler calls. The default is 256. */
  ConsumerBuilder concurrency(int concurrency);

  /**
   * Runs handlers on {@code executor}, which the consumer does not shut down. The default is
   * virtual threads on Java 21 and later, and a thread pool before.
   */
  ConsumerBuilder executor(Executor executor);

  /** Limits the bytes received and not yet handled. The default is 32 MiB. */
  ConsumerBuilder prefetchBytes(int prefetchBytes);

  /** Sets how often progress is committed. The default is 500 ms. */
  ConsumerBuilder commitInterval(Duration commitInterval);

  /**
   * Limits how long closing waits for running handler calls. They are then interrupted, and their
   * messages stay unacknowledged. The time that a call has run before counts too, but closing waits
   * at least 1 s for it. The default is 10 s.
   */
  ConsumerBuilder closeTimeout(Duration closeTimeout);

  /** Limits the messages in one call of a {@link BatchHandler}. The default is 500. */
  ConsumerBuilder maxBatchSize(int maxBatchSize);

  /**
   * Sets the retry delay, which doubles per failure. The default is from 100 ms to 30 s, and to 5
   * minutes for an unordered consumer.
   */
  ConsumerBuilder retryBackoff(Duration initialDelay, Duration maxDelay);

  /**
   * Moves a message to the topic {@code %DLQ%group} once {@code attemptCount} handler calls have
   * failed. By default, an unordered consumer does so once its retry delays total 6 hours, and an
   * ordered one never.
   */
  ConsumerBuilder deadLetterAfter(int attemptCount);

  /**
   * For a handler that buffers its output: a message counts as acknowledged only after a call of
   * {@code output.flush()} that began after its handler returned. One call covers many messages. If
   * it throws, the consumer acknowledges no further message and terminates with that exception.
   *
   * <p>Calls of {@code flush} never overlap. Unless {@link #concurrency} is 1, handlers run during
   * them, so {@code flush} must remove from the buffer only what it writes. A handler must never
   * discard buffered output. {@link #startBatch} needs no buffer, and retries after a failure.
   */
  ConsumerBuilder flushBeforeAcknowledging(Flushable output);

  /**
   * Starts the consumer, and returns once it has joined its group.
   *
   * @throws io.pomelo.protocol.PomeloException if a topic does not exist, the subscription
   *     conflicts with that of the group's other members, or the cluster is unreachable
   */
  Consumer start(MessageHandler handler);

  /** Like {@link #start}, without blocking. */
  CompletableFuture<Consumer> startAsync(MessageHandler handler);

  /**
   * Like {@link #start}, for a handler of batches. A batch holds the messages that are ready when
   * the call begins, up to {@link #maxBatchSize}.
   */
  Consumer startBatch(BatchHandler handler);

  /** Like {@link #startBatch}, without blocking. */
  CompletableFuture<Consumer> startBatchAsync(BatchHandler handler);
}
