package io.pomelo.broker.admission;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.frame.Request;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The batches that wait for admission, in fair queueing order. Each flow has a virtual time that
 * advances by the cost of its admitted batches. The batch that would end at the lowest virtual time
 * goes first, so a small one does not wait for a large one of an equally served flow.
 */
public final class FairQueue {
  /** Approximates the heap of a waiting batch, so that tiny batches are bounded too. */
  private static final int BATCH_OVERHEAD_BYTES = 256;

  /** The most that a flow saves for batches that cost more than the burst. */
  private static final long MAX_SAVED_COST = Limits.MAX_COMMAND_BYTES;

  /** The batches of one producer, which are admitted in their order of arrival. */
  public static class Flow {
    private final ArrayDeque<WaitingBatch> batches = new ArrayDeque<>(0);
    private long waitingBytes;

    private long virtualTime = Long.MIN_VALUE;

    /** The virtual time that the flow would have if it could save {@link #MAX_SAVED_COST}. */
    private long longTermTime = Long.MIN_VALUE;

    /** The part of the first batch's cost that those savings cover. */
    private long prepaidCost;

    /** The size of the first batch, if it waits in the memory for large batches. */
    private long largeBatchBytes;

    /** Null unless the flow has a batch. */
    private @Nullable Turn turn;

    public final boolean hasBatches() {
      return !batches.isEmpty();
    }
  }

  /** Whoever removes it from the queue releases {@code body}. */
  record WaitingBatch(
      Request request, ByteBuf body, long cost, long arrivalNanos, long timeoutNanos) {}

  /**
   * An entry of the priority queue. A flow that gives up its turn leaves it there, because removing
   * it would take linear time.
   *
   * @param finishTime the flow's virtual time after its first batch
   */
  private record Turn(Flow flow, long finishTime) {
    @SuppressWarnings("ReferenceEquality") // An obsolete turn may equal the current one.
    boolean isObsolete() {
      return flow.turn != this;
    }
  }

  private final long limitBytes;
  private final long burstCost;

  private final PriorityQueue<Turn> turns =
      new PriorityQueue<>(Comparator.comparingLong(Turn::finishTime));

  private int waitingFlowCount;

  /** The highest virtual time at which a batch was admitted. */
  private long virtualTime;

  private long waitingBytes;
  private long largeBatchBytes;

  /** A flow that sends less than its share saves up to {@code burstCost} of it. */
  FairQueue(long limitBytes, long burstCost) {
    this.limitBytes = limitBytes;
    this.burstCost = burstCost;
  }

  boolean isEmpty() {
    return waitingBytes == 0;
  }

  long getWaitingBytes() {
    return waitingBytes;
  }

  boolean hasSpace(Flow flow, int byteCount, long cost) {
    return hasSharedSpace(flow, byteCount) || hasLargeBatchSpace(flow, cost);
  }

  /**
   * A large batch exceeds an equal part of the memory, so one that its flow has saved for waits in
   * an additional half of it.
   */
  private boolean hasLargeBatchSpace(Flow flow, long cost) {
    return largeBatchBytes < limitBytes / 2
        && cost > burstCost
        && computePrepaidCost(flow, cost) == cost - burstCost;
  }

  /** A flow that already waits sends more than its share, so its further batches use no savings. */
  private long computePrepaidCost(Flow flow, long cost) {
    long savedCost = getStartTime(flow) - getLongTermTime(flow);
    return flow.hasBatches() ? 0 : Math.max(0, Math.min(savedCost, cost - burstCost));
  }

  private long getLongTermTime(Flow flow) {
    return Math.max(flow.longTermTime, virtualTime - MAX_SAVED_COST);
  }

  /**
   * The second half of the memory is reserved for flows that are below their share of the first.
   */
  private boolean hasSharedSpace(Flow flow, int byteCount) {
    long sharedBytes = waitingBytes - largeBatchBytes;
    return sharedBytes < limitBytes / 2
        || (sharedBytes < limitBytes
            && flow.waitingBytes + byteCount <= limitBytes / 2 / (waitingFlowCount + 1));
  }

  void addBatch(Flow flow, WaitingBatch batch) {
    if (isEmpty()) {
      turns.clear();
    }
    if (!flow.hasBatches()) {
      int byteCount = batch.body().readableBytes();
      flow.prepaidCost = computePrepaidCost(flow, batch.cost());
      flow.largeBatchBytes = hasSharedSpace(flow, byteCount) ? 0 : byteCount;
      largeBatchBytes += flow.largeBatchBytes;
    }
    flow.batches.add(batch);
    addWaitingBytes(flow, batch, 1);
    enqueueFlow(flow);
  }

  /** Returns the flow whose batch is next. The queue must not be empty. */
  Flow getNextFlow() {
    while (turns.element().isObsolete()) {
      turns.remove();
    }
    return turns.element().flow();
  }

  long getNextCost() {
    return getNextFlow().batches.element().cost();
  }

  /** Returns whether {@code flow} keeps half of its saved share after its first batch. */
  boolean isBelowShare(Flow flow) {
    return flow.turn != null && flow.turn.finishTime() <= virtualTime - burstCost / 2;
  }

  /** Removes the first batch of {@link #getNextFlow}. Call {@link #chargeFlow} afterwards. */
  WaitingBatch takeBatch() {
    Flow flow = turns.remove().flow();
    dequeueFlow(flow);
    return removeFirstBatch(flow);
  }

  /**
   * Reports a batch that delayed no other. A small one leaves its flow the burst. Otherwise the
   * busiest flow of an idle group, however light, would wait behind the bursts of all that overload
   * it.
   */
  void recordUncontendedCost(Flow flow, long cost) {
    if (cost > burstCost / 2) {
      chargeFlow(flow, cost);
    } else {
      flow.longTermTime = getLongTermTime(flow) + cost;
      virtualTime += cost;
    }
  }

  void chargeFlow(Flow flow, long cost) {
    dequeueFlow(flow);
    long startTime = getStartTime(flow);
    flow.longTermTime = getLongTermTime(flow) + cost;
    virtualTime = Math.max(virtualTime, startTime);
    flow.virtualTime = startTime + Math.max(0, cost - flow.prepaidCost);
    flow.prepaidCost = 0;
    enqueueFlow(flow);
  }

  /** Removes all batches of each flow whose first batch arrived by {@code arrivalNanos}. */
  void removeFlows(long arrivalNanos, Consumer<WaitingBatch> receiver) {
    for (Turn turn : turns) {
      if (!turn.isObsolete() && turn.flow().batches.element().arrivalNanos() - arrivalNanos <= 0) {
        removeBatches(turn.flow(), receiver);
      }
    }
    turns.removeIf(Turn::isObsolete);
  }

  void removeBatches(Flow flow, Consumer<WaitingBatch> receiver) {
    flow.prepaidCost = 0;
    dequeueFlow(flow);
    while (!flow.batches.isEmpty()) {
      receiver.accept(removeFirstBatch(flow));
    }
  }

  private WaitingBatch removeFirstBatch(Flow flow) {
    WaitingBatch batch = flow.batches.remove();
    addWaitingBytes(flow, batch, -1);
    largeBatchBytes -= flow.largeBatchBytes;
    flow.largeBatchBytes = 0;
    return batch;
  }

  private long getStartTime(Flow flow) {
    return Math.max(flow.virtualTime, virtualTime - burstCost);
  }

  private void dequeueFlow(Flow flow) {
    if (flow.turn != null) {
      flow.turn = null;
      waitingFlowCount--;
    }
  }

  private void enqueueFlow(Flow flow) {
    if (flow.turn == null && !flow.batches.isEmpty()) {
      flow.virtualTime = getStartTime(flow);
      flow.turn =
          new Turn(flow, flow.virtualTime + flow.batches.element().cost() - flow.prepaidCost);
      turns.add(flow.turn);
      waitingFlowCount++;
    }
  }

  private void addWaitingBytes(Flow flow, WaitingBatch batch, int sign) {
    long byteCount = sign * (long) (batch.body().readableBytes() + BATCH_OVERHEAD_BYTES);
    flow.waitingBytes += byteCount;
    waitingBytes += byteCount;
  }
}
