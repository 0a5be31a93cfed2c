package io.pomelo.grpc.consumer;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Divides the node's memory for prefetched messages and waiting handler calls among its members.
 */
final class MemberBudget {
  private static final int MIN_PREFETCH_BYTES = 64 << 10;
  private static final int MAX_EXTRA_PREFETCH_BYTES = 8 << 20;

  /** A new member takes this fraction of the unassigned bytes. */
  private static final int SHARE_DIVISOR = 12;

  /** A parked virtual thread, and the objects of its message. */
  private static final int WORKER_BYTES = 4096;

  /** A member with fewer workers may start one whatever the others use. */
  private static final int RESERVED_WORKERS = 16;

  private final long maxMemberCount;
  private final AtomicLong freeWorkerCount;
  private long unassignedBytes;

  /** Minimum prefetch limits, larger ones and workers each get {@code bufferBytes}. */
  MemberBudget(long bufferBytes) {
    maxMemberCount = bufferBytes / MIN_PREFETCH_BYTES;
    freeWorkerCount = new AtomicLong(bufferBytes / WORKER_BYTES);
    // An offered body exists twice.
    unassignedBytes = bufferBytes / 2;
  }

  long getMaxMemberCount() {
    return maxMemberCount;
  }

  int acquirePrefetchBytes() {
    int extraBytes = (int) Math.min(MAX_EXTRA_PREFETCH_BYTES, unassignedBytes / SHARE_DIVISOR);
    unassignedBytes -= extraBytes;
    return MIN_PREFETCH_BYTES + extraBytes;
  }

  void releasePrefetchBytes(int byteCount) {
    unassignedBytes += byteCount - MIN_PREFETCH_BYTES;
  }

  /** No member gets more workers than stay free. Any thread may call this. */
  boolean permitsWorker(int memberWorkerCount) {
    return memberWorkerCount < Math.max(RESERVED_WORKERS, freeWorkerCount.get());
  }

  /** Any thread may call this. */
  void addWorkers(int count) {
    freeWorkerCount.addAndGet(-count);
  }
}
