package io.pomelo.broker.consumer.state;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.LinkedHashMap;
import java.util.Map;

/** Carries a topic's subscriptions across the splits of one layout change. */
final class SplitCopier {
  private record Parent(int queueId, QueueProgress progress) {}

  private final GroupState state;
  private final Map<Subscription, Map<Integer, Parent>> parentsByChildId = new LinkedHashMap<>();

  /**
   * Ends the parents' assignments. Their owners have received the keys of all children, and would
   * otherwise take the other children's offsets for gaps.
   */
  SplitCopier(GroupState state, TopicQueues topic, TopicMetadata layout) {
    this.state = state;
    if (state.getFormatVersion() < FormatVersion.V4) {
      return;
    }
    Map<Integer, Integer> parentSlots = topic.findParentSlots(layout);
    for (Subscription subscription : topic.getSubscriptions()) {
      Map<Integer, Parent> parents = new LinkedHashMap<>();
      parentSlots.forEach(
          (childId, slot) -> {
            parents.put(
                childId,
                new Parent(topic.getQueueId(slot), subscription.getProgress().getProgress(slot)));
            if (layout.findQueue(topic.getGroupId(), topic.getQueueId(slot)) != null) {
              state.getKeyLeases().convertAssignment(subscription, slot);
            }
          });
      parentsByChildId.put(subscription, parents);
    }
  }

  /** Call this once the children have slots. */
  void copyToChildren() {
    GroupDirectory directory = state.getDirectory();
    parentsByChildId.forEach(
        (subscription, parents) ->
            parents.forEach(
                (childId, parent) -> {
                  long splitOffset = state.getIndexStore().getEndOffset(childId);
                  subscription.setProgressWithinLimit(
                      directory.getSlot(childId), parent.progress().truncateAt(splitOffset));
                  subscription
                      .getSelfAssignment()
                      .copyToChild(
                          parent.queueId(),
                          childId,
                          splitOffset,
                          directory.getExpiredLockPosition());
                }));
  }
}
