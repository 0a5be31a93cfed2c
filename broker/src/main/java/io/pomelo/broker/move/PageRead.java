package io.pomelo.broker.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.RecordReference;
import io.pomelo.broker.shard.SourceQueues;
import io.pomelo.broker.timer.TimerExport;
import io.pomelo.broker.transaction.TransactionMoves;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.move.ImportCursor;
import io.pomelo.protocol.move.PageItems;
import io.pomelo.protocol.move.ReadShardRequest;
import io.pomelo.protocol.move.ShardPage;
import io.pomelo.protocol.move.TimerCursor;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.schedule.CopyScan;
import io.pomelo.storage.schedule.StoredTimer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a shard's live state on the source's leader, without blocking, and sends it.
 */
final class PageRead {
  /** Small, so that one request occupies a cold-read thread only briefly. */
  private static final int RECORDS_PER_READ = 256;

  /**
   * A page with items ends after this time, because a timeout would discard them. It exceeds a
   * freeze, which a further page would only delay.
   */
  private static final long MAX_COPY_MS = 900;

  /**
   * The timers within the horizon are read while the shard is frozen, so a burst must pass first.
   */
  private static final long MAX_NEAR_BYTES = 16 << 20;

  /**
   * The backlog follows the older timers, or all that is sent during their copy would be copied
   * too. Timers with one due time are copied in the order of their scheduling. The frozen state
   * comes last, so that the target can be ready after the page that has it.
   */
  private enum Stage {
    OLDER_TIMERS,
    BACKLOG,
    JOURNAL,
    HELD_RECORDS,
    NEAR_TIMERS,
    STATE
  }

  private final MoveContext context;
  private final ShardExports exports;
  private final PendingMove move;
  private final TimerExport timers;
  private final ExportCache cache;
  private final Request request;
  private final ReadShardRequest read;
  private final Supplier<@Nullable String> obstacleFinder;
  private final SourceQueues shard;
  private final PageItems items = new PageItems();
  private final long journalEndOffset;
  private final long freezeId;
  private final long horizonMs;
  private final long deadlineMs;

  private Stage stage = Stage.OLDER_TIMERS;
  private @Nullable BacklogRead backlog;
  private TimerCursor olderTimers;
  private TimerCursor journal;
  private long heldRecordId;
  private TimerCursor nearTimers;
  private int partCount;
  private int heldCount = ShardPage.UNKNOWN_COUNT;
  private @Nullable ArrayDeque<RecordReference> heldRecords;
  private boolean isReading;
  private boolean isFinished;
  private boolean hasLostCursor;

  /** {@code obstacleFinder} returns why a shard that has caught up cannot freeze, or null. */
  PageRead(
      MoveContext context,
      ShardExports exports,
      PendingMove move,
      TimerExport timers,
      ExportCache cache,
      Request request,
      ReadShardRequest read,
      Supplier<@Nullable String> obstacleFinder) {
    this.context = context;
    this.exports = exports;
    this.move = move;
    this.timers = timers;
    this.cache = cache;
    this.request = request;
    this.read = read;
    this.obstacleFinder = obstacleFinder;
    deadlineMs = context.getMonotonicMs() + MAX_COPY_MS;
    shard = context.createSourceQueues(move);
    if (read.maxBytes() == 0) {
      // The page only empties the queues whose copies are no backlog any more.
      getBacklog();
    }
    ImportCursor cursor = read.cursor();
    olderTimers = cursor.olderTimers();
    journal = cursor.journal();
    heldRecordId = cursor.heldRecordId();
    journalEndOffset = journal.offset() + timers.countJournalEntries(journal);
    freezeId = exports.getFreezeId(move.getId());
    boolean continuesFreeze = isFrozen() && cursor.freeze().freezeId() == freezeId;
    horizonMs =
        continuesFreeze
            ? cursor.freeze().horizonMs()
            : Math.max(read.minHorizonMs(), timers.getMinHorizonMs());
    nearTimers = continuesFreeze ? cursor.freeze().nearTimers() : TimerCursor.START;
    partCount = continuesFreeze ? cursor.freeze().partCount() : 0;
  }

  /** Does a bounded amount of work, and returns whether the request has been answered. */
  boolean advanceRead() {
    PendingMove current = context.pendingMoves().findOutgoingMove(move.getId());
    if (current == null
        || current.layoutHash() != move.layoutHash()
        || (isFrozen() && exports.getFreezeId(move.getId()) != freezeId)) {
      failRead(ErrorCode.METADATA_STALE, "the shard has thawed, or its queues have changed");
    }
    boolean canContinue = true;
    while (canContinue && !isFinished && !isReading && (backlog == null || !backlog.isReading())) {
      if (getFreeBytes() <= 0 || isOverdue()) {
        sendPage(ShardPage.Status.PARTIAL, "");
      } else {
        canContinue = advanceStage();
      }
    }
    return isFinished;
  }

  /** Returns whether a bucket was replaced while its timers were partly copied. */
  boolean hasLostCursor() {
    return hasLostCursor;
  }

  void failRead(ErrorCode errorCode, String message) {
    if (!isFinished) {
      isFinished = true;
      request.sendError(errorCode, message);
    }
  }

  private void failOnStorage(IOException failure) {
    failRead(
        ErrorCode.STORAGE_FAILURE, "cannot read a record of the shard: " + failure.getMessage());
  }

  private boolean isFrozen() {
    return freezeId != ShardExports.NOT_FROZEN;
  }

  private long getFreeBytes() {
    return read.maxBytes() - items.getCost();
  }

  /** A page that has caught up is finished, however late, or the shard could never freeze. */
  private boolean isOverdue() {
    return items.getCost() > 0
        && stage.compareTo(Stage.NEAR_TIMERS) < 0
        && context.getMonotonicMs() >= deadlineMs;
  }

  /** Returns false if the stage must wait for a later poll. */
  private boolean advanceStage() {
    return switch (stage) {
      case OLDER_TIMERS ->
          olderTimers.equals(TimerCursor.END)
              ? enterStage(Stage.BACKLOG)
              : copyTimers(
                  "older",
                  olderTimers,
                  () -> timers.scanOlderTimers(shard, olderTimers, ExportCache.MAX_SCAN_EVENTS),
                  next -> olderTimers = next);
      case BACKLOG -> getBacklog().startReads() || enterStage(Stage.JOURNAL);
      case JOURNAL ->
          journal.offset() >= journalEndOffset
              ? enterStage(Stage.HELD_RECORDS)
              : copyTimers(
                  "journal",
                  journal,
                  () -> timers.scanJournal(shard, journal, ExportCache.MAX_SCAN_EVENTS),
                  next -> journal = next);
      case HELD_RECORDS -> copyHeldRecords();
      case NEAR_TIMERS -> {
        if (!isFrozen()) {
          yield checkNearTimers();
        }
        yield nearTimers.equals(TimerCursor.END)
            ? enterStage(Stage.STATE)
            : copyTimers(
                "near-" + freezeId + "-" + horizonMs,
                nearTimers,
                this::scanNearTimers,
                next -> nearTimers = next);
      }
      case STATE -> copyState();
    };
  }

  private BacklogRead getBacklog() {
    if (backlog == null) {
      backlog = new BacklogRead(context, move.shard(), read, items, this::failOnStorage);
    }
    return backlog;
  }

  private boolean enterStage(Stage next) {
    stage = next;
    return true;
  }

  private CopyScan scanNearTimers() {
    return timers.scanNearTimers(shard, nearTimers, horizonMs, ExportCache.MAX_SCAN_EVENTS);
  }

  /** Returns whether the scan is complete. */
  private boolean advanceScan(String name, TimerCursor from, Supplier<CopyScan> scanFactory) {
    CopyScan.Status status = cache.advanceScan(name, from, scanFactory);
    if (status == CopyScan.Status.YIELDED) {
      context.broker().requestPoll();
    } else if (status == CopyScan.Status.CURSOR_LOST) {
      hasLostCursor = stage != Stage.NEAR_TIMERS;
      cache.discardScan();
      failRead(ErrorCode.METADATA_STALE, "a bucket was split while its timers were being copied");
    }
    return status == CopyScan.Status.COMPLETE;
  }

  private boolean copyTimers(
      String name,
      TimerCursor from,
      Supplier<CopyScan> scanFactory,
      Consumer<TimerCursor> cursorSetter) {
    if (!advanceScan(name, from, scanFactory)) {
      return false;
    }
    if (stage == Stage.NEAR_TIMERS && from.equals(TimerCursor.START)) {
      items.addHorizon();
    }
    List<CopyScan.Event> events = cache.takeEvents(RECORDS_PER_READ, getFreeBytes());
    cursorSetter.accept(cache.getCursor());
    List<RecordReference> records = new ArrayList<>();
    for (CopyScan.Event event : events) {
      StoredTimer timer = event.timer();
      if (event.isCancellation()) {
        // It precedes these records in the page, but the scan has omitted any that it names.
        items.addCancellation(context.broker().recordIds().toId(timer.position()), timer.dueMs());
      } else {
        records.add(
            new RecordReference(timer.queueId(), timer.position(), timer.size(), timer.checksum()));
      }
    }
    copyRecords(PageItems.RecordKind.TIMER, records);
    return true;
  }

  private boolean copyHeldRecords() {
    RecordIds recordIds = context.broker().recordIds();
    if (heldRecords == null) {
      List<RecordReference> all = context.transactions().listHeldRecords(shard);
      heldCount = all.size();
      heldRecords =
          all.stream()
              .filter(record -> recordIds.toId(record.position()) > heldRecordId)
              .collect(Collectors.toCollection(ArrayDeque::new));
    }
    if (heldCount > read.maxHeldCount()) {
      sendPage(
          ShardPage.Status.WAITING,
          "the shard has %d half and waiting messages, and the target has memory for %d; decide transactions, or raise its memory-budget"
              .formatted(heldCount, read.maxHeldCount()));
      return false;
    }
    List<RecordReference> records = new ArrayList<>();
    for (long bytes = 0;
        !heldRecords.isEmpty() && records.size() < RECORDS_PER_READ && bytes < getFreeBytes(); ) {
      records.add(heldRecords.remove());
      bytes += records.getLast().size();
      heldRecordId = recordIds.toId(records.getLast().position());
    }
    copyRecords(PageItems.RecordKind.HELD, records);
    return !records.isEmpty() || enterStage(Stage.NEAR_TIMERS);
  }

  /** Measures what a freeze would have to read, and ends the page. */
  private boolean checkNearTimers() {
    if (advanceScan("check-" + horizonMs, nearTimers, this::scanNearTimers)) {
      cache.takeEvents(Integer.MAX_VALUE, MAX_NEAR_BYTES);
      String obstacle =
          cache.getCursor().equals(TimerCursor.END)
              ? obstacleFinder.get()
              : "a burst of the shard's timers is about to fire";
      cache.discardScan();
      sendPage(
          obstacle == null ? ShardPage.Status.FREEZABLE : ShardPage.Status.WAITING,
          Objects.requireNonNullElse(obstacle, ""));
    }
    return false;
  }

  private boolean copyState() {
    List<ExportCache.StatePart> parts =
        cache.listParts(freezeId, move.shard(), context.participants());
    if (partCount < parts.size()) {
      ExportCache.StatePart part = parts.get(partCount++);
      items.addStatePart(part.participant(), part.bytes());
    }
    if (partCount >= parts.size()) {
      sendPage(ShardPage.Status.COMPLETE, "");
    }
    return true;
  }

  private void copyRecords(PageItems.RecordKind kind, List<RecordReference> records) {
    if (records.isEmpty()) {
      return;
    }
    isReading = true;
    context
        .broker()
        .recordReader()
        .readRecords(
            records.stream().mapToLong(RecordReference::position).toArray(),
            records.stream().mapToInt(RecordReference::size).toArray(),
            records.stream().mapToInt(RecordReference::checksum).toArray(),
            records.size(),
            new ReadCallback() {
              @Override
              public void onRead(ByteBuf content) {
                isReading = false;
                int index = content.readerIndex();
                for (RecordReference record : records) {
                  addRecord(kind, record, content, index);
                  index += record.size();
                }
                content.release();
              }

              @Override
              public void onFailure(IOException failure) {
                cache.discardScan();
                failOnStorage(failure);
              }
            });
  }

  /**
   * A timer from before format version 4 can turn out to belong to another part of a split queue.
   */
  private void addRecord(
      PageItems.RecordKind kind, RecordReference record, ByteBuf content, int index) {
    int queueId =
        record.queueId() == TransactionMoves.DELETED_QUEUE_ID
            ? record.queueId()
            : shard.findTargetQueueId(
                record.queueId(), record.position(), MessageRecord.getKeyHash(content, index));
    if (queueId != QueueTable.NO_QUEUE) {
      GlobalRecordId id =
          new GlobalRecordId(
              context.broker().groupId(), context.broker().recordIds().toId(record.position()));
      items.addRecord(kind, id, content, index, queueId);
    }
  }

  private void sendPage(ShardPage.Status status, String waitCause) {
    ImportCursor cursor =
        new ImportCursor(
            read.cursor().exportId(),
            context.getCommandId(),
            olderTimers,
            journal,
            heldRecordId,
            isFrozen() && status != ShardPage.Status.WAITING
                ? new ImportCursor.Freeze(freezeId, horizonMs, nearTimers, partCount)
                : ImportCursor.Freeze.NONE);
    long timerCount = timers.estimateTimerCount(olderTimers) + timers.countJournalEntries(journal);
    long queueCount =
        Math.max(
            1, context.broker().memory().getUsedBytes(MemoryUse.QUEUES) / MemoryUse.QUEUE_BYTES);
    long backlogCount =
        backlog == null
            ? cache.estimateBacklogCount(() -> BacklogRead.countBacklog(context, move.shard()))
            : backlog.countRemainingOffsets();
    long remainingCount = backlogCount + timerCount * move.shard().queues().size() / queueCount;
    ShardPage page =
        new ShardPage(
            move.getId(), move.layoutHash(), cursor, status, heldCount, remainingCount, waitCause);
    isFinished = true;
    request.sendResponse(
        target -> {
          page.encode(target);
          items.encode(target);
        });
  }
}
