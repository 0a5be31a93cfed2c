package io.pomelo.broker.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.Command;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.move.ImportCursor;
import io.pomelo.protocol.move.MoveDecision;
import io.pomelo.protocol.move.PageItems;
import io.pomelo.protocol.move.ShardPage;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the pages and the decisions of the moves to this group. */
final class ShardImports {
  /** Staged records whose transactions have ended may exceed the held ones by this many. */
  static final int SPARE_STAGED_RECORDS = 4096;

  private static final Logger LOGGER = LoggerFactory.getLogger(ShardImports.class);
  private static final String SECTION = "shard-imports";

  private final MoveContext context;
  private final Map<Long, ShardImport> importsByMoveId = new TreeMap<>();

  /** The import of each hidden queue, so that firing needs no search. */
  private final Int2ObjectHashMap<ShardImport> importsByQueueId = new Int2ObjectHashMap<>();

  ShardImports(MoveContext context, Checkpoint checkpoint) {
    this.context = context;
    ByteBuf section = checkpoint.getSection(SECTION);
    while (section != null && section.isReadable()) {
      importsByMoveId.put(section.readLong(), ShardImport.decode(section));
    }
    onMetadataChanged();
    context.timers().setFiringFilter(this::acceptTimer);
  }

  /** Returns the state of a pending move to this group. */
  ShardImport getImport(PendingMove move) {
    return Objects.requireNonNull(importsByMoveId.get(move.getId()));
  }

  long getMemoryBytes() {
    return importsByMoveId.values().stream().mapToLong(ShardImport::getMemoryBytes).sum();
  }

  /** Gives each pending move its state, and discards that of the moves that have ended. */
  void onMetadataChanged() {
    for (long moveId : List.copyOf(importsByMoveId.keySet())) {
      if (context.pendingMoves().findIncomingMove(moveId) == null) {
        importsByMoveId.remove(moveId);
        context.transactions().discardStagedRecords(moveId);
      }
    }
    importsByQueueId.clear();
    for (PendingMove move : context.pendingMoves().listIncomingMoves()) {
      ShardImport state = importsByMoveId.computeIfAbsent(move.getId(), _ -> new ShardImport());
      move.shard().queues().forEach(queue -> importsByQueueId.put(queue.targetQueueId(), state));
    }
    countUndecidedImports();
  }

  /**
   * Imports the page whose items are the readable bytes of {@code command}'s body, and returns why
   * its freeze cannot succeed, or null.
   */
  @Nullable String importPage(ShardPage page, Command command, int bodyIndex) {
    PendingMove move = context.pendingMoves().findIncomingMove(page.moveId());
    ShardImport state = importsByMoveId.get(page.moveId());
    ImportCursor next = page.cursor();
    if (move == null
        || state == null
        || state.isReady()
        || move.layoutHash() != page.layoutHash()
        || next.exportId() < state.getCursor().exportId()) {
      return "the move has changed since the page was read";
    }
    if (next.exportId() > state.getCursor().exportId()
        && state.getCursor().exportId() != ImportCursor.NONE.exportId()) {
      LOGGER.info("The copy of shard {} starts again", move.move().shardId());
      context.queues().getMoves().reopenHiddenQueues(move.move());
      context.transactions().discardStagedRecords(move.getId());
      state.restartCopy();
    }
    if (next.freeze().freezeId() != state.getCursor().freeze().freezeId()) {
      state.endFreeze();
    }
    state.setCursor(next);
    state.addCopiedBytes(command.body().readableBytes());
    ItemImporter importer =
        new ItemImporter(move, state, command.body(), command.position() - bodyIndex);
    PageItems.readItems(command.body(), importer);
    if (!next.isFrozen()
        && page.heldCount() != ShardPage.UNKNOWN_COUNT
        && context.transactions().countStagedRecords(move.getId())
            > 2L * page.heldCount() + SPARE_STAGED_RECORDS) {
      restartHeldRecords(move, state);
    }
    String failure =
        importer.failure == null && page.status() == ShardPage.Status.COMPLETE
            ? checkState(move, state)
            : importer.failure;
    if (failure != null) {
      state.endFreeze();
    } else if (page.status() == ShardPage.Status.COMPLETE) {
      state.markReady();
      countUndecidedImports();
    }
    return failure;
  }

  /**
   * Applies the source's decision. One of an earlier freeze can only be a handover, after a
   * restore.
   */
  void finishImport(MoveDecision decision) {
    PendingMove move = context.pendingMoves().findIncomingMove(decision.moveId());
    if (move != null && decision.isHandover()) {
      activateShard(move);
    } else if (move != null
        && getImport(move).getCursor().freeze().freezeId() == decision.freezeId()) {
      getImport(move).endFreeze();
      countUndecidedImports();
    }
  }

  /** Makes the shard visible. Only a restored group is not ready then, and serves what it has. */
  void activateShard(PendingMove move) {
    long startMs = context.getMonotonicMs();
    ShardImport state = getImport(move);
    if (!state.isReady()) {
      LOGGER.warn(
          "Shard {} was handed over after this group's backup, so its live state is incomplete",
          move.move().shardId());
      state.endFreeze();
    }
    // The change of metadata must not discard the staged records.
    importsByMoveId.remove(move.getId());
    context.queues().getMoves().applyDecision(move.move());
    context
        .participants()
        .forEach(
            (name, participant) -> participant.importState(move.shard(), state.listParts(name)));
    context.transactions().discardStagedRecords(move.getId());
    context.ownership().recordActivation(context.getCommandId());
    LOGGER.info(
        "Took shard {} over from broker group {}: {} queues in {} ms",
        move.move().shardId(),
        move.move().sourceGroupId(),
        move.shard().queues().size(),
        context.getMonotonicMs() - startMs);
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (!importsByMoveId.isEmpty()) {
      context
          .broker()
          .addSection(
              builder,
              SECTION,
              target ->
                  importsByMoveId.forEach(
                      (moveId, state) -> state.encode(target.writeLong(moveId))));
    }
  }

  private void restartHeldRecords(PendingMove move, ShardImport state) {
    context.transactions().discardStagedRecords(move.getId());
    state.setCursor(state.getCursor().withoutHeldRecords());
  }

  private @Nullable String checkState(PendingMove move, ShardImport state) {
    if (!state.hasAllTimers()) {
      return "a timer fell due on the target during the freeze";
    }
    try {
      context
          .participants()
          .forEach(
              (name, participant) -> participant.checkImport(move.shard(), state.listParts(name)));
      return null;
    } catch (PomeloException refusal) {
      if (refusal.getErrorCode() == ErrorCode.MESSAGE_NOT_FOUND
          && context.broker().log().getFormatVersion() >= FormatVersion.V5) {
        // A topic's deletion has added a record behind the cursor, and the copies must be in order.
        restartHeldRecords(move, state);
      }
      return refusal.getMessage();
    }
  }

  private boolean acceptTimer(int queueId, long dueMs) {
    ShardImport state = importsByQueueId.isEmpty() ? null : importsByQueueId.get(queueId);
    return state == null || state.fireTimer(queueId, dueMs);
  }

  private void countUndecidedImports() {
    context
        .ownership()
        .setUndecidedImportCount(
            (int) importsByMoveId.values().stream().filter(ShardImport::isReady).count());
  }

  private final class ItemImporter implements PageItems.Visitor {
    private final PendingMove move;
    private final ShardImport state;
    private final ByteBuf body;

    /** The log position of index 0 of the body. */
    private final long basePosition;

    private long partBytes;
    private @Nullable String failure;

    ItemImporter(PendingMove move, ShardImport state, ByteBuf body, long basePosition) {
      this.move = move;
      this.state = state;
      this.body = body;
      this.basePosition = basePosition;
    }

    @Override
    public void visitQueueStart(int queueId, long historyOffset, long startOffset) {
      context.queues().getMoves().resetHiddenQueue(queueId, historyOffset, startOffset);
      state.startQueue(queueId);
    }

    @Override
    public void visitMessages(int queueId, int index, int size) {
      if (!context.history().importPage(queueId, body.slice(index, size), basePosition + index)) {
        failure = "the messages of queue " + queueId + " do not continue at its end";
      }
    }

    @Override
    public void visitSharedMessages(int index, int size) {
      if (!context.history().importSharedPage(body.slice(index, size), basePosition + index)) {
        failure = "the messages of split queues do not continue at their ends";
      }
    }

    @Override
    public void visitTimer(long recordId, int index) {
      context.timers().importTimer(body, index, basePosition + index, toSourceId(recordId));
      context.history().addOrigin(body, index, basePosition + index);
    }

    @Override
    public void visitCancellation(long recordId, long dueMs) {
      context
          .timers()
          .getCancellations()
          .addCancellation(move.getId(), toSourceId(recordId), dueMs);
    }

    @Override
    public void visitHeldRecord(long recordId, int index) {
      context.transactions().stageRecord(move.getId(), recordId, body, index, basePosition + index);
      context.history().addOrigin(body, index, basePosition + index);
    }

    @Override
    public void visitHorizon(int index) {
      state.beginNearTimers(basePosition + index, state.getCursor().freeze().horizonMs());
      context
          .timers()
          .getVoidTimers()
          .voidTimers(move.shard(), basePosition + index, state.getMinHorizonMs());
    }

    @Override
    public void visitStatePart(String participant, byte[] part) {
      partBytes += part.length;
      try {
        context.broker().memory().checkGrowth(MemoryUse.MOVES, partBytes);
        state.addPart(participant, part);
      } catch (PomeloException refusal) {
        failure = refusal.getMessage();
      }
    }

    private GlobalRecordId toSourceId(long recordId) {
      return new GlobalRecordId(move.move().sourceGroupId(), recordId);
    }
  }
}
