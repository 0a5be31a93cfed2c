package io.pomelo.bench.generator;

import io.pomelo.bench.checker.BodyKind;
import io.pomelo.bench.report.Progress;
import io.pomelo.bench.report.Shard;
import io.pomelo.bench.workload.ProducerRestart;
import io.pomelo.bench.workload.TimerPreload;
import io.pomelo.bench.workload.Workload;
import io.pomelo.bench.workload.Workload.BodySize;
import io.pomelo.bench.workload.Workload.ConsumerGroupSpec;
import io.pomelo.bench.workload.Workload.TopicSet;
import io.pomelo.protocol.Units;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A workload with the overrides of one run. Do not change it while that run is in progress. */
public final class RunOptions {
  private static final int MAX_CONSUMER_GROUP_COUNT = 1_000;

  final Workload workload;
  Duration warmUp;
  Duration duration;
  long seed;
  BodySize bodySize;
  BodyKind bodyKind;
  int clientCount;
  int callerCount;
  List<ConsumerGroupSpec> consumerGroups;
  boolean saturate;
  Shard shard = Shard.SINGLE;
  OptionalLong startAtMs = OptionalLong.empty();
  List<Path> evictionDirectories = List.of();
  Duration drainTimeout = Duration.ofSeconds(60);
  Path ledgerDirectory = Path.of(System.getProperty("java.io.tmpdir"));
  @Nullable Path outageFile;
  Consumer<Progress> progressListener = _ -> {};
  CallListener callListener = new CallListener() {};
  private OptionalLong totalRate = OptionalLong.empty();
  private OptionalInt queueCount = OptionalInt.empty();
  private OptionalLong totalTimerCount = OptionalLong.empty();
  private @Nullable Duration preloadTime;

  public RunOptions(Workload workload) {
    this.workload = workload;
    this.warmUp = workload.warmUp();
    this.duration = workload.duration();
    this.seed = workload.seed();
    this.bodySize = workload.bodySize();
    this.bodyKind = workload.bodyKind();
    this.clientCount = workload.clientCount();
    this.callerCount = workload.callerCount();
    this.consumerGroups = workload.consumerGroups();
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

  public RunOptions bodyKind(BodyKind bodyKind) {
    this.bodyKind = bodyKind;
    return this;
  }

  /** Sets the producer clients of each shard. */
  public RunOptions clientCount(int clientCount) {
    checkRange("client count", clientCount, Workload.MAX_CLIENT_COUNT);
    this.clientCount = clientCount;
    return this;
  }

  /** Sets the calls that may be in progress for each broker group. */
  public RunOptions callerCount(int callerCount) {
    checkRange("caller count", callerCount, Workload.MAX_CALLER_COUNT);
    this.callerCount = callerCount;
    return this;
  }

  /** Truncates or repeats the list of consumer groups. */
  public RunOptions consumerGroupCount(int count) {
    checkRange("consumer group count", count, MAX_CONSUMER_GROUP_COUNT);
    List<ConsumerGroupSpec> templates = consumerGroups;
    consumerGroups =
        IntStream.range(0, count)
            .mapToObj(
                index -> {
                  ConsumerGroupSpec template = templates.get(index % templates.size());
                  return template.withNameAndMemberCount(
                      template.name() + "-" + index, template.memberCount());
                })
            .toList();
    return this;
  }

  /** Sets the members of each consumer group. */
  public RunOptions memberCount(int count) {
    checkRange("member count", count, Workload.MAX_MEMBER_COUNT);
    consumerGroups =
        consumerGroups.stream()
            .map(group -> group.withNameAndMemberCount(group.name(), count))
            .toList();
    return this;
  }

  /**
   * Replaces the rate with a closed loop, which is limited by the callers and by the consumers'
   * lag.
   */
  public RunOptions saturate(boolean saturate) {
    if (saturate && !workload.rateProfile().points().isEmpty()) {
      throw new IllegalArgumentException(
          "a closed loop cannot follow the rate-profile of workload " + workload.name());
    }
    this.saturate = saturate;
    return this;
  }

  /**
   * Sets the preloaded timers over all broker groups. The burst and the preload time scale with
   * them.
   */
  public RunOptions timerCount(long count) {
    requirePreload("timer count");
    checkRange("timer count", count, TimerPreload.MAX_COUNT);
    this.totalTimerCount = OptionalLong.of(count);
    return this;
  }

  public RunOptions preloadTime(Duration preloadTime) {
    requirePreload("preload time");
    this.preloadTime = checkPositive("preload time", preloadTime);
    return this;
  }

  /** Sets the directories to evict from the page cache, instead of those that the driver finds. */
  public RunOptions evictionDirectories(List<Path> directories) {
    this.evictionDirectories = List.copyOf(directories);
    return this;
  }

  /** Makes this process generate one share of the rate, the queues, the callers and the timers. */
  public RunOptions shard(Shard shard) {
    this.shard = shard;
    return this;
  }

  /** Sets the start of the first phase in Unix milliseconds. The set-up must end before it. */
  public RunOptions startAtMs(long startAtMs) {
    this.startAtMs = OptionalLong.of(startAtMs);
    return this;
  }

  /** Throws {@link IllegalArgumentException} if the load would end before a burst or a restart. */
  public void checkDuration() {
    TimerPreload preload = workload.timerPreload();
    if (preload != null) {
      checkDurationCovers("the timer burst", preload.burstPeriod().start());
    }
    ProducerRestart restart = workload.producerRestart();
    if (restart != null) {
      checkDurationCovers("the producers' return", restart.getEnd());
    }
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

  /** Returns the timers that this shard preloads, or null if the workload has none. */
  public @Nullable TimerPreload getTimerPreload(int groupCount) {
    TimerPreload preload = workload.timerPreload();
    return preload == null
        ? null
        : preload.withCount(shard.getShare(getTimerCount(preload, groupCount)));
  }

  Duration getPreloadTime(int groupCount) {
    TimerPreload preload = workload.timerPreload();
    if (preload == null) {
      return Duration.ZERO;
    }
    return preloadTime != null
        ? preloadTime
        : preload.scaleTime(getTimerCount(preload, groupCount) / groupCount);
  }

  long getShardRate(int groupCount) {
    return shard.getPositiveShare(getRate(groupCount));
  }

  /**
   * Returns the queues of this shard's part of a topic, which are the same number in each group.
   */
  int getQueueCount(TopicSet topicSet, int groupCount) {
    return Math.multiplyExact(
        shard.getPositiveShare(queueCount.orElse(topicSet.queueCount())), groupCount);
  }

  private long getTimerCount(TimerPreload preload, int groupCount) {
    return totalTimerCount.orElse(preload.count() * groupCount);
  }

  private void requirePreload(String parameter) {
    if (workload.timerPreload() == null) {
      throw new IllegalArgumentException(
          "a "
              + parameter
              + " needs the key 'timers', which workload "
              + workload.name()
              + " lacks");
    }
  }

  private void checkDurationCovers(String event, Duration time) {
    if (duration.compareTo(time) <= 0) {
      throw new IllegalArgumentException(
          "duration "
              + Units.formatDuration(duration)
              + " must be above "
              + Units.formatDuration(time)
              + ", the time of "
              + event);
    }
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
