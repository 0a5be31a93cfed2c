package io.pomelo.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.checkpoint.CheckpointStore;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.log.ReferenceChecksum;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A compacted store with real checkpoints, over a log in memory whose live records a test controls.
 */
final class CompactionFixture implements RecordReader {
  static final Path DIRECTORY = Path.of("/state");
  static final long FILE_BYTES = 256 << 10;

  final MemoryFileSystem fileSystem = new MemoryFileSystem();
  final NavigableMap<Long, ByteBuf> liveRecords = new TreeMap<>();
  final NavigableMap<Long, ByteBuf> log = new TreeMap<>();
  ManualExecutors executors;
  CompactedStore store;

  /** The first records lie on both sides of a window boundary of {@link ReferenceSet}. */
  long endPosition = (1L << 39) - 10_000;

  boolean hasChecksums = true;
  long maxCopiedRecords = Long.MAX_VALUE;
  boolean continuesPasses;
  int scanCount;

  private @Nullable CompactionPass previousPass;
  private final long originPosition = endPosition;
  private final RandomGenerator random = new SplittableRandom(1);
  private CheckpointStore checkpoints;

  CompactionFixture() {
    openStore();
  }

  void openStore() {
    executors = new ManualExecutors();
    try {
      checkpoints = CheckpointStore.open(DIRECTORY, fileSystem, executors.getExecutors());
      store =
          new CompactedStore(
              DIRECTORY,
              checkpoints.takeRecovered(),
              this,
              fileSystem,
              executors.getExecutors(),
              UnpooledByteBufAllocator.DEFAULT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    executors.runAll();
  }

  /** Appends live records, each followed by {@code deadBytes} of log that nothing references. */
  void appendRecords(int count, int bodyBytes, int deadBytes) {
    for (int i = 0; i < count; i++) {
      byte[] body = new byte[bodyBytes + random.nextInt(8)];
      random.nextBytes(body);
      ByteBuf record = Unpooled.buffer();
      new RecordContent("key", "", Map.of(), body)
          .writeRecord(record, 0, 0, MessageRecord.NOT_DELAYED, 0);
      log.put(endPosition, record);
      liveRecords.put(endPosition, record);
      endPosition += record.readableBytes() + deadBytes;
    }
  }

  /** Removes all references but every {@code stride}th. */
  void retainEvery(int stride) {
    AtomicInteger index = new AtomicInteger();
    liveRecords.keySet().removeIf(_ -> index.getAndIncrement() % stride != 0);
  }

  void runPass() {
    runPass(
        visitor -> {
          liveRecords
              .reversed()
              .forEach((position, record) -> visitRecord(visitor, position, record));
          // A reference that moves during a scan is reported twice.
          liveRecords.entrySet().stream()
              .limit(1)
              .forEach(first -> visitRecord(visitor, first.getKey(), first.getValue()));
          return ScanStatus.COMPLETE;
        });
  }

  private static void visitRecord(ReferenceScan.Visitor visitor, long position, ByteBuf record) {
    visitor.visitReference(position, record.readableBytes(), ReferenceChecksum.of(record, 0));
  }

  void runPass(ReferenceScan scan) {
    CompactionGoal goal =
        new CompactionGoal(
            Math.max(originPosition, store.getBoundary()),
            0,
            endPosition,
            1,
            0,
            Long.MAX_VALUE,
            maxCopiedRecords,
            FILE_BYTES);
    CompactionPass pass =
        new CompactionPass(
            store,
            goal,
            CompactionPolicy.IMMEDIATE,
            _ -> {
              scanCount++;
              return scan;
            },
            executors.getExecutors(),
            continuesPasses ? previousPass : null);
    previousPass = pass;
    while (!pass.advancePass()) {
      executors.runAll();
    }
    executors.runAll();
  }

  void publishCheckpoint() {
    checkpoints.publish(builder -> store.captureCheckpoint(builder, endPosition));
    executors.runAll();
  }

  /** Runs a pass and its checkpoints, and deletes the log below the boundary. */
  void compactLog() {
    runPass();
    while (store.needsCheckpoint()) {
      publishCheckpoint();
    }
    log.headMap(store.getBoundary()).clear();
  }

  List<Path> listFiles() {
    return fileSystem.listFilesRecursively(DIRECTORY.resolve("compacted"));
  }

  /**
   * Starts one read of {@code records} in random order. The result is whether it returned their
   * bytes.
   */
  CompletableFuture<Boolean> startRead(Map<Long, ByteBuf> records) {
    List<Long> positions = new ArrayList<>(records.keySet());
    Collections.shuffle(positions, random);
    ByteBuf expected =
        Unpooled.copiedBuffer(positions.stream().map(records::get).toArray(ByteBuf[]::new));
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    store
        .getRecordReader()
        .readRecords(
            positions.stream().mapToLong(position -> position).toArray(),
            positions.stream()
                .mapToInt(position -> records.get(position).readableBytes())
                .toArray(),
            positions.stream()
                .mapToInt(
                    position ->
                        hasChecksums
                            ? ReferenceChecksum.of(records.get(position), 0)
                            : ReferenceChecksum.NONE)
                .toArray(),
            positions.size(),
            new ReadCallback() {
              @Override
              public void onRead(ByteBuf content) {
                result.complete(content.equals(expected));
                content.release();
              }

              @Override
              public void onFailure(IOException failure) {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  void assertReadable(Map<Long, ByteBuf> records) {
    CompletableFuture<Boolean> result = startRead(records);
    executors.runAll();
    assertThat(result).isCompletedWithValue(true);
  }

  @Override
  public boolean copyCached(long position, int size, ByteBuf target) {
    return false;
  }

  @Override
  public void readRecords(
      long[] positions, int[] sizes, int[] checksums, int count, ReadCallback callback) {
    ByteBuf[] records =
        Arrays.stream(positions, 0, count).mapToObj(log::get).toArray(ByteBuf[]::new);
    executors.replica.execute(
        () -> {
          if (Arrays.asList(records).contains(null)) {
            callback.onFailure(new IOException("a record is not in the log"));
          } else {
            callback.onRead(Unpooled.copiedBuffer(records));
          }
        });
  }

  @Override
  public void readHeader(long position, ReadCallback callback) {
    callback.onRead(log.get(position).copy());
  }

  @Override
  public void prefetchRecords(long[] positions, int[] sizes, int count, Runnable onComplete) {
    executors.replica.execute(onComplete);
  }
}
