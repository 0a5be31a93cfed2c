package io.pomelo.bench.generator;

import io.pomelo.bench.report.Timeline;
import io.pomelo.bench.workload.Flow;
import io.pomelo.bench.workload.RateProfile;
import io.pomelo.bench.workload.Workload;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One pacer's share of the workload, as a sequence of steps in time order. Flow executions arrive
 * as a Poisson process, and each step's time is fixed by that arrival alone: nothing that the
 * broker does can move it. Not thread-safe.
 */
final class ArrivalSchedule {
  /** A step, which is the last of its execution if {@code last}. */
  record ScheduledStep(FlowExecution execution, Flow.Step step, long timeNanos, boolean last) {}

  private final List<Flow> flows;
  private final List<KeySpace> keySpaces;
  private final RateProfile profile;
  private final double peakFactor;
  private final double messagesPerSecond;
  private final Timeline timeline;
  private final SplittableRandom random;

  /** Executions per nanosecond at the profile's peak, accumulated over the flows. */
  private final double[] cumulativeRates;

  private final PriorityQueue<FlowExecution> activeExecutions =
      new PriorityQueue<>(Comparator.comparingLong(execution -> execution.nextStepNanos));
  private long nextExecutionId;
  private double nextArrivalNanos;

  ArrivalSchedule(
      Workload workload,
      List<KeySpace> keySpaces,
      Timeline timeline,
      double messagesPerSecond,
      long firstExecutionId,
      SplittableRandom random) {
    this.flows = workload.flows();
    this.keySpaces = keySpaces;
    this.profile = workload.rateProfile();
    this.peakFactor = profile.getPeakFactor();
    this.timeline = timeline;
    this.messagesPerSecond = messagesPerSecond;
    this.random = random;
    this.nextExecutionId = firstExecutionId;
    this.cumulativeRates =
        flows.stream()
            .mapToDouble(
                flow ->
                    messagesPerSecond
                        / 1e9
                        * profile.getPeakFactor()
                        * flow.share()
                        / flow.getMessageCount())
            .toArray();
    Arrays.parallelPrefix(cumulativeRates, Double::sum);
    this.nextArrivalNanos =
        timeline.getStartNanos() + random.nextExponential() / cumulativeRates[flows.size() - 1];
  }

  double getMessagesPerSecond() {
    return messagesPerSecond;
  }

  /** Returns the next step, or null if none is left before the end of the measured period. */
  @Nullable ScheduledStep takeNextStep() {
    long endNanos = timeline.getEndNanos();
    while (nextArrivalNanos < endNanos
        && (activeExecutions.isEmpty()
            || nextArrivalNanos < activeExecutions.element().nextStepNanos)) {
      addArrival();
    }
    FlowExecution execution = activeExecutions.poll();
    if (execution == null || execution.nextStepNanos >= endNanos) {
      return null;
    }
    List<Flow.Step> steps = execution.flow.steps();
    Flow.Step step = steps.get(execution.nextStepIndex++);
    ScheduledStep scheduled =
        new ScheduledStep(
            execution, step, execution.nextStepNanos, execution.nextStepIndex == steps.size());
    if (!scheduled.last()) {
      execution.nextStepNanos += steps.get(execution.nextStepIndex).gap().toNanos();
      activeExecutions.add(execution);
    }
    return scheduled;
  }

  /** Draws arrivals at the peak rate and discards a fraction, which yields the profile's rate. */
  private void addArrival() {
    double totalRate = cumulativeRates[flows.size() - 1];
    long arrivalNanos = (long) nextArrivalNanos;
    nextArrivalNanos += random.nextExponential() / totalRate;
    if (random.nextDouble(peakFactor) >= profile.getFactor(arrivalNanos)) {
      return;
    }
    double point = random.nextDouble(totalRate);
    int flowIndex = 0;
    while (point >= cumulativeRates[flowIndex]) {
      flowIndex++;
    }
    activeExecutions.add(
        new FlowExecution(
            flows.get(flowIndex),
            keySpaces.get(flowIndex),
            nextExecutionId++,
            arrivalNanos,
            random.split()));
  }
}
