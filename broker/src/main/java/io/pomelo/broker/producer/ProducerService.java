package io.pomelo.broker.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.admission.AdmissionScheduler;
import io.pomelo.broker.admission.FairQueue;
import io.pomelo.broker.admission.ReplicaBacklog;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.inspection.KeyUsageTracker;
import io.pomelo.broker.inspection.TimeSkewTracker;
import io.pomelo.broker.producer.attempt.AttemptHistory;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.space.BacklogQuotas;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.producer.ClockReading;
import io.pomelo.protocol.producer.LeaderTime;
import io.pomelo.protocol.producer.PacedProduceResponse;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.region.RegionPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The send path. The leader admits a batch, when the {@link AdmissionScheduler} allows, and copies
 * it into the log unchanged; apply then accepts it once, in sequence, and the leader acknowledges
 * it.
 *
 * <p>Before the log, a batch gets only retryable refusals: a deposed leader's state may be stale.
 */
public final class ProducerService implements BrokerComponent {

  /** A connection's closed sessions are dropped each time that it has this many more senders. */
  private static final int SENDER_CLEANUP_INTERVAL = 1024;

  private static final long BATCH_INTERVAL_NANOS_PER_CONNECTION = 8_000;
  private static final long MAX_BATCH_INTERVAL_NANOS = 8_000_000;

  /** What the leader knows of a session that sends on one connection. */
  private static final class Sender extends FairQueue.Flow {
    final ClientConnection connection;
    int epoch;
    long lastProposedSequence;

    Sender(ClientConnection connection) {
      this.connection = connection;
    }
  }

  private record BatchWithDeadline(LeaderTime deadline, ByteBuf body) {
    static BatchWithDeadline decode(ByteBuf source) {
      return new BatchWithDeadline(LeaderTime.decode(source), source.slice());
    }
  }

  private final BrokerContext context;
  private final SessionTable sessions;
  private final QueueTable queues;
  private final TransactionService transactions;
  private final DiskUsage diskUsage;
  private final RecordRouter router;
  private final MoveGuard moveGuard;
  private final ReplicaBacklog backlog;
  private final SendMetrics metrics;
  private final Map<ClientConnection, Long2ObjectHashMap<Sender>> sendersByConnection =
      new HashMap<>();

  /** The most recent sender of each session, which saves the lookup by connection. */
  private final Long2ObjectHashMap<Sender> latestSenders = new Long2ObjectHashMap<>();

  /** Present while this replica leads. */
  private @Nullable AdmissionScheduler<Sender> scheduler;

  /** The monotonic time at which this replica last gained leadership. */
  private long clockId;

  public ProducerService(
      BrokerContext context,
      SessionTable sessions,
      AttemptHistory attempts,
      QueueTable queues,
      TimerService timers,
      TransactionService transactions,
      DiskUsage diskUsage,
      BacklogQuotas quotas,
      ReplicaBacklog backlog,
      KeyUsageTracker keyUsage,
      TimeSkewTracker timeSkews) {
    this.context = context;
    this.sessions = sessions;
    this.queues = queues;
    this.transactions = transactions;
    this.diskUsage = diskUsage;
    this.backlog = backlog;
    metrics = new SendMetrics(context.clock());
    moveGuard = new MoveGuard(context.groupId(), queues, context.dispatcher().getFreeze());
    queues.getMoves().addActivationListener(this::recordActivation);
    router =
        new RecordRouter(
            context.recordIds(),
            new LayoutGuard(context),
            moveGuard,
            attempts,
            queues,
            timers,
            transactions,
            quotas,
            keyUsage,
            timeSkews);
    context
        .dispatcher()
        .registerRequestHandler(FrameType.PRODUCE, Function.identity(), this::handleProduce);
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.PRODUCE_BEFORE, BatchWithDeadline::decode, this::handleProduceBefore);
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.PRODUCE_ATTEMPTS, BatchWithDeadline::decode, this::handleProduceBefore);
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.READ_CLOCK,
            Function.identity(),
            (request, _) ->
                request.sendResponse(
                    new ClockReading(
                        new LeaderTime(clockId, context.clock().getMonotonicNanos()),
                        context.log().getFormatVersion())));
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.GET_STANDBY_END,
            Function.identity(),
            (request, _) -> request.sendResponse(target -> target.writeLong(getStandbyEndId())));

    context
        .dispatcher()
        .registerCommandHandler(
            CommandType.PRODUCE, command -> applyProduce(command, command.body(), List.of()));
    context
        .dispatcher()
        .registerCommandHandler(
            CommandType.PRODUCE_ATTEMPTS,
            command ->
                applyProduce(
                    command,
                    SendAttempt.sliceBatch(command.body()),
                    SendAttempt.readTrailer(command.body())));
  }

  private void recordActivation() {
    if (scheduler != null) {
      scheduler.recordActivation();
    }
  }

  @Override
  public void poll() {
    if (scheduler != null) {
      scheduler.poll();
    }
  }

  @Override
  public void onLeadershipGained() {
    clockId = context.clock().getMonotonicNanos();
    scheduler =
        new AdmissionScheduler<>(
            context,
            backlog,
            diskUsage::findTransientShortage,
            this::proposeBatch,
            metrics::recordRefusal);
  }

  @Override
  public void onLeadershipLost() {
    if (scheduler != null) {
      scheduler.close();
      scheduler = null;
    }
    sendersByConnection.clear();
    latestSenders.clear();
    metrics.clearAdmissions();
  }

  @Override
  public void collectMetrics(List<MetricSample> samples) {
    metrics.collectMetrics(samples);
    if (scheduler != null) {
      samples.add(MetricSample.ofCount(Metric.WAITING_SEND_BYTES, scheduler.getWaitingBytes()));
    }
  }

  @Override
  public void onConnectionClosed(ClientConnection connection) {
    Long2ObjectHashMap<Sender> senders = sendersByConnection.remove(connection);
    if (senders == null) {
      return;
    }
    senders.values().forEach(Objects.requireNonNull(scheduler)::removeFlow);
    for (long sessionId : senders.keySet()) {
      latestSenders.remove(sessionId);
      if (isTransactional(sessions.findSession(sessionId))) {
        transactions.onSessionDisconnected(sessionId);
      }
    }
  }

  /** Handles a body that has passed {@link ProduceBatch#validate}. */
  private void handleProduce(Request request, ByteBuf body) {
    if (context.proposer().checkLeadership(request)) {
      submitBatch(
          request, body, context.clock().getMonotonicNanos(), AdmissionScheduler.NO_TIMEOUT);
    }
  }

  /**
   * A batch that is proposed by its deadline precedes, in the log, every batch that is sent after
   * it, or is never committed. Its sender's retry through another session thus cannot be overtaken.
   */
  private void handleProduceBefore(Request request, BatchWithDeadline batch) {
    if (batch.deadline().clockId() != clockId) {
      throw new PomeloException(
          ErrorCode.OVERLOADED, "the send's deadline refers to the clock of a previous leader");
    }
    long nowNanos = context.clock().getMonotonicNanos();
    submitBatch(request, batch.body(), nowNanos, batch.deadline().nanos() - nowNanos);
  }

  private void submitBatch(Request request, ByteBuf body, long nowNanos, long timeoutNanos) {

    Sender sender = getOrAddSender(request.connection(), ProduceBatch.getSessionId(body));
    Objects.requireNonNull(scheduler).submitBatch(sender, request, body, nowNanos, timeoutNanos);
  }

  private void proposeBatch(Sender sender, Request request, ByteBuf body, long arrivalNanos) {
    ProduceBatch batch = ProduceBatch.decode(body.duplicate());
    ProducerSessionState session = sessions.findSession(batch.sessionId());
    batch.checkMetadataVersion(queues.getMetadata().getVersion());
    transactions.checkAdmission(
        session == null ? "" : session.getProducerGroup(), () -> containsHalfMessage(body));
    diskUsage.checkSendSpace();
    moveGuard.checkNoHiddenQueue(body);
    if (session != null && session.getEpoch() == batch.epoch()) {
      reserveSequence(sender, session, batch);
    }
    context
        .proposer()
        .proposeRequest(
            request,
            request.type() == FrameType.PRODUCE_ATTEMPTS
                ? CommandType.PRODUCE_ATTEMPTS
                : CommandType.PRODUCE,
            body);
    context.log().recordProposedMessages(ProduceBatch.getRecordCount(body));
    metrics.recordAdmission(arrivalNanos, batch.recordCount());
  }

  private static boolean containsHalfMessage(ByteBuf body) {
    for (int index = body.readerIndex() + ProduceBatch.HEADER_SIZE;
        index < body.writerIndex();
        index += MessageRecord.getSize(body, index)) {
      if (MessageRecord.hasFlag(body, index, MessageRecord.FLAG_TRANSACTIONAL)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Keeps the successors of a refused batch out of the log, where apply would only discard them.
   */
  private static void reserveSequence(
      Sender sender, ProducerSessionState session, ProduceBatch batch) {
    long lastSequence =
        Math.max(
            session.getLastAppliedSequence(),
            sender.epoch == batch.epoch() ? sender.lastProposedSequence : 0);
    if (batch.sequence() > lastSequence + 1) {
      throw new PomeloException(
          ErrorCode.OUT_OF_ORDER_SEQUENCE, describeSequenceGap(batch, lastSequence));
    }
    sender.epoch = batch.epoch();
    sender.lastProposedSequence = Math.max(lastSequence, batch.sequence());
  }

  private Sender getOrAddSender(ClientConnection connection, long sessionId) {
    Sender sender = latestSenders.get(sessionId);
    if (sender != null && sender.connection.equals(connection)) {
      return sender;
    }
    Long2ObjectHashMap<Sender> senders =
        sendersByConnection.computeIfAbsent(connection, _ -> new Long2ObjectHashMap<>());
    if (senders.size() % SENDER_CLEANUP_INTERVAL == 0 && !senders.containsKey(sessionId)) {
      senders.keySet().forEach(latestSenders::remove);
      senders
          .entrySet()
          .removeIf(
              entry ->
                  sessions.findSession(entry.getKey()) == null && !entry.getValue().hasBatches());
    }
    sender = senders.computeIfAbsent(sessionId, _ -> new Sender(connection));
    latestSenders.put(sessionId, sender);
    return sender;
  }

  private boolean applyProduce(Command command, ByteBuf body, List<SendAttempt> attempts) {
    if (!router.hasCapacity()) {
      return false;
    }

    boolean wasAdmittedHere = command.request() != null;
    long arrivalNanos = 0;
    if (wasAdmittedHere) {
      arrivalNanos = metrics.takeArrivalNanos();
      Objects.requireNonNull(scheduler).recordApply(command.body());
    }
    ProduceBatch batch = ProduceBatch.decode(body);
    ProducerSessionState session = sessions.renewSession(command, batch.sessionId());
    if (session == null) {
      return true;
    }
    long lastSequence = session.getLastAppliedSequence();
    if (batch.epoch() != session.getEpoch()) {
      SessionTable.refuseEpoch(command, session, batch.epoch());
    } else if (batch.sequence() == lastSequence + 1) {
      int previousRejectionCount = session.getRejectionCount();
      session.beginBatch(batch.acknowledgedSequence());
      ProduceResponse response =
          router.routeRecords(
              session,
              batch,
              body,
              attempts,
              command.position() + ProduceBatch.HEADER_SIZE,
              command.timestampMs());
      session.endBatch(response);
      sessions.addRejectionCount(session.getRejectionCount() - previousRejectionCount);
      if (wasAdmittedHere) {
        command.sendResponse(
            new PacedProduceResponse(response, computeBatchIntervalNanos(), hasStandby()));
        metrics.recordResponse(arrivalNanos, batch.recordCount(), body.readableBytes(), response);
      }
    } else {
      session
          .findResponse(batch.sequence())
          .ifPresentOrElse(
              response -> command.sendResponse(new PacedProduceResponse(response, 0, hasStandby())),
              () ->
                  command.sendError(
                      ErrorCode.OUT_OF_ORDER_SEQUENCE, describeSequenceGap(batch, lastSequence)));
    }
    return true;
  }

  private boolean hasStandby() {
    return context.log().getStandbyPosition() != Long.MAX_VALUE;
  }

  /**
   * Returns the record id at which the standby's log ends, or Long.MAX_VALUE if none is current.
   */
  private long getStandbyEndId() {
    return hasStandby() && context.log().getStandbyLagMs() <= RegionPlan.MAX_SWITCHOVER_LAG_MS
        ? context
            .recordIds()
            .toId(Math.min(context.log().getStandbyPosition(), context.log().getAppliedPosition()))
        : Long.MAX_VALUE;
  }

  /** Thousands of producers that each pipeline small batches would saturate the network threads. */
  private long computeBatchIntervalNanos() {
    long commitIntervalNanos = context.log().getCommitIntervalNanos();
    // The leader pauses the pacing of commits in a backlog, when larger batches help most.
    return commitIntervalNanos == 0 && context.log().getPacingShare() == 0
        ? 0
        : Math.max(
            commitIntervalNanos,
            Math.min(
                MAX_BATCH_INTERVAL_NANOS,
                sendersByConnection.size() * BATCH_INTERVAL_NANOS_PER_CONNECTION));
  }

  private static boolean isTransactional(@Nullable ProducerSessionState session) {
    return session != null && !session.getProducerGroup().isEmpty();
  }

  private static String describeSequenceGap(ProduceBatch batch, long lastSequence) {
    return "producer session "
        + batch.sessionId()
        + " expects sequence "
        + (lastSequence + 1)
        + ", not "
        + batch.sequence();
  }
}
