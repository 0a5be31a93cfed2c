package io.pomelo.broker.consumer.subscription;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.SubscriptionRegistry;
import io.pomelo.broker.consumer.state.TopicLookup;
import io.pomelo.broker.consumer.subscription.SubscriptionMerger.Effect;
import io.pomelo.broker.consumer.subscription.SubscriptionMerger.Plan;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.FindStartOffsetsRequest;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionHistory.Start;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Keeps a subscription that starts at the latest from delivering before every broker group of its
 * topic has been asked for an earlier start, because the messages that it skips could be delivered
 * later only out of order. Until then its start is <em>provisional</em>: it retains messages and
 * accepts members, but no queue is granted.
 */
public final class LatestStarts {
  private static final int MAX_PENDING_QUERIES = 64;

  private record PendingJoin(List<StartOffsetSearch> searches, Runnable continuation) {}

  private record PendingQuery(Request request, StartOffsetSearch search) {}

  private final BrokerContext context;
  private final GroupState state;
  private final SubscriptionMerger merger;
  private final SubscriptionHorizon horizon;
  private final ArrayDeque<PendingJoin> pendingJoins = new ArrayDeque<>();
  private final ArrayDeque<PendingQuery> pendingQueries = new ArrayDeque<>();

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
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.FIND_START_OFFSETS, FindStartOffsetsRequest::decode, this::handleQuery);
  }

  /** Returns the group's time of {@code ageMs} ago. */
  public long getStartMs(long ageMs) {
    long nowMs =
        Math.max(
            context.log().getMajorityWallTimeMs(), context.dispatcher().getCommandTimestampMs());
    return Math.max(0, nowMs - ageMs);
  }

  int getPendingCount() {
    return pendingJoins.size();
  }

  /**
   * Runs {@code continuation} once the creations are proposed, or leadership is lost. Throws what
   * would refuse {@code join}.
   *
   * @param startMs the time of the start, if that was before this join
   * @param epoch that of a full round which began after {@code join} arrived
   */
  public void prepareJoin(
      JoinGroupRequest join, OptionalLong startMs, long epoch, Runnable continuation) {
    List<SubscriptionId> confirmedIds = new ArrayList<>();
    List<StartOffsetSearch> searches = new ArrayList<>();
    long nowMs = getStartMs(0);
    for (TopicSubscription requested : join.topics()) {
      SubscriptionId id = new SubscriptionId(join.consumerGroup(), requested.topicId());
      TopicMetadata topic = state.getQueueTable().findTopicById(id.topicId());
      boolean isConfirmed = topic != null && horizon.isConfirmed(topic, epoch);
      if (isConfirmed) {
        confirmedIds.add(id);
      }
      if (topic != null && (!isConfirmed || startMs.isPresent())) {
        SubscriptionHistory used = state.getRegistry().getEntry(id).history().withUse(nowMs);
        long createdMs = Math.max(startMs.orElse(used.usedMs()), used.deletedMs() + 1);
        Plan plan = merger.planMerge(used.withStart(Start.LATEST, createdMs));
        if (plan.effect() == Effect.CREATE) {
          searches.add(
              new StartOffsetSearch(
                  context, state.getQueueTable(), plan, Math.min(createdMs, nowMs)));
        }
      }
    }
    Runnable proposal =
        () -> {
          if (startMs.isPresent()) {
            // The join's response then has the assignments.
            confirmedIds.forEach(id -> proposeConfirmation(id, Long.MAX_VALUE));
          }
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
    while (!pendingQueries.isEmpty() && pendingQueries.getFirst().search().advanceSearch()) {
      PendingQuery query = pendingQueries.remove();
      query.request().sendResponse(body -> Wire.writeList(body, query.search().getOffsets()));
    }
  }

  private void handleQuery(Request request, FindStartOffsetsRequest query) {
    TopicMetadata topic =
        TopicLookup.getTopic(
            state.getQueueTable(), query.topicId(), query.requiredMetadataVersion());
    if (!state.getRegistry().isEnabled()) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST, "FIND_START_OFFSETS needs format version 2");
    }
    if (pendingQueries.size() >= MAX_PENDING_QUERIES) {
      throw new PomeloException(
          ErrorCode.OVERLOADED, MAX_PENDING_QUERIES + " searches for start offsets are running");
    }
    // The offsets are those of a subscription that is never created.
    Plan plan =
        new Plan(
            Effect.CREATE,
            SubscriptionHistory.createEmpty(new SubscriptionId("reader", topic.topicId())),
            0,
            0,
            0);
    pendingQueries.add(
        new PendingQuery(
            request,
            new StartOffsetSearch(
                context, state.getQueueTable(), plan, getStartMs(query.startAgeMs()))));
    context.requestPoll();
  }

  void onLeadershipLost() {
    while (!pendingQueries.isEmpty()) {
      pendingQueries
          .remove()
          .request()
          .sendError(ErrorCode.LEADERSHIP_LOST, "the leader changed during the search");
    }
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
