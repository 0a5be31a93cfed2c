package io.pomelo.broker.producer.attempt;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.OwnedCommand;
import io.pomelo.broker.shard.OwnerSearches;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.move.OwnerResponse;
import io.pomelo.protocol.producer.AttemptRecall;
import io.pomelo.protocol.producer.AttemptReport;
import io.pomelo.protocol.producer.RecallResult;
import io.pomelo.protocol.producer.RecallResult.RelatedTimer;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.producer.StoredAttempt;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, during apply, how the attempts of RocketMQ clients' sends relate to each other. It never
 * takes equal messages for one call unless the client's library has generated their id, so a doubt
 * stores a duplicate.
 */
public final class AttemptHistory implements BrokerComponent {
  /** Has the state of format version 3. */
  private static final String SECTION = "send-attempts";

  /** Has the state that format version 4 adds. */
  private static final String TRACKING_SECTION = "attempt-tracking";

  private static final int NO_TOPIC_ID = -1;

  private final BrokerContext context;
  private final QueueTable queues;
  private final TransactionService transactions;
  private final StoredCalls calls = new StoredCalls();
  private final AttemptOrder order = new AttemptOrder();
  private final TimerAttempts timers;
  private final RecallFences fences;
  private final UnacknowledgedHalves halves;
  private final ShardOwnership ownership;
  private final AttemptMoves moves;
  private final OwnedCommand ownedReports;

  public AttemptHistory(
      BrokerContext context,
      Checkpoint checkpoint,
      QueueTable queues,
      TransactionService transactions,
      OwnerSearches searches) {
    this.context = context;
    this.queues = queues;
    this.transactions = transactions;
    timers = new TimerAttempts(context.memory());
    fences = new RecallFences(context.memory());
    halves = new UnacknowledgedHalves(context, transactions);
    ownership = searches.getOwnership();
    moves = new AttemptMoves(context, queues, ownership, calls, order, timers, fences, halves);
    ownedReports =
        new OwnedCommand(
            context,
            searches,
            FrameType.REPORT_OWNED_ATTEMPTS,
            CommandType.REPORT_OWNED_ATTEMPTS,
            ErrorCode.ATTEMPT_WITHDRAWN,
            new ReportHandler());
    restoreState(checkpoint);
    queues.getListeners().addDeletionListener(this::removeTopic);
    context
        .memory()
        .registerRecount(
            MemoryUse.SEND_ATTEMPTS, () -> timers.computeBytes() + fences.computeBytes());
    context
        .recordIds()
        .addRestoreListener(
            _ -> {
              calls.clear();
              timers.acknowledgeAll();
              halves.acknowledgeAll();
            });

    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerLeaderHandler(
        FrameType.REPORT_ATTEMPTS,
        AttemptReport::decodeList,
        (request, reports) -> proposeItems(request, CommandType.REPORT_ATTEMPTS, reports));
    dispatcher.registerLeaderHandler(
        FrameType.RECALL_ATTEMPTS,
        AttemptRecall::decodeList,
        (request, recalls) -> proposeItems(request, CommandType.RECALL_ATTEMPTS, recalls));
    dispatcher.deferWhileFrozen(FrameType.REPORT_ATTEMPTS);
    dispatcher.deferWhileFrozen(FrameType.RECALL_ATTEMPTS);
    dispatcher.registerCommandHandler(CommandType.REPORT_ATTEMPTS, this::applyReports);
    dispatcher.registerCommandHandler(CommandType.RECALL_ATTEMPTS, this::applyRecalls);
  }

  private void removeTopic(TopicMetadata topic) {
    timers.removeTimers(routingKey -> RoutingKey.getTopicId(routingKey) == topic.topicId());
    fences.evictFences(topic.topicId(), context.dispatcher().getCommandTimestampMs());
  }

  public AttemptMoves getMoves() {
    return moves;
  }

  /** Returns the result of the attempt that has already stored the call's message, if any. */
  public @Nullable StoredAttempt findStoredAttempt(
      SendAttempt attempt, boolean isTransactional, long timestampMs) {
    // Two calls can have one assignable id. A node of format version 3 asks its peers about that.
    StoredCalls.Entry stored =
        attempt.isTracked() && !attempt.hasGeneratedId() ? null : findCall(attempt);
    if (stored == null || (isTransactional && !canShareTransaction(attempt, stored, timestampMs))) {
      return null;
    }
    if (isTransactional && attempt.bornAtMs() >= stored.bornAtMs()) {
      // Check immunity must cover the local transaction, which starts after the last attempt.
      transactions.restartAge(moves.findPosition(stored), timestampMs);
      if (context.log().getFormatVersion() >= FormatVersion.V5) {
        // A late attempt from between the two would otherwise roll the transaction back.
        calls.setBornAtMs(Objects.requireNonNull(attempt.callId()), attempt.bornAtMs());
      }
    }
    if (isTransactional && !attempt.isTracked()) {
      // Its node acknowledges it without a report.
      halves.tryAcknowledge(moves.findPosition(stored));
    }
    GlobalRecordId id = moves.getOriginalId(stored);
    return new StoredAttempt(
        id.recordId(),
        stored.deliverAtMs(),
        id.groupId() == context.groupId() ? StoredAttempt.SAME_GROUP : id.groupId());
  }

  private StoredCalls.@Nullable Entry findCall(SendAttempt attempt) {
    return attempt.callId() == null ? null : calls.findCall(attempt.callId());
  }

  /** The client decides only the result of its last attempt, so an earlier one always can. */
  private boolean canShareTransaction(
      SendAttempt attempt, StoredCalls.Entry stored, long timestampMs) {
    return attempt.bornAtMs() < stored.bornAtMs()
        || (transactions.isOpen(moves.findPosition(stored))
            && timestampMs - stored.storedAtMs() <= SendAttempt.MAX_SHARED_TRANSACTION_AGE_MS);
  }

  /** Returns whether a later attempt of the call has been recalled. */
  public boolean isRecalled(SendAttempt attempt) {
    return attempt.identity() != null && fences.isFenced(attempt.identity(), attempt.bornAtMs());
  }

  /** Makes the attempts that are pipelined behind this one overtaken too. */
  public void addOvertakenAttempt(SendAttempt attempt) {
    if (context.log().getFormatVersion() >= FormatVersion.V5) {
      order.addOvertakenAttempt(attempt);
    }
  }

  /** Returns whether the client may have given up the attempt, and continued with another. */
  public boolean isOvertaken(SendAttempt attempt, long timestampMs) {
    if (order.isOvertaken(attempt, timestampMs)) {
      return true;
    }
    if (!attempt.isVerifiable()) {
      return false;
    }
    StoredCalls.Entry equalCall = attempt.hasGeneratedId() ? null : findCall(attempt);
    return (equalCall != null && equalCall.bornAtMs() >= attempt.bornAtMs())
        || (attempt.identity() != null
            && (fences.mayHaveBeenFenced(attempt.identity(), attempt.bornAtMs())
                || (context.log().getFormatVersion() >= FormatVersion.V5
                    && fences.precedesRecalledRequest(attempt.identity()))));
  }

  /**
   * Records the attempt that has stored the record at {@code index} of {@code records}, at log
   * {@code position}.
   */
  public void addStoredAttempt(
      SendAttempt attempt, ByteBuf records, int index, long position, long timestampMs) {
    if (attempt.callId() != null) {
      addCall(attempt, attempt.callId(), records, index, position, timestampMs);
    }
    order.addAttempt(attempt, timestampMs);
    if (attempt.isTracked()
        && MessageRecord.hasFlag(records, index, MessageRecord.FLAG_TRANSACTIONAL)) {
      halves.addHalfMessage(position);
    } else if (attempt.identity() != null) {
      // One clock that is ahead must not make pending timers seem to have fired.
      timers.reserveRow(Math.min(timestampMs, attempt.bornAtMs()));
      timers.addTimer(
          computeRoutingKey(records, index, KeyHash.NO_KEY),
          context.groupId(),
          context.recordIds().toId(position),
          MessageRecord.getDeliverAtMs(records, index),
          attempt.bornAtMs(),
          timestampMs,
          attempt.identity());
    }
  }

  private void addCall(
      SendAttempt attempt,
      UUID callId,
      ByteBuf records,
      int index,
      long position,
      long timestampMs) {
    StoredCalls.Entry earlier = calls.findCall(callId);
    if (earlier != null && attempt.hasGeneratedId() && earlier.bornAtMs() < attempt.bornAtMs()) {
      // Its client has abandoned it, and a check would commit it beside this one.
      transactions.rollBackTransaction(moves.findPosition(earlier));
    }
    calls.addCall(
        callId,
        new StoredCalls.Entry(
            position,
            MessageRecord.getDeliverAtMs(records, index),
            attempt.bornAtMs(),
            timestampMs,
            attempt.isTracked()
                ? computeRoutingKey(records, index, callId.getLeastSignificantBits())
                : RoutingKey.UNKNOWN));
  }

  /**
   * Uses the order key, or else {@code fallbackHash}, or else the start of the queue's hash range.
   */
  private long computeRoutingKey(ByteBuf records, int index, long fallbackHash) {
    int queueId = MessageRecord.getQueueId(records, index);
    TopicMetadata topic = Objects.requireNonNull(queues.findTopic(queueId));
    long keyHash = MessageRecord.getKeyHash(records, index);
    long hash = keyHash == KeyHash.NO_KEY ? fallbackHash : keyHash;
    return RoutingKey.of(
        topic.topicId(),
        hash == KeyHash.NO_KEY
            ? Objects.requireNonNull(topic.findQueue(context.groupId(), queueId))
                .hashRange()
                .start()
            : KeyHash.getRoutingHash(hash));
  }

  private void proposeItems(Request request, int commandType, List<? extends Encodable> items) {
    if (context.log().getFormatVersion() < FormatVersion.V4) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST, request.type() + " needs format version 4");
    }
    context
        .proposer()
        .proposeRequest(request, commandType, target -> Wire.writeList(target, items));
  }

  private boolean applyReports(Command command) {
    List<AttemptReport> reports = AttemptReport.decodeList(command.body());
    List<ErrorCode> results = new ArrayList<>();
    for (AttemptReport report : reports) {
      results.add(
          applyReport(
              new GlobalRecordId(context.groupId(), report.recordId()), isAcknowledging(report)));
    }
    if (command.request() != null) {
      ownedReports.forwardUnknownItems(
          results,
          index ->
              OwnerRequest.Item.ofDecision(
                  reports.get(index).recordId(), isAcknowledging(reports.get(index))),
          NamePatterns.ALL,
          completed -> command.sendResponse(target -> encodeResults(target, reports, completed)));
    }
    return true;
  }

  /** An attempt whose owner does not answer must not be acknowledged. Settling one cannot fail. */
  private static void encodeResults(
      ByteBuf target, List<AttemptReport> reports, List<ErrorCode> results) {
    Wire.writeVarInt(target, results.size());
    for (int index = 0; index < results.size(); index++) {
      Wire.writeErrorCode(
          target,
          results.get(index) == ErrorCode.NONE || !isAcknowledging(reports.get(index))
              ? ErrorCode.NONE
              : ErrorCode.ATTEMPT_WITHDRAWN);
    }
  }

  private static boolean isAcknowledging(AttemptReport report) {
    return report.kind() == AttemptReport.Kind.ACKNOWLEDGING;
  }

  /** Returns ATTEMPT_WITHDRAWN also if this group does not have the attempt. */
  private ErrorCode applyReport(GlobalRecordId id, boolean isAcknowledging) {
    // The leader delays reports and recalls during a freeze.
    context.dispatcher().getFreeze().thawShard();
    boolean isApplied = timers.containsTimer(id);
    if (isAcknowledging) {
      isApplied =
          isApplied
              ? timers.tryAcknowledge(id.recordId())
              : halves.tryAcknowledge(ownership.findPosition(context, id));
    } else if (isApplied) {
      timers.removeTimer(id.recordId());
    }
    return isApplied ? ErrorCode.NONE : ErrorCode.ATTEMPT_WITHDRAWN;
  }

  private boolean applyRecalls(Command command) {
    context.dispatcher().getFreeze().thawShard();
    ClusterMetadata metadata = queues.getMetadata();
    List<RecallResult> results = new ArrayList<>();
    for (AttemptRecall recall : AttemptRecall.decodeList(command.body())) {
      TopicMetadata topic = metadata.findTopic(recall.topic());
      fences.addFence(
          topic == null ? NO_TOPIC_ID : topic.topicId(), recall.attempt(), command.timestampMs());
      // A group that has given up a queue knows its new owner, which the recalling node may not.
      boolean isNewer =
          metadata.getVersion() > recall.metadataVersion()
              || !metadata.getAppliedMoveIds().isEmpty();
      RecallResult tracked = timers.withdrawTimers(recall);
      results.add(
          new RecallResult(
              addStoredCall(tracked.timers(), recall.attempt().identity().fingerprint()),
              tracked.isComplete() && ownership.getDecidedVersion() != OwnerResponse.UNDECIDED,
              topic != null && isNewer ? recall.attempt().listCandidateGroupIds(topic) : List.of(),
              isNewer ? metadata.getShards().listLaterOwners(context.groupId()) : List.of(),
              ownership.getVersion()));
    }
    command.sendResponse(target -> Wire.writeList(target, results));
    return true;
  }

  /**
   * A generated call id is its timers' fingerprint. They all belong to one call, so the recall may
   * cancel any.
   */
  private List<RelatedTimer> addStoredCall(List<RelatedTimer> trackedTimers, UUID fingerprint) {
    StoredCalls.Entry call = calls.findCall(fingerprint);
    if (call == null || call.deliverAtMs() == MessageRecord.NOT_DELAYED) {
      return trackedTimers;
    }
    GlobalRecordId id = moves.getOriginalId(call);
    RelatedTimer timer =
        new RelatedTimer(
            id.groupId(), id.recordId(), call.deliverAtMs(), /* mayBeAcknowledged= */ false);
    return Stream.concat(trackedTimers.stream(), Stream.of(timer)).distinct().toList();
  }

  @Override
  public void poll() {
    halves.proposeDueExpiry();
  }

  @Override
  public void onLeadershipLost() {
    halves.onLeadershipLost();
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    if (!calls.isEmpty() || !order.isEmpty()) {
      addSection(builder, SECTION, List.of(calls.captureState(), order.captureState()));
    }
    if (context.log().getFormatVersion() >= FormatVersion.V4) {
      addSection(
          builder,
          TRACKING_SECTION,
          List.of(
              calls.captureRoutingKeys(),
              order.captureEvictions(),
              timers.captureState(),
              fences.captureState(),
              halves.captureState(),
              order.capturePipelines()));
    }
  }

  private static void addSection(CheckpointBuilder builder, String name, List<Encodable> parts) {
    builder.addSnapshotSection(name, target -> parts.forEach(part -> part.encode(target)));
  }

  private void restoreState(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      calls.restoreState(section);
      order.restoreState(section);
    }
    ByteBuf tracking = checkpoint.getSection(TRACKING_SECTION);
    if (tracking != null) {
      calls.restoreRoutingKeys(tracking);
      order.restoreEvictions(tracking);
      timers.restoreState(tracking);
      fences.restoreState(tracking);
      halves.restoreState(tracking);
      order.addPipelines(tracking);
    }
  }

  private final class ReportHandler implements OwnedCommand.Handler {
    @Override
    public boolean mayOwnRecord(GlobalRecordId id) {
      return timers.containsTimer(id) || transactions.isOpen(ownership.findPosition(context, id));
    }

    @Override
    public List<ErrorCode> tryApplyItems(OwnerRequest request) {
      return request.items().stream()
          .map(item -> applyReport(request.getId(item), item.isCommit()))
          .toList();
    }
  }
}
