package io.pomelo.client.consumer.options;

import io.pomelo.protocol.consumer.StartPosition;
import java.io.Flushable;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The validated settings of a {@link io.pomelo.client.ConsumerBuilder}.
 *
 * @param consumerGroup empty for a reader
 * @param pollDemand null unless a node runs the consumer for remote clients
 */
public record ConsumerOptions(
    String consumerGroup,
    Map<String, MessageSelector> selectorsByTopic,
    Ordering ordering,
    StartPosition startPosition,
    boolean readFromLeader,
    int concurrency,
    Executor executor,
    int prefetchBytes,
    Duration commitInterval,
    Duration closeTimeout,
    int maxBatchSize,
    RetryPolicy retryPolicy,
    @Nullable Flushable output,
    @Nullable PollDemand pollDemand) {
  public boolean isEmbedded() {
    return pollDemand != null;
  }

  public boolean isReader() {
    return consumerGroup.isEmpty();
  }
}
