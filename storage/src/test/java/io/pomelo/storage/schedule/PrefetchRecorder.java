package io.pomelo.storage.schedule;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.queue.QueueStoreContext;
import io.pomelo.storage.staging.StagingLimits;
import io.pomelo.storage.staging.TimerBodyStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;

/** Records the positions that a schedule store prefetches; it never reads a record itself. */
final class PrefetchRecorder implements RecordReader {
  final List<Long> positions = new ArrayList<>();
  private final Executor replicaExecutor;

  PrefetchRecorder(Executor replicaExecutor) {
    this.replicaExecutor = replicaExecutor;
  }

  /** Returns a store without memory, which therefore prefetches every body through this reader. */
  TimerBodyStore createBodyStore(QueueStoreContext context) throws IOException {
    return new TimerBodyStore(
        context,
        new StagingLimits(0, 0, /* isCopyEnabled= */ false),
        UnpooledByteBufAllocator.DEFAULT,
        this);
  }

  @Override
  public void readHeader(long position, ReadCallback callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void prefetchRecords(long[] recordPositions, int[] sizes, int count, Runnable onComplete) {
    Arrays.stream(recordPositions, 0, count).forEach(positions::add);
    replicaExecutor.execute(onComplete);
  }

  @Override
  public boolean copyCached(long position, int size, ByteBuf target) {
    throw new AssertionError("unexpected read at position " + position);
  }

  @Override
  public void readRecords(
      long[] recordPositions, int[] sizes, int[] checksums, int count, ReadCallback callback) {
    throw new AssertionError("unexpected read of " + count + " records");
  }
}
