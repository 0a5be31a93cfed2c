package io.pomelo.broker.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.history.AdaptivePageLimit;
import io.pomelo.broker.move.BacklogCopyLimit.Action;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.broker.transaction.TransactionMoves;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.history.MessagePage;
import io.pomelo.protocol.history.SharedPage;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.move.MoveDecision;
import io.pomelo.protocol.move.MoveReport;
import io.pomelo.protocol.move.PageItems;
import io.pomelo.protocol.move.ReadShardRequest;
import io.pomelo.protocol.move.ShardPage;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.storage.index.IndexPart;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drives one move on the target's leader, for one term. It has one request or command in flight at
 * a time, so the copy slows down by itself when either group's disk or replica thread is busy.
 */
final class ImportDriver {
  /** Longer than a freeze, so that this group drops no timer beyond the horizon during one. */
  private static final long HORIZON_LEAD_MS = 2000;

  private static final long MAX_FIRING_PAUSE_MS = 800;
  private static final long MIN_READ_TIMEOUT_MS = 2000;
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;
  private static final long DECISION_TIMEOUT_MS = 500;
  private static final long MIN_RETRY_DELAY_MS = 5;
  private static final long MAX_RETRY_DELAY_MS = 250;
  private static final long WAIT_INTERVAL_MS = 100;

  /** A freeze lasts until the standby region has its last page. */
  private static final long MAX_STANDBY_LAG_MS = 300;

  /** The source has thawed by then, but this group learns that only by asking. */
  private static final long STANDBY_TIMEOUT_MS = ExportService.FREEZE_TIMEOUT_MS;

  private static final long RECLAIM_INTERVAL_MS = 2000;

  /** Is beyond the end of every queue, so the source reads no message from it. */
  private static final long PROBE_OFFSET = 1L << 62;

  private static final String STANDBY_LAG_CAUSE = "the standby region of the target lags";

  /** Stands for a record's size in the estimate of the remaining bytes. */
  private static final int TYPICAL_RECORD_BYTES = 1024;

  /** A page may take this fraction of the bytes that the leader lets be unapplied. */
  private static final int PAGE_DIVISOR = 8;

  /** Unresolved cancellations may take this fraction of the memory of moves. */
  private static final int CANCELLATION_DIVISOR = 4;

  private final MoveContext context;
  private final ShardImport state;
  private final ImportThrottle throttle;
  private final HandoverPacer pacer;
  private final BacklogCopyLimit copyLimit = new BacklogCopyLimit();
  private final AdaptivePageLimit pageLimit;
  private final int queueCount;
  private final long moveId;
  private final int sourceGroupId;
  private Action lastAction = Action.COPY;
  private boolean isBusy;
  private boolean isClosed;
  private boolean mayFreeze;
  private long nextStepMs = Long.MIN_VALUE;
  private long nextReclaimMs = Long.MIN_VALUE;
  private int failureCount;
  private int timeoutCount;
  private long remainingCount;

  /** The end of the log when the import was first seen ready, or -1. */
  private long readyPosition = -1;

  private long standbyDeadlineMs;
  private String waitCause = "";

  ImportDriver(
      MoveContext context,
      PendingMove move,
      ShardImport state,
      ImportThrottle throttle,
      HandoverPacer pacer) {
    this.pacer = pacer;
    queueCount = move.shard().queues().size();
    this.context = context;
    this.state = state;
    this.throttle = throttle;
    pageLimit = new AdaptivePageLimit(context.broker().clock());
    moveId = move.getId();
    sourceGroupId = move.move().sourceGroupId();
  }

  MoveReport createReport() {
    return new MoveReport(
        moveId,
        MoveReport.Stage.COPYING,
        state.getCopiedBytes(),
        remainingCount * TYPICAL_RECORD_BYTES,
        waitCause);
  }

  void close() {
    isClosed = true;
    pacer.endHandover(moveId, queueCount, context.getMonotonicMs());
  }

  void advanceImport(PendingMove move) {
    if (isBusy || context.getMonotonicMs() < nextStepMs) {
      return;
    }
    if (state.isReady()) {
      requestHandover();
    } else if (mayFreeze && isStandbyLagging()) {
      mayFreeze = false;
      waitFor(STANDBY_LAG_CAUSE, WAIT_INTERVAL_MS);
    } else if (move.isCopying()) {
      String obstacle = findObstacle();
      if (obstacle != null) {
        waitFor(obstacle, WAIT_INTERVAL_MS);
      }
      if (state.getCursor().isFrozen()) {
        copyLimit.endPause();
      }
      Action action = copyLimit.getNextAction();
      if ((obstacle == null ? action == Action.PROBE : throttle.findShortage() != null)
          && isReclaimDue(move)) {
        nextReclaimMs = context.getMonotonicMs() + RECLAIM_INTERVAL_MS;
        requestPage(move, action == Action.RESTART ? action : Action.RECLAIM);
      } else if (obstacle == null) {
        requestPage(move, action);
      }
    }
  }

  private boolean isReclaimDue(PendingMove move) {
    return context.getMonotonicMs() >= nextReclaimMs
        && !state.getCursor().isFrozen()
        && move.shard().queues().stream().anyMatch(queue -> hasCopies(queue.targetQueueId()));
  }

  private boolean isStandbyLagging() {
    return context.broker().log().getStandbyLagMs() > MAX_STANDBY_LAG_MS;
  }

  /** After a failover, the source's standby may have the handover, so this one needs the state. */
  private void requestHandover() {
    ReplicatedLog log = context.broker().log();
    if (readyPosition < 0) {
      readyPosition = log.getAppliedPosition() + log.getUnappliedBytes();
      standbyDeadlineMs = context.getMonotonicMs() + STANDBY_TIMEOUT_MS;
    }
    boolean isShipped = log.getStandbyPosition() >= readyPosition;
    if (isShipped || context.getMonotonicMs() >= standbyDeadlineMs) {
      requestDecision(state.getCursor().freeze().freezeId(), /* isHandover= */ isShipped);
    } else {
      waitFor("the standby region of the target lacks the shard", MIN_RETRY_DELAY_MS);
    }
  }

  /** {@code failure} says why the page's freeze cannot succeed. */
  void onPageApplied(ShardPage page, @Nullable String failure) {
    readyPosition = -1;
    isBusy = false;
    if (failure == null) {
      finishPage(page);
    } else {
      waitFor(failure, WAIT_INTERVAL_MS);
      if (page.cursor().isFrozen()) {
        requestDecision(page.cursor().freeze().freezeId(), /* isHandover= */ false);
      }
    }
  }

  void onDecisionApplied() {
    readyPosition = -1;
    isBusy = false;
    context.timers().pauseFiring(0);
  }

  private @Nullable String findObstacle() {
    long maxBytes = context.broker().memory().getLimitBytes(MemoryUse.MOVES) / CANCELLATION_DIVISOR;
    return context.timers().getCancellations().getMemoryBytes() > maxBytes
        ? "the target is applying cancellations of timers"
        : throttle.findShortage();
  }

  private boolean hasCopies(int queueId) {
    return state.isQueueStarted(queueId)
        && context.queues().getIndexStore().getLayout(queueId).parts().stream()
            .anyMatch(IndexPart.Imported.class::isInstance);
  }

  private long getNextOffset(int queueId, Action action) {
    if (!(action == Action.RECLAIM ? hasCopies(queueId) : state.isQueueStarted(queueId))) {
      return ReadShardRequest.NOT_STARTED;
    }
    return switch (action) {
      case COPY, RECLAIM, RESUME -> context.queues().getIndexStore().getEndOffset(queueId);
      case PROBE -> PROBE_OFFSET;
      // All offsets below it count as acknowledged.
      case RESTART -> 0;
    };
  }

  private void requestPage(PendingMove move, Action action) {
    lastAction = action;
    boolean isReclaiming = action != Action.COPY && action != Action.PROBE;
    BrokerContext broker = context.broker();
    List<Long> nextOffsets =
        move.shard().queues().stream()
            .map(MovingShard.Queue::targetQueueId)
            .map(queueId -> getNextOffset(queueId, action))
            .toList();
    long maxStagedCount =
        context.transactions().countStagedRecords(moveId)
            + broker.memory().getFreeBytes(MemoryUse.MOVES) / TransactionMoves.STAGED_RECORD_BYTES;
    long majorityTimeMs = broker.log().getMajorityWallTimeMs();
    ReadShardRequest read =
        new ReadShardRequest(
            moveId,
            move.layoutHash(),
            state.getCursor(),
            nextOffsets,
            mayFreeze && action == Action.COPY && majorityTimeMs != Long.MIN_VALUE,
            Math.max(state.getMinHorizonMs(), majorityTimeMs + HORIZON_LEAD_MS),
            isReclaiming
                ? 0
                : pageLimit.limitSize(
                    (int)
                        Math.min(
                            ReadShardRequest.MAX_PAGE_BYTES,
                            broker.options().getMaxUnappliedBytes() / PAGE_DIVISOR)),
            Math.clamp(
                (maxStagedCount - ShardImports.SPARE_STAGED_RECORDS) / 2, 0, Integer.MAX_VALUE),
            broker.log().getFormatVersion() >= FormatVersion.V5);
    mayFreeze = false;
    sendRequest(
        FrameType.READ_SHARD,
        read,
        MIN_READ_TIMEOUT_MS << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLINGS),
        body -> proposePage(body, action));
  }

  private void proposePage(ByteBuf body, Action action) {
    ByteBuf items = body.duplicate();
    ShardPage page =
        Wire.decodeUntrusted(items, FrameType.READ_SHARD.name(), ImportDriver::decodePage);
    if (action == Action.PROBE && page.cursor().isFrozen()) {
      // A delayed request has frozen the shard. This page could complete it without its backlog.
      copyLimit.endPause();
      return;
    }
    if (page.cursor().isFrozen()
        && !state
            .getCursor()
            .isFrozen()) { // A timer that fired now would end the freeze, or make its queue be
      // copied again after a thaw.
      context.timers().pauseFiring(MAX_FIRING_PAUSE_MS);
    }
    if (items.isReadable()
        || page.status() == ShardPage.Status.COMPLETE
        || !page.cursor().isAt(state.getCursor())) {
      isBusy = true;
      context.broker().log().propose(CommandType.IMPORT_PAGE, body);
    } else {
      finishPage(page);
    }
  }

  /**
   * Checks the whole page, because apply could not refuse a damaged one. It consumes the header.
   */
  private static ShardPage decodePage(ByteBuf body) {
    ShardPage page = ShardPage.decode(body);
    PageItems.readItems(
        body.duplicate(),
        new PageItems.Visitor() {
          @Override
          public void visitMessages(int queueId, int index, int size) {
            checkMessages(MessagePage.decode(body.slice(index, size)));
          }

          @Override
          public void visitSharedMessages(int index, int size) {
            checkMessages(SharedPage.decode(body.slice(index, size)).page());
          }

          @Override
          public void visitTimer(long recordId, int index) {
            checkRecord(body, index);
          }

          @Override
          public void visitHeldRecord(long recordId, int index) {
            checkRecord(body, index);
          }
        });
    return page;
  }

  private static void checkMessages(MessagePage page) {
    page.visitMessages((_, recordIndex) -> checkRecord(page.messages(), recordIndex));
  }

  private static void checkRecord(ByteBuf buffer, int index) {
    int size = MessageRecord.getSize(buffer, index);
    if (!MessageRecord.isIntact(buffer, index, size)) {
      throw Wire.newMalformedException("record checksum does not match its " + size + " bytes");
    }
  }

  private void finishPage(ShardPage page) {
    if (lastAction != Action.PROBE) {
      remainingCount = page.remainingCount();
    }
    if (!page.cursor().isFrozen()) {
      pacer.endHandover(moveId, 0, context.getMonotonicMs());
    }
    String blocker = findBlocker(page);
    updateCopyLimit(page, blocker != null);
    boolean isFreezable =
        page.status() == ShardPage.Status.FREEZABLE && blocker == null && lastAction == Action.COPY;
    mayFreeze = isFreezable && pacer.tryBeginHandover(moveId, context.getMonotonicMs());
    if (isFreezable && !mayFreeze) {
      waitFor("the target is taking another shard over", WAIT_INTERVAL_MS);
    } else if (blocker != null) {
      waitFor(blocker, WAIT_INTERVAL_MS);
    } else if (page.status() == ShardPage.Status.PARTIAL && !page.cursor().isFrozen()) {
      String cause = copyLimit.getNextAction() == Action.PROBE ? waitCause : "";
      waitFor(
          Objects.requireNonNullElse(throttle.findShortage(), cause), throttle.computePauseMs());
    }
    context.broker().requestPoll();
  }

  /** Returns why the shard cannot freeze although {@code page} has ended its copy, or null. */
  private @Nullable String findBlocker(ShardPage page) {
    if (page.status() == ShardPage.Status.WAITING) {
      return page.waitCause();
    }
    return page.status() == ShardPage.Status.FREEZABLE && isStandbyLagging()
        ? STANDBY_LAG_CAUSE
        : null;
  }

  private void updateCopyLimit(ShardPage page, boolean isBlocked) {
    boolean isAtEnd = page.status() != ShardPage.Status.PARTIAL;
    if (lastAction == Action.COPY && isAtEnd) {
      copyLimit.recordCatchUp(
          state.getCopiedBytes(), throttle.diskUsage().getGroupCapacityBytes(), isBlocked);
    } else if (lastAction == Action.PROBE && isAtEnd && !isBlocked) {
      copyLimit.requestResumption();
    } else if (lastAction == Action.RESUME) {
      copyLimit.endPause();
    } else if (lastAction == Action.RESTART) {
      copyLimit.recordRestart(state.getCopiedBytes());
    }
  }

  private void requestDecision(long freezeId, boolean isHandover) {
    sendRequest(
        FrameType.DECIDE_MOVE,
        new MoveDecision(moveId, freezeId, isHandover),
        DECISION_TIMEOUT_MS,
        body -> {
          MoveDecision decision =
              Wire.decodeUntrusted(body, FrameType.DECIDE_MOVE.name(), MoveDecision::decode);
          isBusy = true;
          context.broker().proposer().proposeCommand(CommandType.LEARN_DECISION, decision);
        });
  }

  private void sendRequest(
      FrameType type, Encodable body, long timeoutMs, Consumer<ByteBuf> responseHandler) {
    isBusy = true;
    NodeRequestSender.Callback callback =
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf response) {
            isBusy = false;
            failureCount = 0;
            timeoutCount = 0;
            try {
              if (!isClosed && context.broker().log().isLeader()) {
                responseHandler.accept(response);
              }
            } catch (PomeloException damage) {
              waitFor(
                  "the source's response is invalid: " + damage.getMessage(), MAX_RETRY_DELAY_MS);
            }
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            isBusy = false;
            timeoutCount += errorCode == ErrorCode.TIMEOUT ? 1 : 0;
            waitFor(
                "broker group " + sourceGroupId + ": " + error.message(),
                Math.min(MAX_RETRY_DELAY_MS, MIN_RETRY_DELAY_MS * ++failureCount));
          }
        };
    context
        .broker()
        .peers()
        .sendToLeader(
            sourceGroupId,
            type,
            body,
            timeoutMs,
            type == FrameType.READ_SHARD ? pageLimit.measureRequest(callback) : callback);
  }

  private void waitFor(String cause, long delayMs) {
    waitCause = cause;
    nextStepMs = context.getMonotonicMs() + delayMs;
  }
}
