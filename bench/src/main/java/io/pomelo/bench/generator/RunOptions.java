package io.pomelo.bench.generator;

import io.pomelo.bench.report.Progress;
import io.pomelo.bench.workload.Workload;
import io.pomelo.bench.workload.Workload.BodySize;
import io.pomelo.bench.workload.Workload.TopicSet;
import io.pomelo.protocol.Units;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A workload with the overrides of one run. Do not change it while that run is in progress. */
public final class RunOptions {
  final Workload workload;
  Duration warmUp;
  Duration duration;
  long seed;
  BodySize bodySize;
  Duration drainTimeout = Duration.ofSeconds(60);
  Path ledgerDirectory = Path.of(System.getProperty("java.io.tmpdir"));
  @Nullable Path outageFile;
  Consumer<Progress> progressListener = _ -> {};
  CallListener callListener = new CallListener() {};
  private OptionalLong totalRate = OptionalLong.empty();
  private OptionalInt queueCount = OptionalInt.empty();

  public RunOptions(Workload workload) {
    this.workload = workload;
    this.warmUp = workload.warmUp();
    this.duration = workload.duration();
    this.seed = workload.seed();
    this.bodySize = workload.bodySize();
  }

  /** Sets the messages per second over all broker groups. */
  public RunOptions rate(long rate) {
    checkRange("rate", rate, Workload.MAX_RATE);
    this.totalRate = OptionalLong.of(rate);
    return this;
  }

  public RunOptions warmUp(Duration warmUp) {
    this.warmUp = warmUp;
    return this;
  }

  public RunOptions duration(Duration duration) {
    this.duration = checkPositive("duration", duration);
    return this;
  }

  public RunOptions seed(long seed) {
    this.seed = seed;
    return this;
  }

  /** Sets the mean body size, and keeps the distribution's shape. */
  public RunOptions bodySize(long meanBytes) {
    this.bodySize = new BodySize(BodySize.checkSize(meanBytes), bodySize.sigma());
    return this;
  }

  /** Sets the queues of each topic in each broker group. */
  public RunOptions queueCount(int queueCount) {
    checkRange("queue count", queueCount, Workload.MAX_QUEUE_COUNT);
    this.queueCount = OptionalInt.of(queueCount);
    return this;
  }

  /**
   * Sets how long the drain waits without any delivery before the missing messages count as lost.
   * Timers that are due later than this after the last send are not awaited.
   */
  public RunOptions drainTimeout(Duration drainTimeout) {
    this.drainTimeout = checkPositive("drain timeout", drainTimeout);
    return this;
  }

  /** Sets the directory in which the run creates its ledger file, and later deletes it. */
  public RunOptions ledgerDirectory(Path ledgerDirectory) {
    this.ledgerDirectory = ledgerDirectory;
    return this;
  }

  /** Sets an existing file of intervals without a majority, which the run rereads every second. */
  public RunOptions outageFile(Path outageFile) {
    List<String> errors = OutageFile.readFile(outageFile).errors();
    if (!errors.isEmpty()) {
      throw new IllegalArgumentException(errors.getFirst());
    }
    this.outageFile = outageFile;
    return this;
  }

  /** Sets a listener that is called once a second, on a thread of the run. */
  public RunOptions progressListener(Consumer<Progress> progressListener) {
    this.progressListener = progressListener;
    return this;
  }

  public RunOptions callListener(CallListener callListener) {
    this.callListener = callListener;
    return this;
  }

  public Workload getWorkload() {
    return workload;
  }

  public Duration getWarmUp() {
    return warmUp;
  }

  public Duration getDuration() {
    return duration;
  }

  public long getSeed() {
    return seed;
  }

  public int getMeanBodyBytes() {
    return bodySize.meanBytes();
  }

  /** Returns the messages per second on a cluster of {@code groupCount} broker groups. */
  public long getRate(int groupCount) {
    return totalRate.orElse(workload.rate() * groupCount);
  }

  int getQueueCount(TopicSet topicSet, int groupCount) {
    return Math.multiplyExact(queueCount.orElse(topicSet.queueCount()), groupCount);
  }

  private static void checkRange(String name, long value, long max) {
    if (value < 1 || value > max) {
      throw new IllegalArgumentException(name + " " + value + " must be from 1 to " + max);
    }
  }

  private static Duration checkPositive(String name, Duration value) {
    if (!value.isPositive()) {
      throw new IllegalArgumentException(
          name + " " + Units.formatDuration(value) + " must be above 0");
    }
    return value;
  }
}
