package io.pomelo.client.inspection;

import io.pomelo.client.ConsumerGroupDescription;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.ReachableGroups;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.client.TopicLoad;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Exposes only the queries of the admin classes, because a change must reach every group. */
public final class ClusterReachableGroups implements ReachableGroups {
  private final UnreachableGroups outage;
  private final LeaderRequests requests;

  private ClusterReachableGroups(ClusterClient cluster, UnreachableGroups outage) {
    this.outage = outage;
    requests = new LeaderRequests(cluster, outage);
  }

  public static CompletableFuture<ReachableGroups> probeGroups(ClusterClient cluster) {
    return UnreachableGroups.detectOutage(cluster)
        .thenApply(outage -> new ClusterReachableGroups(cluster, outage));
  }

  @Override
  public List<Integer> listMissingGroupIds() {
    return outage.groupIds().stream().sorted().toList();
  }

  @Override
  public CompletableFuture<List<TopicMetadata>> listTopicsAsync() {
    return requests.loadView().thenApply(view -> view.getMetadata().listTopics());
  }

  @Override
  public CompletableFuture<List<SubscriptionTotals>> listSubscriptionsAsync() {
    return new ClusterConsumerGroupAdmin(requests).listSubscriptionsAsync();
  }

  @Override
  public CompletableFuture<ConsumerGroupDescription> describeGroupAsync(
      String consumerGroup, int maxQueueCount) {
    return new ClusterConsumerGroupAdmin(requests)
        .describeGroupAsync(consumerGroup, maxQueueCount)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    !outage.groupIds().isEmpty()
                            && LeaderRequests.hasErrorCode(
                                failure, ErrorCode.SUBSCRIPTION_NOT_FOUND)
                        ? new PomeloException(
                            ErrorCode.TIMEOUT,
                            "consumer group '%s' has no subscription in a reachable broker group; the groups %s have no reachable leader"
                                .formatted(consumerGroup, listMissingGroupIds()))
                        : failure));
  }

  @Override
  public CompletableFuture<List<OpenTransaction>> listTransactionsAsync(
      Predicate<OpenTransaction> filter, int maxCount) {
    return new TransactionListing(requests, filter, maxCount).listTransactions();
  }

  @Override
  public MessageSearch findMessages(MessageQuery query) {
    return new ClusterMessageAdmin(requests, "").findMessages(query);
  }

  @Override
  public MessageSearch findScheduledTimers(MessageQuery query) {
    return new ClusterMessageAdmin(requests, "").findScheduledTimers(query);
  }

  @Override
  public CompletableFuture<List<TimerCount>> countTimersAsync(
      long fromMs, long toMs, Duration interval) {
    return new ClusterMessageAdmin(requests, "")
        .countTimersAsync(fromMs, toMs, interval, /* isExact= */ false);
  }

  @Override
  public CompletableFuture<TopicLoad> describeLoadAsync(String topic) {
    return TopicLoadQuery.describeLoad(requests, topic);
  }
}
