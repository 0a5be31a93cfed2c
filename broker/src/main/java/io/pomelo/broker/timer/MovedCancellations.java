package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.OwnerSearches;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.move.OwnerResponse;
import io.pomelo.protocol.move.OwnerResponse.Result;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.protocol.timer.CancelTimersRequest.Timer;
import io.pomelo.protocol.timer.CancelTimersResponse;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.schedule.CancelOutcome;
import io.pomelo.storage.schedule.ScheduleStore;
import io.pomelo.storage.schedule.StoredTimer;
import io.pomelo.storage.schedule.TimerHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Cancels timers that may have moved: it asks all groups, and answers their questions. */
final class MovedCancellations {
  private static final int MAX_UNANSWERED_TIMERS = 16 * OwnerRequest.MAX_ITEMS;

  /** Without an owner, a former one's history tells whether the timer's due time has passed. */
  private static final List<ErrorCode> FALLBACKS =
      List.of(
          ErrorCode.TIMER_NOT_FOUND,
          CancelTimersResponse.UNVERIFIED,
          ErrorCode.NONE,
          ErrorCode.TIMER_ALREADY_FIRED);

  private static final Result UNKNOWN = new Result(ErrorCode.TIMER_NOT_FOUND, /* isFinal= */ false);

  /** Cancels timers of this group by their positions. */
  @FunctionalInterface
  interface LocalCanceller {
    /**
     * Refuses {@code request} instead if the group's ownership version is no longer the given one.
     */
    void cancelTimers(
        Request request,
        CancelTimersRequest cancellation,
        long ownershipVersion,
        Consumer<List<ErrorCode>> responder);
  }

  private final BrokerContext context;
  private final QueueTable queues;
  private final ScheduleStore store;
  private final TimerMoves moves;
  private final HandleVerifier verifier;

  private final OwnerSearches searches;
  private final ShardOwnership ownership;
  private final LocalCanceller canceller;
  private int unansweredTimerCount;

  MovedCancellations(
      BrokerContext context,
      QueueTable queues,
      ScheduleStore store,
      TimerMoves moves,
      HandleVerifier verifier,
      OwnerSearches searches,
      LocalCanceller canceller) {
    this.context = context;
    this.queues = queues;
    this.store = store;
    this.moves = moves;
    this.verifier = verifier;
    this.searches = searches;
    this.canceller = canceller;

    ownership = searches.getOwnership();
    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerLeaderHandler(
        FrameType.CANCEL_MOVED_TIMERS, OwnerRequest::decode, this::forwardRequest);
    dispatcher.registerLeaderHandler(
        FrameType.CANCEL_OWNED_TIMERS,
        OwnerRequest::decode,
        (request, cancellation) ->
            searches.runAsConfirmedLeader(request, () -> startLookup(request, cancellation)));
    dispatcher.deferWhileFrozen(FrameType.CANCEL_OWNED_TIMERS);
  }

  /** Answers a client's request with the results of the timers' owners. */
  void forwardRequest(Request request, OwnerRequest cancellation) {
    NamePatterns topics =
        request.connection().getPrincipal().selectScope(Privilege.PRODUCE, cancellation.scope());
    searches.startSearch(
        FrameType.CANCEL_OWNED_TIMERS,
        cancellation.withScope(topics),
        FALLBACKS,
        results -> request.sendResponse(new CancelTimersResponse(results)));
  }

  private void startLookup(Request request, OwnerRequest cancellation) {
    int count = cancellation.items().size();
    int originGroupId = cancellation.originGroupId();
    if (count == 0 || (originGroupId != context.groupId() && !ownership.hasImportedTimers())) {
      searches.sendResults(
          request, ownership.getDecidedVersion(), Collections.nCopies(count, UNKNOWN));
    } else if (unansweredTimerCount >= MAX_UNANSWERED_TIMERS) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          unansweredTimerCount
              + " cancellations of moved timers are being looked up; the limit is "
              + MAX_UNANSWERED_TIMERS);
    } else {
      unansweredTimerCount += count;
      Lookup lookup = new Lookup(request, cancellation);
      IntStream.range(0, count).forEach(lookup::findTimer);
    }
  }

  private final class Lookup {
    private final Request request;
    private final OwnerRequest cancellation;
    private final long version = ownership.getVersion();
    private long decidedVersion = ownership.getDecidedVersion();
    private final List<Result> results;
    private final Map<Integer, Timer> ownedTimersByIndex = new TreeMap<>();
    private int remainingCount;

    Lookup(Request request, OwnerRequest cancellation) {
      this.request = request;
      this.cancellation = cancellation;
      remainingCount = cancellation.items().size();
      results = new ArrayList<>(Collections.nCopies(remainingCount, UNKNOWN));
    }

    void findTimer(int index) {
      OwnerRequest.Item item = cancellation.items().get(index);
      GlobalRecordId id = cancellation.getId(item);
      long ownPosition =
          id.groupId() == context.groupId() ? context.recordIds().toPosition(id.recordId()) : -1;
      long heldPosition = ownership.getImportedIds().findPosition(id, ownPosition);
      if (heldPosition >= 0 && moves.isHeld(heldPosition)) {
        ownedTimersByIndex.put(index, new Timer(heldPosition, item.argument()));
        countTimer();
      } else {
        store.findTimers(
            item.argument(),
            ownPosition,
            id,
            found -> {
              found.forEach(history -> addHistory(index, history));
              // The found timers can be copies that a later move has left behind.
              if (found.stream().noneMatch(history -> history.timer().position() == ownPosition)
                  && !ownedTimersByIndex.containsKey(index)
                  && ownership.mayHaveMoved(ownPosition)
                  && !isDue(item.argument())) {
                verifyPurgedTimer(index, new Timer(ownPosition, item.argument()));
              }
              countTimer();
            });
      }
    }

    /** If no group has a timer before its due time, and its handle is valid, it is cancelled. */
    private void verifyPurgedTimer(int index, Timer timer) {
      remainingCount++;
      verifier.verifyCancellation(
          timer,
          outcome -> {
            if (outcome == CancelOutcome.CANCELLED) {
              inferCancellation(index, timer.position());
            } else if (outcome == CancelOutcome.UNVERIFIED) {
              setFallback(index, CancelTimersResponse.UNVERIFIED);
            }
            countTimer();
          });
    }

    /**
     * Only a timer's original id is known to each of its owners, so only for that id does the lack
     * of an owner prove a cancellation. The item names this group's record at {@code position}.
     */
    private void inferCancellation(int index, long position) {
      if (!ownership.hasImportedTimers()) {
        setFallback(index, ErrorCode.NONE);
        return;
      }
      remainingCount++;
      context
          .recordReader()
          .readVerifiedHeader(
              position,
              new ReadCallback() {
                @Override
                public void onRead(ByteBuf header) {
                  if (!MessageRecord.hasFlag(header, 0, MessageRecord.FLAG_IMPORTED)) {
                    setFallback(index, ErrorCode.NONE);
                  }
                  header.release();
                  countTimer();
                }

                @Override
                public void onFailure(IOException failure) {
                  setFallback(index, CancelTimersResponse.UNVERIFIED);
                  countTimer();
                }
              });
    }

    private void setFallback(int index, ErrorCode result) {
      if (!results.get(index).isFinal()) {
        results.set(index, new Result(result, /* isFinal= */ false));
      }
    }

    /** The leader's clock alone may be behind. */
    private boolean isDue(long dueMs) {
      return dueMs <= context.clock().getWallTimeMs()
          || dueMs <= context.dispatcher().getCommandTimestampMs()
          || dueMs <= store.getHighestFiredMs();
    }

    /** A timer from before format version 4 has its routing hash in the record only. */
    private void addHistory(int index, TimerHistory history) {
      StoredTimer timer = history.timer();
      if (EntryBatch.hasRoutingHash(timer.checksum(), timer.keyHash())
          || !queues.getResolver().isSplit(timer.queueId(), timer.position())
          || queues.findTopic(timer.queueId(), timer.position()) == null) {
        addHistory(index, history, timer.keyHash());
        return;
      }
      remainingCount++;
      context
          .recordReader()
          .readRecords(
              new long[] {timer.position()},
              new int[] {timer.size()},
              new int[] {timer.checksum()},
              1,
              new ReadCallback() {
                @Override
                public void onRead(ByteBuf record) {
                  addHistory(
                      index, history, MessageRecord.getKeyHash(record, record.readerIndex()));
                  record.release();
                  countTimer();
                }

                @Override
                public void onFailure(IOException failure) {
                  // Compaction drops the record of a timer that is cancelled, or has fired and
                  // expired.
                  if (history.state() == TimerHistory.State.PENDING) {
                    decidedVersion = OwnerResponse.UNDECIDED;
                  } else {
                    addFormerTimer(index, history, /* isCopy= */ false);
                  }
                  countTimer();
                }
              });
    }

    private void addHistory(int index, TimerHistory history, long keyHash) {
      StoredTimer timer = history.timer();
      boolean isCopy =
          queues.getMoves().isHidden(timer.queueId())
              || moves.getVoidTimers().isVoid(timer.queueId(), timer.position(), timer.dueMs());
      if (!isCopy
          && queues.getResolver().resolveQueue(timer.queueId(), timer.position(), keyHash)
              != QueueTable.NO_QUEUE) {
        ownedTimersByIndex.put(index, new Timer(timer.position(), timer.dueMs()));
      } else {
        addFormerTimer(index, history, isCopy);
      }
    }

    private void addFormerTimer(int index, TimerHistory history, boolean isCopy) {
      if (history.state() == TimerHistory.State.CANCELLED) {
        // Only a timer's owner cancels it, or passes on a cancellation that has taken effect.
        results.set(index, new Result(ErrorCode.NONE, /* isFinal= */ true));
      } else if (!isCopy) {
        addEndedTimer(index, history);
      }
    }

    /** Sets the result for a timer whose queue is gone, in case no group owns the timer. */
    private void addEndedTimer(int index, TimerHistory history) {
      StoredTimer timer = history.timer();
      GlobalRecordId storedId =
          new GlobalRecordId(context.groupId(), context.recordIds().toId(timer.position()));
      if (history.state() == TimerHistory.State.FIRED) {
        if (!moves.getDroppedTimers().mayContainTimer(timer)) {
          setFallback(index, ErrorCode.TIMER_ALREADY_FIRED);
        }
      } else if (!isDue(timer.dueMs())
          && storedId.equals(cancellation.getId(cancellation.items().get(index)))) {
        // After the due time, another group may have fired and forgotten it.
        inferCancellation(index, timer.position());
      }
    }

    private void countTimer() {
      if (--remainingCount > 0) {
        return;
      }
      unansweredTimerCount -= results.size();
      if (ownedTimersByIndex.isEmpty()) {
        searches.sendResults(request, decidedVersion, results);
      } else {
        CancelTimersRequest owned =
            new CancelTimersRequest(List.copyOf(ownedTimersByIndex.values()), cancellation.scope());
        request.runOrRefuse(
            () -> canceller.cancelTimers(request, owned, version, this::sendResults));
      }
    }

    private void sendResults(List<ErrorCode> ownedResults) {
      Iterator<ErrorCode> nextResults = ownedResults.iterator();
      ownedTimersByIndex
          .keySet()
          .forEach(
              index -> results.set(index, new Result(nextResults.next(), /* isFinal= */ true)));
      searches.sendResults(request, decidedVersion, results);
    }
  }
}
