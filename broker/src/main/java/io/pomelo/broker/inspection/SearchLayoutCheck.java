package io.pomelo.broker.inspection;

import io.pomelo.broker.queue.LayoutCheck;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.move.OwnerResponse;
import io.pomelo.protocol.record.GlobalRecordId;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a page that would omit messages because its sender has another layout than this group.
 */
final class SearchLayoutCheck {
  private final QueueTable queues;
  private final ShardOwnership ownership;
  private final LayoutCheck check;

  SearchLayoutCheck(int groupId, QueueTable queues, ShardOwnership ownership) {
    this.ownership = ownership;
    this.queues = queues;
    check = new LayoutCheck(groupId, queues);
  }

  /** Throws as {@link LayoutCheck} does. */
  void checkLayout(FindMessagesRequest find) {
    if (find.source() == FindMessagesRequest.Source.QUEUE) {
      check.checkQueue(find.queueId(), find.metadataVersion());
    } else {
      checkGroup(find.metadataVersion());
    }
  }

  void checkGroup(long metadataVersion) {
    check.checkGroup(metadataVersion);
  }

  /** Returns the original id of the transaction at {@code position}, if it was imported. */
  @Nullable GlobalRecordId findOriginalId(long position) {
    return ownership.getImportedIds().findId(position);
  }

  boolean hasUnpublishedHandover() {
    return check.hasUnpublishedHandover();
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
