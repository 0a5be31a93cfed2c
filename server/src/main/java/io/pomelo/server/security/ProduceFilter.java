package io.pomelo.server.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueIdSet;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;

/**
 * Marks the records of topics that one principal may not produce to, on a network thread. Apply
 * then rejects exactly those, so the other messages of their batch are stored. Thread-safe.
 */
final class ProduceFilter {
  private record PermittedQueues(long metadataVersion, QueueIdSet queueIds) {
    boolean containsQueue(int queueId) {
      return queueIds.containsQueue(queueId);
    }
  }

  private final NamePatterns topics;
  private final int groupId;

  /** Queue ids are never reused, so this needs an update only when it lacks one. */
  private volatile PermittedQueues permitted = new PermittedQueues(0, QueueIdSet.EMPTY);

  ProduceFilter(Principal principal, int groupId) {
    this.topics = principal.getPatterns(Privilege.PRODUCE);
    this.groupId = groupId;
  }

  /** Filters a body that has passed {@link ProduceBatch#validate}, or throws METADATA_STALE. */
  void markDeniedRecords(ByteBuf body, ClusterMetadata metadata) {
    if (topics.matchesAllNames()) {
      return;
    }
    PermittedQueues queues = permitted;
    for (int index = body.readerIndex() + ProduceBatch.HEADER_SIZE;
        index < body.writerIndex();
        index += MessageRecord.getSize(body, index)) {
      int queueId = MessageRecord.getQueueId(body, index);
      if (!queues.containsQueue(queueId) && queues.metadataVersion() < metadata.getVersion()) {
        queues = findPermittedQueues(metadata);
        permitted = queues;
      }
      if (!queues.containsQueue(queueId)) {
        ProduceBatch.decode(body.slice()).checkMetadataVersion(queues.metadataVersion());
        MessageRecord.markDenied(body, index);
      }
    }
  }

  /** Marks the half messages of a batch whose producer group the principal may not use. */
  static void markTransactionsDenied(ByteBuf body) {
    for (int index = body.readerIndex() + ProduceBatch.HEADER_SIZE;
        index < body.writerIndex();
        index += MessageRecord.getSize(body, index)) {
      if (MessageRecord.hasFlag(body, index, MessageRecord.FLAG_TRANSACTIONAL)) {
        MessageRecord.markDenied(body, index);
      }
    }
  }

  private PermittedQueues findPermittedQueues(ClusterMetadata metadata) {
    QueueIdSet queueIds =
        new QueueIdSet(
            metadata
                .streamTopics()
                .filter(topic -> topics.matchesName(topic.name()))
                .flatMap(topic -> topic.listAllRanges().stream())
                .filter(range -> range.groupId() == groupId));
    return new PermittedQueues(metadata.getVersion(), queueIds);
  }
}
