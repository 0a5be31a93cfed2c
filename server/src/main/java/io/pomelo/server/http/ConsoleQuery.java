package io.pomelo.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.pomelo.client.AdminClient;
import io.pomelo.client.ConsumerGroupDescription;
import io.pomelo.client.ConsumerGroupDescription.BlockedKey;
import io.pomelo.client.ConsumerGroupDescription.Member;
import io.pomelo.client.ConsumerGroupDescription.QueueLag;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.ReachableGroups;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.client.TopicLoad;
import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.server.support.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Reads the data of one console page from an {@link AdminClient}, and limits it to what is shown.
 */
final class ConsoleQuery {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_ROWS = 200;
  private static final int SUMMARY_ROWS = 20;
  private static final int TIMER_INTERVAL_COUNT = 60;

  /** The first rows of a result. */
  record Rows<T>(List<T> rows, boolean truncated) {
    static <T> Rows<T> limitRows(List<T> rows, int maxCount) {
      return new Rows<>(rows.stream().limit(maxCount).toList(), rows.size() > maxCount);
    }
  }

  record TopicRow(
      String name,
      int queueCount,
      List<Integer> groupIds,
      TopicConfig config,
      long subscriptionCount,
      long maxLag) {}

  record Topics(int topicCount, long queueCount, Rows<TopicRow> topics) {}

  record TopicDetails(Rows<TopicLoad.QueueRate> queues, Rows<TopicLoad.KeyRate> hottestKeys) {}

  record GroupDetails(
      ConsumerGroupTotals totals,
      Rows<BlockedKey> blockedKeys,
      Rows<Member> members,
      Rows<SubscriptionTotals> subscriptions,
      Rows<QueueLag> queues) {}

  /** {@code toMs} ends the interval that contains {@code rangeEndMs}. */
  record Timers(
      long fromMs, long toMs, long rangeEndMs, long intervalMs, List<TimerCount> counts) {}

  private final ReachableGroups groups;
  private final QueryParameters parameters;

  ConsoleQuery(AdminClient admin, QueryParameters parameters) throws IOException {
    groups = awaitResult(admin.findReachableGroupsAsync());
    this.parameters = parameters;
  }

  /** Returns the broker groups whose data the result lacks. */
  List<Integer> listMissingGroupIds() {
    return groups.listMissingGroupIds();
  }

  Object fetchResult(String name) throws IOException {
    return switch (name) {
      case "topics" -> listTopics();
      case "topic" -> describeTopic();
      case "consumer-groups" -> listConsumerGroups();
      case "consumer-group" -> describeGroup();
      case "transactions" -> listTransactions();
      case "timer-counts" -> countTimers();
      case "timers" ->
          readRows(groups.findScheduledTimers(MessageQuery.ALL.withMaxBodyBytes(0)), SUMMARY_ROWS);
      case "timeline" -> findTimeline();
      default ->
          throw new HttpException(
              HttpResponseStatus.NOT_FOUND, "query '" + name + "' does not exist");
    };
  }

  private Topics listTopics() throws IOException {
    Map<String, LongSummaryStatistics> lagsByTopic =
        listSubscriptions().stream()
            .collect(
                Collectors.groupingBy(
                    SubscriptionTotals::topic,
                    Collectors.summarizingLong(SubscriptionTotals::lag)));
    String namePart = parameters.getText("name").toLowerCase(Locale.ROOT);
    List<TopicRow> rows = new ArrayList<>();
    for (TopicMetadata topic : awaitResult(groups.listTopicsAsync())) {
      if (topic.name().toLowerCase(Locale.ROOT).contains(namePart)) {
        LongSummaryStatistics lags =
            lagsByTopic.getOrDefault(topic.name(), new LongSummaryStatistics());
        rows.add(
            new TopicRow(
                topic.name(),
                topic.getQueueCount(),
                topic.listGroupIds(),
                topic.config(),
                lags.getCount(),
                Math.max(0, lags.getMax())));
      }
    }
    return new Topics(
        rows.size(),
        rows.stream().mapToLong(TopicRow::queueCount).sum(),
        Rows.limitRows(rows, MAX_ROWS));
  }

  private TopicDetails describeTopic() throws IOException {
    TopicLoad load = awaitResult(groups.describeLoadAsync(parameters.getText("name")));
    return new TopicDetails(
        Rows.limitRows(
            load.queues().stream()
                .sorted(
                    Comparator.comparingDouble(TopicLoad.QueueRate::messagesPerSecond).reversed())
                .toList(),
            MAX_ROWS),
        Rows.limitRows(load.hottestKeys(), SUMMARY_ROWS));
  }

  private List<SubscriptionTotals> listSubscriptions() throws IOException {
    return awaitResult(groups.listSubscriptionsAsync());
  }

  private List<ConsumerGroupTotals> listConsumerGroups() throws IOException {
    List<SubscriptionTotals> subscriptions = listSubscriptions();
    Map<String, Integer> membershipCounts =
        subscriptions.stream()
            .collect(
                Collectors.groupingBy(
                    SubscriptionTotals::consumerGroup,
                    Collectors.summingInt(SubscriptionTotals::memberCount)));
    List<ConsumerGroupTotals> rows = new ArrayList<>();
    for (ConsumerGroupTotals row : sumByGroup(subscriptions)) {
      // The totals do not show whether the members of two topics are the same.
      boolean isExact = membershipCounts.getOrDefault(row.name(), 0) <= row.memberCount();
      rows.add(
          isExact
              ? row
              : new ConsumerGroupTotals(
                  row.name(), countMembers(row.name()), row.lag(), row.blockedKeyCount()));
    }
    return rows;
  }

  private int countMembers(String consumerGroup) throws IOException {
    return awaitResult(groups.describeGroupAsync(consumerGroup, 1)).members().size();
  }

  private static List<ConsumerGroupTotals> sumByGroup(List<SubscriptionTotals> subscriptions) {
    return ConsumerGroupTotals.mergeByName(
        subscriptions.stream()
            .map(
                part ->
                    new ConsumerGroupTotals(
                        part.consumerGroup(),
                        part.memberCount(),
                        part.lag(),
                        part.blockedKeyCount()))
            .toList(),
        MAX_ROWS);
  }

  private GroupDetails describeGroup() throws IOException {
    ConsumerGroupDescription group =
        awaitResult(groups.describeGroupAsync(parameters.getText("name"), SUMMARY_ROWS + 1));
    List<SubscriptionTotals> subscriptions =
        group.subscriptions().stream()
            .sorted(Comparator.comparingLong(SubscriptionTotals::lag).reversed())
            .toList();
    return new GroupDetails(
        sumByGroup(subscriptions).getFirst(),
        Rows.limitRows(group.blockedKeys(), MAX_ROWS),
        Rows.limitRows(group.members(), MAX_ROWS),
        Rows.limitRows(subscriptions, SUMMARY_ROWS),
        Rows.limitRows(
            group.queues().stream()
                .sorted(Comparator.comparingLong(QueueLag::lag).reversed())
                .toList(),
            SUMMARY_ROWS));
  }

  private Rows<OpenTransaction> listTransactions() throws IOException {
    int minWaitingCount = parameters.getText("show").equals("blocking") ? 1 : 0;
    return Rows.limitRows(
        awaitResult(
            groups.listTransactionsAsync(
                open -> open.waitingCount() >= minWaitingCount, MAX_ROWS + 1)),
        MAX_ROWS);
  }

  /** The counts include overdue timers, whose intervals precede {@code fromMs}. */
  private Timers countTimers() throws IOException {
    Duration range = parameters.findDuration("range").orElse(Duration.ofHours(1));
    Duration interval = Duration.ofSeconds(Math.ceilDiv(range.toSeconds(), TIMER_INTERVAL_COUNT));
    long intervalMs = interval.toMillis();
    long nowMs = System.currentTimeMillis();
    long fromMs = nowMs / intervalMs * intervalMs;
    long toMs = fromMs + range.toMillis() + intervalMs;
    return new Timers(
        fromMs,
        toMs,
        nowMs + range.toMillis(),
        intervalMs,
        awaitResult(groups.countTimersAsync(0, toMs, interval)));
  }

  private Rows<MessageDetails> findTimeline() throws IOException {
    String key = parameters.getExactText("key");
    if (key.isEmpty()) {
      throw new HttpException(HttpResponseStatus.BAD_REQUEST, "parameter 'key' is required");
    }
    long fromMs =
        parameters
            .findDuration("since")
            .map(age -> System.currentTimeMillis() - age.toMillis())
            .orElse(0L);
    MessageQuery query =
        MessageQuery.ALL
            .withTopic(parameters.getText("topic"))
            .withTimeRange(fromMs, Long.MAX_VALUE);
    Rows<MessageDetails> exactMatches = readRows(groups.findMessages(query.withKey(key)), MAX_ROWS);
    // A key may contain surrounding whitespace, but more often that was pasted with it.
    return exactMatches.rows().isEmpty() && !key.isBlank() && !key.equals(key.strip())
        ? readRows(groups.findMessages(query.withKey(key.strip())), MAX_ROWS)
        : exactMatches;
  }

  private static Rows<MessageDetails> readRows(MessageSearch search, int maxCount)
      throws IOException {
    return Rows.limitRows(awaitResult(search.readPageAsync(maxCount + 1)), maxCount);
  }

  private static <T> T awaitResult(CompletableFuture<T> result) throws IOException {
    return Futures.awaitResult(result, TIMEOUT, "the query");
  }
}
