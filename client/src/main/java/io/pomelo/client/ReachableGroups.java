package io.pomelo.client;

import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Queries of the broker groups that had a leader at {@link AdminClient#findReachableGroupsAsync}.
 * Most work as their namesakes in {@link AdminClient}, {@link MessageAdmin} or {@link
 * ConsumerGroupAdmin}, but omit the other groups' data instead of waiting for them.
 */
public interface ReachableGroups {
  /**
   * Returns the omitted groups in ascending order. A group is added when a request to it times out,
   * so call this after the query, whose result is complete if there are none.
   */
  List<Integer> listMissingGroupIds();

  CompletableFuture<List<TopicMetadata>> listTopicsAsync();

  /** Returns each queue's recent traffic, and the topic's hottest keys. */
  CompletableFuture<TopicLoad> describeLoadAsync(String topic);

  CompletableFuture<List<SubscriptionTotals>> listSubscriptionsAsync();

  CompletableFuture<ConsumerGroupDescription> describeGroupAsync(
      String consumerGroup, int maxQueueCount);

  CompletableFuture<List<OpenTransaction>> listTransactionsAsync(
      Predicate<OpenTransaction> filter, int maxCount);

  MessageSearch findMessages(MessageQuery query);

  MessageSearch findScheduledTimers(MessageQuery query);

  CompletableFuture<List<TimerCount>> countTimersAsync(long fromMs, long toMs, Duration interval);
}
