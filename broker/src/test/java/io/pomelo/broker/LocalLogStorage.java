package io.pomelo.broker;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.raft.machine.LocalReplicatedLog;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.log.CachedRange;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.LogRetention;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.log.ReferenceChecksum;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The broker's view of storage, over a {@link LocalReplicatedLog}. */
public final class LocalLogStorage implements RecordReader, LogRetention {
  private static final int SEGMENT_SIZE = 64 << 10;

  private final LocalReplicatedLog log;
  private final ManualExecutors executors;
  private final List<Long> prefetchedPositions = new ArrayList<>();
  private long startPosition;
  private long cacheStartPosition;
  private long usableDiskBytes = 1L << 40;
  private boolean damaged;
  private boolean hasTaskPerRecord;
  private long damagedEndPosition;

  LocalLogStorage(LocalReplicatedLog log, ManualExecutors executors) {
    this.log = log;
    this.executors = executors;
  }

  @Override
  public boolean copyCached(long position, int size, ByteBuf target) {
    if (position < Math.max(startPosition, cacheStartPosition)) {
      return false;
    }
    target.writeBytes(log.readBytes(position, size));
    return true;
  }

  @Override
  public @Nullable CachedRange findCachedRange(long position) {
    return position < Math.max(startPosition, cacheStartPosition)
        ? null
        : log.getCommandRange(position);
  }

  @Override
  public void readRecords(
      long[] positions, int[] sizes, int[] checksums, int count, ReadCallback callback) {
    ByteBuf records = Unpooled.buffer();
    for (int i = 0; i < count; i++) {
      if (damaged || positions[i] < damagedEndPosition || positions[i] < startPosition) {
        IOException failure = new IOException("log position " + positions[i] + " is unreadable");
        completeRead(() -> callback.onFailure(failure));
        return;
      }
      records.writeBytes(log.readBytes(positions[i], sizes[i]));
      if (!ReferenceChecksum.retainIfMatching(checksums[i], records, sizes[i])) {
        throw new AssertionError(
            "the reference to position " + positions[i] + " has the wrong checksum");
      }
      if (hasTaskPerRecord && i > 0) {
        executors.coldRead.execute(() -> {});
      }
    }
    completeRead(() -> callback.onRead(records));
  }

  @Override
  public void readHeader(long position, ReadCallback callback) {
    if (position < startPosition || !log.hasBytes(position, MessageRecord.HEADER_SIZE)) {
      completeRead(() -> callback.onFailure(new LogRangeException("no log position " + position)));
    } else {
      readRecords(
          new long[] {position},
          new int[] {MessageRecord.HEADER_SIZE},
          new int[] {ReferenceChecksum.NONE},
          1,
          callback);
    }
  }

  @Override
  public void prefetchRecords(long[] positions, int[] sizes, int count, Runnable onComplete) {
    Arrays.stream(positions, 0, count).forEach(prefetchedPositions::add);
    completeRead(onComplete);
  }

  @Override
  public long getStartPosition() {
    return startPosition;
  }

  @Override
  public long getEndPosition() {
    return log.getEndPosition();
  }

  @Override
  public long getSegmentSize() {
    return SEGMENT_SIZE;
  }

  @Override
  public long getSpareBytes() {
    return 0;
  }

  @Override
  public long getUsableDiskBytes() {
    return usableDiskBytes;
  }

  public void setUsableDiskBytes(long usableDiskBytes) {
    this.usableDiskBytes = usableDiskBytes;
  }

  /** Makes every record written so far need a cold read. */
  public void evictCache() {
    cacheStartPosition = log.getEndPosition();
  }

  /** Makes a read take one cold-read task for each record, as scattered records take one seek. */
  public void enableTaskPerRecord() {
    hasTaskPerRecord = true;
  }

  /** Makes cold reads fail. */
  public void setDamaged(boolean damaged) {
    this.damaged = damaged;
  }

  /** Makes the cold reads of the records written so far fail. */
  public void damageStoredRecords() {
    damagedEndPosition = log.getEndPosition();
  }

  public List<Long> getPrefetchedPositions() {
    return prefetchedPositions;
  }

  /** Deletes exactly up to {@code position}, so that a retained position that is too high shows. */
  void deletePrefix(long position) {
    startPosition = Math.max(startPosition, position);
  }

  private void completeRead(Runnable completion) {
    executors.coldRead.execute(() -> executors.replica.execute(completion));
  }
}
