package io.pomelo.broker.admission;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.frame.Request;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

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

    /** The virtual time after the first batch. Constant while the flow is in the queue. */
    private long finishTime;

    private boolean isQueued;

    public final boolean hasBatches() {
      return !batches.isEmpty();
    }
  }

  /** Whoever removes it from the queue releases {@code body}. */
  record WaitingBatch(
      Request request, ByteBuf body, long cost, long arrivalNanos, long timeoutNanos) {}

  private final long limitBytes;
  private final long burstCost;

  /** May include flows whose batches have been removed. */
  private final PriorityQueue<Flow> waitingFlows =
      new PriorityQueue<>(Comparator.comparingLong(flow -> flow.finishTime));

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
            && flow.waitingBytes + byteCount <= limitBytes / 2 / (waitingFlows.size() + 1));
  }

  void addBatch(Flow flow, WaitingBatch batch) {
    if (flow.batches.isEmpty()) {
      // Its priority is that of a removed batch.
      dequeueFlow(flow);
    }
    flow.batches.add(batch);
    addWaitingBytes(flow, batch, 1);
    enqueueFlow(flow);
  }

  /** Returns the flow whose batch is next. The queue must not be empty. */
  Flow getNextFlow() {
    while (waitingFlows.element().batches.isEmpty()) {
      waitingFlows.remove().isQueued = false;
    }
    return waitingFlows.element();
  }

  /** Returns whether {@code flow} keeps half of its saved share after its first batch. */
  boolean isBelowShare(Flow flow) {
    return flow.finishTime <= virtualTime - burstCost / 2;
  }

  /** Removes the first batch of {@link #getNextFlow}. Call {@link #chargeFlow} afterwards. */
  WaitingBatch takeBatch() {
    Flow flow = waitingFlows.remove();
    flow.isQueued = false;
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
    for (Flow flow : waitingFlows) {
      if (!flow.batches.isEmpty() && flow.batches.element().arrivalNanos() - arrivalNanos <= 0) {
        removeBatches(flow, receiver);
      }
    }
  }

  void removeBatches(Flow flow, Consumer<WaitingBatch> receiver) {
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
    if (flow.isQueued) {
      waitingFlows.remove(flow);
      flow.isQueued = false;
    }
  }

  private void enqueueFlow(Flow flow) {
    if (!flow.isQueued && !flow.batches.isEmpty()) {
      flow.isQueued = true;
      flow.virtualTime = getStartTime(flow);
      flow.finishTime = flow.virtualTime + flow.batches.element().cost();
      waitingFlows.add(flow);
    }
  }

  private void addWaitingBytes(Flow flow, WaitingBatch batch, int sign) {
    long byteCount = sign * (long) (batch.body().readableBytes() + BATCH_OVERHEAD_BYTES);
    flow.waitingBytes += byteCount;
    waitingBytes += byteCount;
  }
}
