package io.pomelo.broker.queue;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;

/**
 * Refuses a query whose result would be incomplete because its sender has another layout than this
 * group. The checks throw QUEUE_SEALED if the sender is behind, and the retryable METADATA_STALE if
 * this group is.
 */
public final class LayoutCheck {
  private final int groupId;
  private final QueueTable queues;

  /** At least the metadata version of the last split in this group. */
  private long splitVersion;

  public LayoutCheck(int groupId, QueueTable queues) {
    this.groupId = groupId;
    this.queues = queues;
    splitVersion = queues.getResolver().hasSplitQueues() ? queues.getMetadata().getVersion() : 0;
    queues
        .getListeners()
        .addNarrowingListener(_ -> splitVersion = queues.getMetadata().getVersion());
  }

  /** Checks that this group has exactly the keys that it had at metadata {@code version}. */
  public void checkGroup(long version) {
    ClusterMetadata metadata = queues.getMetadata();
    if (!isEnabled(version)) {
      return;
    }
    if (metadata.getVersion() < version
        && metadata.getShards().moves().stream()
            .anyMatch(move -> move.isPending() && move.targetGroupId() == groupId)) {
      throw newStaleGroupException(version);
    }
    if (version < Math.max(splitVersion, metadata.getShards().version())
        || hasUnpublishedHandover()) {
      throw newStaleSenderException(version);
    }
  }

  /** Like {@link #checkGroup}, for the topic of one queue. */
  public void checkQueue(int queueId, long version) {
    if (!isEnabled(version)) {
      return;
    }
    if (queues.getMetadata().getVersion() < version || queues.getMoves().isHidden(queueId)) {
      throw newStaleGroupException(version);
    }
    TopicMetadata topic = queues.findTopic(queueId);
    if (topic == null || topic.layoutVersion() > version) {
      throw newStaleSenderException(version);
    }
  }

  /** Returns whether a shard has left that clients may still look for here. */
  public boolean hasUnpublishedHandover() {
    ClusterMetadata metadata = queues.getMetadata();
    return metadata.getShards().moves().stream()
        .anyMatch(
            move ->
                move.sourceGroupId() == groupId
                    && metadata.getAppliedMoveIds().contains(move.moveId()));
  }

  private boolean isEnabled(long version) {
    return version != FindMessagesRequest.ANY_VERSION
        && queues.getMetadata().getShards().isEnabled();
  }

  private PomeloException newStaleGroupException(long version) {
    return new PomeloException(
        ErrorCode.METADATA_STALE,
        "broker group " + groupId + " has not applied the layout of metadata version " + version);
  }

  private PomeloException newStaleSenderException(long version) {
    return new PomeloException(
        ErrorCode.QUEUE_SEALED,
        "queues of broker group %d were split or moved after metadata version %d"
            .formatted(groupId, version));
  }
}
