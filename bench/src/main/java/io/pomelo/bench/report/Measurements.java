package io.pomelo.bench.report;

import io.pomelo.bench.checker.ViolationLog;
import io.pomelo.bench.checker.ViolationType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Collects the samples of a run. Any thread may record; one thread collects and reads.
 *
 * <p>Recording threads write to stripes, so that they rarely contend. The collector swaps a
 * stripe's samples out and merges them without its lock, so it never pauses a recording thread.
 */
public final class Measurements {
  private static final int STRIPE_COUNT = 64;

  /** Guarded by its own monitor. */
  private static final class Stripe {
    /** Keyed by {@link Timeline#getWindowIndex}. */
    Int2ObjectHashMap<Samples> samplesByWindow = new Int2ObjectHashMap<>();

    /** Counts since the start of the run; never swapped out. */
    final Samples totals = new Samples();

    long acknowledgedEventCount;
    final long[] deliveredEventCounts;

    Stripe(int groupCount) {
      deliveredEventCounts = new long[groupCount];
    }
  }

  private final Timeline timeline;
  private final int groupCount;
  private final Stripe[] stripes = new Stripe[STRIPE_COUNT];
  private final ErrorExamples sendErrors = new ErrorExamples();
  private final ErrorExamples runErrors = new ErrorExamples();
  private final Samples wholeRun = new Samples();
  private final Map<Integer, Samples> windows = new HashMap<>();
  private final Map<Integer, LongSummaryStatistics> lagsByWindow = new HashMap<>();
  private long lastCollectionNanos;
  private long lastViolationCount;

  public Measurements(Timeline timeline, int groupCount) {
    this.timeline = timeline;
    this.groupCount = groupCount;
    this.lastCollectionNanos = timeline.getStartNanos();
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
      getSamples(stripe, startNanos).addLatency(metric, nowNanos - startNanos);
    }
  }

  /**
   * Records an acknowledgement. Throughput counts it now, so a late one cannot raise its window's.
   *
   * @param countsForLag whether the message is deliverable as soon as it is acknowledged
   */
  public void recordAcknowledgement(long scheduledNanos, boolean countsForLag) {
    long nowNanos = timeline.getNowNanos();
    Stripe stripe = getStripe();
    synchronized (stripe) {
      getSamples(stripe, scheduledNanos)
          .addLatency(LatencyMetric.SEND_ACK, nowNanos - scheduledNanos);
      addCount(stripe, CountMetric.ACKNOWLEDGED, nowNanos, 1);
      stripe.acknowledgedEventCount += countsForLag ? 1 : 0;
    }
  }

  /** Records a first delivery; {@code countsForLag} is as in its acknowledgement. */
  public void recordDelivery(
      int groupIndex, LatencyMetric metric, long startNanos, boolean countsForLag) {
    long nowNanos = timeline.getNowNanos();
    Stripe stripe = getStripe();
    synchronized (stripe) {
      getSamples(stripe, startNanos).addLatency(metric, nowNanos - startNanos);
      addCount(stripe, CountMetric.DELIVERED, nowNanos, 1);
      stripe.deliveredEventCounts[groupIndex] += countsForLag ? 1 : 0;
    }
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

  /** Moves the samples recorded since the last call into their windows, and returns them. */
  public Progress collectSamples(ViolationLog violations) {
    // A later declaration can withdraw LATE violations, so only the report adds them to windows.
    long violationCount =
        violations.getCounts().entrySet().stream()
            .filter(entry -> entry.getKey() != ViolationType.LATE)
            .mapToLong(Map.Entry::getValue)
            .sum();
    long nowNanos = timeline.getNowNanos();
    long intervalNanos = nowNanos - lastCollectionNanos;
    long midpointNanos = nowNanos - intervalNanos / 2;
    recordCount(CountMetric.VIOLATION, midpointNanos, violationCount - lastViolationCount);
    lastCollectionNanos = nowNanos;
    lastViolationCount = violationCount;

    List<Map<Integer, Samples>> collected = new ArrayList<>();
    long[] lagByGroup = new long[groupCount];
    for (Stripe stripe : stripes) {
      synchronized (stripe) {
        collected.add(stripe.samplesByWindow);
        stripe.samplesByWindow = new Int2ObjectHashMap<>();
        Arrays.setAll(
            lagByGroup,
            group ->
                lagByGroup[group]
                    + stripe.acknowledgedEventCount
                    - stripe.deliveredEventCounts[group]);
      }
    }
    Map<Integer, Samples> intervalByWindow = new HashMap<>();
    collected.forEach(samplesByWindow -> mergeWindows(samplesByWindow, intervalByWindow));
    mergeWindows(intervalByWindow, windows);
    Samples interval = new Samples();
    intervalByWindow.values().forEach(interval::addSamples);
    wholeRun.addSamples(interval);
    long lag = Math.max(0, Arrays.stream(lagByGroup).max().orElse(0));
    getWindowLags(timeline.getWindowIndex(midpointNanos)).accept(lag);
    return new Progress(
        timeline.getPhase(midpointNanos),
        Duration.ofNanos(nowNanos - timeline.getStartNanos()),
        Duration.ofNanos(intervalNanos),
        interval,
        lag,
        violations.getTotalCount());
  }

  /** Returns all collected samples, those of the warm-up and the drain included. */
  Samples getWholeRun() {
    return wholeRun;
  }

  Samples getWindow(int windowIndex) {
    return windows.computeIfAbsent(windowIndex, _ -> new Samples());
  }

  LongSummaryStatistics getWindowLags(int windowIndex) {
    return lagsByWindow.computeIfAbsent(windowIndex, _ -> new LongSummaryStatistics());
  }

  Timeline getTimeline() {
    return timeline;
  }

  List<String> getSendErrors() {
    return sendErrors.getMessages();
  }

  List<String> getRunErrors() {
    return runErrors.getMessages();
  }

  private static void mergeWindows(Map<Integer, Samples> source, Map<Integer, Samples> target) {
    source.forEach(
        (index, samples) -> target.computeIfAbsent(index, _ -> new Samples()).addSamples(samples));
  }

  private void addCount(Stripe stripe, CountMetric metric, long timeNanos, long count) {
    getSamples(stripe, timeNanos).addCount(metric, count);
    stripe.totals.addCount(metric, count);
  }

  private Stripe getStripe() {
    return stripes[(int) (Thread.currentThread().threadId() % STRIPE_COUNT)];
  }

  private Samples getSamples(Stripe stripe, long timeNanos) {
    return stripe.samplesByWindow.computeIfAbsent(
        timeline.getWindowIndex(timeNanos), (int _) -> new Samples());
  }
}
