package io.pomelo.broker.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.GivenUpQueues.GivenUpQueue;
import io.pomelo.broker.queue.OffsetSearch;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.inspection.MessageLocation;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.storage.archive.RecordKey;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.QueueLayout;
import io.pomelo.storage.index.RemoteIndex;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Answers one LOCATE_MESSAGE. It tries the position of the id in this log, and then the copies that
 * moves have brought here. The sender chooses the id, so a header may be part of a body or a
 * secret.
 */
final class MessageLookup {
  private static final int BATCH_ENTRIES = 16_384;

  private final BrokerContext context;
  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final TransactionService transactions;
  private final SearchLayoutCheck layoutCheck;
  private final Request request;
  private final LocateMessageRequest locate;
  private final Runnable completionListener;
  private final Deque<Long> positions = new ArrayDeque<>();
  private boolean hasListedCopies;
  private boolean hasFoundDepartedRecord;

  /** The end of the archived segments that have been searched for a copy. */
  private long searchedPosition;

  private String reason = "the id is wrong, or the message has expired";

  MessageLookup(
      BrokerContext context,
      QueueTable queues,
      TransactionService transactions,
      SearchLayoutCheck layoutCheck,
      Request request,
      LocateMessageRequest locate,
      Runnable completionListener) {
    this.context = context;
    this.queues = queues;
    this.transactions = transactions;
    this.layoutCheck = layoutCheck;
    this.request = request;
    this.locate = locate;
    this.completionListener = completionListener;
    indexStore = queues.getIndexStore();
  }

  void startLookup() {
    if (!followsMoves() || locate.groupId() == context.groupId()) {
      positions.add(context.recordIds().toPosition(locate.position()));
    }
    tryNextPosition();
  }

  private boolean followsMoves() {
    return locate.groupId() != LocateMessageRequest.NO_GROUP;
  }

  private void tryNextPosition() {
    Long position = positions.poll();
    if (position == null) {
      listCopies();
    } else if (transactions.wasRolledBack(position)) {
      sendError(ErrorCode.MESSAGE_NOT_FOUND, "its transaction was rolled back");
    } else if (position < 0
        || position > context.dispatcher().getCommandPosition() + Limits.MAX_COMMAND_BYTES) {
      reason = "position " + locate.position() + " is outside the log";
      tryNextPosition();
    } else {
      context.recordReader().readVerifiedHeader(position, new Candidate(position));
    }
  }

  private void listCopies() {
    if (hasListedCopies && searchedPosition < indexStore.getArchivedRows().getEndPosition()) {
      findArchivedCopy();
      return;
    }
    if (hasListedCopies || !followsMoves()) {
      if (hasFoundDepartedRecord && layoutCheck.hasUnpublishedHandover()) {
        sendError(
            ErrorCode.QUEUE_SEALED, "the controller has not yet published a move of this group");
      } else {
        sendError(ErrorCode.MESSAGE_NOT_FOUND, reason);
      }
      return;
    }
    hasListedCopies = true;
    indexStore
        .getOrigins()
        .findPositions(
            locate.groupId(),
            locate.position(),
            copies -> {
              positions.addAll(copies);
              tryNextPosition();
            },
            this::sendFailure);
  }

  private void findArchivedCopy() {
    indexStore
        .getArchive()
        .findRecord(
            new RecordKey(locate.groupId(), locate.position()),
            searchedPosition,
            found -> {
              searchedPosition = found == null ? Long.MAX_VALUE : found.segmentEndPosition();
              if (found == null) {
                tryNextPosition();
              } else {
                new Candidate(found.position()).onRead(found.record());
              }
            },
            this::sendFailure);
  }

  private void sendLocation(TopicMetadata topic, MessageLocation location) {
    completionListener.run();
    request.runOrRefuse(
        () -> {
          request.connection().getPrincipal().checkPermission(Privilege.CONSUME, topic.name());
          request.sendResponse(location);
        });
  }

  private void sendFailure(IOException failure) {
    sendError(
        failure instanceof RemoteIndex.UnavailableException
            ? ErrorCode.REPLICA_UNAVAILABLE
            : ErrorCode.STORAGE_FAILURE,
        String.valueOf(failure.getMessage()));
  }

  private void sendError(ErrorCode errorCode, String message) {
    completionListener.run();
    request.sendError(errorCode, message);
  }

  /** One position that may have the record. */
  private final class Candidate implements ReadCallback {
    private final long position;
    private final Deque<GivenUpQueue> givenUpQueues = new ArrayDeque<>();
    private long keyHash;
    private long deliverAtMs;
    private boolean isImported;

    Candidate(long position) {
      this.position = position;
    }

    @Override
    public void onRead(ByteBuf header) {
      boolean isPlausible = MessageRecord.isPlausibleHeader(header, 0);
      int namedQueueId = MessageRecord.getQueueId(header, 0);
      keyHash = MessageRecord.getKeyHash(header, 0);
      deliverAtMs = MessageRecord.getDeliverAtMs(header, 0);
      isImported = MessageRecord.hasFlag(header, 0, MessageRecord.FLAG_IMPORTED);
      header.release();
      int queueId = queues.getResolver().resolveQueue(namedQueueId, position, keyHash);
      TopicMetadata topic = queues.findTopic(queueId);
      if (isPlausible && topic != null) {
        int timerQueueId =
            deliverAtMs == MessageRecord.NOT_DELAYED
                ? queueId
                : queues.getResolver().resolveTimerQueue(namedQueueId, position, keyHash);
        if (timerQueueId == queueId) {
          sendQueue(topic, queueId);
        } else {
          // During a merge, a timer is in its old queue only if it fired before the redirection.
          new EntrySearch(
                  indexStore,
                  queueId,
                  position,
                  isFound -> sendQueue(topic, isFound ? queueId : timerQueueId),
                  MessageLookup.this::sendFailure)
              .startSearch(isImported ? 0 : findVisibleStart());
        }
        return;
      }
      reason = "the id is wrong, or its topic was deleted";
      if (isPlausible && followsMoves()) {
        if (layoutCheck.isBeingActivated(queueId)) {
          sendError(
              ErrorCode.QUEUE_SEALED, "the message's shard is being handed over to this group");
          return;
        }
        hasFoundDepartedRecord = true;
        queues.getMoves().getGivenUpQueues().listQueues().stream()
            .filter(queue -> queue.mayHaveRecord(namedQueueId, position))
            .forEach(givenUpQueues::add);
      }
      searchNextQueue();
    }

    @Override
    public void onFailure(IOException failure) {
      if (!(failure instanceof LogRangeException)) {
        sendFailure(failure);
      } else if (indexStore.getArchivedRows().getEndPosition() == 0) {
        tryNextPosition();
      } else {
        indexStore
            .getArchive()
            .findRecord(
                RecordKey.ofPosition(position),
                0,
                found -> {
                  if (found == null) {
                    tryNextPosition();
                  } else {
                    onRead(found.record());
                  }
                },
                MessageLookup.this::sendFailure);
      }
    }

    private void sendQueue(TopicMetadata topic, int queueId) {
      sendLocation(
          topic,
          new MessageLocation(
              queueId,
              deliverAtMs,
              hasListedCopies
                  ? new MessageLocation.Imported(context.recordIds().toId(position))
                  : null));
    }

    /** Returns a lower bound of the visible position of a record that is not imported. */
    private long findVisibleStart() {
      return Math.max(
          position - Limits.MAX_COMMAND_BYTES,
          queues.getTimeline().findPositionByTime(deliverAtMs - QueueSearch.MAX_TIMESTAMP_LAG_MS));
    }

    private void searchNextQueue() {
      GivenUpQueue queue = givenUpQueues.poll();
      if (queue == null) {
        tryNextPosition();
      } else if (isImported) {
        scanQueue(queue, 0);
      } else {

        OffsetSearch.findOffset(
            indexStore,
            queue.layoutId(),
            findVisibleStart(),
            offset -> scanQueue(queue, offset),
            MessageLookup.this::sendFailure);
      }
    }

    private void scanQueue(GivenUpQueue queue, long offset) {
      QueueLayout layout = indexStore.getLayout(queue.layoutId());
      IndexPart part = layout.findPart(offset);
      if (part == null) {
        searchNextQueue();
      } else if (part instanceof IndexPart.Remote
          || (part instanceof IndexPart.Imported
              && !isImported
              && !layout.mayHaveInPrefix(position))) {
        scanQueue(queue, part.endOffset());
      } else {
        indexStore.readEntries(
            queue.layoutId(),
            offset,
            BATCH_ENTRIES,
            new QueueIndexStore.ReadCallback() {
              @Override
              public void onEntries(IndexEntries entries) {
                scanEntries(queue, entries);
              }

              @Override
              public void onFailure(IOException failure) {
                sendFailure(failure);
              }
            });
      }
    }

    private void scanEntries(GivenUpQueue queue, IndexEntries entries) {
      TopicMetadata topic = queues.findTopicById(queue.id().topicId());
      for (int index = 0; topic != null && index < entries.getCount(); index++) {
        if (entries.isPresent(index) && entries.getPosition(index) == position) {
          sendLocation(
              topic,
              new MessageLocation(
                  QueueTable.NO_QUEUE,
                  deliverAtMs,
                  new MessageLocation.HandedOver(
                      topic.topicId(),
                      queue.id().queueIndex(),
                      keyHash,
                      entries.getFirstOffset() + index)));
          return;
        }
      }
      if (entries.getCount() == 0
          || (!entries.isImported()
              && entries.getVisiblePosition(entries.getCount() - 1)
                  >= queues.getTimeline().findPositionByRecord(position + 1))) {
        searchNextQueue();
      } else {
        scanQueue(queue, entries.getEndOffset());
      }
    }
  }
}
