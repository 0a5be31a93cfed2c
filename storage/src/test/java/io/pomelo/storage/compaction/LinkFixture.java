package io.pomelo.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.protocol.ManualClock;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.checkpoint.CheckpointStore;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogOptions;
import io.pomelo.storage.log.LogPoint;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.ReferenceChecksum;
import io.pomelo.storage.repair.ScrubResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A compacted store with real checkpoints, over a real log that recycles its segments. */
final class LinkFixture {
  static final Path LOG_DIRECTORY = Path.of("/log");
  static final Path STATE_DIRECTORY = Path.of("/state");
  static final int SEGMENT_BYTES = 128 << 10;

  /** Entries take three blocks, so most segments start and end inside one. */
  private static final int RECORDS_PER_ENTRY = 12;

  private static final ByteBufAllocator ALLOCATOR = UnpooledByteBufAllocator.DEFAULT;

  final MemoryFileSystem fileSystem = new MemoryFileSystem();
  final NavigableMap<Long, ByteBuf> liveRecords = new TreeMap<>();
  ManualExecutors executors;
  CommitLog log;
  CompactedStore store;
  long segmentBytes = SEGMENT_BYTES;
  long term = 1;
  double copyCost = 1;
  long maxLinkedBytes = Long.MAX_VALUE;
  boolean hasChecksums = true;
  boolean includesFiles = true;
  int scanCount;
  int scannedReferenceCount;

  private final RandomGenerator random = new SplittableRandom(1);
  private CheckpointStore checkpoints;
  private CompactionPass previousPass;

  LinkFixture() throws IOException {
    openFiles();
  }

  void openFiles() throws IOException {
    executors = new ManualExecutors();
    previousPass = null;
    log =
        CommitLog.open(
            LOG_DIRECTORY,
            new LogOptions(segmentBytes, 0, /* maxRecycledSegments= */ 64, /* directIo= */ true),
            LogPoint.ORIGIN,
            fileSystem,
            executors.getExecutors(),
            ALLOCATOR,
            new ManualClock());
    log.setVerifiedPosition(0);
    checkpoints = CheckpointStore.open(STATE_DIRECTORY, fileSystem, executors.getExecutors());
    store =
        new CompactedStore(
            STATE_DIRECTORY,
            checkpoints.takeRecovered(),
            log.getRecordReader(),
            fileSystem,
            executors.getExecutors(),
            ALLOCATOR);
    runUntilIdle();
  }

  void killProcess() {
    executors.discardAll();
    fileSystem.simulateProcessKill();
    log.close();
  }

  void runUntilIdle() {
    do {
      log.poll();
    } while (executors.runAll());
  }

  /**
   * Extends the log by about {@code segmentCount}, with {@code liveCount} of each 12 records live.
   */
  void appendSegments(int segmentCount, int liveCount) {
    long endPosition = log.getEndPosition() + (long) segmentCount * SEGMENT_BYTES;
    while (log.getEndPosition() < endPosition) {
      ByteBuf entry = Unpooled.buffer().writeZero(LogEntry.HEADER_SIZE);
      for (int index = 0; index < RECORDS_PER_ENTRY; index++) {
        byte[] body = new byte[960];
        random.nextBytes(body);
        ByteBuf record = Unpooled.buffer();
        new RecordContent("key", "", Map.of(), body)
            .writeRecord(record, 0, 0, MessageRecord.NOT_DELAYED, 0);
        if (index < liveCount) {
          liveRecords.put(log.getEndPosition() + entry.writerIndex(), record);
        }
        entry.writeBytes(record.duplicate());
      }
      LogEntry.seal(entry, log.getLast(), 1, term, 1000);
      log.append(entry, 0);
      runUntilIdle();
    }
  }

  CompactionPass startPass() {
    CompactionGoal goal =
        new CompactionGoal(
            Math.max(log.getStartPosition(), store.getBoundary()),
            /* requiredPosition= */ 0,
            log.getEndPosition(),
            copyCost,
            /* minFreedBytes= */ SEGMENT_BYTES,
            /* maxCopiedBytes= */ Long.MAX_VALUE,
            /* maxCopiedRecords= */ 200,
            log.getSegmentSize(),
            includesFiles,
            new LinkOptions(
                log.getSegmentSource(),
                /* minCopyCost= */ 1.0 / 8,
                maxLinkedBytes,
                /* minLinkCount= */ 0));
    previousPass =
        new CompactionPass(
            store,
            goal,
            CompactionPolicy.IMMEDIATE,
            range -> visitor -> scanReferences(range, visitor),
            executors.getExecutors(),
            previousPass);
    return previousPass;
  }

  private ScanStatus scanReferences(PositionRange range, ReferenceScan.Visitor visitor) {
    scanCount++;
    Map<Long, ByteBuf> records = liveRecords.subMap(range.start(), range.end());
    scannedReferenceCount += records.size();
    records.forEach(
        (position, record) ->
            visitor.visitReference(position, record.readableBytes(), getChecksum(record)));
    return ScanStatus.COMPLETE;
  }

  private int getChecksum(ByteBuf record) {
    return hasChecksums ? ReferenceChecksum.of(record, 0) : ReferenceChecksum.NONE;
  }

  void finishPass(CompactionPass pass) {
    while (!pass.advancePass()) {
      runUntilIdle();
    }
    runUntilIdle();
  }

  /** Returns whether any checkpoint was needed. The log keeps its prefix. */
  boolean publishCheckpoints() {
    boolean isNeeded = store.needsCheckpoint();
    while (store.needsCheckpoint()) {
      checkpoints.publish(builder -> store.captureCheckpoint(builder, log.getEndPosition()));
      runUntilIdle();
    }
    return isNeeded;
  }

  /** Runs passes until one changes nothing, and deletes the log below the boundary after each. */
  void compactLog() {
    finishPass(startPass());
    while (publishCheckpoints()) {
      log.deletePrefix(store.getBoundary());
      finishPass(startPass());
    }
  }

  List<Path> listLinkedFiles() {
    return fileSystem.listFilesRecursively(STATE_DIRECTORY).stream()
        .filter(file -> file.toString().endsWith(".segment"))
        .toList();
  }

  /** Returns the results of one whole pass. */
  List<ScrubResult> scrubStore() {
    List<ScrubResult> results = new ArrayList<>();
    do {
      store
          .getRepairableStore()
          .scrubFrom(results.isEmpty() ? 0 : results.getLast().nextCursor(), results::add);
      runUntilIdle();
    } while (!results.getLast().isPassComplete());
    return results;
  }

  CompletableFuture<ByteBuf> runRead(Consumer<ReadCallback> read) {
    CompletableFuture<ByteBuf> result = new CompletableFuture<>();
    read.accept(
        new ReadCallback() {
          @Override
          public void onRead(ByteBuf content) {
            result.complete(Unpooled.copiedBuffer(content));
            content.release();
          }

          @Override
          public void onFailure(IOException failure) {
            result.completeExceptionally(failure);
          }
        });
    runUntilIdle();
    return result;
  }

  CompletableFuture<ByteBuf> readRecords(Map<Long, ByteBuf> records) {
    return runRead(
        callback ->
            store
                .getRecordReader()
                .readRecords(
                    records.keySet().stream().mapToLong(position -> position).toArray(),
                    records.values().stream().mapToInt(ByteBuf::readableBytes).toArray(),
                    records.values().stream().mapToInt(this::getChecksum).toArray(),
                    records.size(),
                    callback));
  }

  void assertRecordsIntact() {
    assertThat(readRecords(liveRecords))
        .isCompletedWithValue(Unpooled.copiedBuffer(liveRecords.values().toArray(ByteBuf[]::new)));
    assertThat(scrubStore()).flatMap(ScrubResult::failures).isEmpty();
  }
}
