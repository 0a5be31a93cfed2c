package io.pomelo.broker.inspection;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.move.OwnerResponse;
import io.pomelo.protocol.record.GlobalRecordId;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a page that would omit messages because its sender has another layout than this group.
 */
final class SearchLayoutCheck {
  private final int groupId;
  private final QueueTable queues;
  private final ShardOwnership ownership;

  /** At least the metadata version of the last split in this group. */
  private long splitVersion;

  SearchLayoutCheck(int groupId, QueueTable queues, ShardOwnership ownership) {
    this.ownership = ownership;
    this.groupId = groupId;
    this.queues = queues;
    splitVersion = queues.getResolver().hasSplitQueues() ? queues.getMetadata().getVersion() : 0;
    queues
        .getListeners()
        .addNarrowingListener(_ -> splitVersion = queues.getMetadata().getVersion());
  }

  /**
   * Throws QUEUE_SEALED if the sender is behind, and the retryable METADATA_STALE if this group is.
   */
  void checkLayout(FindMessagesRequest find) {
    ClusterMetadata metadata = queues.getMetadata();
    long version = find.metadataVersion();
    if (version == FindMessagesRequest.ANY_VERSION || !metadata.getShards().isEnabled()) {
      return;
    }
    boolean isQueue = find.source() == FindMessagesRequest.Source.QUEUE;
    if (isQueue
        ? metadata.getVersion() < version || queues.getMoves().isHidden(find.queueId())
        : metadata.getVersion() < version
            && metadata.getShards().moves().stream()
                .anyMatch(move -> move.isPending() && move.targetGroupId() == groupId)) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "broker group " + groupId + " has not applied the layout of metadata version " + version);
    }
    if (isQueue ? hasQueueChanged(find.queueId(), version) : haveKeysLeft(version)) {
      throw new PomeloException(
          ErrorCode.QUEUE_SEALED,
          "queues of broker group "
              + groupId
              + " were split or moved after metadata version "
              + version);
    }
  }

  /** Returns the original id of the transaction at {@code position}, if it was imported. */
  @Nullable GlobalRecordId findOriginalId(long position) {
    return ownership.getImportedIds().findId(position);
  }

  private boolean hasQueueChanged(int queueId, long version) {
    TopicMetadata topic = queues.findTopic(queueId);
    return topic == null || topic.layoutVersion() > version;
  }

  private boolean haveKeysLeft(long version) {
    ClusterMetadata metadata = queues.getMetadata();
    return version < Math.max(splitVersion, metadata.getShards().version())
        || hasUnpublishedHandover();
  }

  /** Returns whether a shard has left that clients may still look for here. */
  boolean hasUnpublishedHandover() {
    ClusterMetadata metadata = queues.getMetadata();
    return metadata.getShards().moves().stream()
        .anyMatch(
            move ->
                move.sourceGroupId() == groupId
                    && metadata.getAppliedMoveIds().contains(move.moveId()));
  }

  /**
   * Returns whether {@code queueId} is still being imported although the sender may know it as
   * handed over.
   */
  boolean isBeingActivated(int queueId) {
    return queues.getMoves().isHidden(queueId)
        && ownership.getDecidedVersion() == OwnerResponse.UNDECIDED;
  }
}
