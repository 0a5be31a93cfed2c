package io.pomelo.broker.admission;

import io.netty.buffer.ByteBuf;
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

  /** The batches of one producer, which are admitted in their order of arrival. */
  public static class Flow {
    private final ArrayDeque<WaitingBatch> batches = new ArrayDeque<>(0);
    private long waitingBytes;

    private long virtualTime = Long.MIN_VALUE;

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

  /**
   * The second half of the memory is reserved for flows that are below their share of the first.
   */
  boolean hasSpace(Flow flow, int byteCount) {
    return waitingBytes < limitBytes / 2
        || (waitingBytes < limitBytes
            && flow.waitingBytes + byteCount <= limitBytes / 2 / (waitingFlowCount + 1));
  }

  void addBatch(Flow flow, WaitingBatch batch) {
    if (isEmpty()) {
      turns.clear();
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
    WaitingBatch batch = flow.batches.remove();
    addWaitingBytes(flow, batch, -1);
    return batch;
  }

  void chargeFlow(Flow flow, long cost) {
    dequeueFlow(flow);
    long startTime = getStartTime(flow);
    virtualTime = Math.max(virtualTime, startTime);
    flow.virtualTime = startTime + cost;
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
    dequeueFlow(flow);
    while (!flow.batches.isEmpty()) {
      WaitingBatch batch = flow.batches.remove();
      addWaitingBytes(flow, batch, -1);
      receiver.accept(batch);
    }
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
      flow.turn = new Turn(flow, flow.virtualTime + flow.batches.element().cost());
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
