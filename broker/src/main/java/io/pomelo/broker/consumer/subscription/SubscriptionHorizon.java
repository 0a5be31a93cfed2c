package io.pomelo.broker.consumer.subscription;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.SubscriptionRegistry;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.inspection.SubscriptionChanges.UnconfirmedGroup;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How completely the leader knows the subscriptions of other broker groups. A subscription that it
 * has not heard of may need every retained message, so none is expired or skipped.
 */
public final class SubscriptionHorizon {
  private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final BrokerContext context;
  private final SubscriptionRegistry registry;
  private final Supplier<List<SubscriptionSource>> sources;
  private long leadershipStartMs;

  SubscriptionHorizon(
      BrokerContext context, GroupState state, Supplier<List<SubscriptionSource>> sources) {
    this.context = context;
    this.sources = sources;
    registry = state.getRegistry();
    context.dispatcher().registerCommandHandler(CommandType.CONFIRM_SUBSCRIPTIONS, _ -> true);
  }

  /**
   * Returns whether this group has every subscription to {@code topic} that another group had when
   * the full round {@code epoch} was requested.
   */
  public boolean isConfirmed(TopicMetadata topic, long epoch) {
    Set<Integer> groupIds = new HashSet<>(topic.listGroupIds());
    groupIds.remove(context.groupId());
    for (SubscriptionSource source : sources.get()) {
      if (source.getCoverage().coversTopic(topic.topicId(), epoch)) {
        groupIds.remove(source.getGroupId());
      }
    }
    return groupIds.isEmpty();
  }

  /**
   * Returns whether a RocketMQ client that chooses its start now could skip what an earlier start
   * in another group needs. An election here may have kept it from choosing at that start.
   */
  public boolean mayHaveStarted(TopicMetadata topic, @Nullable Subscription subscription) {
    if (subscription != null && topic.listGroupIds().size() > 1) {
      long createdMs = getCreationTimeMs(topic, subscription);
      if (createdMs > 0 && createdMs < leadershipStartMs) {
        return true;
      }
    }
    return sources.get().stream()
        .anyMatch(
            source ->
                mayHideStart(source.getCoverage())
                    && topic.listGroupIds().contains(source.getGroupId()));
  }

  /** Returns 0 if the subscription's start is unknown. */
  public long getCreationTimeMs(TopicMetadata topic, Subscription subscription) {
    SubscriptionHistory history =
        registry
            .getEntry(new SubscriptionId(subscription.getGroup().getName(), topic.topicId()))
            .history();
    return history.hasCurrentStart() ? history.createdMs() : 0;
  }

  /** Returns for how long another group has kept {@code topic} from expiring under this leader. */
  public long getUnconfirmedMs(TopicMetadata topic) {
    long nowNanos = context.clock().getMonotonicNanos();
    long maxMs = 0;
    for (SubscriptionSource source : sources.get()) {
      SourceCoverage coverage = source.getCoverage();
      if (!coverage.coversTopic(topic.topicId(), Long.MIN_VALUE)) {
        return context.clock().getWallTimeMs() - leadershipStartMs;
      }
      if (!coverage.isConfirmed() && topic.listGroupIds().contains(source.getGroupId())) {
        maxMs = Math.max(maxMs, TimeUnit.NANOSECONDS.toMillis(coverage.getWaitNanos(nowNanos)));
      }
    }
    return maxMs;
  }

  public boolean areAllGroupsConfirmed() {
    for (SubscriptionSource source : sources.get()) {
      if (!source.getCoverage().isComplete()) {
        return false;
      }
    }
    return true;
  }

  /** Lists the groups that those who copy from this one must ask themselves. */
  List<UnconfirmedGroup> listUnconfirmedGroups() {
    return sources.get().stream()
        .filter(source -> !source.getCoverage().isComplete())
        .map(
            source ->
                new UnconfirmedGroup(source.getGroupId(), source.getCoverage().getConfirmedMs()))
        .toList();
  }

  void onLeadershipGained() {
    leadershipStartMs = context.clock().getWallTimeMs();
  }

  /** Adds nothing unless this replica leads. */
  public void collectHealthIssues(List<HealthIssue> issues) {
    for (SubscriptionSource source : sources.get()) {
      SourceCoverage coverage = source.getCoverage();
      long ageNanos = coverage.getWaitNanos(context.clock().getMonotonicNanos());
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

  /**
   * A consumer starts without this group only if it cannot reach a leader here. That is not assumed
   * of a group that has lost only its leader, while this one has kept its own.
   */
  private boolean mayHideStart(SourceCoverage coverage) {
    return !coverage.isConfirmed()
        && (coverage.isSilent() || coverage.getConfirmedMs() < leadershipStartMs);
  }
}
