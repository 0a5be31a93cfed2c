package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.consumer.progress.ExpiredOffsets;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.TagFilter;
import io.pomelo.broker.consumer.state.TopicLookup;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.DescribeQueuesRequest;
import io.pomelo.protocol.consumer.DescribeQueuesResponse;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.archive.Block;
import io.pomelo.storage.index.KeyFilter;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.RemoteIndex;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Serves FETCH and DESCRIBE_QUEUES, which keep no state between requests. */
public final class FetchService {
  static final int MAX_FETCHES_PER_CONNECTION = 128;

  private final QueueTable queueTable;
  private final QueueIndexStore indexStore;
  private final GroupState groups;
  private final ExpiredOffsets expiredOffsets;
  private final ReadScheduler readScheduler;
  private final ReplicaHealth health;
  private final RecordIds recordIds;
  private final int brokerGroupId;
  private final Map<ClientConnection, Integer> pendingFetchCounts = new HashMap<>();

  public FetchService(
      BrokerContext context,
      QueueTable queueTable,
      GroupState groups,
      ExpiredOffsets expiredOffsets,
      ReadScheduler readScheduler,
      ReplicaHealth health) {
    this.queueTable = queueTable;
    this.groups = groups;
    this.expiredOffsets = expiredOffsets;
    this.readScheduler = readScheduler;
    this.health = health;
    recordIds = context.recordIds();
    brokerGroupId = context.groupId();
    indexStore = queueTable.getIndexStore();
    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerRequestHandler(FrameType.FETCH, FetchRequest::decode, this::handleFetch);
    dispatcher.registerRequestHandler(
        FrameType.DESCRIBE_QUEUES, DescribeQueuesRequest::decode, this::handleDescribeQueues);
  }

  public void onConnectionClosed(ClientConnection connection) {
    pendingFetchCounts.remove(connection);
  }

  private void handleFetch(Request request, FetchRequest fetch) {
    health.checkAvailability();
    TagFilter tagFilter =
        fetch.membershipId() == FetchRequest.NO_MEMBERSHIP
            ? TagFilter.ofReader(fetch.epoch())
            : getAssignmentFilter(fetch);
    if (queueTable.findTopic(fetch.queueId()) == null) {
      throw new PomeloException(
          ErrorCode.TOPIC_NOT_FOUND,
          "queue " + fetch.queueId() + " does not exist in broker group " + brokerGroupId);
    }
    checkHashRange(fetch);
    long endOffset = Math.min(fetch.endOffset(), indexStore.getEndOffset(fetch.queueId()));
    if (endOffset <= fetch.startOffset()) {
      request.sendResponse(Encodable.EMPTY);
      return;
    }
    if (pendingFetchCounts.getOrDefault(request.connection(), 0) >= MAX_FETCHES_PER_CONNECTION) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the connection has reached the limit of "
              + MAX_FETCHES_PER_CONNECTION
              + " unanswered fetches");
    }
    pendingFetchCounts.merge(request.connection(), 1, Integer::sum);
    QueueCursor cursor =
        new QueueCursor(
            fetch.queueId(), fetch.startOffset(), endOffset, tagFilter, fetch.keyHash());
    int maxEntryCount =
        indexStore.isRemote(fetch.queueId(), fetch.startOffset())
            ? Block.MAX_ENTRIES
            : BatchRead.MAX_ENTRY_COUNT;
    int entryCount = (int) Math.min(endOffset - fetch.startOffset(), maxEntryCount);
    new PendingFetch(request, cursor, entryCount, fetch).submitRead(0);
  }

  private void checkHashRange(FetchRequest fetch) {
    if (fetch.hashRange() == null) {
      return;
    }
    QueueMetadata queue =
        Objects.requireNonNull(queueTable.findTopic(fetch.queueId()))
            .findQueue(brokerGroupId, fetch.queueId());
    if (queue == null || !queue.hashRange().equals(fetch.hashRange())) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "queue " + fetch.queueId() + " does not have " + fetch.hashRange());
    }
  }

  private TagFilter getAssignmentFilter(FetchRequest fetch) {
    long membershipId = fetch.membershipId();
    if (groups.hasMembershipEnded(membershipId)) {
      throw new PomeloException(
          ErrorCode.UNKNOWN_MEMBER, GroupState.describeUnknownMember(membershipId));
    }
    if (!groups.isEpochApplied(membershipId, fetch.epoch())) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the replica has not applied epoch " + fetch.epoch() + " of membership " + membershipId);
    }
    TagFilter tagFilter = groups.findAssignmentFilter(membershipId, fetch.queueId(), fetch.epoch());
    if (tagFilter == null) {
      throw new PomeloException(
          ErrorCode.STALE_EPOCH,
          "membership %d does not own queue %d at epoch %d"
              .formatted(membershipId, fetch.queueId(), fetch.epoch()));
    }
    return tagFilter;
  }

  private void handleDescribeQueues(Request request, DescribeQueuesRequest describe) {
    health.checkAvailability();
    expiredOffsets.answerRequest(request, () -> describeQueues(describe));
  }

  private DescribeQueuesResponse describeQueues(DescribeQueuesRequest describe) {
    TopicMetadata topic =
        TopicLookup.getTopic(queueTable, describe.topicId(), describe.requiredMetadataVersion());
    return new DescribeQueuesResponse(
        topic.listQueues(brokerGroupId).stream()
            .map(queue -> describeQueue(queue.queueId(), describe))
            .toList(),
        queueTable.getMetadata().getVersion(),
        recordIds.getRestoreGeneration(),
        queueTable.getMetadata().getAppliedMoveIds());
  }

  private QueueDescription describeQueue(int queueId, DescribeQueuesRequest describe) {
    return new QueueDescription(
        queueId,
        describe.needsExactStart()
            ? expiredOffsets.getFirstOffset(queueId)
            : indexStore.getStartOffset(queueId),
        indexStore.getEndOffset(queueId),
        groups.getWatermark(describe.consumerGroup(), queueId));
  }

  private final class PendingFetch extends CursorRead {
    private final Request request;
    private final int queueId;
    private final boolean isRanked;
    private final @Nullable KeyFilter filter;

    PendingFetch(Request request, QueueCursor cursor, int entryCount, FetchRequest fetch) {
      super(readScheduler, request.connection(), cursor, entryCount, fetch.maxBytes());
      isRanked =
          fetch.membershipId() == FetchRequest.NO_MEMBERSHIP
              && fetch.epoch() == FetchRequest.RANKED_EPOCH;
      this.request = request;
      queueId = cursor.getQueueId();
      filter = indexStore.getLayout(queueId).filter();
    }

    @Override
    public void onLoaded(BatchRead read) {
      decrementPendingCount();
      // The sender would take the gaps of a narrower or removed queue for those of the one it
      // knows.
      if (queueTable.findTopic(queueId) != null
          && Objects.equals(filter, indexStore.getLayout(queueId).filter())) {
        request.sendResponse(
            target -> {
              if (isRanked && read.getNextRank() > 0) {
                DeliveryEntries.writeRank(target, read.getNextRank());
              }
              read.encodeEntries(target);
            });
      } else {
        request.sendError(
            ErrorCode.REPLICA_UNAVAILABLE,
            "queue " + queueId + " was split or removed during the fetch");
      }
      read.release();
    }

    @Override
    public void onFailed(BatchRead read, IOException failure) {
      read.release();
      decrementPendingCount();
      if (failure instanceof RemoteIndex.UnavailableException) {
        request.sendError(ErrorCode.REPLICA_UNAVAILABLE, String.valueOf(failure.getMessage()));
      } else {
        request.sendError(ErrorCode.STORAGE_FAILURE, BatchRead.reportFailure(failure));
      }
    }

    private void decrementPendingCount() {
      pendingFetchCounts.computeIfPresent(
          request.connection(), (_, count) -> count == 1 ? null : count - 1);
    }
  }
}
