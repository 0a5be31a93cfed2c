package io.pomelo.broker.consumer.group;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.VisibilityTimeline;
import io.pomelo.protocol.inspection.SubscriptionChanges.UnconfirmedGroup;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The time up to which the leader knows the subscriptions of other broker groups. A subscription
 * that it has not heard of may need every later message, so none is expired or skipped.
 */
public final class SubscriptionHorizon {
  /** The result for a topic whose subscriptions are all known. */
  public static final long NO_LIMIT = Long.MAX_VALUE;

  private static final long PROPOSAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final BrokerContext context;
  private final SubscriptionRegistry registry;
  private final VisibilityTimeline timeline;
  private final Supplier<List<SubscriptionSource>> sources;
  private long leadershipStartMs;
  private long nextProposalNanos;

  SubscriptionHorizon(
      BrokerContext context, GroupState state, Supplier<List<SubscriptionSource>> sources) {
    this.context = context;
    this.sources = sources;
    registry = state.getRegistry();
    timeline = state.getQueueTable().getTimeline();
    context
        .dispatcher()
        .registerCommandHandler(
            CommandType.CONFIRM_SUBSCRIPTIONS,
            command -> {
              registry.setConfirmedMs(command.body().readLong());
              return true;
            });
  }

  /** Returns the time from which no message of {@code topic} may expire unacknowledged. */
  public long getExpiryLimitMs(TopicMetadata topic) {
    return sources.get().stream()
            .anyMatch(source -> source.getCoverage().hasRefusal(topic.topicId()))
        ? 0
        : findConfirmedMs(topic, coverage -> !coverage.isConfirmed());
  }

  /**
   * Returns the time from which a subscription that starts at the latest must receive messages,
   * because it may have started elsewhere. A consumer starts without this group only if it cannot
   * reach a leader here. That is not assumed of a group that has lost only its leader, while this
   * one has kept its own.
   */
  long getStartLimitMs(TopicMetadata topic) {
    return findConfirmedMs(
        topic,
        coverage ->
            !coverage.isConfirmed()
                && (coverage.isSilent() || coverage.getConfirmedMs() < leadershipStartMs));
  }

  /**
   * Returns whether a RocketMQ client that chooses its start now could skip what an earlier start
   * in another group needs. An election here may have kept it from choosing at that start.
   */
  boolean mayHaveStarted(TopicMetadata topic, @Nullable Subscription subscription) {
    if (subscription != null && topic.listGroupIds().size() > 1) {
      SubscriptionHistory history =
          registry
              .getEntry(new SubscriptionId(subscription.getGroup().getName(), topic.topicId()))
              .history();
      if (history.hasCurrentStart() && history.createdMs() < leadershipStartMs) {
        return true;
      }
    }
    return getStartLimitMs(topic) != NO_LIMIT;
  }

  /** Lists the groups that those who copy from this one must ask themselves. */
  List<UnconfirmedGroup> listUnconfirmedGroups() {
    return sources.get().stream()
        .filter(
            source ->
                !source.getCoverage().isConfirmed()
                    || !source.getCoverage().getRefusals().isEmpty())
        .map(
            source ->
                new UnconfirmedGroup(source.getGroupId(), source.getCoverage().getConfirmedMs()))
        .toList();
  }

  void onLeadershipGained() {
    leadershipStartMs = context.clock().getWallTimeMs();
    nextProposalNanos = context.clock().getMonotonicNanos();
  }

  /** Replicates the horizon for later leaders. An idle group writes nothing. */
  void proposeIfDue(long nowNanos) {
    if (nowNanos - nextProposalNanos < 0 || sources.get().isEmpty()) {
      return;
    }
    nextProposalNanos = nowNanos + PROPOSAL_INTERVAL_NANOS;
    long confirmedMs =
        sources.get().stream()
            .mapToLong(source -> source.getCoverage().getConfirmedMs())
            .min()
            .orElseThrow();
    long replicatedMs = registry.getConfirmedMs();
    boolean hasLaterMessages = timeline.findPositionAfterTime(replicatedMs) != Long.MAX_VALUE;
    if (confirmedMs < replicatedMs || (confirmedMs > replicatedMs && hasLaterMessages)) {
      context
          .proposer()
          .proposeCommand(CommandType.CONFIRM_SUBSCRIPTIONS, body -> body.writeLong(confirmedMs));
    }
  }

  /** Adds nothing unless this replica leads. */
  public void collectHealthIssues(List<HealthIssue> issues) {
    for (SubscriptionSource source : sources.get()) {
      SourceCoverage coverage = source.getCoverage();
      long ageNanos = context.clock().getMonotonicNanos() - coverage.getConfirmedNanos();
      if (ageNanos >= REPORT_DELAY_NANOS) {
        issues.add(
            new HealthIssue(
                HealthCause.SUBSCRIPTIONS_NOT_COPIED,
                "The leader of broker group %d has not answered for %d s, so the later messages of the topics shared with it do not expire"
                    .formatted(source.getGroupId(), TimeUnit.NANOSECONDS.toSeconds(ageNanos))));
      }
      coverage.getRefusals().stream()
          .limit(1)
          .forEach(
              refusal ->
                  issues.add(
                      new HealthIssue(HealthCause.SUBSCRIPTIONS_NOT_COPIED, refusal.message())));
    }
  }

  private long findConfirmedMs(TopicMetadata topic, Predicate<SourceCoverage> isRelevant) {
    return sources.get().stream()
        .filter(
            source ->
                isRelevant.test(source.getCoverage())
                    && topic.listGroupIds().contains(source.getGroupId()))
        .mapToLong(source -> source.getCoverage().getConfirmedMs())
        .min()
        .orElse(NO_LIMIT);
  }
}
