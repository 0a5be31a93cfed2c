package io.pomelo.bench.report;

import io.pomelo.bench.checker.LateTimers;
import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.checker.ViolationLog;
import io.pomelo.bench.thread.Carrier;
import io.pomelo.bench.workload.Workload;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Collects the samples of a run. Any thread may record; one thread collects and reads.
 *
 * <p>Each platform thread writes to a stripe, which it rarely shares and so has in its cache. The
 * collector swaps a stripe's buffer out and reads it without its lock, so it never pauses a
 * recording thread.
 */
public final class Measurements {
  private static final int STRIPE_COUNT = 128;

  /** Guarded by its own monitor. */
  private static final class Stripe {
    SampleBuffer buffer = new SampleBuffer();

    /** Confined to the collector. */
    SampleBuffer spareBuffer = new SampleBuffer();

    /** Counts since the start of the run; never swapped out. */
    final Samples totals = new Samples(Samples.DEFAULT_DIGITS);

    long acknowledgedEventCount;
    final long[] deliveredEventCounts;

    Stripe(int groupCount) {
      deliveredEventCounts = new long[groupCount];
    }

    /** Returns the filled buffer, which must be drained before the next call. */
    synchronized SampleBuffer swapBuffers() {
      SampleBuffer filled = buffer;
      buffer = spareBuffer;
      spareBuffer = filled;
      return filled;
    }
  }

  private final Timeline timeline;
  private final int groupCount;
  private final BitSet replayingGroups;
  private final Stripe[] stripes = new Stripe[STRIPE_COUNT];
  private final ErrorExamples sendErrors = new ErrorExamples();
  private final ErrorExamples runErrors = new ErrorExamples();
  private final List<RunEvent> events = new CopyOnWriteArrayList<>();

  private final Samples wholeRun = new Samples(Samples.DEFAULT_DIGITS);
  private final Map<Integer, Samples> windows = new HashMap<>();
  private final Map<Integer, Samples> seconds = new HashMap<>();
  private long lastCollectionNanos;
  private long lastViolationCount;
  private int firstSecondWithoutLag;

  /**
   * Creates the measurements for {@code groupCount} consumer groups.
   *
   * @param replayingGroups the indexes of those that have offline periods, and so count neither for
   *     the lag nor for the live latencies
   */
  public Measurements(Timeline timeline, int groupCount, BitSet replayingGroups) {
    this.timeline = timeline;
    this.groupCount = groupCount;
    this.replayingGroups = replayingGroups;
    this.lastCollectionNanos = timeline.getPreloadStartNanos();
    Arrays.setAll(stripes, _ -> new Stripe(groupCount));
  }

  public void recordCount(CountMetric metric, long timeNanos, long count) {
    Stripe stripe = getStripe();
    synchronized (stripe) {
      addCount(stripe, metric, timeNanos, count);
    }
  }

  /** Records the interval from {@code startNanos} until now. */
  public void recordLatency(LatencyMetric metric, long startNanos) {
    long nowNanos = timeline.getNowNanos();
    Stripe stripe = getStripe();
    synchronized (stripe) {
      addLatency(stripe, metric, startNanos, nowNanos);
    }
  }

  /**
   * Records an acknowledgement. Throughput counts it now, so a late one cannot raise its window's.
   *
   * @param countsForLag whether the message is deliverable as soon as it is acknowledged
   */
  public void recordAcknowledgement(long scheduledNanos, boolean countsForLag) {
    long nowNanos = timeline.getNowNanos();
    LatencyMetric metric = countsForLag ? LatencyMetric.EVENT_ACK : LatencyMetric.SEND_ACK;
    Stripe stripe = getStripe();
    synchronized (stripe) {
      addLatency(stripe, metric, scheduledNanos, nowNanos);
      addCount(stripe, CountMetric.ACKNOWLEDGED, nowNanos, 1);
      stripe.acknowledgedEventCount += countsForLag ? 1 : 0;
    }
  }

  /** Records a first delivery; {@code countsForLag} is as in its acknowledgement. */
  public void recordDelivery(
      int groupIndex, LatencyMetric metric, long startNanos, boolean countsForLag) {
    long nowNanos = timeline.getNowNanos();
    LatencyMetric liveMetric = countsForLag ? metric.getEventMetric() : metric;
    Stripe stripe = getStripe();
    synchronized (stripe) {
      addLatency(
          stripe,
          replayingGroups.get(groupIndex) ? LatencyMetric.REPLAY_DELIVERY : liveMetric,
          startNanos,
          nowNanos);
      addCount(stripe, CountMetric.DELIVERED, nowNanos, 1);
      stripe.deliveredEventCounts[groupIndex] += countsForLag ? 1 : 0;
    }
  }

  /** Records {@link LatencyMetric#ACK_TO_DELIVERY}, unless the group has offline periods. */
  public void recordDeliveryAfterAck(int groupIndex, long acknowledgedNanos) {
    if (!replayingGroups.get(groupIndex)) {
      recordLatency(LatencyMetric.ACK_TO_DELIVERY, acknowledgedNanos);
    }
  }

  /** Records the first delivery of a preloaded timer that was due at {@code dueNanos}. */
  public void recordBurstDelivery(long dueNanos) {
    long nowNanos = timeline.getNowNanos();
    Stripe stripe = getStripe();
    synchronized (stripe) {
      addLatency(stripe, LatencyMetric.BURST_LATENESS, dueNanos, nowNanos);
      addCount(stripe, CountMetric.DELIVERED, nowNanos, 1);
    }
  }

  public void recordEvent(String name, long timeNanos) {
    events.add(new RunEvent(name, TimeUnit.NANOSECONDS.toMillis(timeNanos) / 1e3));
  }

  public void recordSendError(String error) {
    sendErrors.addError(error);
  }

  /** Records a failure that is neither a failed send nor a violation. It fails the run. */
  public void recordRunError(String error) {
    runErrors.addError(error);
  }

  /** Returns the count since the start of the run. Any thread may call this. */
  public long getTotalCount(CountMetric metric) {
    long total = 0;
    for (Stripe stripe : stripes) {
      synchronized (stripe) {
        total += stripe.totals.getCount(metric);
      }
    }
    return total;
  }

  /** Returns the current {@link Progress#lag}. Any thread may call this. */
  public long getLag() {
    long[] lagByGroup = new long[groupCount];
    for (Stripe stripe : stripes) {
      synchronized (stripe) {
        for (int group = 0; group < groupCount; group++) {
          lagByGroup[group] += stripe.acknowledgedEventCount - stripe.deliveredEventCounts[group];
        }
      }
    }
    replayingGroups.stream().forEach(group -> lagByGroup[group] = 0);
    return Arrays.stream(lagByGroup).reduce(0, Math::max);
  }

  /** Moves the samples recorded since the last call into their periods, and returns them. */
  public Progress collectSamples(ViolationLog violations) {
    // A later declaration can withdraw LATE violations, so only the report adds them to windows.
    long violationCount = violations.getTotalCountWithoutLateness();
    long nowNanos = timeline.getNowNanos();
    long intervalNanos = nowNanos - lastCollectionNanos;
    long midpointNanos = nowNanos - intervalNanos / 2;
    recordCount(CountMetric.VIOLATION, midpointNanos, violationCount - lastViolationCount);
    lastCollectionNanos = nowNanos;
    lastViolationCount = violationCount;

    long lag = getLag();
    storeLag(lag, nowNanos);
    return new Progress(
        timeline.getPhase(midpointNanos),
        Duration.ofNanos(nowNanos - timeline.getPreloadStartNanos()),
        Duration.ofNanos(intervalNanos),
        drainStripes(),
        lag,
        violations.getTotalCount());
  }

  /** Collects the last samples. Call it once, after the drain, on the collecting thread. */
  public RunRecord createRecord(
      BenchReport.RunDescription run,
      Shard shard,
      Workload.Thresholds thresholds,
      PromiseChecker checker) {
    ViolationLog violations = checker.getViolations();
    collectSamples(violations);
    wholeRun.addCount(CountMetric.REDELIVERED, checker.getRedeliveryCount());
    wholeRun.addCount(CountMetric.TIMER_PENDING, checker.countPendingTimers());
    List<LateTimers> lateTimers = checker.listLateTimers();
    lateTimers.forEach(this::addLatenessViolations);
    int secondCount = (int) Math.ceilDiv(timeline.getEndNanos(), Timeline.SECOND_NANOS);
    return new RunRecord(
        run,
        shard,
        thresholds,
        timeline.getOriginMs(),
        timeline.getEndNanos() / 1e9,
        runErrors.getMessages(),
        sendErrors.getMessages(),
        violations.getTotalCount(),
        violations.getCounts(),
        violations.getExamples(),
        lateTimers,
        checker.listOutages(),
        checker.getMaxClockToleranceMs(),
        events.stream().sorted(Comparator.comparingDouble(RunEvent::atS)).toList(),
        wholeRun,
        IntStream.range(0, Math.ceilDiv(secondCount, WindowReport.SECONDS))
            .mapToObj(this::getWindow)
            .toList(),
        IntStream.range(0, secondCount).mapToObj(this::getSecond).toList());
  }

  private Samples drainStripes() {
    Int2ObjectHashMap<Samples> samplesBySecond = new Int2ObjectHashMap<>();
    for (SampleBuffer buffer : Arrays.stream(stripes).map(Stripe::swapBuffers).toList()) {
      buffer.drainSamples(
          second ->
              samplesBySecond.computeIfAbsent(
                  second, (int _) -> new Samples(Samples.DEFAULT_DIGITS)));
    }
    samplesBySecond.forEachInt(
        (second, samples) -> {
          if (second != Timeline.NOT_MEASURED) {
            getSecond(second).addSamples(samples, SecondReport.METRICS::contains);
            getWindow(second / WindowReport.SECONDS).addSamples(samples);
          }
        });
    Samples interval = Samples.sumSamples(samplesBySecond.values());
    wholeRun.addSamples(interval);
    return interval;
  }

  /** Gives each measured second the first reading of the lag after its end. */
  private void storeLag(long lag, long nowNanos) {
    long endNanos = timeline.getEndNanos();
    long endedSecondCount =
        nowNanos < endNanos
            ? nowNanos / Timeline.SECOND_NANOS
            : Math.ceilDiv(endNanos, Timeline.SECOND_NANOS);
    while (firstSecondWithoutLag < endedSecondCount) {
      getSecond(firstSecondWithoutLag++).addCount(CountMetric.LAG, lag);
    }
  }

  /** Counts an unexcused range in the window in which its first timer was due. */
  private void addLatenessViolations(LateTimers timers) {
    int second = timeline.getSecondIndex(timeline.toNanos(timers.firstDueAtMs()));
    if (!timers.excused() && second != Timeline.NOT_MEASURED) {
      getWindow(second / WindowReport.SECONDS).addCount(CountMetric.VIOLATION, timers.count());
    }
  }

  private Samples getWindow(int windowIndex) {
    return windows.computeIfAbsent(windowIndex, _ -> new Samples(Samples.DEFAULT_DIGITS));
  }

  private Samples getSecond(int secondIndex) {
    return seconds.computeIfAbsent(secondIndex, _ -> new Samples(Samples.SECOND_DIGITS));
  }

  private void addLatency(Stripe stripe, LatencyMetric metric, long startNanos, long endNanos) {
    stripe.buffer.addLatency(timeline.getSecondIndex(startNanos), metric, endNanos - startNanos);
  }

  private void addCount(Stripe stripe, CountMetric metric, long timeNanos, long count) {
    stripe.buffer.addCount(timeline.getSecondIndex(timeNanos), metric, count);
    stripe.totals.addCount(metric, count);
  }

  private Stripe getStripe() {
    return stripes[(int) (Carrier.getPlatformThreadId() % STRIPE_COUNT)];
  }
}
