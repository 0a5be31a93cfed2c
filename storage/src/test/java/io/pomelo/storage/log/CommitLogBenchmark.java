package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Measures the commit log alone under open-loop load; journal/commit-log.md has the command and
 * results. Arguments: {@code DIRECTORY direct|buffered new|recycled MEGABYTES_PER_SECOND SECONDS}.
 *
 * <p>As on a leader, the bytes that arrive during one write form the next entry. An entry's latency
 * runs from the arrival of its first 1 KiB message until it is durable.
 */
public final class CommitLogBenchmark {
  private static final int MESSAGE_SIZE = 1 << 10;
  private static final int MAX_ENTRY_SIZE = 1 << 20;
  private static final int MAX_PENDING_ENTRIES = 16;
  private static final long WARMUP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record PendingEntry(long index, int size, long arrivalNanos) {}

  private final ThreadedLog threadedLog;
  private final CommitLog log;
  private final boolean isRecycling;
  private final ByteBuf entry = Unpooled.directBuffer(MAX_ENTRY_SIZE);

  private CommitLogBenchmark(ThreadedLog threadedLog, boolean isRecycling) {
    this.threadedLog = threadedLog;
    this.log = threadedLog.log;
    this.isRecycling = isRecycling;
    new SplittableRandom(1).longs(MAX_ENTRY_SIZE / Long.BYTES).forEach(entry::writeLong);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "log");
    LogOptions defaults = LogOptions.DEFAULT;
    LogOptions options =
        new LogOptions(
            defaults.segmentSize(),
            defaults.tailCacheBytes(),
            defaults.maxRecycledSegments(),
            arguments[1].equals("direct"));
    try (ThreadedLog threadedLog = new ThreadedLog(directory, options, LogPoint.ORIGIN)) {
      CommitLogBenchmark benchmark =
          new CommitLogBenchmark(threadedLog, arguments[2].equals("recycled"));
      benchmark.createRecyclableSegments();
      benchmark.measureLoad(
          Double.parseDouble(arguments[3]) / 1e3,
          TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[4])));
    } finally {
      new LocalFileSystem().deleteRecursively(directory);
    }
  }

  private void createRecyclableSegments() throws InterruptedException {
    while (isRecycling && log.getEndPosition() < 6 * log.getSegmentSize()) {
      appendEntry(MAX_ENTRY_SIZE);
      threadedLog.pollUntil(() -> log.getDurable().equals(log.getLast()));
    }
  }

  private void measureLoad(double bytesPerNanosecond, long durationNanos)
      throws InterruptedException {
    Deque<PendingEntry> pendingEntries = new ArrayDeque<>();
    LongStream.Builder latencies = LongStream.builder();
    long appendedBytes = 0;
    long measuredBytes = 0;
    long startNanos = System.nanoTime();
    for (long nowNanos = 0;
        nowNanos < WARMUP_NANOS + durationNanos;
        nowNanos = System.nanoTime() - startNanos) {
      while (!pendingEntries.isEmpty()
          && pendingEntries.getFirst().index() <= log.getDurable().index()) {
        PendingEntry durable = pendingEntries.removeFirst();
        if (nowNanos >= WARMUP_NANOS) {
          latencies.add(nowNanos - durable.arrivalNanos());
          measuredBytes += durable.size();
        }
      }
      long arrivedBytes = (long) (nowNanos * bytesPerNanosecond);
      while (pendingEntries.size() < MAX_PENDING_ENTRIES
          && arrivedBytes - appendedBytes >= (log.isWriting() ? MAX_ENTRY_SIZE : MESSAGE_SIZE)) {
        int size = (int) Math.min(arrivedBytes - appendedBytes, MAX_ENTRY_SIZE);
        pendingEntries.add(
            new PendingEntry(
                appendEntry(size).index(),
                size,
                (long) ((appendedBytes + MESSAGE_SIZE) / bytesPerNanosecond)));
        appendedBytes += size;
      }
      if (isRecycling) {
        log.deletePrefix(log.getDurable().endPosition());
      }
      threadedLog.poll(20_000);
    }
    long[] sorted = latencies.build().sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "%.0f MB/s, %d entries, latency in ms: p50 %.2f, p99 %.2f, max %.2f%n",
        measuredBytes * 1e3 / durationNanos,
        sorted.length,
        sorted[sorted.length / 2] / 1e6,
        sorted[sorted.length * 99 / 100] / 1e6,
        sorted[sorted.length - 1] / 1e6);
  }

  private LogPoint appendEntry(int size) {
    LogEntry.seal(entry.writerIndex(size), log.getLast(), 0, 1, 0);
    return log.append(entry, 0);
  }
}
