package io.pomelo.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.protocol.ManualClock;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogOptions;
import io.pomelo.storage.log.LogPoint;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.provider.MethodSource;

/** Fuzzes the manifest, the sync marker and the segments. */
class CommitLogFuzzTest {
  private static final int ENTRY_COUNT = 6;
  private static final List<LogPoint> WRITTEN_POINTS = new ArrayList<>();
  private static FileMutator mutator;

  private record LogContent(List<LogPoint> points, LogPoint lostPoint, boolean hadNewestMarker) {}

  @BeforeAll
  static void writeLog() throws IOException {
    MemoryFileSystem fileSystem = new MemoryFileSystem();
    ManualExecutors executors = new ManualExecutors();
    try (CommitLog log = openLog(fileSystem, executors)) {
      for (int i = 0; i < ENTRY_COUNT; i++) {
        ByteBuf entry =
            Unpooled.buffer().writeZero(LogEntry.HEADER_SIZE + (i == 2 ? Blocks.SIZE : 8));
        LogEntry.seal(entry, log.getLast(), 1, 1 + i / 4, 0);
        WRITTEN_POINTS.add(log.append(entry, 0));
        do {
          log.poll();
        } while (executors.runAll());
      }
    }
    mutator = new FileMutator(fileSystem);
  }

  /**
   * Input: edits and truncations of valid files, with or without recomputed checksums. Only an
   * {@code IOException} is thrown, and no file stays open. With the original checksums, no wrong
   * content is returned.
   */
  @MethodSource("io.pomelo.fuzz.FileMutator#listInputs")
  @FuzzTest
  void recoverLog(byte[] input) throws IOException {
    mutator.checkReader(
        input,
        CommitLogFuzzTest::readLog,
        content -> {
          assertThat(content.points())
              .isEqualTo(WRITTEN_POINTS.subList(0, content.points().size()));
          // Damage to both the last entry and its marker cannot be told from a power loss.
          int markedCount = content.hadNewestMarker() ? ENTRY_COUNT : ENTRY_COUNT - 1;
          assertThat(content.lostPoint())
              .isEqualTo(
                  content.points().size() >= markedCount
                      ? null
                      : WRITTEN_POINTS.get(markedCount - 1));
        });
  }

  private static LogContent readLog(MemoryFileSystem fileSystem) throws IOException {
    boolean hadNewestMarker =
        new FileFormat("PMRK", 1)
            .findDamage(fileSystem, FileMutator.DIRECTORY.resolve("marker"), Blocks.SIZE)
            .isEmpty();
    ManualExecutors executors = new ManualExecutors();
    try (CommitLog log = openLog(fileSystem, executors)) {
      List<LogPoint> points = new ArrayList<>();
      List<IOException> failures = new ArrayList<>();
      ReadCallback callback =
          new ReadCallback() {
            @Override
            public void onRead(ByteBuf content) {
              points.add(LogEntry.getPoint(content, 0));
              content.release();
            }

            @Override
            public void onFailure(IOException failure) {
              failures.add(failure);
            }
          };
      for (long position = log.getStartPosition();
          position < log.getEndPosition();
          position = points.getLast().endPosition()) {
        log.readEntries(position, 1, callback);
        executors.runAll();
        if (!failures.isEmpty()) {
          throw failures.getFirst();
        }
      }
      return new LogContent(points, log.getLostPoint(), hadNewestMarker);
    }
  }

  private static CommitLog openLog(MemoryFileSystem fileSystem, ManualExecutors executors)
      throws IOException {
    return CommitLog.open(
        FileMutator.DIRECTORY,
        new LogOptions(3 * Blocks.SIZE, 0, 0, false),
        LogPoint.ORIGIN,
        fileSystem,
        executors.getExecutors(),
        UnpooledByteBufAllocator.DEFAULT,
        new ManualClock());
  }
}
