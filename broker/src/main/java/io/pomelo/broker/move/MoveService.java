package io.pomelo.broker.move;

import io.pomelo.broker.admission.ReplicaBacklog;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.history.HistoryService;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.broker.shard.MoveParticipant;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.broker.timer.TimerMoves;
import io.pomelo.broker.transaction.TransactionMoves;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.protocol.move.MoveDecision;
import io.pomelo.protocol.move.MoveReport;
import io.pomelo.protocol.move.ShardPage;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Connects both sides of this group's moves to the broker, and accounts their memory. */
public final class MoveService implements BrokerComponent {
  private final MoveContext context;
  private final ShardExports exports;
  private final ShardImports imports;
  private final ExportService exportService;
  private final ImportThrottle throttle;
  private final HandoverPacer pacer = new HandoverPacer();
  private final RestoreCheck restoreCheck;

  /** Empty unless this replica leads. */
  private final Map<Long, ImportDriver> driversByMoveId = new TreeMap<>();

  private long accountedBytes;

  /** Whether the command that is being applied has taken a queue away from this group. */
  private boolean hasLostQueue;

  /**
   * @param participants by a name that the wire format contains, in the order of their calls
   */
  public MoveService(
      BrokerContext broker,
      Checkpoint checkpoint,
      QueueTable queues,
      HistoryService history,
      TimerMoves timers,
      TransactionMoves transactions,
      ShardOwnership ownership,
      SequencedMap<String, MoveParticipant> participants,
      DiskUsage diskUsage,
      ReplicaBacklog backlog) {
    context =
        new MoveContext(
            broker,
            queues,
            history,
            timers,
            transactions,
            ownership,
            new PendingMoves(broker.groupId(), queues),
            participants);
    throttle = new ImportThrottle(diskUsage, backlog);
    restoreCheck = new RestoreCheck(context);
    queues.getConfirmation().setMoveCheck(restoreCheck::isComplete);
    exports = new ShardExports(context, checkpoint);
    imports = new ShardImports(context, checkpoint);
    exportService = new ExportService(context, exports, this::registerCommand);
    registerCommand(CommandType.IMPORT_PAGE, this::applyPage);
    registerCommand(CommandType.LEARN_DECISION, this::applyDecision);
    queues.getMoves().addOwnerChangeListener(this::onOwnerPublished);
    queues
        .getListeners()
        .addNarrowingListener(queueId -> hasLostQueue |= queues.findTopic(queueId) == null);
    queues.getListeners().addUpdateListener(this::onMetadataChanged);
    broker
        .recordIds()
        .addRestoreListener(
            _ -> {
              exports.endAllExports();
              restoreCheck.restartCheck();
              accountMemory();
            });
    broker
        .memory()
        .registerRecount(
            MemoryUse.MOVES,
            () -> computeMemoryBytes() + timers.getCancellations().getMemoryBytes());
    accountMemory();
  }

  /** Returns what the leader tells the controller about each move of this group. */
  public List<MoveReport> listReports() {
    int groupId = context.broker().groupId();
    List<MoveReport> reports = new ArrayList<>();
    for (ShardMove move : context.queues().getMetadata().getShards().moves()) {
      boolean isSource = move.sourceGroupId() == groupId;
      ImportDriver driver = driversByMoveId.get(move.moveId());
      if (!move.isPending() && (isSource || move.targetGroupId() == groupId)) {
        reports.add(
            new MoveReport(
                move.moveId(), isSource ? MoveReport.Stage.HANDED_OVER : MoveReport.Stage.ACTIVE));
      } else if (isSource
          && move.state() == ShardMove.State.CANCELLING
          && !context.queues().getConfirmation().isPending()) {
        reports.add(new MoveReport(move.moveId(), MoveReport.Stage.CANCELLED));
      } else if (driver != null) {
        reports.add(driver.createReport());
      }
    }
    return reports;
  }

  /**
   * Returns whether {@code update} publishes a handover that this group is not ready for. Then it
   * was restored after the source's decision, and confirmed before the controller learned of that.
   */
  public boolean publishesLostHandover(MetadataUpdate update) {
    ShardTable next = update.shards();
    return next != null
        && context.pendingMoves().listIncomingMoves().stream()
            .filter(move -> !imports.getImport(move).isReady())
            .map(move -> next.findMove(move.getId()))
            .anyMatch(move -> move != null && !move.isPending());
  }

  @Override
  public void poll() {
    if (!context.broker().log().isLeader() || context.queues().getExclusion().isExcluded()) {
      return;
    }
    if (context.queues().getConfirmation().isPending()) {
      restoreCheck.poll();
      return;
    }
    exportService.poll();
    if (!driversByMoveId.isEmpty()) {
      driversByMoveId.keySet().stream()
          .filter(moveId -> context.pendingMoves().findIncomingMove(moveId) == null)
          .toList()
          .forEach(moveId -> Objects.requireNonNull(driversByMoveId.remove(moveId)).close());
    }
    for (PendingMove move : context.pendingMoves().listIncomingMoves()) {
      driversByMoveId
          .computeIfAbsent(
              move.getId(),
              _ -> new ImportDriver(context, move, imports.getImport(move), throttle, pacer))
          .advanceImport(move);
    }
  }

  @Override
  public void onLeadershipGained() {
    exportService.onLeadershipGained();
  }

  @Override
  public void onLeadershipLost() {
    exportService.onLeadershipLost();
    driversByMoveId.values().forEach(ImportDriver::close);
    driversByMoveId.clear();
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    exports.captureCheckpoint(builder);
    imports.captureCheckpoint(builder);
  }

  private void registerCommand(int commandType, Consumer<Command> handler) {
    context
        .broker()
        .dispatcher()
        .registerCommandHandler(
            commandType,
            command -> {
              if (!context.queues().hasCapacity() || !context.timers().hasCapacity()) {
                return false;
              }
              handler.accept(command);
              accountMemory();
              return true;
            });
  }

  private void applyPage(Command command) {
    int bodyIndex = command.body().readerIndex();
    ShardPage page = ShardPage.decode(command.body());
    String failure = imports.importPage(page, command, bodyIndex);
    ImportDriver driver = driversByMoveId.get(page.moveId());
    if (driver != null) {
      driver.onPageApplied(page, failure);
    }
  }

  private void applyDecision(Command command) {
    MoveDecision decision = MoveDecision.decode(command.body());
    PendingMove outgoing = context.pendingMoves().findOutgoingMove(decision.moveId());
    if (outgoing != null && decision.isHandover()) {
      exports.handOverShard(outgoing);
    } else {
      imports.finishImport(decision);
    }
    ImportDriver driver = driversByMoveId.get(decision.moveId());
    if (driver != null) {
      driver.onDecisionApplied();
    }
  }

  /** The controller was faster than the source's response, or this group was restored. */
  private void onOwnerPublished(ShardMove move) {
    if (move.sourceGroupId() == context.broker().groupId()) {
      exports.handOverShard(PendingMove.ofMove(move));
    } else {
      imports.activateShard(PendingMove.ofMove(move));
    }
    accountMemory();
  }

  /** A restored group can also lose queues to a move that it has never seen. */
  private void onMetadataChanged() {
    if (hasLostQueue) {
      hasLostQueue = false;
      context.transactions().dropDepartedTransactions();
      context
          .ownership()
          .recordHandover(
              context.broker().dispatcher().getCommandPosition(), context.getCommandId());
    }
    exports.onMetadataChanged();
    imports.onMetadataChanged();
    accountMemory();
  }

  private long computeMemoryBytes() {
    return exports.getMemoryBytes()
        + imports.getMemoryBytes()
        + context.timers().getMemoryBytes()
        + context.transactions().getMemoryBytes();
  }

  private void accountMemory() {
    long byteCount = computeMemoryBytes();
    context.broker().memory().addBytes(MemoryUse.MOVES, byteCount - accountedBytes);
    accountedBytes = byteCount;
  }
}
