package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.protocol.ManualClock;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A commit log on a simulated disk, with small segments and a small tail cache. */
final class LogFixture {
  static final Path DIRECTORY = Path.of("/data/log");
  static final Path MARKER_FILE = DIRECTORY.resolve(SyncMarkerFile.FILE_NAME);
  static final int SEGMENT_SIZE = 8 * Blocks.SIZE;

  final MemoryFileSystem fileSystem = new MemoryFileSystem();
  final ManualExecutors executors = new ManualExecutors();
  final ManualClock clock = new ManualClock();
  final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true, true);
  final SegmentFiles files = new SegmentFiles(fileSystem, DIRECTORY, SEGMENT_SIZE, OpenMode.WRITE);

  LogOptions options = new LogOptions(SEGMENT_SIZE, 16 << 10, 2, true);
  CommitLog log;

  /** Returns the successor of {@code previous}. Equal arguments give equal bytes. */
  static ByteBuf createEntry(LogPoint previous, long term, int payloadSize) {
    byte[] payload = new byte[payloadSize];
    new SplittableRandom(previous.index()).nextBytes(payload);
    return createEntry(previous, term, payload);
  }

  static ByteBuf createEntry(LogPoint previous, long term, byte[] payload) {
    ByteBuf entry = Unpooled.buffer().writeZero(LogEntry.HEADER_SIZE).writeBytes(payload);
    LogEntry.seal(entry, previous, 1, term, 1_000);
    return entry;
  }

  CommitLog openLog(LogPoint checkpointPoint) throws IOException {
    log =
        CommitLog.open(
            DIRECTORY,
            options,
            checkpointPoint,
            fileSystem,
            executors.getExecutors(),
            allocator,
            clock);
    return log;
  }

  /** Stops the log without running any queued task. Closing a log writes nothing. */
  void killProcess() {
    executors.discardAll();
    if (log != null) {
      log.close();
      log = null;
    }
    fileSystem.simulateProcessKill();
  }

  /** Cuts the power and reopens the log, verifying it from {@code checkpointPoint} on. */
  CommitLog restartLog(LogPoint checkpointPoint) throws IOException {
    killProcess();
    fileSystem.simulatePowerLoss();
    return openLog(checkpointPoint);
  }

  void closeAndCheckForLeaks() {
    log.close();
    assertThat(fileSystem.getOpenHandleCount()).isZero();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
  }

  LogPoint appendEntry(long term, int payloadSize) {
    return log.append(createEntry(log.getLast(), term, payloadSize), 0);
  }

  /**
   * Appends entries of one block each, waiting for each to be durable, and returns their points.
   */
  List<LogPoint> writeEntries(long term, int count) {
    List<LogPoint> points = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      points.add(appendEntry(term, 3_000));
      runUntilIdle();
    }
    return points;
  }

  void runUntilIdle() {
    do {
      log.poll();
    } while (executors.runAll());
  }

  RecordingReadCallback readEntries(long position, int maxBytes) {
    RecordingReadCallback callback = new RecordingReadCallback();
    log.readEntries(position, maxBytes, callback);
    runUntilIdle();
    return callback;
  }

  /** Reads the whole log, checks the checksum chain, and returns the point of each entry. */
  List<LogPoint> readAllPoints() {
    List<LogPoint> points = new ArrayList<>();
    LogPoint previous = log.getStart();
    while (previous.index() < log.getLast().index()) {
      RecordingReadCallback result = readEntries(previous.endPosition(), 20_000);
      assertThat(result.failure).isNull();
      ByteBuf entries = Unpooled.wrappedBuffer(result.content);
      for (int offset = 0;
          offset < entries.writerIndex();
          offset += LogEntry.getSize(entries, offset)) {
        assertThat(LogEntry.isIntact(entries, offset)).isTrue();
        assertThat(LogEntry.isSuccessor(entries, offset, previous)).isTrue();
        previous = LogEntry.getPoint(entries, offset);
        points.add(previous);
      }
    }
    return points;
  }

  void flipBit(long position) throws IOException {
    fileSystem.flipBit(files.getFile(files.getSegment(position)), files.getFileOffset(position));
  }

  List<Long> listSegments() throws IOException {
    return SegmentFiles.listBasePositions(fileSystem, DIRECTORY).stream()
        .map(files::getSegment)
        .toList();
  }
}
