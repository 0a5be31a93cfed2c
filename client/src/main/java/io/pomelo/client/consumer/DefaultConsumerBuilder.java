package io.pomelo.client.consumer;

import io.pomelo.client.BatchHandler;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.MessageHandler;
import io.pomelo.client.ReadPosition;
import io.pomelo.client.consumer.options.ApplicationHandler;
import io.pomelo.client.consumer.options.ConsumerOptions;
import io.pomelo.client.consumer.options.MessageSelector;
import io.pomelo.client.consumer.options.Ordering;
import io.pomelo.client.consumer.options.PollDemand;
import io.pomelo.client.consumer.options.RetryPolicy;
import io.pomelo.client.filter.SqlFilter;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.StartPosition;
import java.io.Flushable;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Validates and collects {@link ConsumerOptions}. */
final class DefaultConsumerBuilder implements ConsumerBuilder {
  private static final int MAX_BATCH_SIZE = 1_000_000;
  private static final int MAX_CONCURRENCY = 100_000;
  private static final int MIN_PREFETCH_BYTES = 16 << 10;
  private static final int MAX_PREFETCH_BYTES = 1 << 30;
  private static final long MAX_DURATION_MS = Duration.ofDays(1).toMillis();

  private final ConsumerFactory factory;
  private final ClientRuntime runtime;
  private final String consumerGroup;
  private final Map<String, MessageSelector> selectorsByTopic = new TreeMap<>();
  private Ordering ordering = Ordering.BY_KEY;
  private StartPosition startPosition = StartPosition.EARLIEST;
  private @Nullable ReadPosition readPosition;
  private boolean readFromLeader;
  private int concurrency = 256;
  private Executor executor;
  private int prefetchBytes = 32 << 20;
  private Duration commitInterval = Duration.ofMillis(500);
  private Duration closeTimeout = Duration.ofSeconds(10);
  private int maxBatchSize = 500;
  private Duration initialRetryDelay = RetryPolicy.DEFAULT_INITIAL_DELAY;
  private @Nullable Duration maxRetryDelay;
  private OptionalInt maxAttempts = OptionalInt.empty();
  private @Nullable Flushable output;
  private @Nullable PollDemand pollDemand;

  DefaultConsumerBuilder(ConsumerFactory factory, ClientRuntime runtime, String consumerGroup) {
    this.factory = factory;
    this.runtime = runtime;
    this.consumerGroup = consumerGroup;
    this.executor = runtime.getBlockingExecutor();
  }

  @Override
  public ConsumerBuilder topics(Collection<String> topics) {
    topics.forEach(this::topic);
    return this;
  }

  @Override
  public ConsumerBuilder topic(String topic, String... tags) {
    return addTopic(topic, new MessageSelector(List.of(tags), List.of()));
  }

  @Override
  public ConsumerBuilder filteredTopic(String topic, String condition) {
    return addTopic(topic, new MessageSelector(List.of(), List.of(SqlFilter.parse(condition))));
  }

  private ConsumerBuilder addTopic(String topic, MessageSelector selector) {
    TopicNames.checkName(topic);
    selectorsByTopic.merge(topic, selector, MessageSelector::unionWith);
    // One topic is reserved for retries.
    Limits.checkLimit(
        "subscription size", selectorsByTopic.size(), Limits.MAX_SUBSCRIBED_TOPICS - 1, "topics");
    return this;
  }

  @Override
  public ConsumerBuilder ordered() {
    ordering = Ordering.BY_KEY;
    return this;
  }

  @Override
  public ConsumerBuilder orderedByQueue() {
    ordering = Ordering.BY_QUEUE;
    return this;
  }

  @Override
  public ConsumerBuilder unordered() {
    checkHasGroup("unordered()");
    ordering = Ordering.NONE;
    return this;
  }

  @Override
  public ConsumerBuilder startAtLatest() {
    startPosition = StartPosition.LATEST;
    return this;
  }

  @Override
  public ConsumerBuilder startAt(ReadPosition position) {
    if (!consumerGroup.isEmpty()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "startAt() needs a reader; reset consumer group '" + consumerGroup + "' instead");
    }
    readPosition = Objects.requireNonNull(position, "position");
    return this;
  }

  @Override
  public ConsumerBuilder readFromLeader() {
    readFromLeader = true;
    return this;
  }

  @Override
  public ConsumerBuilder concurrency(int concurrency) {
    checkRange("concurrency", concurrency, 1, MAX_CONCURRENCY);
    this.concurrency = concurrency;
    return this;
  }

  @Override
  public ConsumerBuilder executor(Executor executor) {
    this.executor = Objects.requireNonNull(executor, "executor");
    return this;
  }

  @Override
  public ConsumerBuilder prefetchBytes(int prefetchBytes) {
    checkRange("prefetchBytes", prefetchBytes, MIN_PREFETCH_BYTES, MAX_PREFETCH_BYTES);
    this.prefetchBytes = prefetchBytes;
    return this;
  }

  @Override
  public ConsumerBuilder commitInterval(Duration commitInterval) {
    checkDuration("commitInterval", commitInterval, 1);
    this.commitInterval = commitInterval;
    return this;
  }

  @Override
  public ConsumerBuilder closeTimeout(Duration closeTimeout) {
    checkDuration("closeTimeout", closeTimeout, 1);
    this.closeTimeout =
        Collections.max(List.of(closeTimeout, DefaultConsumer.HUNG_CALL_CLOSE_TIMEOUT));
    return this;
  }

  @Override
  public ConsumerBuilder maxBatchSize(int maxBatchSize) {
    checkRange("maxBatchSize", maxBatchSize, 1, MAX_BATCH_SIZE);
    this.maxBatchSize = maxBatchSize;
    return this;
  }

  @Override
  public ConsumerBuilder retryBackoff(Duration initialDelay, Duration maxDelay) {
    checkDuration("initialDelay", initialDelay, 1);
    checkDuration("maxDelay", maxDelay, initialDelay.toMillis());
    initialRetryDelay = initialDelay;
    maxRetryDelay = maxDelay;
    return this;
  }

  @Override
  public ConsumerBuilder deadLetterAfter(int attemptCount) {
    checkHasGroup("deadLetterAfter()");
    checkRange("attemptCount", attemptCount, 1, Integer.MAX_VALUE);
    maxAttempts = OptionalInt.of(attemptCount);
    return this;
  }

  @Override
  public ConsumerBuilder flushBeforeAcknowledging(Flushable output) {
    this.output = Objects.requireNonNull(output, "output");
    return this;
  }

  ConsumerBuilder setPollDemand(PollDemand pollDemand) {
    this.pollDemand = pollDemand;
    return this;
  }

  @Override
  public Consumer start(MessageHandler handler) {
    return ClientFuture.runBlocking(runtime, () -> startAsync(handler));
  }

  @Override
  public CompletableFuture<Consumer> startAsync(MessageHandler handler) {
    return startConsumer(ApplicationHandler.forMessages(handler));
  }

  @Override
  public Consumer startBatch(BatchHandler handler) {
    return ClientFuture.runBlocking(runtime, () -> startBatchAsync(handler));
  }

  @Override
  public CompletableFuture<Consumer> startBatchAsync(BatchHandler handler) {
    return startConsumer(ApplicationHandler.forBatches(handler));
  }

  private CompletableFuture<Consumer> startConsumer(ApplicationHandler handler) {
    if (selectorsByTopic.isEmpty()) {
      throw new PomeloException(ErrorCode.INVALID_ARGUMENT, "a consumer needs at least one topic");
    }
    return factory.startConsumer(
        new ConsumerOptions(
            consumerGroup,
            new TreeMap<>(selectorsByTopic),
            ordering,
            startPosition,
            readFromLeader,
            concurrency,
            executor,
            prefetchBytes,
            commitInterval,
            closeTimeout,
            maxBatchSize,
            createRetryPolicy(),
            output,
            pollDemand),
        readPosition,
        handler);
  }

  private RetryPolicy createRetryPolicy() {
    boolean isUnordered = ordering == Ordering.NONE;
    Duration maxDelay =
        Objects.requireNonNullElse(
            maxRetryDelay,
            isUnordered
                ? RetryPolicy.DEFAULT_UNORDERED_MAX_DELAY
                : RetryPolicy.DEFAULT_ORDERED_MAX_DELAY);
    return isUnordered && maxAttempts.isEmpty()
        ? RetryPolicy.forDefaultPeriod(initialRetryDelay, maxDelay)
        : new RetryPolicy(initialRetryDelay, maxDelay, maxAttempts.orElse(RetryPolicy.UNLIMITED));
  }

  private void checkHasGroup(String method) {
    if (consumerGroup.isEmpty()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, method + " needs a consumer group, and a reader has none");
    }
  }

  private static void checkDuration(String parameter, Duration value, long minMs) {
    checkRange(parameter + " in ms", TimeUnit.MILLISECONDS.convert(value), minMs, MAX_DURATION_MS);
  }

  private static void checkRange(String parameter, long value, long min, long max) {
    if (value < min || value > max) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          parameter + " is " + value + ", but must be from " + min + " to " + max);
    }
  }
}
