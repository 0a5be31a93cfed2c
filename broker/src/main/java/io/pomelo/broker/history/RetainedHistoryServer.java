package io.pomelo.broker.history;

import static io.pomelo.broker.queue.GivenUpQueues.UNKNOWN_QUEUE_ID;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.GivenUpQueues.GivenUpQueue;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.history.HistoryId;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.history.RetainedHistory;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Tells the target of a move that it has lost which of its history this group stores. */
final class RetainedHistoryServer {
  private final BrokerContext context;
  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final LostMoveRecovery recovery;

  RetainedHistoryServer(BrokerContext context, QueueTable queues, LostMoveRecovery recovery) {
    this.context = context;
    this.queues = queues;
    this.recovery = recovery;
    indexStore = queues.getIndexStore();
  }

  void registerHandler() {
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.LIST_RETAINED_HISTORY, RetainedHistory.Query::decode, this::handleQuery);
  }

  private void handleQuery(Request request, RetainedHistory.Query query) {
    List<RetainedHistory> histories = new ArrayList<>();
    queues.getMoves().getGivenUpQueues().listQueues().stream()
        .filter(queue -> queue.ownerGroupId() == query.ownerGroupId())
        .sorted(Comparator.comparing(GivenUpQueue::isAncestor))
        .forEach(queue -> histories.add(describeGivenUpQueue(queue, query.metadataVersion())));
    if (queues.getMetadata().getVersion() < query.metadataVersion()) {
      histories.addAll(listDepartingQueues(query));
    }
    histories.removeIf(history -> history.startOffset() >= history.endOffset());
    request.sendResponse(target -> Wire.writeList(target, histories));
  }

  private RetainedHistory describeGivenUpQueue(GivenUpQueue queue, long metadataVersion) {
    HistoryId id =
        queue.isAncestor()
            ? new HistoryId(queue.id().topicId(), queue.id().queueIndex(), UNKNOWN_QUEUE_ID)
            : queue.id();
    return new RetainedHistory(
        new HistorySource(context.groupId(), metadataVersion, id, queue.hashRange()),
        Math.max(queue.releasedOffset(), indexStore.getStartOffset(queue.layoutId())),
        indexStore.getEndOffset(queue.layoutId()));
  }

  /**
   * A group that withholds its own update may be waiting for the sender. It cannot apply the update
   * first, and so lists the queues that the update is going to give up.
   */
  private List<RetainedHistory> listDepartingQueues(RetainedHistory.Query query) {
    ClusterMetadata next = recovery.findWithheldMetadata();
    if (next == null || next.getVersion() < query.metadataVersion()) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the group has not applied metadata version " + query.metadataVersion());
    }
    List<RetainedHistory> histories = new ArrayList<>();
    for (TopicMetadata topic : queues.getMetadata().listTopics()) {
      TopicMetadata nextTopic = next.findTopic(topic.name());
      if (nextTopic == null || nextTopic.topicId() != topic.topicId()) {
        continue;
      }
      for (QueueMetadata queue : topic.listQueues(context.groupId())) {
        if (!queue.isSealed()) {
          boolean isDeparting =
              nextTopic.routeKey(queue.hashRange().start() << Integer.SIZE).groupId()
                  == query.ownerGroupId();
          HistoryId id =
              new HistoryId(
                  topic.topicId(), queue.index(), isDeparting ? queue.queueId() : UNKNOWN_QUEUE_ID);
          histories.add(
              new RetainedHistory(
                  new HistorySource(
                      context.groupId(), query.metadataVersion(), id, queue.hashRange()),
                  indexStore.getStartOffset(queue.queueId()),
                  indexStore.getEndOffset(queue.queueId())));
        }
      }
    }
    return histories;
  }
}
