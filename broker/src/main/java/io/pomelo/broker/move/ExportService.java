package io.pomelo.broker.move;

import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.core.ShardFreeze;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.move.ImportCursor;
import io.pomelo.protocol.move.MoveDecision;
import io.pomelo.protocol.move.ReadShardRequest;
import io.pomelo.protocol.move.ShardPage;
import io.pomelo.raft.machine.Proposer;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The source's side of moves: it answers the target's reads, freezes the shard and decides. */
final class ExportService {
  /** Leaves time to commit the thaw, so that no send waits for a second. */
  static final long FREEZE_TIMEOUT_MS = 800;

  /**
   * After a freeze has ended, the next waits this many times as long for each one that has failed.
   */
  private static final int FREEZE_PAUSE_FACTOR = 2;

  private static final long MAX_FREEZE_PAUSE_MS = 10_000;

  /** Outlasts the interval between two reads of a target that makes progress. */
  private static final long REWRITING_PAUSE_MS = 5000;

  private static final int JOURNAL_DISK_DIVISOR = 32;

  /** What the leader keeps between the reads of one export. */
  private static final class Reader {
    final ExportCache cache = new ExportCache();
    @Nullable PageRead read;
    boolean isEnding;
  }

  private final MoveContext context;
  private final ShardExports exports;
  private final ShardFreeze freeze;
  private final Proposer proposer;

  // Leader state.
  private final Map<Long, Reader> readersByExportId = new TreeMap<>();
  private @Nullable ReadShardRequest freezingRead;
  private OptionalLong freezeStartMs = OptionalLong.empty();
  private boolean isThawProposed;
  private int failedFreezeCount;
  private long nextFreezeMs = Long.MIN_VALUE;

  ExportService(MoveContext context, ShardExports exports, CommandRegistry commands) {
    this.context = context;
    this.exports = exports;
    Dispatcher dispatcher = context.broker().dispatcher();
    freeze = dispatcher.getFreeze();
    proposer = context.broker().proposer();
    dispatcher.registerLeaderHandler(
        FrameType.READ_SHARD, ReadShardRequest::decode, this::handleRead);
    dispatcher.registerLeaderHandler(
        FrameType.DECIDE_MOVE, MoveDecision::decode, this::handleDecision);
    commands.registerCommand(CommandType.BEGIN_EXPORT, this::applyBegin);
    commands.registerCommand(
        CommandType.END_EXPORT,
        command -> exports.endExport(command.body().readLong(), command.body().readLong()));
    commands.registerCommand(CommandType.FREEZE_SHARD, this::applyFreeze);
    commands.registerCommand(CommandType.DECIDE_MOVE, this::applyDecision);
  }

  void onLeadershipGained() {
    if (freeze.isFrozen()) {
      proposeThaw();
    }
  }

  void onLeadershipLost() {
    readersByExportId
        .values()
        .forEach(reader -> abandonRead(reader, ErrorCode.NOT_LEADER, "the node lost leadership"));
    readersByExportId.clear();
    freeze.setProposed(false);
    freezingRead = null;
    freezeStartMs = OptionalLong.empty();
    isThawProposed = false;
  }

  /** Runs on the leader only. */
  void poll() {
    if (freezeStartMs.isPresent()) {
      checkFreeze(freezeStartMs.getAsLong());
    }
    if (readersByExportId.isEmpty() && context.pendingMoves().listOutgoingMoves().isEmpty()) {
      return;
    }
    Set<Long> exportIds = new HashSet<>();
    for (PendingMove move : context.pendingMoves().listOutgoingMoves()) {
      ShardExports.Export export = exports.findExport(move.getId());
      if (export != null) {
        exportIds.add(export.exportId());
        advanceExport(move, export);
      }
    }
    readersByExportId.forEach(
        (exportId, reader) -> {
          if (!exportIds.contains(exportId)) {
            abandonRead(reader, ErrorCode.METADATA_STALE, "the export has ended");
          }
        });
    readersByExportId.keySet().retainAll(exportIds);
  }

  private void advanceExport(PendingMove move, ShardExports.Export export) {
    Reader reader = getReader(export);
    PageRead read = reader.read;
    boolean hasLostCursor = false;
    if (read != null && read.advanceRead()) {
      reader.read = null;
      hasLostCursor = read.hasLostCursor();
    }
    long maxJournalBytes = context.broker().options().diskBudgetBytes() / JOURNAL_DISK_DIVISOR;
    if (!reader.isEnding
        && (hasLostCursor || export.timers().getJournalBytes() > maxJournalBytes)) {
      reader.isEnding = true;
      proposer.proposeCommand(
          CommandType.END_EXPORT,
          target -> target.writeLong(move.getId()).writeLong(export.exportId()));
    }
  }

  private void checkFreeze(long startMs) {
    long nowMs = context.getMonotonicMs();
    if (!freeze.isActive()) {
      failedFreezeCount++;
      nextFreezeMs =
          nowMs
              + Math.min(
                  MAX_FREEZE_PAUSE_MS, (nowMs - startMs) * FREEZE_PAUSE_FACTOR * failedFreezeCount);
      freezeStartMs = OptionalLong.empty();
    } else if (freeze.isFrozen() && !isThawProposed && nowMs - startMs >= FREEZE_TIMEOUT_MS) {
      proposeThaw();
    }
  }

  private void proposeThaw() {
    isThawProposed = true;
    proposer.proposeCommand(CommandType.DECIDE_MOVE, exports.createThaw());
  }

  private void handleRead(Request request, ReadShardRequest read) {
    PendingMove move = getMove(read);
    ShardExports.Export export = exports.findExport(move.getId());
    if (export == null) {
      proposer.proposeRequest(
          request, CommandType.BEGIN_EXPORT, target -> target.writeLong(move.getId()));
    } else if (read.cursor().exportId() != export.exportId()) {
      sendFirstPage(request, move, export);
    } else if (read.mayFreeze() && canFreeze(move)) {
      proposer.proposeRequest(
          request,
          CommandType.FREEZE_SHARD,
          target -> target.writeLong(move.getId()).writeLong(export.exportId()));
      freeze.setProposed(true);
      freezingRead = read;
      freezeStartMs = OptionalLong.of(context.getMonotonicMs());
      isThawProposed = false;
    } else {
      startRead(request, read);
    }
  }

  private boolean canFreeze(PendingMove move) {
    return freezeStartMs.isEmpty() && !freeze.isActive() && findFreezeObstacle(move) == null;
  }

  private @Nullable String findFreezeObstacle(PendingMove move) {
    String obstacle = exports.findFreezeObstacle(move);
    if (obstacle != null) {
      return obstacle;
    }
    if (context.getMonotonicMs() < nextFreezeMs) {
      return "the last freeze ended without a handover";
    }
    return context.participants().values().stream()
        .map(participant -> participant.prepareFreeze(move.shard()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Throws unless this replica knows the move, and has applied all that the target has copied. */
  private PendingMove getMove(ReadShardRequest read) {
    PendingMove move = context.pendingMoves().findOutgoingMove(read.moveId());
    if (move == null
        || !move.isCopying()
        || move.layoutHash() != read.layoutHash()
        || move.shard().queues().size() != read.nextOffsets().size()) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "broker group "
              + context.broker().groupId()
              + " has other metadata of move "
              + read.moveId()
              + " than its target");
    }
    ShardExports.Export export = exports.findExport(move.getId());
    if (export != null
        && export.exportId() == read.cursor().exportId()
        && context.getCommandId() < read.cursor().appliedId()) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE, "the node is behind the one that sent the last page");
    }
    return move;
  }

  private void startRead(Request request, ReadShardRequest read) {
    PendingMove move = getMove(read);
    ShardExports.Export export = exports.findExport(move.getId());
    if (export == null || export.exportId() != read.cursor().exportId()) {
      throw new PomeloException(ErrorCode.METADATA_STALE, "the export has ended");
    }
    Reader reader = getReader(export);
    abandonRead(reader, ErrorCode.TIMEOUT, "the target has repeated the read");
    reader.read =
        new PageRead(
            context,
            exports,
            move,
            export.timers(),
            reader.cache,
            request,
            read,
            () -> findFreezeObstacle(move));
    context.timers().pauseRewriting(REWRITING_PAUSE_MS);
    context.broker().requestPoll();
  }

  private Reader getReader(ShardExports.Export export) {
    return readersByExportId.computeIfAbsent(export.exportId(), _ -> new Reader());
  }

  private static void abandonRead(Reader reader, ErrorCode errorCode, String message) {
    if (reader.read != null) {
      reader.read.failRead(errorCode, message);
      reader.read = null;
    }
  }

  private static void sendFirstPage(Request request, PendingMove move, ShardExports.Export export) {
    request.sendResponse(
        new ShardPage(
            move.getId(),
            move.layoutHash(),
            ImportCursor.atStart(export.exportId(), export.timers().getJournalStart()),
            ShardPage.Status.PARTIAL,
            ShardPage.UNKNOWN_COUNT,
            0,
            ""));
  }

  /** Only apply answers, because a deposed leader could not know of a later freeze. */
  private void handleDecision(Request request, MoveDecision proposal) {
    if (context.broker().log().getFormatVersion() < FormatVersion.V4) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE, "the group's format version has no moves");
    }
    proposer.proposeRequest(request, CommandType.DECIDE_MOVE, proposal);
  }

  private void applyBegin(Command command) {
    long moveId = command.body().readLong();
    exports.beginExport(moveId);
    PendingMove move = context.pendingMoves().findOutgoingMove(moveId);
    ShardExports.Export export = exports.findExport(moveId);
    if (move == null || export == null) {
      command.sendError(ErrorCode.METADATA_STALE, "move " + moveId + " is no longer copying");
    } else if (command.request() != null) {
      sendFirstPage(command.request(), move, export);
    }
  }

  private void applyFreeze(Command command) {
    exports.freezeShard(command.body().readLong(), command.body().readLong());
    Request request = command.request();
    if (request != null) {
      ReadShardRequest read = Objects.requireNonNull(freezingRead);
      freezingRead = null;
      freeze.setProposed(false);
      request.runOrRefuse(() -> startRead(request, read));
    }
  }

  private void applyDecision(Command command) {
    MoveDecision proposal = MoveDecision.decode(command.body());
    Request request = command.request();
    boolean isHandover = proposal.isHandover() && exports.isOfCurrentFreeze(proposal);
    if (isHandover && request != null) {
      // The target activates thousands of queues while this group gives them up.
      request.sendResponse(proposal);
      request.connection().flush();
    }
    MoveDecision decision = exports.decideMove(proposal);
    if (isHandover) {
      failedFreezeCount = 0;
    } else if (decision == null) {
      command.sendError(
          ErrorCode.METADATA_STALE,
          "move " + proposal.moveId() + " has ended, and the metadata has its outcome");
    } else {
      command.sendResponse(decision);
    }
  }
}
