package io.pomelo.client.inspection;

import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetPlan.QueueReset;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.growth.UnconvertedQueues;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Applies a {@link ResetPlan}. Each key has one queue, so a reset that ends after some queues
 * leaves no key with a gap. Offsets survive splits and moves, so the plan does too.
 */
public final class SubscriptionReset {
  private final LeaderRequests requests;
  private final ResetPlan plan;

  public SubscriptionReset(LeaderRequests requests, ResetPlan plan) {
    this.requests = requests;
    this.plan = plan;
  }

  public CompletableFuture<Void> applyPlan() {
    return LeaderRequests.addAdvice(
        resetQueues(plan.topic()), "only some queues may have been reset, so repeat the reset");
  }

  /** Returns the current layout, or throws if the planned offsets may name other messages in it. */
  TopicMetadata checkTopic(MetadataLookup view) {
    TopicMetadata planned = plan.topic();
    TopicMetadata current = view.getMetadata().getTopic(planned.name());
    if (current.topicId() != planned.topicId()
        || current.layoutVersion() < planned.layoutVersion()
        || RestoreGeneration.getGeneration(current.layoutVersion())
            != RestoreGeneration.getGeneration(planned.layoutVersion())) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the queues of topic '%s' have changed since the reset was planned; plan it again"
              .formatted(planned.name()));
    }
    return current;
  }

  private CompletableFuture<Void> resetQueues(TopicMetadata layout) {
    UnconvertedQueues.checkNone(layout, "a reset");
    return requests.retryAfterLayoutChange(
        requests.changeProgress(
            new SubscriptionId(plan.consumerGroup(), layout.topicId()),
            /* createsSubscription= */ true,
            ChangeProgressRequest.Action.RESET,
            listOffsets(layout),
            layout.layoutVersion()),
        layout,
        this::resetQueues);
  }

  /** Gives each queue of {@code layout} the offset of the planned queue that had its keys. */
  private List<Map.Entry<QueueMetadata, Long>> listOffsets(TopicMetadata layout) {
    NavigableMap<Long, QueueMetadata> queuesByFirstHash = new TreeMap<>();
    layout.listQueues().forEach(queue -> queuesByFirstHash.put(queue.hashRange().start(), queue));
    List<QueueMetadata> plannedQueues = plan.topic().listQueues();
    List<Map.Entry<QueueMetadata, Long>> offsets = new ArrayList<>();
    for (QueueReset reset : plan.queues()) {
      HashRange range = MetadataLookup.getQueueByIndex(plannedQueues, reset.queue()).hashRange();
      queuesByFirstHash
          .subMap(range.start(), range.end())
          .values()
          .forEach(queue -> offsets.add(Map.entry(queue, reset.newOffset())));
    }
    return offsets;
  }
}
