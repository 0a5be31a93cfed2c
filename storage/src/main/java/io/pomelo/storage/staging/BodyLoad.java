package io.pomelo.storage.staging;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.log.PartialRead;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.Arrays;

/**
 * Copies some bodies of an approaching second from the log into its pages, one bounded read at a
 * time. Bodies for which there is no page are prefetched into the page cache instead.
 */
final class BodyLoad implements ReadCallback {
  private static final int MAX_READ_BYTES = 512 << 10;

  /** The pages of the second. */
  interface Target {
    /** Returns whether a record of {@code size} bytes is likely to be accepted. */
    boolean canStore(int size);

    void storeRecord(long position, int size, RecordSource source);
  }

  private final RecordReader log;
  private final Target target;
  private final long[] positions;
  private final int[] sizes;
  private final int[] checksums;
  private final Runnable onComplete;
  private final PartialRead prefetch;

  // The records of the running read.
  private int startIndex;
  private int endIndex;

  /** Takes ownership of the arrays. */
  BodyLoad(
      RecordReader log,
      Target target,
      long[] positions,
      int[] sizes,
      int[] checksums,
      Runnable onComplete) {
    this.log = log;
    this.target = target;
    this.onComplete = onComplete;
    prefetch = new PartialRead(positions.length);
    int count = 0;
    for (int i = 0; i < positions.length; i++) {
      if (target.canStore(sizes[i])) {
        positions[count] = positions[i];
        checksums[count] = checksums[i];
        sizes[count++] = sizes[i];
      } else {
        prefetch.addRecord(positions[i], sizes[i], checksums[i], 0);
      }
    }
    this.positions = Arrays.copyOf(positions, count);
    this.sizes = sizes;
    this.checksums = checksums;
  }

  void startNextRead() {
    startIndex = endIndex;
    for (int readBytes = 0; endIndex < positions.length && readBytes < MAX_READ_BYTES; ) {
      readBytes += sizes[endIndex++];
    }
    if (endIndex > startIndex) {
      log.readRecords(
          Arrays.copyOfRange(positions, startIndex, endIndex),
          Arrays.copyOfRange(sizes, startIndex, endIndex),
          Arrays.copyOfRange(checksums, startIndex, endIndex),
          endIndex - startIndex,
          this);
    } else if (prefetch.isEmpty()) {
      onComplete.run();
    } else {
      prefetch.prefetchRecords(log, onComplete);
    }
  }

  @Override
  public void onRead(ByteBuf records) {
    RecordSource nextRecord =
        (_, size, page) -> {
          page.writeBytes(records, records.readerIndex(), size);
          return true;
        };
    for (int i = startIndex; i < endIndex; i++) {
      target.storeRecord(positions[i], sizes[i], nextRecord);
      records.skipBytes(sizes[i]);
    }
    records.release();
    startNextRead();
  }

  /** The read has started a repair, and delivery reports the failure if it persists. */
  @Override
  public void onFailure(IOException failure) {
    startNextRead();
  }
}
