package io.pomelo.server.region;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.Broker;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.MetadataCommands;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.protocol.region.UnshippedDecisions;
import io.pomelo.protocol.region.UnshippedDecisions.Decision;
import io.pomelo.protocol.region.UnshippedDecisions.Kind;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.protocol.transaction.DecideTransactionsRequest;
import io.pomelo.raft.Replica;
import io.pomelo.raft.state.EntryPayload;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.ReferenceChecksum;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Answers one READ_UNSHIPPED_DECISIONS from the log of a fenced group's leader. */
final class UnshippedDecisionRead implements ReadCallback {
  private final Request request;
  private final Replica<Broker> leader;
  private final int groupId;
  private final long forkPosition;
  private final long firstPosition;
  private final long endPosition;
  private final List<Decision> decisions = new ArrayList<>();
  private final Deque<OriginLookup> lookups = new ArrayDeque<>();
  private long nextPosition;
  private final Map<Integer, Consumer<ByteBuf>> metadataVisitors =
      MetadataCommands.createVisitors(this::recordMetadataUpdate);
  private long metadataVersion = -1;
  private long firstTimestampMs = -1;
  private boolean isLookupPending;
  private boolean isStartingLookups;

  UnshippedDecisionRead(Request request, ByteBuf body, Replica<Broker> leader) {
    this.request = request;
    this.leader = leader;
    forkPosition = request.decodeBody(body, ByteBuf::readLong);
    long position = request.decodeBody(body, ByteBuf::readLong);
    // The fork may be inside an entry.
    firstPosition =
        Math.max(
            position == 0 ? leader.getExport().findEntryStart(forkPosition) : position,
            leader.getStatus().startPosition());
    if (!body.isReadable()) {
      // Release 0.4.0 expects another response.
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, "run the rejoin with the 'pomelo' of this node's release");
    }
    groupId = request.decodeBody(body, ByteBuf::readInt);
    nextPosition = firstPosition;
    endPosition = leader.getAppliedPosition();
  }

  void startRead() {
    if (firstPosition < endPosition) {
      leader.getExport().readEntries(firstPosition, this);
    } else {
      sendResponse();
    }
  }

  @Override
  public void onRead(ByteBuf entries) {
    for (int offset = entries.readerIndex();
        offset < entries.writerIndex() && nextPosition < endPosition;
        offset += LogEntry.getSize(entries, offset)) {
      nextPosition = LogEntry.getPoint(entries, offset).endPosition();
      if (nextPosition > forkPosition) {
        readEntry(entries.slice(offset, LogEntry.getSize(entries, offset)));
      }
    }
    entries.release();
    startLookups();
  }

  /** An entry's cancellations come first, so a cancellation wins over a concurrent commit. */
  private void readEntry(ByteBuf entry) {
    long timestampMs = LogEntry.getTimestampMs(entry, 0);
    firstTimestampMs = firstTimestampMs < 0 ? timestampMs : firstTimestampMs;
    EntryPayload.visitCommands(
        entry,
        CommandType.CANCEL_OWNED_TIMERS,
        body -> addCancellations(body.skipBytes(Long.BYTES), timestampMs));
    EntryPayload.visitCommands(entry, CommandType.DECIDE_TRANSACTIONS, this::addDecisions);
    EntryPayload.visitCommands(
        entry, CommandType.DECIDE_OWNED_TRANSACTIONS, this::addOwnedDecisions);
    metadataVisitors.forEach((type, visitor) -> EntryPayload.visitCommands(entry, type, visitor));
  }

  private void recordMetadataUpdate(MetadataUpdate update) {
    if (metadataVersion < 0) {
      metadataVersion = update.baseVersion();
    }
  }

  private void addDecisions(ByteBuf body) {
    DecideTransactionsRequest command = DecideTransactionsRequest.decode(body);
    for (DecideTransactionsRequest.Decision decision : command.decisions()) {
      addByPosition(toKind(decision.commit()), decision.position(), 0, command.producerGroups());
    }
  }

  private void addOwnedDecisions(ByteBuf body) {
    OwnerRequest command = OwnerRequest.decode(body);
    for (OwnerRequest.Item item : command.items()) {
      decisions.add(new Decision(toKind(item.isCommit()), command.getId(item), 0, command.scope()));
    }
  }

  private static Kind toKind(boolean isCommit) {
    return isCommit ? Kind.COMMIT : Kind.ROLLBACK;
  }

  private void addCancellations(ByteBuf body, long timestampMs) {
    for (CancelTimersRequest.Timer timer : CancelTimersRequest.decode(body).timers()) {
      boolean isEffective =
          timer.deliverAtMs() > timestampMs
              || getBroker().getTimers().getMoves().isCancelledWhileHeld(timer.position());
      addByPosition(
          isEffective ? Kind.CANCEL : Kind.LATE_CANCEL,
          timer.position(),
          timer.deliverAtMs(),
          NamePatterns.ALL);
    }
  }

  private void addByPosition(Kind kind, long position, long deliverAtMs, NamePatterns groups) {
    if (position >= 0 && position < endPosition) {
      GlobalRecordId id = new GlobalRecordId(groupId, getBroker().getRecordIds().toId(position));
      lookups.add(new OriginLookup(decisions.size(), position));
      decisions.add(new Decision(kind, id, deliverAtMs, groups));
    }
  }

  private Broker getBroker() {
    return leader.getStateMachine();
  }

  /** Reads one record at a time. A loop, because a cached record is passed within the call. */
  private void startLookups() {
    isStartingLookups = true;
    while (!isLookupPending && !lookups.isEmpty()) {
      isLookupPending = true;
      OriginLookup lookup = lookups.remove();
      getBroker().getRecordReader().readHeader(lookup.position, lookup);
    }
    isStartingLookups = false;
    if (!isLookupPending) {
      sendResponse();
    }
  }

  private void sendResponse() {
    request.sendResponse(
        new UnshippedDecisions(
            firstPosition,
            nextPosition < endPosition ? nextPosition : -1,
            metadataVersion,
            firstTimestampMs,
            decisions));
  }

  @Override
  public void onFailure(IOException failure) {
    request.sendError(ErrorCode.STORAGE_FAILURE, String.valueOf(failure.getMessage()));
  }

  /** Gives a decision the original id of its record, if a move has imported that. */
  private final class OriginLookup implements ReadCallback {
    private final int decisionIndex;
    private final long position;
    private boolean hasReadHeader;

    OriginLookup(int decisionIndex, long position) {
      this.decisionIndex = decisionIndex;
      this.position = position;
    }

    @Override
    public void onRead(ByteBuf record) {
      boolean isImported =
          MessageRecord.isPlausibleHeader(record, 0)
              && MessageRecord.hasFlag(record, 0, MessageRecord.FLAG_IMPORTED);
      if (isImported && !hasReadHeader) {
        hasReadHeader = true;
        int[] sizes = {MessageRecord.getSize(record, 0)};
        int[] checksums = {ReferenceChecksum.of(record, 0)};
        record.release();
        getBroker().getRecordReader().readRecords(new long[] {position}, sizes, checksums, 1, this);
        return;
      }
      RecordOrigin origin = isImported ? RecordOrigin.findOrigin(record, 0) : null;
      record.release();
      if (origin != null) {
        decisions.set(decisionIndex, decisions.get(decisionIndex).withId(origin.toGlobalId()));
      }
      finishLookup();
    }

    /** A deleted record precedes the unshipped entries, so the new primary knows its own id too. */
    @Override
    public void onFailure(IOException failure) {
      if (failure instanceof LogRangeException) {
        finishLookup();
      } else {
        UnshippedDecisionRead.this.onFailure(failure);
      }
    }

    private void finishLookup() {
      isLookupPending = false;
      if (!isStartingLookups) {
        startLookups();
      }
    }
  }
}
