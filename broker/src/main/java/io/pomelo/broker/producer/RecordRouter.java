package io.pomelo.broker.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.broker.inspection.KeyUsageTracker;
import io.pomelo.broker.inspection.TimeSkewTracker;
import io.pomelo.broker.producer.attempt.AttemptHistory;
import io.pomelo.broker.queue.OrderKey;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.space.BacklogQuotas;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.move.MovedShard;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.producer.ProduceResponse.Rejection;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.producer.StoredAttempt;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordHeader;
import io.pomelo.storage.log.ReferenceChecksum;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes each record of a committed batch to its queue, its timer or its transaction, or rejects
 * it. A transaction's records are accepted or rejected together.
 */
final class RecordRouter {
  /** Clients enforce the delay limit exactly; the broker allows for a client's clock error. */
  private static final long CLOCK_TOLERANCE_MS = TimeUnit.DAYS.toMillis(1);

  /**
   * Each due second needs a bucket. Future ones are merged into coarse buckets, but past ones are
   * not, so their number needs a limit.
   */
  private static final int MAX_PENDING_SECONDS = 16_384;

  private static final long LONG_OVERDUE_MS = TimeUnit.HOURS.toMillis(1);

  private record Refusal(ErrorCode errorCode, String message) {}

  private static final Refusal TOPIC_DELETED =
      new Refusal(ErrorCode.TOPIC_NOT_FOUND, "the topic was deleted");
  private static final Refusal PERMISSION_DENIED =
      new Refusal(
          ErrorCode.PERMISSION_DENIED,
          "the credential lacks the produce permission on the topic, or a producer group for a transaction");
  private static final Refusal QUEUE_SEALED =
      new Refusal(ErrorCode.QUEUE_SEALED, "the queue was split or moved");

  /**
   * Its producer sends the record again, here or to the new owner, and the rest of its batch is
   * stored.
   */
  private static final Refusal SHARD_FROZEN =
      new Refusal(ErrorCode.QUEUE_SEALED, "the queue is being handed over to another broker group");

  private static final Refusal TRANSACTION_SPANS_MOVE =
      new Refusal(
          ErrorCode.INVALID_ARGUMENT,
          "only some of the transaction's messages are in a shard that is moving to another broker group; use one key");
  private static final Refusal SEAL_UNCONFIRMED =
      new Refusal(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the key is moving here from a broker group that has no leader");
  private static final Refusal PREDECESSOR_REJECTED =
      new Refusal(ErrorCode.PREDECESSOR_REJECTED, "an earlier send of this key was refused");
  private static final Refusal KEY_BACKLOG_FULL =
      new Refusal(
          ErrorCode.KEY_BACKLOG_FULL,
          "the key has reached the limit of "
              + TransactionService.MAX_KEY_BACKLOG
              + " messages behind an open transaction");
  private static final Refusal WAITING_MEMORY_FULL =
      new Refusal(
          ErrorCode.KEY_BACKLOG_FULL,
          "the key is behind an open transaction, and the topic's waiting messages fill their share of memory-budget");
  private static final Refusal TRANSACTION_MEMORY_FULL =
      new Refusal(ErrorCode.OVERLOADED, "the open transactions fill their share of memory-budget");
  private static final Refusal SECOND_FULL =
      new Refusal(
          ErrorCode.LIMIT_EXCEEDED,
          "the due second has reached the limit of " + Limits.MAX_TIMERS_PER_SECOND + " timers");
  private static final Refusal TOO_MANY_OVERDUE_SECONDS =
      new Refusal(
          ErrorCode.LIMIT_EXCEEDED,
          "the timer is over an hour overdue, and "
              + MAX_PENDING_SECONDS
              + " due seconds are pending");
  private static final Refusal DELAY_TOO_LONG =
      new Refusal(
          ErrorCode.LIMIT_EXCEEDED,
          "the due time is more than " + Limits.MAX_DELAY_MS + " ms ahead of the broker's clock");

  private static final Refusal ATTEMPT_EXPIRED =
      new Refusal(
          ErrorCode.TIMEOUT, "it arrived after its timeout, behind a later send of its client");
  private static final Refusal ATTEMPT_OVERTAKEN =
      new Refusal(ErrorCode.ATTEMPT_OVERTAKEN, "it arrived behind a later request of its client");
  private static final Refusal ATTEMPT_RECALLED =
      new Refusal(
          ErrorCode.ATTEMPT_WITHDRAWN, "a later attempt with its id and content has been recalled");

  private final RecordIds recordIds;
  private final AttemptHistory history;
  private final LayoutGuard layoutGuard;
  private final MoveGuard moveGuard;
  private final QueueTable queues;
  private final TimerService timers;
  private final TransactionService transactions;
  private final BacklogQuotas quotas;
  private final KeyUsageTracker keyUsage;
  private final TimeSkewTracker timeSkews;

  private final RecordPrefetcher prefetcher;

  /** That of the record which is being checked or accepted. */
  private final RecordHeader header = new RecordHeader();

  /** The key backlog that {@link #checkRecord} last found. */
  private int checkedKeyBacklog;

  RecordRouter(
      RecordIds recordIds,
      LayoutGuard layoutGuard,
      MoveGuard moveGuard,
      AttemptHistory history,
      QueueTable queues,
      TimerService timers,
      TransactionService transactions,
      BacklogQuotas quotas,
      KeyUsageTracker keyUsage,
      TimeSkewTracker timeSkews) {
    this.timeSkews = timeSkews;
    this.keyUsage = keyUsage;
    this.recordIds = recordIds;
    this.layoutGuard = layoutGuard;
    this.moveGuard = moveGuard;
    this.history = history;
    this.queues = queues;
    this.timers = timers;
    this.transactions = transactions;
    this.quotas = quotas;
    prefetcher = new RecordPrefetcher(queues);
  }

  boolean hasCapacity() {
    return queues.hasCapacity() && timers.hasCapacity();
  }

  /**
   * Routes the readable bytes of {@code records}, which are stored from log {@code position}.
   * {@code attempts} is empty, or has an element for each record.
   */
  ProduceResponse routeRecords(
      ProducerSessionState session,
      ProduceBatch batch,
      ByteBuf records,
      List<SendAttempt> attempts,
      long position,
      long timestampMs) {
    layoutGuard.beginBatch(queues.getMetadata(), batch.requiredMetadataVersion());
    List<Rejection> rejections = new ArrayList<>();
    int recordIndex = 0;
    int end = records.readerIndex();
    int prefetchedEnd = end;
    // It has the indexes of records.
    ByteBuffer view = records.nioBuffer(0, records.writerIndex()).slice();
    while (end < view.limit()) {
      if (end >= prefetchedEnd) {
        prefetchedEnd = prefetcher.prefetchRecords(view, end, batch.recordCount());
      }
      int start = end;
      int firstRecordIndex = recordIndex;
      Refusal refusal = null;
      do {
        header.readFrom(view, end);
        if (refusal == null) {
          refusal = checkRecord(session, position, timestampMs);
        }
        end += header.getSize();
        recordIndex++;
      } while (header.hasFlag(MessageRecord.FLAG_TRANSACTION_CONTINUES));
      // The header is now that of a plain record, or of the last record of a transaction.
      boolean isTransactional = header.hasFlag(MessageRecord.FLAG_TRANSACTIONAL);
      if (refusal == null
          && isTransactional
          && moveGuard.spansMove(records, start, end, position)) {
        refusal = TRANSACTION_SPANS_MOVE;
      }
      SendAttempt attempt =
          attempts.isEmpty() ? SendAttempt.ANONYMOUS : attempts.get(firstRecordIndex);
      StoredAttempt stored = history.findStoredAttempt(attempt, isTransactional, timestampMs);
      if (refusal == null) {
        refusal = checkAttempt(attempt, timestampMs);
      }
      if (stored != null) {
        rejections.add(stored.toRejection(firstRecordIndex));
      } else if (refusal == null) {
        long recordPosition = position + (start - records.readerIndex());
        acceptRecord(session, records, start, recordPosition);
        history.addStoredAttempt(attempt, records, start, recordPosition, timestampMs);
        if (isTransactional || header.hasProperties()) {
          keyUsage.recordMessages(records, start, end);
        }
        if (isTransactional
            || TimeSkewTracker.isSkewed(
                header.getCreatedAtMs(), header.getDeliverAtMs(), timestampMs)) {
          timeSkews.recordMessages(records, start, end, recordPosition, timestampMs);
        }
      } else {
        if (!refusal.errorCode().concernsOnlyItsAttempt()) {
          rejectKeys(session, records, start, end);
        }
        for (int i = firstRecordIndex; i < recordIndex; i++) {
          rejections.add(new Rejection(i, refusal.errorCode(), refusal.message()));
        }
      }
    }
    return new ProduceResponse(recordIds.toId(position), List.copyOf(rejections));
  }

  private @Nullable Refusal checkAttempt(SendAttempt attempt, long timestampMs) {
    if (history.isRecalled(attempt)) {
      return ATTEMPT_RECALLED;
    }
    if (!history.isOvertaken(attempt, timestampMs)) {
      return null;
    }
    history.addOvertakenAttempt(attempt);
    return attempt.isTracked() ? ATTEMPT_OVERTAKEN : ATTEMPT_EXPIRED;
  }

  private @Nullable Refusal checkRecord(
      ProducerSessionState session, long position, long timestampMs) {
    int markedQueueId = header.getQueueId();
    long keyHash = header.getKeyHash();
    int queueId = markedQueueId & ~MessageRecord.DENIED_QUEUE_BIT;
    if (queues.getSeals().isSealed(queueId)) {
      return refuseMovedRecord(queueId, keyHash);
    }
    TopicMetadata topic = queues.findTopic(queueId);
    if (topic == null) {
      // After QUEUE_SEALED, the client finds the successor or the deletion in newer metadata.
      return queues.isSuperseded(queueId)
              || queues.getMoves().isHidden(queueId)
              || layoutGuard.mayUseLostLayout()
          ? QUEUE_SEALED
          : TOPIC_DELETED;
    }
    LayoutGuard.Verdict verdict = layoutGuard.checkQueue(topic, queueId);
    if (verdict != LayoutGuard.Verdict.ACCEPTED) {
      return verdict == LayoutGuard.Verdict.ID_REUSED ? QUEUE_SEALED : SEAL_UNCONFIRMED;
    }
    if (markedQueueId != queueId) {
      return PERMISSION_DENIED;
    }
    if (queues.getResolver().hasKeyMoved(queueId, keyHash)) {
      return refuseMovedRecord(queueId, keyHash);
    }
    if (moveGuard.hasFrozenShard() && mayChangeFrozenShard(position)) {
      return SHARD_FROZEN;
    }
    String quotaMessage =
        quotas.hasViolations() ? quotas.findRefusalMessage(topic.topicId()) : null;
    if (quotaMessage != null && (wouldBePending() || quotas.refusesAllSends(topic.topicId()))) {
      return new Refusal(ErrorCode.BACKLOG_QUOTA_EXCEEDED, quotaMessage);
    }
    if (session.isKeyRejected(OrderKey.ofRecord(queues, queueId, keyHash))) {
      return PREDECESSOR_REJECTED;
    }
    if (header.hasFlag(MessageRecord.FLAG_TRANSACTIONAL) && !transactions.canOpenTransaction()) {
      return TRANSACTION_MEMORY_FULL;
    }
    if (!header.isDelayed()) {
      checkedKeyBacklog = transactions.getKeyBacklog(header);
      return checkKeyBacklog(topic, checkedKeyBacklog);
    }
    long deliverAtMs = header.getDeliverAtMs();
    if (deliverAtMs > timestampMs + Limits.MAX_DELAY_MS + CLOCK_TOLERANCE_MS) {
      return DELAY_TOO_LONG;
    }
    if (deliverAtMs < timestampMs - LONG_OVERDUE_MS
        && timers.getPendingSecondCount() >= MAX_PENDING_SECONDS) {
      return TOO_MANY_OVERDUE_SECONDS;
    }
    return timers.isSecondFull(deliverAtMs) ? SECOND_FULL : null;
  }

  /** The children of a split share their FIFOs, and a queue selector can put a key into several. */
  private boolean mayChangeFrozenShard(long position) {
    return moveGuard.isFrozen(header, position)
        || (queues.getResolver().isSplit(header.getQueueId(), position)
            && transactions.getKeyBacklog(header) > 0);
  }

  /** Names the move, so that the producer need not wait for the controller to publish it. */
  private Refusal refuseMovedRecord(int queueId, long keyHash) {
    ShardMove move = moveGuard.findHandover(queueId, keyHash);
    return move == null
        ? QUEUE_SEALED
        : new Refusal(ErrorCode.QUEUE_SEALED, MovedShard.formatMessage(move.moveId()));
  }

  private boolean wouldBePending() {
    return header.hasFlag(MessageRecord.FLAG_TRANSACTIONAL)
        || header.isDelayed()
        || transactions.getKeyBacklog(header) > 0;
  }

  private @Nullable Refusal checkKeyBacklog(TopicMetadata topic, int keyBacklog) {
    if (keyBacklog >= TransactionService.MAX_KEY_BACKLOG) {
      return KEY_BACKLOG_FULL;
    }
    return keyBacklog == 0 || transactions.canHoldMessage(topic.topicId(), keyBacklog)
        ? null
        : WAITING_MEMORY_FULL;
  }

  /**
   * Accepts the record at {@code index}, which was just checked, and the rest of its transaction.
   */
  private void acceptRecord(
      ProducerSessionState session, ByteBuf records, int index, long position) {
    int queueId = header.getQueueId();
    int size = header.getSize();
    int tagHash = header.getTagHash();
    int checksum = ReferenceChecksum.of(header.getChecksum());
    long keyHash = header.getKeyHash();
    if (header.hasFlag(MessageRecord.FLAG_TRANSACTIONAL)) {
      transactions.openTransaction(
          records, index, position, session.getId(), session.getProducerGroup());
    } else if (header.isDelayed()) {
      timers.scheduleTimer(
          header.getDeliverAtMs(), queueId, position, size, checksum, tagHash, keyHash);
    } else if (checkedKeyBacklog > 0) {
      transactions.holdMessage(records, index, position);
    } else {
      queues.publishMessage(queueId, position, size, checksum, tagHash, keyHash);
    }
  }

  private void rejectKeys(ProducerSessionState session, ByteBuf records, int start, int end) {
    for (int index = start; index < end; index += MessageRecord.getSize(records, index)) {
      long keyHash = MessageRecord.getKeyHash(records, index);
      if (keyHash != KeyHash.NO_KEY) {
        session.rejectKey(
            OrderKey.ofRecord(queues, MessageRecord.getQueueId(records, index), keyHash));
      }
    }
  }
}
