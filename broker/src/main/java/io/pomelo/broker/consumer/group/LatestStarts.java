package io.pomelo.broker.consumer.group;

import io.pomelo.broker.consumer.group.SubscriptionMerger.Effect;
import io.pomelo.broker.consumer.group.SubscriptionMerger.Plan;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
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
 * Keeps a subscription that starts at the latest from delivering before every broker group of its
 * topic has been asked for an earlier start, because the messages that it skips could be delivered
 * later only out of order. Until then its start is <em>provisional</em>: it retains messages and
 * accepts members, but no queue is granted.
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
    context.dispatcher().registerCommandHandler(CommandType.CONFIRM_START, this::applyConfirmation);
  }

  int getPendingCount() {
    return pendingJoins.size();
  }

  /**
   * Runs {@code continuation} once the creations are proposed, or leadership is lost. Throws what
   * would refuse {@code join}.
   *
   * @param epoch that of a full round which began after {@code join} arrived
   */
  void prepareJoin(JoinGroupRequest join, long epoch, Runnable continuation) {
    List<SubscriptionId> confirmedIds = new ArrayList<>();
    List<StartOffsetSearch> searches = new ArrayList<>();
    long nowMs =
        Math.max(
            context.log().getMajorityWallTimeMs(), context.dispatcher().getCommandTimestampMs());
    for (TopicSubscription requested : join.topics()) {
      SubscriptionId id = new SubscriptionId(join.consumerGroup(), requested.topicId());
      TopicMetadata topic = state.getQueueTable().findTopicById(id.topicId());
      if (topic != null && horizon.isConfirmed(topic, epoch)) {
        confirmedIds.add(id);
      } else if (topic != null) {
        SubscriptionHistory used = state.getRegistry().getEntry(id).history().withUse(nowMs);
        Plan plan = merger.planMerge(used.withStart(Start.LATEST, used.usedMs()));
        if (plan.effect() == Effect.CREATE) {
          searches.add(new StartOffsetSearch(context, state.getQueueTable(), plan, nowMs));
        }
      }
    }
    Runnable proposal =
        () -> {
          continuation.run();
          confirmedIds.forEach(id -> proposeConfirmation(id, Long.MAX_VALUE));
        };
    if (searches.isEmpty()) {
      proposal.run();
    } else {
      state.checkJoin(join);
      pendingJoins.add(new PendingJoin(searches, proposal));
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

  boolean hasProvisionalStarts() {
    return !state.getRegistry().getProvisionalIds().isEmpty();
  }

  List<SubscriptionHistory> listProvisionalStarts() {
    SubscriptionRegistry registry = state.getRegistry();
    return registry.getProvisionalIds().stream()
        .map(id -> registry.getEntry(id).history())
        .toList();
  }

  /** Confirms those of {@code starts} whose groups all answered in the full round {@code epoch}. */
  void confirmStarts(List<SubscriptionHistory> starts, long epoch) {
    for (SubscriptionHistory start : starts) {
      TopicMetadata topic = state.getQueueTable().findTopicById(start.id().topicId());
      if (topic != null && horizon.isConfirmed(topic, epoch)) {
        proposeConfirmation(start.id(), start.createdMs());
      }
    }
  }

  private void proposeConfirmation(SubscriptionId id, long maxCreatedMs) {
    if (context.log().isLeader()) {
      context
          .proposer()
          .proposeCommand(
              CommandType.CONFIRM_START,
              body -> {
                id.encode(body);
                body.writeLong(maxCreatedMs);
              });
    }
  }

  private boolean applyConfirmation(Command command) {
    SubscriptionId id = SubscriptionId.decode(command.body());
    long maxCreatedMs = command.body().readLong();
    // A subscription that was deleted and created again needs a round of its own.
    if (state.getDirectory().findSubscription(id) != null
        && state.getRegistry().getEntry(id).history().createdMs() <= maxCreatedMs) {
      state.confirmStart(id);
    }
    return true;
  }
}
