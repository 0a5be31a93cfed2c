package io.pomelo.broker.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.LogTimeSearch;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.broker.transaction.HeldMessageScan;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.CountTimersRequest;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.GroupContents.QueuePrefix;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.protocol.inspection.VersionedQuery;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.QueueLayout;
import io.pomelo.storage.schedule.TimerQuery;
import io.pomelo.storage.schedule.TimerRangeCount;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;

/** Serves FIND_MESSAGES, LOCATE_MESSAGE, COUNT_TIMERS and DESCRIBE_EXCLUDED_GROUP on the leader. */
public final class InspectionService implements BrokerComponent {
  /** Bounds the memory of searches, and their share of the replica thread and the cold readers. */
  static final int MAX_ACTIVE_REQUESTS = 16;

  private static final int MAX_TIMER_COUNTS = 2048;

  /** Whether a match is cancelled is known only at the end of its bucket, and most may be. */
  private static final int MAX_FILTERED_MATCHES = 4096;

  private record PendingCount(Request request, TimerRangeCount count, long metadataVersion) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final TimerService timers;
  private final TransactionService transactions;
  private final ConsumerService consumers;
  private final TimeSkewTracker timeSkews;
  private final LogTimeSearch timeSearch;
  private final SearchLayoutCheck layoutCheck;
  private final Deque<PendingCount> pendingCounts = new ArrayDeque<>();
  private int activeRequestCount;

  public InspectionService(
      BrokerContext context,
      QueueTable queues,
      TimerService timers,
      TransactionService transactions,
      ConsumerService consumers,
      ShardOwnership ownership,
      TimeSkewTracker timeSkews) {
    this.timeSkews = timeSkews;
    this.context = context;
    this.queues = queues;
    this.timers = timers;
    this.transactions = transactions;
    this.consumers = consumers;
    timeSearch = queues.newLogTimeSearch();
    layoutCheck = new SearchLayoutCheck(context.groupId(), queues, ownership);
    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerLeaderHandler(FrameType.FIND_MESSAGES, this::decodeSearch, this::handleFind);
    dispatcher.registerLeaderHandler(
        FrameType.LOCATE_MESSAGE, LocateMessageRequest::decode, this::handleLocate);
    dispatcher.registerLeaderHandler(
        FrameType.COUNT_TIMERS,
        VersionedQuery.createDecoder(CountTimersRequest::decode),
        this::handleCount);
    dispatcher.registerLeaderHandler(
        FrameType.DESCRIBE_EXCLUDED_GROUP,
        ByteBuf::readBoolean,
        (request, excludes) ->
            request.sendResponse(
                queues
                    .getExclusion()
                    .describeGroup(
                        excludes,
                        listPrefixes(),
                        ownership.getLastHandoverPosition(),
                        ownership.getVersion())));
  }

  private List<QueuePrefix> listPrefixes() {
    List<QueuePrefix> prefixes = new ArrayList<>();
    for (QueueMetadata queue :
        queues
            .getMetadata()
            .streamTopics()
            .flatMap(topic -> topic.listQueues(context.groupId()).stream())
            .toList()) {
      QueueLayout layout = queues.getIndexStore().getLayout(queue.queueId());
      IndexPart.Remote remote = layout.findRemotePart();
      long remoteEndOffset = remote == null ? 0 : remote.endOffset();
      long endOffset =
          Math.max(remoteEndOffset, layout.prefix() == null ? 0 : layout.prefix().endOffset());
      if (endOffset > 0) {
        prefixes.add(
            new QueuePrefix(
                queue.queueId(),
                endOffset,
                remoteEndOffset,
                remote == null ? -1 : remote.source().groupId()));
      }
    }
    return prefixes;
  }

  private void admitRequest() {
    if (activeRequestCount == MAX_ACTIVE_REQUESTS) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the leader has reached the limit of " + MAX_ACTIVE_REQUESTS + " concurrent searches");
    }
    activeRequestCount++;
  }

  /** Replaces the filter's record id by its log position. */
  private FindMessagesRequest decodeSearch(ByteBuf source) {
    FindMessagesRequest find = FindMessagesRequest.decode(source);
    return find.withFilter(
        find.filter().withPosition(context.recordIds().toPosition(find.filter().position())));
  }

  private void handleFind(Request request, FindMessagesRequest find) {
    admitRequest();
    ResultPage page =
        new ResultPage(
            request, find, context, queues, consumers, layoutCheck, () -> activeRequestCount--);
    switch (find.source()) {
      case TRANSACTIONS -> searchTransactions(find, page);
      case TIMERS -> searchTimers(find, page);
      case QUEUE ->
          new QueueSearch(queues, find, timeSkews.getSkew(find), page)
              .start(timeSearch, context.recordReader());
    }
  }

  private void searchTransactions(FindMessagesRequest find, ResultPage page) {
    MessageFilter filter = find.filter();
    // Every check of a RocketMQ producer looks up its half message, so that must not need a scan.
    HeldMessageScan scan =
        transactions.scanHeldMessages(
            Math.max(find.cursor().major(), transactions.findFirstRow(filter.position())));
    while (!page.isFull() && scan.nextMessage()) {
      if (find.omitsCancelledTimers()
          && timers.getMoves().isCancelledWhileHeld(scan.getPosition())) {
        continue;
      }
      if (find.matchesReference(scan.getPosition(), scan.getKeyHash(), scan.getSize())
          && filter.matchesTopic(queues.findTopic(scan.getQueueId(), scan.getPosition()))) {
        page.addCandidate(
            new SearchCandidate(
                new Cursor(scan.getRow(), 0),
                scan.isHalf() ? MessageState.HALF : MessageState.WAITING,
                scan.getPosition(),
                scan.getSize(),
                scan.getChecksum(),
                FoundMessage.NONE,
                scan.findAwaitedTransaction()));
      }
    }
    page.sendPage(scan.isComplete() ? null : new Cursor(scan.getRow() + 1L, 0));
  }

  private void searchTimers(FindMessagesRequest find, ResultPage page) {
    MessageFilter filter = find.filter();
    Cursor start =
        find.cursor().major() < filter.fromMs() ? new Cursor(filter.fromMs(), 0) : find.cursor();
    timers.searchTimers(
        new TimerQuery(
            start.major(),
            start.minor(),
            filter.toMs(),
            (queueId, position, keyHash, size) ->
                find.matchesReference(position, keyHash, size)
                    && filter.matchesTopic(queues.findTopic(queueId, position)),
            find.omitsCancelledTimers() ? MAX_FILTERED_MATCHES : page.getMaxCount()),
        new TimerQuery.Listener() {
          @Override
          public void onMatches(List<TimerQuery.Match> matches, long nextMs, long nextPosition) {
            for (TimerQuery.Match match : matches) {
              if (match.isCancelled() && find.omitsCancelledTimers()) {
                continue;
              }
              Cursor cursor = new Cursor(match.dueMs(), match.position());
              if (page.isFull()) {
                page.sendPage(cursor);
                return;
              }
              page.addCandidate(
                  new SearchCandidate(
                      cursor,
                      match.isCancelled() ? MessageState.CANCELLED : MessageState.SCHEDULED,
                      match.position(),
                      match.size(),
                      match.checksum(),
                      FoundMessage.NONE,
                      FoundMessage.NONE));
            }
            page.sendPage(nextMs < filter.toMs() ? new Cursor(nextMs, nextPosition) : null);
          }

          @Override
          public void onFailure(IOException failure) {
            page.sendFailure(failure);
          }
        });
  }

  private void handleLocate(Request request, LocateMessageRequest locate) {
    admitRequest();
    new MessageLookup(
            context, queues, transactions, layoutCheck, request, locate, () -> activeRequestCount--)
        .startLookup();
  }

  private void handleCount(Request request, VersionedQuery<CountTimersRequest> body) {
    layoutCheck.checkGroup(body.metadataVersion());
    CountTimersRequest count = body.query();
    long fromMs = Math.max(count.fromMs(), count.cursor().major());
    List<TimerCount> counts = timers.countTimers(fromMs, count.toMs(), MAX_TIMER_COUNTS);
    if (count.isExact()
        && (timers.mayCountMovedTimers()
            || (!counts.isEmpty()
                && (counts.getFirst().startMs() < fromMs
                    || counts.getLast().endMs() > count.toMs())))) {
      admitRequest();
      pendingCounts.add(
          new PendingCount(
              request,
              timers.startRangeCount(fromMs, count.toMs(), MAX_TIMER_COUNTS),
              body.metadataVersion()));
      context.requestPoll();
    } else {
      sendCounts(
          request,
          counts,
          counts.size() < MAX_TIMER_COUNTS
              ? OptionalLong.empty()
              : OptionalLong.of(counts.getLast().endMs()));
    }
  }

  /** Only one count reads at a time, because it holds a bucket's cancellations in memory. */
  @Override
  public void poll() {
    PendingCount pending = pendingCounts.peek();
    if (pending == null) {
      return;
    }
    ScanStatus status = advanceCount(pending);
    if (status == ScanStatus.COMPLETE) {
      pendingCounts.remove();
      activeRequestCount--;
    }
    if (status != ScanStatus.READING) {
      context.requestPoll();
    }
  }

  private ScanStatus advanceCount(PendingCount pending) {
    try {
      ScanStatus status = pending.count().advanceCount();
      if (status == ScanStatus.COMPLETE) {
        // A shard may have left during the count.
        pending
            .request()
            .runOrRefuse(
                () -> {
                  layoutCheck.checkGroup(pending.metadataVersion());
                  sendCounts(
                      pending.request(),
                      pending.count().getCounts(),
                      pending.count().findNextDueMs());
                });
      }
      return status;
    } catch (IOException e) {
      pending.request().sendError(ErrorCode.STORAGE_FAILURE, String.valueOf(e.getMessage()));
      return ScanStatus.COMPLETE;
    }
  }

  private static void sendCounts(Request request, List<TimerCount> counts, OptionalLong nextDueMs) {
    request.sendResponse(
        new Page<>(counts, nextDueMs.isEmpty() ? null : new Cursor(nextDueMs.getAsLong(), 0)));
  }
}
