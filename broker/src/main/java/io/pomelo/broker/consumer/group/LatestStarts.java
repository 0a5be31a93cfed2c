package io.pomelo.broker.consumer.group;

import io.pomelo.broker.consumer.group.SubscriptionMerger.Effect;
import io.pomelo.broker.consumer.group.SubscriptionMerger.Plan;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionHistory.Start;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates the subscriptions of a join at the latest whose earlier start an unreachable broker group
 * may know. They start at the {@link SubscriptionHorizon}, because messages that are skipped now
 * could be delivered later only out of order.
 */
final class LatestStarts {
  private record PendingJoin(List<StartOffsetSearch> searches, Runnable continuation) {}

  private final BrokerContext context;
  private final GroupState state;
  private final SubscriptionMerger merger;
  private final SubscriptionHorizon horizon;
  private final ArrayDeque<PendingJoin> pendingJoins = new ArrayDeque<>();

  LatestStarts(
      BrokerContext context,
      GroupState state,
      SubscriptionMerger merger,
      SubscriptionHorizon horizon) {
    this.context = context;
    this.state = state;
    this.merger = merger;
    this.horizon = horizon;
  }

  int getPendingCount() {
    return pendingJoins.size();
  }

  /**
   * Runs {@code continuation} once the creations are proposed, or leadership is lost. Throws what
   * would refuse {@code join}.
   */
  void prepareJoin(JoinGroupRequest join, Runnable continuation) {
    List<StartOffsetSearch> searches = new ArrayList<>();
    long nowMs =
        Math.max(
            context.log().getMajorityWallTimeMs(), context.dispatcher().getCommandTimestampMs());
    for (TopicSubscription requested : join.topics()) {
      SubscriptionId id = new SubscriptionId(join.consumerGroup(), requested.topicId());
      TopicMetadata topic = state.getQueueTable().findTopicById(id.topicId());
      long startMs = topic == null ? SubscriptionHorizon.NO_LIMIT : horizon.getStartLimitMs(topic);
      if (startMs != SubscriptionHorizon.NO_LIMIT) {
        // The history has the real time, so that it makes no other group rewind.
        SubscriptionHistory used = state.getRegistry().getEntry(id).history().withUse(nowMs);
        Plan plan = merger.planMerge(used.withStart(Start.LATEST, used.usedMs()));
        if (plan.effect() == Effect.CREATE) {
          searches.add(new StartOffsetSearch(context, state.getQueueTable(), plan, startMs));
        }
      }
    }
    if (searches.isEmpty()) {
      continuation.run();
    } else {
      state.checkJoin(join);
      pendingJoins.add(new PendingJoin(searches, continuation));
      context.requestPoll();
    }
  }

  void poll() {
    while (!pendingJoins.isEmpty()
        && pendingJoins.getFirst().searches().stream().allMatch(StartOffsetSearch::advanceSearch)) {
      PendingJoin join = pendingJoins.remove();
      for (StartOffsetSearch search : join.searches()) {
        Plan plan = search.getPlan();
        merger.proposeMerge(plan.merged(), plan, search.getStartPosition(), search.getOffsets());
      }
      join.continuation().run();
    }
  }

  void onLeadershipLost() {
    while (!pendingJoins.isEmpty()) {
      pendingJoins.remove().continuation().run();
    }
  }
}
