package io.pomelo.client.producer;

import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.producer.BatchLimit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The untransmitted batches of one broker group; calling threads append to the last. Its size
 * includes the batches that the group's session has taken and not yet released.
 */
final class BatchQueue extends SendQueue {
  /**
   * What the session can transmit next: a batch that is full, or has {@code minSendCount} sends.
   * Nothing else wakes the event loop.
   */
  record Demand(int minSendCount) {
    static final Demand ANY_BATCH = new Demand(0);
    static final Demand FULL_BATCH = new Demand(Integer.MAX_VALUE);
  }

  private final ByteBufAllocator allocator;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  /** Null while the session has a notification or a batch to process. */
  private @Nullable Demand demand = Demand.ANY_BATCH;

  private int previousBatchBytes;
  private boolean groupFailing;
  private long failingSinceNanos;

  BatchQueue(Condition stateChanged, ByteBufAllocator allocator) {
    super(stateChanged);
    this.allocator = allocator;
  }

  /** Returns whether the group has been failing since {@code timeNanos} or earlier. */
  boolean isGroupFailingSince(long timeNanos) {
    return groupFailing && timeNanos - failingSinceNanos >= 0;
  }

  void setGroupFailing(boolean groupFailing, long sinceNanos) {
    failingSinceNanos = sinceNanos;
    this.groupFailing = groupFailing;
  }

  /** Encodes {@code send}, and returns whether the caller must notify the session. */
  boolean addSend(PendingSend send, Route route) {
    Batch batch = batches.peekLast();
    if (batch == null || !batch.canAccept(send, route)) {
      int expectedBytes = batch == null ? previousBatchBytes : batch.getRecordBytes();
      batch = new Batch(allocator, expectedBytes + send.getRecordBytes());
      batches.add(batch);
    }
    batch.addSend(send, route);
    reserveBytes(send.getBufferBytes());
    return demand != null && checkDemand(demand);
  }

  /** Returns whether a batch satisfies {@code newDemand}; if not, the first that does notifies. */
  boolean checkDemand(Demand newDemand) {
    Batch first = batches.peek();
    // Only the last batch can grow, so nothing is gained by holding back another one.
    boolean satisfied =
        first != null
            && (first.getSends().size() >= newDemand.minSendCount()
                || first.isFull()
                || batches.size() > 1);
    demand = satisfied ? null : newDemand;
    return satisfied;
  }

  Batch takeBatch(BatchLimit limit) {
    if (batches.element().needsSplit(limit)) {
      return batches.element().removePrefix(limit);
    }
    previousBatchBytes = batches.element().getRecordBytes();
    return batches.remove();
  }

  /** Removes and returns the sends that expire by {@code timeNanos}, in order. */
  List<PendingSend> takeExpiredSends(long timeNanos) {
    List<PendingSend> expiredSends = new ArrayList<>();
    removeSends(
        batch -> batch.hasExpired(timeNanos),
        send -> timeNanos - send.getDeadlineNanos() >= 0 && expiredSends.add(send));
    return expiredSends;
  }

  /** Puts a taken batch that is certainly not stored back at the head. */
  void returnBatch(Batch batch) {
    batches.addFirst(batch);
  }

  @Override
  void collectSends(List<PendingSend> target) {
    batches.forEach(batch -> target.addAll(batch.getSends()));
  }

  @Override
  void removeSends(Predicate<PendingSend> filter) {
    removeSends(batch -> true, filter);
  }

  private void removeSends(Predicate<Batch> batchFilter, Predicate<PendingSend> filter) {
    for (Iterator<Batch> iterator = batches.iterator(); iterator.hasNext(); ) {
      Batch batch = iterator.next();
      if (!batchFilter.test(batch)) {
        continue;
      }
      long previousBytes = batch.getBufferBytes();
      batch.removeSends(filter);
      releaseBytes(previousBytes - batch.getBufferBytes());
      if (batch.getSends().isEmpty()) {
        iterator.remove();
        batch.releaseRecords();
      }
    }
  }
}
