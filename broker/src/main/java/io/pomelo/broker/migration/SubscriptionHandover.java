package io.pomelo.broker.migration;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.broker.consumer.state.OwnershipTable;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.SubscriptionRegistry;
import io.pomelo.broker.consumer.state.TopicLookup;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.QueueSeals.Inheritance;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.growth.CompleteHandoversRequest;
import io.pomelo.protocol.growth.GetSubscribersRequest;
import io.pomelo.protocol.growth.TopicSubscribers;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Carries subscriptions over to successor queues. A group that receives its first queues of a topic
 * copies the topic's subscriptions, so that retention also protects consumer groups that are
 * offline.
 */
final class SubscriptionHandover {
  // The command bodies are TopicSubscribers and CompleteHandoversRequest.

  private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_REQUESTS_PER_INTERVAL = 64;

  private final BrokerContext context;
  private final QueueTable queueTable;
  private final GroupState state;
  private long nextRequestNanos;
  private long roundCount;

  SubscriptionHandover(BrokerContext context, QueueTable queueTable, GroupState state) {
    this.context = context;
    this.queueTable = queueTable;
    this.state = state;
    nextRequestNanos = context.clock().getMonotonicNanos();
    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerRequestHandler(
        FrameType.GET_SUBSCRIBERS, GetSubscribersRequest::decode, this::handleGetSubscribers);
    dispatcher.registerRequestHandler(
        FrameType.COMPLETE_HANDOVERS,
        CompleteHandoversRequest::decode,
        (request, completion) ->
            context.proposer().proposeRequest(request, CommandType.COMPLETE_HANDOVERS, completion));
    dispatcher.registerCommandHandler(CommandType.INHERIT_SUBSCRIPTIONS, this::applyInheritance);
    dispatcher.registerCommandHandler(CommandType.COMPLETE_HANDOVERS, this::applyCompletion);
  }

  /** Returns the highest metadata version up to which no inheritance is pending. */
  long getInheritedVersion() {
    return queueTable.getSeals().listInheritances().stream()
        .mapToLong(inheritance -> inheritance.request().sealedVersion() - 1)
        .min()
        .orElse(queueTable.getMetadata().getVersion());
  }

  /**
   * On the leader, asks for the subscriptions of pending inheritances, at one replica after
   * another.
   */
  void requestSubscribers(NodeRequestSender sender) {
    if (!queueTable.getSeals().hasInheritances()
        || !context.log().isLeader()
        || context.clock().getMonotonicNanos() - nextRequestNanos < 0) {
      return;
    }
    nextRequestNanos = context.clock().getMonotonicNanos() + REQUEST_INTERVAL_NANOS;
    roundCount++;
    queueTable.getSeals().listInheritances().stream()
        .sorted(Comparator.comparingLong(inheritance -> inheritance.request().sealedVersion()))
        .limit(MAX_REQUESTS_PER_INTERVAL)
        .forEach(inheritance -> sendRequest(sender, inheritance));
  }

  private void sendRequest(NodeRequestSender sender, Inheritance inheritance) {
    List<NodeMetadata> nodes = queueTable.getMetadata().listGroupNodes(inheritance.sourceGroupId());
    sender.sendRequest(
        nodes.get(Math.floorMod(roundCount, nodes.size())).nodeId(),
        FrameType.GET_SUBSCRIBERS,
        inheritance.request(),
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf body) {
            if (context.log().isLeader()) {
              context
                  .proposer()
                  .proposeCommand(CommandType.INHERIT_SUBSCRIPTIONS, TopicSubscribers.decode(body));
            }
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            // The next round asks another replica.
          }
        });
  }

  /** This group may itself be waiting for the topic's subscriptions, after two moves in a row. */
  private void handleGetSubscribers(Request request, GetSubscribersRequest query) {
    TopicLookup.checkInherited(
        queueTable, TopicLookup.getTopic(queueTable, query.topicId(), query.sealedVersion()));
    List<String> consumerGroups = state.listSubscribers(query.topicId());
    SubscriptionRegistry registry = state.getRegistry();
    request.sendResponse(
        new TopicSubscribers(
            query,
            consumerGroups,
            registry.isEnabled()
                ? consumerGroups.stream()
                    .map(name -> registry.getEntry(new SubscriptionId(name, query.topicId())))
                    .map(entry -> entry.history().usedMs())
                    .toList()
                : List.of()));
  }

  private boolean applyInheritance(Command command) {
    TopicSubscribers subscribers = TopicSubscribers.decode(command.body());
    if (queueTable.getSeals().completeInheritance(subscribers.request())) {
      List<String> names = subscribers.consumerGroups();
      boolean hasUseTimes =
          state.getFormatVersion() >= FormatVersion.V3
              && subscribers.useTimesMs().size() == names.size();
      for (int index = 0; index < names.size(); index++) {
        inheritSubscription(
            new SubscriptionId(names.get(index), subscribers.request().topicId()),
            hasUseTimes ? subscribers.useTimesMs().get(index) : 0);
      }
    }
    return true;
  }

  private boolean applyCompletion(Command command) {
    completeHandovers(CompleteHandoversRequest.decode(command.body()));
    command.sendResponse(Encodable.EMPTY);
    return true;
  }

  /**
   * Creates a subscription that existed before the topic's queues here, unless a join already has,
   * or it was deleted after {@code usedMs}. That is 0 if it is unknown.
   */
  private void inheritSubscription(SubscriptionId id, long usedMs) {
    SubscriptionHistory history = state.getRegistry().getEntry(id).history();
    if (state.getDirectory().findSubscription(id) == null
        && (usedMs == 0 || usedMs > history.deletedMs())) {
      state.createSubscription(id, StartPosition.EARLIEST);
      state
          .getRegistry()
          .putHistory(history.withUse(Math.max(usedMs, SubscriptionRegistry.UNKNOWN_USE_MS)), 0);
    }
  }

  private void completeHandovers(CompleteHandoversRequest request) {
    Member member = state.getDirectory().findMember(request.membershipId());
    if (member == null) {
      return;
    }
    for (int queueId : request.queueIds()) {
      Subscription subscription = state.getDirectory().findSubscription(member.getGroup(), queueId);
      if (subscription != null) {
        int slot = state.getDirectory().getSlot(queueId);
        OwnershipTable ownership = subscription.getOwnership();
        if (ownership.isOwnedBy(slot, member)
            && ownership.getEpoch(slot) <= request.knownVersion()) {
          subscription.getProgress().setHandoverComplete(slot, true);
        }
      }
    }
  }
}
