package io.pomelo.broker.admission;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.admission.FairQueue.Flow;
import io.pomelo.broker.admission.FairQueue.WaitingBatch;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TokenBucket;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.producer.ProduceBatch;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits sends, for one term of leadership, as fast as the group commits and delivers them. A batch
 * that does not fit into the {@link CommitWindow} and the {@link BacklogWindow} waits in the {@link
 * FairQueue}. No other request waits here, so accepted work overtakes new work.
 *
 * <p>Work is measured in <i>cost</i>: the bytes of a batch, plus a constant for each record.
 */
public final class AdmissionScheduler<F extends Flow> {
  /** The next step of an admitted batch. */
  @FunctionalInterface
  public interface BatchProposer<F> {
    /** Proposes the batch, or throws a {@link PomeloException}. {@code body} is borrowed. */
    void proposeBatch(F flow, Request request, ByteBuf body, long arrivalNanos);
  }

  /** The timeout of a batch that may enter the log at any time. */
  public static final long NO_TIMEOUT = Long.MAX_VALUE;

  /** Indexing and delivering a record take about as long as handling this many of its bytes. */
  private static final int RECORD_COST = 512;

  private static final long MIN_WINDOW_COST = 512 << 10;

  // The windows follow the recent throughput, which a new leader lacks, and which falls with every
  // stall of the machine. So neither shrinks below what the slowest plausible machine with the
  // node's
  // memory commits in 30 ms: 4 MiB with the default budget. See journal/window-floor.md.
  private static final int MEMORY_BYTES_PER_FLOOR_COST = 1024;
  private static final long MAX_FLOOR_COST = 4 << 20;

  /** Far below a send timeout, so that a client learns that its send is not stored. */
  private static final long MAX_WAIT_MS = 1000;

  private static final long EXPIRY_INTERVAL_MS = 50;

  // While the windows are full, flows below their share may exceed them by a part of the
  // throughput, so that a light client does not wait for the backlog of the heavy ones.
  private static final int RESERVE_DIVISOR = 8;
  private static final long MIN_RESERVE_COST_PER_SECOND = 2 * MIN_WINDOW_COST;
  private static final long RESERVE_BURST_MS = 100;

  // The sends that have waited for a handover arrive together. The windows follow the recent
  // throughput, which lacks them, so this much may exceed the windows for a short time.
  private static final long HANDOVER_ALLOWANCE_COST = 16 * MIN_WINDOW_COST;
  private static final long HANDOVER_ALLOWANCE_MS = 1000;

  private final BrokerContext context;
  private final ReplicaBacklog backlog;
  private final Supplier<@Nullable String> spaceCheck;
  private final BatchProposer<F> proposer;
  private final ObjIntConsumer<ErrorCode> refusalListener;
  private final CommitWindow commitWindow;
  private final BacklogWindow backlogWindow;
  private final FairQueue queue;
  private final TokenBucket reserve;
  private @Nullable String spaceShortage;

  private long updateMs;
  private long nextExpiryMs;
  private long allowanceEndCost;
  private long allowanceEndMs;

  /**
   * Creates the scheduler of a term.
   *
   * @param spaceCheck returns why sends must wait for disk space that is being freed, or null
   * @param refusalListener receives the reason and the record count of each refused batch
   */
  public AdmissionScheduler(
      BrokerContext context,
      ReplicaBacklog backlog,
      Supplier<@Nullable String> spaceCheck,
      BatchProposer<F> proposer,
      ObjIntConsumer<ErrorCode> refusalListener) {
    this.context = context;
    this.backlog = backlog;
    this.spaceCheck = spaceCheck;
    this.proposer = proposer;
    this.refusalListener = refusalListener;
    updateMs = readMonotonicMs();
    nextExpiryMs = updateMs;
    reserve = new TokenBucket(MIN_RESERVE_COST_PER_SECOND, RESERVE_BURST_MS, updateMs);
    long floorCost =
        Math.clamp(
            context.options().memoryBudgetBytes() / MEMORY_BYTES_PER_FLOOR_COST,
            MIN_WINDOW_COST / 2,
            MAX_FLOOR_COST);
    commitWindow = new CommitWindow(updateMs, floorCost);
    backlogWindow = new BacklogWindow(updateMs, Math.max(MIN_WINDOW_COST, floorCost));
    queue = new FairQueue(context.options().getWaitingSendBytes(), MIN_WINDOW_COST / 2);
  }

  public long getWaitingBytes() {
    return queue.getWaitingBytes();
  }

  /**
   * Admits, queues or refuses a batch, whose {@code body} is borrowed. It is not proposed once
   * {@code timeoutNanos} have passed since {@code nowNanos}.
   */
  public void submitBatch(F flow, Request request, ByteBuf body, long nowNanos, long timeoutNanos) {
    if (queue.isEmpty() && canPropose() && hasWindowCapacity(computeCost(body))) {
      WaitingBatch batch =
          new WaitingBatch(request, body, computeCost(body), nowNanos, timeoutNanos);
      queue.recordUncontendedCost(flow, admitBatch(flow, batch, nowNanos));
    } else if (queue.hasSpace(flow, body.readableBytes(), computeCost(body))) {
      // A slice would keep the connection's whole read buffer in memory.
      ByteBuf copy = context.allocator().buffer(body.readableBytes()).writeBytes(body);
      queue.addBatch(
          flow, new WaitingBatch(request, copy, computeCost(copy), nowNanos, timeoutNanos));
    } else {
      refuseForOverload(request, body, queue.getWaitingBytes() + " bytes of sends are waiting");
    }
  }

  /** Reports the apply of each admitted batch, in order. */
  public void recordApply(ByteBuf body) {
    commitWindow.recordApply(readMonotonicMs(), computeCost(body));
  }

  /** Reports that this group has taken a shard over. */
  public void recordActivation() {
    allowanceEndCost = commitWindow.getAdmittedCost() + HANDOVER_ALLOWANCE_COST;
    allowanceEndMs = readMonotonicMs() + HANDOVER_ALLOWANCE_MS;
  }

  /** Updates the windows, and admits the waiting batches that fit. */
  public void poll() {
    long nowMs = readMonotonicMs();
    if (nowMs != updateMs) {
      updateLimits(nowMs);
    }
    admitWaitingBatches();
    if (!queue.isEmpty() && nowMs >= nextExpiryMs) {
      nextExpiryMs = nowMs + EXPIRY_INTERVAL_MS;
      queue.removeFlows(
          TimeUnit.MILLISECONDS.toNanos(nowMs - MAX_WAIT_MS),
          batch -> {
            refuseForOverload(
                batch.request(), batch.body(), "a send has waited for " + MAX_WAIT_MS + " ms");
            batch.body().release();
          });
    }
  }

  /** Drops the waiting batches of a flow whose connection has closed. */
  public void removeFlow(F flow) {
    queue.removeBatches(flow, batch -> batch.body().release());
  }

  /** Refuses the waiting batches, and redirects their clients to the next leader. */
  public void close() {
    queue.removeFlows(
        context.clock().getMonotonicNanos(),
        batch -> {
          batch
              .request()
              .sendError(
                  ErrorCode.NOT_LEADER,
                  context.log().getLeaderId(),
                  "the node lost leadership before it admitted the send");
          batch.body().release();
        });
  }

  private void updateLimits(long nowMs) {
    spaceShortage = spaceCheck.get();
    commitWindow.updateLimit(nowMs, !queue.isEmpty());
    backlogWindow.updateLimit(nowMs, commitWindow.getAdmittedCost(), backlog.computeGroupDelayMs());
    long costPerSecond =
        Math.max(
            MIN_RESERVE_COST_PER_SECOND, commitWindow.computeCostPerSecond() / RESERVE_DIVISOR);
    reserve.setRate(costPerSecond);
    updateMs = nowMs;
  }

  private void admitWaitingBatches() {
    while (!queue.isEmpty() && canPropose()) {
      @SuppressWarnings("unchecked") // Only submitBatch adds flows.
      F flow = (F) queue.getNextFlow();
      boolean usesReserve = !hasWindowCapacity(queue.getNextCost());
      if (usesReserve
          && (reserve.refillTokens(updateMs) < queue.getNextCost() || !queue.isBelowShare(flow))) {
        return;
      }
      WaitingBatch batch = queue.takeBatch();
      long cost = admitBatch(flow, batch, context.clock().getMonotonicNanos());
      batch.body().release();
      reserve.removeTokens(usesReserve ? cost : 0);
      // Shares grow only while the windows admit. If the reserve used up a light flow's share, a
      // stall of the heavy ones would soon stop it too.
      queue.chargeFlow(flow, usesReserve && !flow.hasBatches() ? 0 : cost);
    }
  }

  /** Returns the cost of the batch, or 0 if the proposer has refused it. */
  private long admitBatch(F flow, WaitingBatch batch, long nowNanos) {
    long cost = batch.cost();
    try {
      if (nowNanos - batch.arrivalNanos() >= batch.timeoutNanos()) {
        throw new PomeloException(
            ErrorCode.OVERLOADED, "the send's deadline passed before the leader could admit it");
      }
      proposer.proposeBatch(flow, batch.request(), batch.body(), batch.arrivalNanos());
      commitWindow.recordAdmission(TimeUnit.NANOSECONDS.toMillis(nowNanos), cost);
    } catch (PomeloException refusal) {
      refuseBatch(batch.request(), batch.body(), refusal.getErrorCode(), refusal.getMessage());
      cost = 0;
    }
    return cost;
  }

  private boolean canPropose() {
    return context.log().getUnappliedBytes() <= context.options().getMaxUnappliedBytes();
  }

  private boolean hasWindowCapacity(long cost) {
    long admittedCost = commitWindow.getAdmittedCost();
    return spaceShortage == null
        && ((commitWindow.hasCapacity(cost) && backlogWindow.hasCapacity(admittedCost))
            || (admittedCost < allowanceEndCost && updateMs < allowanceEndMs));
  }

  private void refuseForOverload(Request request, ByteBuf body, String reason) {
    if (spaceShortage != null) {
      refuseBatch(request, body, ErrorCode.DISK_FULL, spaceShortage);
      return;
    }
    refuseBatch(
        request,
        body,
        ErrorCode.OVERLOADED,
        "the group receives more sends than it can store and deliver: " + reason);
  }

  private void refuseBatch(Request request, ByteBuf body, ErrorCode errorCode, String message) {
    refusalListener.accept(errorCode, ProduceBatch.getRecordCount(body));
    request.sendError(errorCode, message);
  }

  private static long computeCost(ByteBuf body) {
    return body.readableBytes() + (long) RECORD_COST * ProduceBatch.getRecordCount(body);
  }

  private long readMonotonicMs() {
    return context.clock().getMonotonicMs();
  }
}
