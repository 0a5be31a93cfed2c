package io.pomelo.broker.growth;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.consumer.state.TopicLookup;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.LogTimeSearch;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.growth.HandoverState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves DESCRIBE_HANDOVER, and keeps the leader's report to the controller current. */
public final class GrowthService implements BrokerComponent {
  private static final Logger LOGGER = LoggerFactory.getLogger(GrowthService.class);
  private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A pass may read millions of timers, so the pause after it is this multiple of its duration. */
  private static final int SCAN_INTERVAL_FACTOR = 10;

  private final BrokerContext context;
  private final QueueTable queues;
  private final TransactionService transactions;
  private final TimerService timers;
  private final ConsumerService consumers;
  private @Nullable SealedRangeScan scan;

  /** The start of the running pass, or else the earliest start of the next. */
  private long scanStartNanos;

  private List<Integer> finishedQueueIds = List.of();
  private List<GrowthWait> waits = List.of();

  public GrowthService(
      BrokerContext context,
      QueueTable queues,
      TransactionService transactions,
      TimerService timers,
      ConsumerService consumers) {
    this.context = context;
    this.queues = queues;
    this.transactions = transactions;
    this.timers = timers;
    this.consumers = consumers;
    scanStartNanos = context.clock().getMonotonicNanos();
    context
        .dispatcher()
        .registerRequestHandler(
            FrameType.DESCRIBE_HANDOVER, DescribeHandoverRequest::decode, this::handleDescribe);
  }

  public GroupReport createReport() {
    return new GroupReport(
        context.groupId(),
        consumers.getHandover().getInheritedVersion(),
        finishedQueueIds,
        waits,
        context.memory().getBudgetBytes(),
        context.log().getFormatVersion());
  }

  @Override
  public void poll() {
    if (!queues.getSeals().hasSealedQueues() || !context.log().isLeader()) {
      scan = null;
      finishedQueueIds = List.of();
      waits = List.of();
      return;
    }
    long nowNanos = context.clock().getMonotonicNanos();
    if (scan == null && nowNanos - scanStartNanos >= 0) {
      scan = new SealedRangeScan(context, queues, transactions, timers, consumers);
      scanStartNanos = nowNanos;
    }
    if (scan != null && advanceScan(scan)) {
      scan = null;
      scanStartNanos =
          nowNanos
              + Math.max(
                  MIN_SCAN_INTERVAL_NANOS, SCAN_INTERVAL_FACTOR * (nowNanos - scanStartNanos));
    }
  }

  /** Returns whether the pass has ended. */
  private boolean advanceScan(SealedRangeScan runningScan) {
    try {
      if (!runningScan.advanceScan()) {
        return false;
      }
      finishedQueueIds = runningScan.listFinishedQueueIds();
      waits = runningScan.listWaits();
    } catch (IOException e) {
      LOGGER.warn(
          "Sealed queues are not removed yet, because timers are unreadable: {}", e.getMessage());
    }
    return true;
  }

  /**
   * A deposed leader could have missed a reset of the subscription, so a majority confirms this
   * one.
   */
  private void handleDescribe(Request request, DescribeHandoverRequest query) {
    if (!context.proposer().checkLeadership(request)) {
      return;
    }
    TopicLookup.checkVersion(queues, query.requiredMetadataVersion());
    context
        .log()
        .confirmLeadership(
            confirmed -> {
              if (confirmed && context.log().isLeader()) {
                request.runOrRefuse(() -> describeQueues(request, query));

              } else {
                request.sendError(
                    ErrorCode.NOT_LEADER,
                    context.log().getLeaderId(),
                    "the node lost leadership before a majority confirmed it");
              }
            });
  }

  private void describeQueues(Request request, DescribeHandoverRequest query) {
    String consumerGroup = query.consumerGroup();
    HandoverRead read =
        new HandoverRead(
            queues.getIndexStore(), context.recordReader(), request, query.timerKeys());
    for (int index = 0; index < query.queueIds().size(); index++) {
      addQueue(read, query, index);
    }
    if (query.startMs() == 0 || query.queueIds().isEmpty()) {
      read.readKeys();
      return;
    }
    if (query.queueIds().stream()
        .anyMatch(queueId -> consumers.mayMoveBack(consumerGroup, queueId))) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the start of consumer group '" + consumerGroup + "' is not final in this broker group");
    }
    long startMs =
        Math.min(
            query.startMs(),
            consumers.getLatestStartMs(consumerGroup, query.queueIds().getFirst()));
    new LogTimeSearch(queues.getTimeline(), context.recordReader())
        .findPosition(startMs, position -> read.readKeysSince(queues, position));
  }

  private void addQueue(HandoverRead read, DescribeHandoverRequest query, int index) {
    int queueId = query.queueIds().get(index);
    String consumerGroup = query.consumerGroup();
    if (queues.findTopic(queueId) == null || !queues.getSeals().isSealed(queueId)) {
      read.addState(HandoverState.COMPLETE);
      return;
    }
    if (!consumerGroup.isEmpty() && consumers.isHandoverComplete(consumerGroup, queueId)) {
      read.markHandedOver(queueId);
    }
    long handoverOffset =
        queues.hasRetainedMessages(queueId) ? queues.getSeals().getHandoverOffset(queueId) : 0;
    List<Integer> heldKeys = transactions.getSealedQueueHolds().listKeys(queueId);
    if (index < query.assumedWatermarks().size()) {
      QueueProgress assumed =
          new QueueProgress(Math.max(0, query.assumedWatermarks().get(index)), List.of());
      read.addQueue(queueId, handoverOffset, assumed, heldKeys, /* mayMoveBack= */ false);
      return;
    }
    QueueProgress progress = consumers.findProgress(consumerGroup, queueId);
    if (progress == null && query.startMs() != 0) {
      progress = new QueueProgress(handoverOffset, List.of());
    }
    if (progress == null) {
      read.addState(
          new HandoverState(
              handoverOffset, /* hasBacklog= */ handoverOffset > 0, List.of(), heldKeys));
    } else {
      read.addQueue(
          queueId,
          handoverOffset,
          query.ignoresSkippedCalls()
              ? progress
              : consumers.getSkippedCalls().excludeSkippedOffsets(consumerGroup, queueId, progress),
          heldKeys,
          query.startMs() == 0 && consumers.awaitsAlignment(consumerGroup, queueId));
    }
  }
}
