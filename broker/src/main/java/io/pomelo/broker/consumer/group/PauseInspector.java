package io.pomelo.broker.consumer.group;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.TopicLookup;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.ListPausedRequest;
import io.pomelo.protocol.inspection.ListPausedRequest.PausedSubscription;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.SubscriptionTable;
import java.util.List;

/** Lists the paused subscriptions, for operators and for the Remoting connectors. */
final class PauseInspector {
  private final GroupState state;

  /** The connectors ask several times a second, so the table is scanned once for each version. */
  private List<SubscriptionId> pausedIds = List.of();

  private long tableVersion;

  PauseInspector(GroupState state) {
    this.state = state;
  }

  void registerHandler(Dispatcher dispatcher) {
    dispatcher.registerLeaderHandler(
        FrameType.LIST_PAUSED_SUBSCRIPTIONS, ListPausedRequest::decode, this::handleList);
  }

  private void handleList(Request request, ListPausedRequest list) {
    TopicLookup.checkVersion(state.getQueueTable(), list.requiredMetadataVersion());
    List<PausedSubscription> paused =
        listPausedIds().stream()
            .filter(
                id ->
                    list.consumerGroup().isEmpty()
                        || list.consumerGroup().equals(id.consumerGroup()))
            // The deletion of a topic does not change the table's version.
            .filter(state.getReconciler()::isPaused)
            .map(id -> new PausedSubscription(id, hasOwners(id)))
            .toList();
    request.sendResponse(target -> Wire.writeList(target, paused));
  }

  private List<SubscriptionId> listPausedIds() {
    SubscriptionTable table = state.getReconciler().getTable();
    if (table.version() != tableVersion) {
      tableVersion = table.version();
      pausedIds =
          table.byTopicId().entrySet().stream()
              .flatMap(
                  topic ->
                      topic.getValue().byConsumerGroup().entrySet().stream()
                          .filter(subscription -> subscription.getValue().isPaused())
                          .map(
                              subscription ->
                                  new SubscriptionId(subscription.getKey(), topic.getKey())))
              .toList();
    }
    return pausedIds;
  }

  private boolean hasOwners(SubscriptionId id) {
    Subscription subscription = state.getDirectory().findSubscription(id);
    return subscription != null && subscription.getOwnership().countOwnedQueues() > 0;
  }
}
