package io.pomelo.broker.transaction;

import static io.pomelo.broker.transaction.RowPool.NO_ROW;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.ImportedIds;
import io.pomelo.broker.shard.MoveParticipant;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.broker.shard.RecordReference;
import io.pomelo.broker.shard.SourceQueues;
import io.pomelo.broker.timer.TimerMoves;
import io.pomelo.broker.transaction.HeldMessages.State;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.log.ReferenceChecksum;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Moves a shard's open transactions, and the messages that wait behind them. */
public final class TransactionMoves implements MoveParticipant {
  /** The memory that a held record takes on the target until the activation. */
  public static final int STAGED_RECORD_BYTES = StagedRecords.RECORD_BYTES;

  /**
   * The queue id in the copy of a half message whose topic was deleted. Its generation is the one
   * that {@link QueueIds} omits, so the target drops it at the decision, as the source would.
   */
  public static final int DELETED_QUEUE_ID = QueueIds.of(QueueIds.GENERATION_COUNT, 0);

  private static final String SECTION = "staged-records";

  /** No session of this group has sent an imported transaction. */
  private static final long NO_SESSION = 0;

  /** What this class needs of the {@link TransactionService}. */
  interface Host {
    /** Rolls a transaction back, without remembering that as its decision. */
    void dropTransaction(int transaction);

    void onTransactionImported(int transaction);
  }

  private final BrokerContext context;
  private final QueueTable queues;
  private final TimerMoves timers;
  private final ImportedIds importedIds;
  private final HeldMessages messages;
  private final OpenTransactions transactions;
  private final KeyFifos fifos;
  private final TransactionMemory memory;
  private final Host host;
  private final Map<Long, StagedRecords> stagedByMoveId = new TreeMap<>();

  TransactionMoves(
      BrokerContext context,
      Checkpoint checkpoint,
      QueueTable queues,
      TimerMoves timers,
      ImportedIds importedIds,
      HeldMessages messages,
      OpenTransactions transactions,
      KeyFifos fifos,
      TransactionMemory memory,
      Host host) {
    this.context = context;
    this.queues = queues;
    this.timers = timers;
    this.importedIds = importedIds;
    this.messages = messages;
    this.transactions = transactions;
    this.fifos = fifos;
    this.memory = memory;
    this.host = host;
    ByteBuf section = checkpoint.getSection(SECTION);
    while (section != null && section.isReadable()) {
      stagedByMoveId.put(section.readLong(), StagedRecords.decode(section));
    }
  }

  /**
   * Returns the held records of {@code shard} that may be delivered, in log order. It includes the
   * first message of a transaction whose topic was deleted, with {@link #DELETED_QUEUE_ID}.
   */
  public List<RecordReference> listHeldRecords(SourceQueues shard) {
    return IntStream.concat(
            streamMessages(shard)
                .filter(message -> messages.getState(message) != State.ROLLED_BACK),
            streamTransactions(shard)
                .map(transactions::getFirstMessage)
                .filter(message -> !hasQueue(message)))
        .mapToObj(
            message ->
                new RecordReference(
                    hasQueue(message) ? messages.getQueueId(message) : DELETED_QUEUE_ID,
                    messages.getPosition(message),
                    messages.getSize(message),
                    messages.getChecksum(message)))
        .sorted(Comparator.comparingLong(RecordReference::position))
        .toList();
  }

  /** Returns why {@code shard} cannot freeze now, or null. Apply may depend on the result. */
  public @Nullable String findFreezeObstacle(SourceQueues shard) {
    if (fifos.hasReleasableMessage()) {
      return "messages behind a decided transaction are being released";
    }
    return transactions
        .streamTransactions()
        .filter(
            transaction ->
                streamRoutedMessages(transaction)
                        .mapToObj(message -> isMoving(shard, message))
                        .distinct()
                        .count()
                    > 1)
        .mapToObj(
            transaction ->
                "an open transaction of producer group '%s' has %s; see 'pomelo transaction list'"
                    .formatted(
                        transactions.getProducerGroup(transaction),
                        streamRoutedMessages(transaction).allMatch(this::hasQueue)
                            ? "messages inside and outside the shard"
                            : "a message in a deleted topic, and must be decided first"))
        .findFirst()
        .orElse(null);
  }

  @Override
  public List<byte[]> exportState(MovingShard movingShard) {
    SourceQueues shard = new SourceQueues(queues, movingShard);
    List<HeldState.FifoEntry> fifoEntries =
        streamMessages(shard)
            .filter(message -> messages.isInFifo(message) && fifos.getHead(message) == message)
            .flatMap(
                head ->
                    IntStream.iterate(head, message -> message != NO_ROW, messages::getNextInFifo))
            .filter(message -> messages.getState(message) != State.ROLLED_BACK)
            .mapToObj(
                message ->
                    new HeldState.FifoEntry(
                        getRecordId(message), messages.getState(message) == State.DELIVERABLE))
            .toList();
    return new HeldState(
            streamTransactions(shard).mapToObj(this::exportTransaction).toList(), fifoEntries)
        .encodeParts();
  }

  private HeldState.Transaction exportTransaction(int transaction) {
    return new HeldState.Transaction(
        transactions.getProducerGroup(transaction),
        transactions.getPreparedAtMs(transaction),
        streamNeededMessages(transaction)
            .mapToObj(
                message ->
                    new HeldState.HalfMessage(
                        getRecordId(message),
                        timers.isCancelledWhileHeld(messages.getPosition(message))))
            .toList());
  }

  /** {@link #dropDepartedTransactions} follows, also where a restored group omits this call. */
  @Override
  public void discardState(MovingShard shard) {}

  /**
   * Forgets, during apply, the transactions that have no queue here any more. The messages behind
   * them are then released, and dropped for the same reason.
   */
  public void dropDepartedTransactions() {
    int[] departed =
        transactions
            .streamTransactions()
            .filter(transaction -> streamMessages(transaction).noneMatch(this::hasQueue))
            .toArray();
    Arrays.stream(departed).forEach(host::dropTransaction);
    memory.recountTopics();
  }

  /**
   * Keeps, during apply, the imported record at {@code index}, which is stored at {@code position}.
   */
  public void stageRecord(long moveId, long sourceId, ByteBuf buffer, int index, long position) {
    stagedByMoveId
        .computeIfAbsent(moveId, _ -> new StagedRecords())
        .addRecord(sourceId, buffer, index, position);
  }

  public int countStagedRecords(long moveId) {
    StagedRecords staged = stagedByMoveId.get(moveId);
    return staged == null ? 0 : staged.getCount();
  }

  public void discardStagedRecords(long moveId) {
    stagedByMoveId.remove(moveId);
  }

  public long getMemoryBytes() {
    return (long) STAGED_RECORD_BYTES
            * stagedByMoveId.values().stream().mapToInt(StagedRecords::getCount).sum()
        + (long) ImportedIds.ENTRY_BYTES * importedIds.getCount();
  }

  @Override
  public void checkImport(MovingShard shard, List<byte[]> parts) {
    HeldState state = HeldState.decodeParts(parts);
    StagedRecords staged = stagedByMoveId.getOrDefault(shard.moveId(), new StagedRecords());
    if (state.streamRecordIds().anyMatch(recordId -> staged.findRecord(recordId) == null)) {
      throw new PomeloException(ErrorCode.MESSAGE_NOT_FOUND, "a held message has not been copied");
    }
    memory.checkImport(state);
  }

  @Override
  public void importState(MovingShard shard, List<byte[]> parts) {
    HeldState state = HeldState.decodeParts(parts);
    StagedRecords staged = stagedByMoveId.getOrDefault(shard.moveId(), new StagedRecords());
    importedIds.removeEndedIds(
        position -> timers.isHeld(position) || transactions.findTransaction(position) != NO_ROW);
    Long2LongHashMap halfMessagesById = new Long2LongHashMap(NO_ROW);
    int[] imported = new int[state.transactions().size()];
    // From the newest, so that the search for each one's index in log order continues the last.
    for (int index = imported.length - 1; index >= 0; index--) {
      HeldState.Transaction transaction = state.transactions().get(index);
      imported[index] =
          transactions.insertTransaction(
              importHalfMessages(transaction, staged, halfMessagesById),
              NO_SESSION,
              transaction.producerGroup(),
              transaction.preparedAtMs(),
              /* later= */ index + 1 < imported.length ? imported[index + 1] : NO_ROW);
    }
    for (HeldState.FifoEntry entry : state.fifoEntries()) {
      if (entry.isDeliverable()) {
        int message = addMessage(Objects.requireNonNull(staged.findRecord(entry.recordId())));
        messages.setState(message, State.DELIVERABLE);
        fifos.appendImportedMessage(message);
        memory.countWaitingMessage(message, 1);
      } else {
        fifos.appendImportedMessage((int) halfMessagesById.get(entry.recordId()));
      }
    }
    for (int transaction : imported) {
      memory.countTransaction(transaction, 1);
      host.onTransactionImported(transaction);
    }
  }

  /** Returns the first message. */
  private int importHalfMessages(
      HeldState.Transaction transaction, StagedRecords staged, Long2LongHashMap halfMessagesById) {
    int previous = NO_ROW;
    for (HeldState.HalfMessage half : transaction.messages()) {
      StagedRecords.StagedRecord record =
          Objects.requireNonNull(staged.findRecord(half.recordId()));
      int message = addMessage(record);
      halfMessagesById.put(half.recordId(), message);
      if (previous == NO_ROW) {
        importedIds.addId(record.position(), record.originalId());
      } else {
        messages.setNextInTransaction(previous, message);
      }
      if (messages.isDelayed(message)) {
        timers.importHeldTimer(
            record.header(), record.position(), record.originalId(), half.isCancelledTimer());
      }
      previous = message;
    }
    return (int) halfMessagesById.get(transaction.messages().getFirst().recordId());
  }

  private int addMessage(StagedRecords.StagedRecord record) {
    return messages.addMessage(
        record.header(), 0, record.position(), ReferenceChecksum.of(record.header(), 0));
  }

  long getLowestStagedPosition() {
    long lowestPosition = Long.MAX_VALUE;
    for (StagedRecords staged : stagedByMoveId.values()) {
      lowestPosition = Math.min(lowestPosition, staged.getLowestPosition());
    }
    return lowestPosition;
  }

  ReferenceScan scanStagedReferences() {
    return visitor -> {
      stagedByMoveId.values().forEach(staged -> staged.visitReferences(visitor));
      return ScanStatus.COMPLETE;
    };
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (!stagedByMoveId.isEmpty()) {
      context.addSection(
          builder,
          SECTION,
          target ->
              stagedByMoveId.forEach((moveId, staged) -> staged.encode(target.writeLong(moveId))));
    }
  }

  private long getRecordId(int message) {
    return context.recordIds().toId(messages.getPosition(message));
  }

  private boolean hasQueue(int message) {
    return queues
            .getResolver()
            .resolveQueue(
                messages.getQueueId(message),
                messages.getPosition(message),
                messages.getKeyHash(message))
        != QueueTable.NO_QUEUE;
  }

  private boolean isMoving(SourceQueues shard, int message) {
    return shard.containsRecord(
        messages.getQueueId(message), messages.getPosition(message), messages.getKeyHash(message));
  }

  private IntStream streamMessages(SourceQueues shard) {
    return IntStream.range(0, messages.getRowLimit())
        .filter(row -> messages.getSize(row) > 0 && isMoving(shard, row));
  }

  private IntStream streamMessages(int transaction) {
    return IntStream.iterate(
        transactions.getFirstMessage(transaction),
        message -> message != NO_ROW,
        messages::getNextInTransaction);
  }

  /**
   * From format version 5, omits the messages of deleted topics, except the first, which has the
   * transaction's id and the content of its checks.
   */
  private IntStream streamNeededMessages(int transaction) {
    int first = transactions.getFirstMessage(transaction);
    boolean omitsDeleted = context.log().getFormatVersion() >= FormatVersion.V5;
    return streamMessages(transaction)
        .filter(message -> !omitsDeleted || message == first || hasQueue(message));
  }

  /**
   * Returns the messages that must all be in one shard: from format version 5, those with a queue.
   */
  private IntStream streamRoutedMessages(int transaction) {
    boolean omitsDeleted = context.log().getFormatVersion() >= FormatVersion.V5;
    return streamMessages(transaction).filter(message -> !omitsDeleted || hasQueue(message));
  }

  /** Returns the transactions that move with {@code shard}. */
  private IntStream streamTransactions(SourceQueues shard) {
    return transactions
        .streamTransactions()
        .filter(
            transaction ->
                streamMessages(transaction).anyMatch(message -> isMoving(shard, message))
                    && streamRoutedMessages(transaction)
                        .allMatch(message -> isMoving(shard, message)));
  }
}
