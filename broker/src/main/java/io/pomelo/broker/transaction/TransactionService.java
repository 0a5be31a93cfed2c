package io.pomelo.broker.transaction;

import static io.pomelo.broker.transaction.RowPool.NO_ROW;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.AgeCorrection;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.LayoutCheck;
import io.pomelo.broker.queue.OrderKey;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.ImportedIds;
import io.pomelo.broker.shard.OwnerSearches;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.broker.transaction.HeldMessages.State;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.growth.CheckRelayReport;
import io.pomelo.protocol.inspection.VersionedQuery;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordHeader;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.transaction.DecideTransactionsRequest;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import io.pomelo.protocol.transaction.ListTransactionsRequest;
import io.pomelo.protocol.transaction.TransactionList;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.log.ReferenceChecksum;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds half messages until their first durable decision, and keeps later messages of the same key
 * behind them. A commit indexes the half message's own record; no body is written twice.
 */
public final class TransactionService implements BrokerComponent {
  /** The number of held messages of one key at which further ones are rejected. */
  public static final int MAX_KEY_BACKLOG = 65_536;

  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionService.class);

  private static final String OPEN_SECTION = "open-transactions";
  private static final String HISTORY_SECTION = "transaction-decisions";
  private static final int MAX_RELEASES_PER_COMMAND = 8192;

  private final BrokerContext context;
  private final AgeCorrection ageCorrection;
  private final QueueTable queues;
  private final TimerService timers;
  private final HeldMessages messages = new HeldMessages();
  private final OpenTransactions transactions = new OpenTransactions(messages);
  private final KeyFifos fifos;
  private final DecisionHistory history = new DecisionHistory();
  private final TransactionMemory memory;
  private final TransactionDescriber describer;
  private final TransactionMoves moves;
  private final MovedDecisions movedDecisions;
  private final SealedQueueHolds sealedQueueHolds;
  private final FifoMerger fifoMerger;
  private final ImportedIds importedIds;

  // Leader state.
  private @Nullable CheckSender checker;
  private @Nullable TimeoutScan timeoutScan;
  private boolean releaseProposed;
  private LongPredicate isCheckSuppressed = _ -> false;

  public TransactionService(
      BrokerContext context,
      Checkpoint checkpoint,
      QueueTable queues,
      TimerService timers,
      AgeCorrection ageCorrection,
      OwnerSearches searches) {
    importedIds = searches.getOwnership().getImportedIds();
    this.context = context;
    this.ageCorrection = ageCorrection;
    this.queues = queues;
    this.timers = timers;
    fifos = new KeyFifos(messages, queues);
    sealedQueueHolds = new SealedQueueHolds(queues, messages);
    describer =
        new TransactionDescriber(
            context.recordReader(),
            context.recordIds(),
            queues,
            transactions,
            messages,
            importedIds);
    ByteBuf openSection = checkpoint.getSection(OPEN_SECTION);
    if (openSection != null) {
      fifos.restore(openSection, transactions.restore(openSection));
      history.restore(Objects.requireNonNull(checkpoint.getSection(HISTORY_SECTION)));
    }
    memory = new TransactionMemory(context.memory(), queues, messages, transactions);
    fifoMerger = new FifoMerger(queues, messages, fifos, memory);
    moves =
        new TransactionMoves(
            context,
            checkpoint,
            queues,
            timers.getMoves(),
            importedIds,
            messages,
            transactions,
            fifos,
            memory,
            new MoveHost());
    movedDecisions = new MovedDecisions(context, searches, this::tryDecide);
    queues.getListeners().addDeletionListener(topic -> memory.removeTopic(topic.topicId()));

    HalfMessageRelocator relocator =
        new HalfMessageRelocator(context, queues, transactions, messages);
    queues.getListeners().addRangeRemovalListener(relocator::captureTopics);
    queues.getListeners().addUpdateListener(relocator::relocateMessages);
    queues
        .getListeners()
        .addUpdateListener(() -> queues.removeClosedLineages(getLowestHeldPosition()));

    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerRequestHandler(
        FrameType.DECIDE_TRANSACTIONS, DecideTransactionsRequest::decode, this::handleDecisions);
    dispatcher.registerLeaderHandler(
        FrameType.GRANT_CHECK_CREDITS, GrantCheckCreditsRequest::decode, this::handleGrantCredits);
    LayoutCheck layoutCheck = new LayoutCheck(context.groupId(), queues);
    dispatcher.registerLeaderHandler(
        FrameType.LIST_TRANSACTIONS,
        VersionedQuery.createDecoder(ListTransactionsRequest::decode),
        (request, list) -> {
          layoutCheck.checkGroup(list.metadataVersion());
          handleList(request, list.query());
        });
    dispatcher.deferWhileFrozen(FrameType.DECIDE_TRANSACTIONS);
    dispatcher.registerLeaderHandler(
        FrameType.RELAY_CHECKS, TransactionList::decode, this::handleRelayedChecks);
    dispatcher.registerCommandHandler(CommandType.DECIDE_TRANSACTIONS, this::applyDecisions);
    dispatcher.registerCommandHandler(CommandType.RELEASE_MESSAGES, _ -> applyRelease());
  }

  /**
   * Opens the transaction whose records start at {@code index} in {@code buffer} and at log {@code
   * position}.
   */
  public void openTransaction(
      ByteBuf buffer, int index, long position, long sessionId, String producerGroup) {
    int firstMessage = holdHalfMessage(buffer, index, position);
    int message = firstMessage;
    int recordIndex = index;
    while (MessageRecord.hasFlag(buffer, recordIndex, MessageRecord.FLAG_TRANSACTION_CONTINUES)) {
      recordIndex += messages.getSize(message);
      int next = holdHalfMessage(buffer, recordIndex, position + (recordIndex - index));
      messages.setNextInTransaction(message, next);
      message = next;
    }
    int transaction =
        transactions.addTransaction(
            firstMessage, sessionId, producerGroup, context.dispatcher().getCommandTimestampMs());
    memory.countTransaction(transaction, 1);
    if (checker != null) {
      checker.onTransactionOpened(transaction);
    }
  }

  /** Returns the number of held messages that a record which is being applied would wait behind. */
  public int getKeyBacklog(RecordHeader header) {
    return fifos.isEmpty() || !isOrdered(header.getKeyHash(), header.isDelayed())
        ? 0
        : fifos.getLength(OrderKey.ofRecord(queues, header.getQueueId(), header.getKeyHash()));
  }

  /** Holds a plain message whose key has a backlog, until that backlog is released. */
  public void holdMessage(ByteBuf buffer, int index, long position) {
    int message = addMessage(buffer, index, position);
    messages.setState(message, State.DELIVERABLE);
    fifos.appendMessage(message);
    memory.countWaitingMessage(message, 1);
  }

  /** Throws OVERLOADED if a batch of {@code producerGroup}, which may be empty, must wait. */
  public void checkAdmission(String producerGroup, BooleanSupplier containsHalfMessage) {
    memory.checkAdmission(
        producerGroup, containsHalfMessage, context.options().getTransactionMemoryBytes());
  }

  /** Returns, during apply, whether there is memory for another transaction. */
  public boolean canOpenTransaction() {
    return memory.canOpenTransaction();
  }

  /**
   * Returns, during apply, whether the topic has memory for a message behind {@code keyBacklog}.
   */
  public boolean canHoldMessage(int topicId, int keyBacklog) {
    return memory.canHoldMessage(topicId, keyBacklog, context.log().getFormatVersion());
  }

  /**
   * Has the session's unchecked transactions checked at once: their sender will not decide them.
   */
  public void onSessionDisconnected(long sessionId) {
    if (checker != null) {
      checker.onSessionDisconnected(sessionId);
    }
  }

  /** Returns a scan of the held messages from {@code firstRow}, which is not negative. */
  public HeldMessageScan scanHeldMessages(long firstRow) {
    return new HeldMessageScan(messages, fifos, firstRow);
  }

  /**
   * Returns the row of the first message of the transaction at {@code position}, or 0 if it is not
   * open.
   */
  public int findFirstRow(long position) {
    int transaction = position < 0 ? NO_ROW : transactions.findTransaction(position);
    return transaction == NO_ROW ? 0 : transactions.getFirstMessage(transaction);
  }

  public boolean isOpen(long position) {
    return transactions.findTransaction(position) != NO_ROW;
  }

  /** Restarts, during apply, the age of the transaction at {@code position} if it is open. */
  public void restartAge(long position, long timestampMs) {
    int transaction = transactions.findTransaction(position);
    if (transaction != NO_ROW) {
      transactions.setPreparedAtMs(
          transaction, Math.max(timestampMs, transactions.getPreparedAtMs(transaction)));
    }
  }

  /**
   * Postpones the checks of the transactions whose position passes {@code condition}. Call it
   * before any leadership.
   */
  public void setCheckSuppression(LongPredicate condition) {
    isCheckSuppressed = condition;
  }

  /** Rolls back, during apply, the transaction at {@code position} if it is open. */
  public void rollBackTransaction(long position) {
    decideTransaction(position, false);
  }

  /** Returns whether the transaction at {@code position} is remembered as rolled back. */
  public boolean wasRolledBack(long position) {
    return history.containsDecision(position, false);
  }

  /**
   * Returns the position of the rolled-back transaction of the decided half message at {@code
   * position}, or -1. The result is exact only while that message's decision is remembered.
   */
  public long findRollback(long position) {
    return history.findNearestRollback(position - Limits.MAX_COMMAND_BYTES, position);
  }

  public SealedQueueHolds getSealedQueueHolds() {
    return sealedQueueHolds;
  }

  public FifoMerger getFifoMerger() {
    return fifoMerger;
  }

  public TransactionMoves getMoves() {
    return moves;
  }

  public CheckRelayReport describeCheckRelays() {
    return new CheckRelayReport(
        checker == null || checker.mayHaveOldProducer(),
        queues.getMetadata().getGroups().stream()
            .filter(group -> !group.isActive())
            .map(GroupMetadata::groupId)
            .filter(groupId -> importedIds.hasImportFrom(groupId, this::isOpen))
            .toList());
  }

  public int getOpenCount() {
    return transactions.getCount();
  }

  /** Returns the estimated heap bytes of open transactions and held messages. */
  public long getUsedBytes() {
    return memory.getUsedBytes();
  }

  /** Returns a lower bound of the held messages' positions, or Long.MAX_VALUE if there are none. */
  public long getLowestHeldPosition() {
    // Unless a release is under way, a held message is reordered, or follows the first record of an
    // open transaction.
    if (fifos.hasReleasableMessage()) {
      return 0;
    }
    int oldest = transactions.getOldest();
    return Math.min(
        Math.min(fifos.getLowestReorderedPosition(), moves.getLowestStagedPosition()),
        oldest == NO_ROW ? Long.MAX_VALUE : transactions.getPosition(oldest));
  }

  /** Returns a scan of all half messages, and of the messages that wait behind them. */
  public ReferenceScan scanReferences() {
    return ReferenceScan.concatenateScans(
        List.of(moves::scanStagedReferences, messages::scanReferences));
  }

  @Override
  public void poll() {
    if (checker == null || timeoutScan == null) {
      return;
    }
    if (checker.poll()) {
      context.requestPoll();
    }
    if (context.dispatcher().getFreeze().isActive()) {
      return;
    }
    List<DecideTransactionsRequest.Decision> rollbacks = timeoutScan.findRollbacks();
    if (!rollbacks.isEmpty()) {
      LOGGER.warn(
          "Rolling back {} transactions that exceed their transaction-timeout", rollbacks.size());
      context
          .proposer()
          .proposeCommand(
              CommandType.DECIDE_TRANSACTIONS, new DecideTransactionsRequest(rollbacks));
    }
    if (fifos.hasReleasableMessage() && !releaseProposed) {
      releaseProposed = true;
      context.proposer().proposeCommand(CommandType.RELEASE_MESSAGES, Encodable.EMPTY);
    }
  }

  @Override
  public void collectHealthIssues(List<HealthIssue> issues) {
    if (checker != null) {
      checker
          .describeLongOpenTransaction()
          .ifPresent(
              alert -> issues.add(new HealthIssue(HealthCause.TRANSACTION_UNRESOLVED, alert)));
    }
  }

  @Override
  public void onLeadershipGained() {
    checker =
        new CheckSender(
            context.clock(),
            context::getGroupTimeMs,
            context.peers(),
            transactions,
            describer,
            isCheckSuppressed);
    timeoutScan = new TimeoutScan(context, queues, transactions, messages, ageCorrection);
    releaseProposed = false;
  }

  @Override
  public void collectMetrics(List<MetricSample> samples) {
    if (context.log().isLeader()) {
      int oldest = transactions.getOldest();
      long ageMs =
          oldest == NO_ROW ? 0 : context.getGroupTimeMs() - transactions.getPreparedAtMs(oldest);
      samples.add(MetricSample.ofCount(Metric.OPEN_TRANSACTIONS, getOpenCount()));
      samples.add(MetricSample.ofDuration(Metric.OLDEST_TRANSACTION_AGE_SECONDS, ageMs));
    }
  }

  @Override
  public void onLeadershipLost() {
    transactions.closeCursors();
    checker = null;
    timeoutScan = null;
  }

  @Override
  public void onConnectionClosed(ClientConnection connection) {
    if (checker != null) {
      checker.onConnectionClosed(connection);
    }
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    HeldMessages capturedMessages = new HeldMessages(messages);
    OpenTransactions capturedTransactions = new OpenTransactions(transactions, capturedMessages);
    KeyFifos capturedFifos = new KeyFifos(fifos, capturedMessages);
    builder.addSnapshotSection(
        OPEN_SECTION,
        target -> {
          capturedTransactions.encode(target);
          capturedFifos.encode(target);
        });
    builder.addSnapshotSection(HISTORY_SECTION, history.captureState());
    moves.captureCheckpoint(builder);
  }

  private static boolean isOrdered(long keyHash, boolean isDelayed) {
    return keyHash != KeyHash.NO_KEY && !isDelayed;
  }

  private int addMessage(ByteBuf buffer, int index, long position) {
    boolean storesChecksum = context.log().getFormatVersion() >= FormatVersion.V4;
    return messages.addMessage(
        buffer,
        index,
        position,
        storesChecksum ? ReferenceChecksum.of(buffer, index) : ReferenceChecksum.NONE);
  }

  private int holdHalfMessage(ByteBuf buffer, int index, long position) {
    int message = addMessage(buffer, index, position);
    TopicMetadata topic = Objects.requireNonNull(queues.findTopic(messages.getQueueId(message)));
    if (messages.isDelayed(message)) {
      timers.holdTimer(position);
    } else if (isOrdered(messages.getKeyHash(message), /* isDelayed= */ false)
        && topic.config().transactionOrder() == TransactionOrder.PREPARE) {
      fifos.appendMessage(message);
    }
    return message;
  }

  private void handleDecisions(Request request, DecideTransactionsRequest decide) {
    if (movedDecisions.tryForwardRequest(request, decide)) {
      return;
    }
    NamePatterns producerGroups =
        request
            .connection()
            .getPrincipal()
            .selectScope(Privilege.PRODUCER_GROUP, decide.producerGroups());
    context
        .proposer()
        .proposeRequest(
            request,
            CommandType.DECIDE_TRANSACTIONS,
            new DecideTransactionsRequest(
                decide.decisions().stream()
                    .map(
                        decision ->
                            new DecideTransactionsRequest.Decision(
                                context.recordIds().toPosition(decision.position()),
                                decision.commit()))
                    .toList(),
                producerGroups));
  }

  private void handleGrantCredits(Request request, GrantCheckCreditsRequest grant) {
    Objects.requireNonNull(checker).setCredits(grant, request.connection());
    request.sendResponse(Encodable.EMPTY);
  }

  private void handleRelayedChecks(Request request, TransactionList checks) {
    Objects.requireNonNull(checker).pushRelayedChecks(checks);
    request.sendResponse(Encodable.EMPTY);
  }

  private void handleList(Request request, ListTransactionsRequest page) {

    TransactionDescriber.Batch batch = describer.newBatch();
    for (int transaction =
            transactions.findTransactionAfter(context.recordIds().toPosition(page.afterPosition()));
        transaction != NO_ROW && !batch.isFull();
        transaction = transactions.getNext(transaction)) {
      addWithBlockedKey(batch, transaction);
    }
    batch.readDescriptions(request::sendResponse);
  }

  private void addWithBlockedKey(TransactionDescriber.Batch batch, int transaction) {
    int blocking = transactions.getFirstMessage(transaction);
    int waitingCount = 0;
    int maxCount = -1;
    for (int message = blocking;
        message != NO_ROW;
        message = messages.getNextInTransaction(message)) {
      int count = fifos.countSuccessors(message);
      waitingCount += count;
      if (messages.isInFifo(message) && count > maxCount) {
        maxCount = count;
        blocking = message;
      }
    }
    batch.addTransaction(transaction, blocking, waitingCount);
  }

  private boolean applyDecisions(Command command) {
    DecideTransactionsRequest decide = DecideTransactionsRequest.decode(command.body().duplicate());
    List<ErrorCode> results = tryDecide(decide);
    if (results != null && command.request() != null) {
      movedDecisions.sendResponse(command.request(), decide, results);
    }
    return results != null;
  }

  private @Nullable List<ErrorCode> tryDecide(DecideTransactionsRequest decide) {
    if (!queues.hasCapacity() || !timers.hasCapacity()) {
      return null;
    }
    List<ErrorCode> results = new ArrayList<>();
    boolean isRestricted = !decide.producerGroups().matchesAllNames();
    for (DecideTransactionsRequest.Decision decision : decide.decisions()) {
      results.add(
          isRestricted && isOfOtherGroup(decision.position(), decide.producerGroups())
              ? ErrorCode.PERMISSION_DENIED
              : decideTransaction(decision.position(), decision.commit()));
    }
    releaseMessages();
    return results;
  }

  private boolean isOfOtherGroup(long position, NamePatterns producerGroups) {
    int transaction = transactions.findTransaction(position);
    return transaction != NO_ROW
        && !producerGroups.matchesName(transactions.getProducerGroup(transaction));
  }

  private ErrorCode decideTransaction(long position, boolean commit) {
    int transaction = transactions.findTransaction(position);
    if (transaction == NO_ROW) {
      if (history.containsDecision(position, commit)) {
        return ErrorCode.NONE;
      }
      return history.containsDecision(position, !commit)
          ? ErrorCode.TRANSACTION_CONFLICT
          : ErrorCode.TRANSACTION_NOT_FOUND;
    }
    history.addDecision(position, commit);
    // The leader delays decisions during a freeze, so this is rare enough to affect any shard.
    context.dispatcher().getFreeze().thawShard();
    endTransaction(transaction, commit);
    return ErrorCode.NONE;
  }

  private void endTransaction(int transaction, boolean commit) {
    int message = transactions.getFirstMessage(transaction);
    memory.countTransaction(transaction, -1);
    transactions.removeTransaction(transaction);
    while (message != NO_ROW) {
      int next = messages.getNextInTransaction(message);
      decideMessage(message, commit);
      message = next;
    }
  }

  private void decideMessage(int message, boolean commit) {
    if (messages.isInFifo(message)) {
      fifos.decideMessage(message, commit);
      memory.countWaitingMessage(message, 1);
      return;
    }
    messages.setState(message, commit ? State.DELIVERABLE : State.ROLLED_BACK);
    // A message that is positioned at its commit can meet a backlog once its topic was altered.
    if (commit && !messages.isDelayed(message) && fifos.getLength(fifos.getOrderKey(message)) > 0) {
      fifos.appendCommittedMessage(message);
      memory.countWaitingMessage(message, 1);
    } else {
      releaseMessage(message);
    }
  }

  private boolean applyRelease() {
    if (!queues.hasCapacity()) {
      return false;
    }
    releaseProposed = false;
    releaseMessages();
    return true;
  }

  private void releaseMessages() {
    for (int count = 0; count < MAX_RELEASES_PER_COMMAND && fifos.hasReleasableMessage(); count++) {
      int message = fifos.takeReleasableMessage();
      memory.countWaitingMessage(message, -1);
      releaseMessage(message);
    }
  }

  /** Passes a decided message that nothing precedes to its queue or timer, or drops it. */
  private void releaseMessage(int message) {
    long position = messages.getPosition(message);
    int queueId = messages.getQueueId(message);
    int checksum = messages.getChecksum(message);
    long keyHash = messages.getKeyHash(message);
    boolean deliverable = messages.getState(message) == State.DELIVERABLE;
    if (messages.isDelayed(message)) {
      if (deliverable) {
        timers.scheduleTimer(
            messages.getDeliverAtMs(message),
            queueId,
            position,
            messages.getSize(message),
            checksum,
            messages.getTagHash(message),
            keyHash);
      } else {
        timers.dropHeldTimer(position);
      }
    } else if (deliverable) {
      queues.publishMessage(
          queueId,
          position,
          messages.getSize(message),
          checksum,
          messages.getTagHash(message),
          keyHash);
      queues.extendHandover(queueId, position, keyHash);
    }
    messages.freeMessage(message);
  }

  private final class MoveHost implements TransactionMoves.Host {
    @Override
    public void dropTransaction(int transaction) {
      endTransaction(transaction, /* commit= */ false);
    }

    @Override
    public void onTransactionImported(int transaction) {
      if (checker != null) {
        checker.onTransactionImported(transaction);
      }
    }
  }
}
