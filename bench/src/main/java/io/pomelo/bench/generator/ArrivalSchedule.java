package io.pomelo.bench.generator;

import io.pomelo.bench.report.Timeline;
import io.pomelo.bench.workload.Flow;
import io.pomelo.bench.workload.RateProfile;
import io.pomelo.bench.workload.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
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

  /**
   * The executions whose next step has the same gap. Arrivals and steps are processed in time
   * order, so appending keeps them sorted, without a heap's cache miss for each comparison.
   */
  private record GapQueue(long gapNanos, Queue<FlowExecution> executions) {}

  private final List<GapQueue> gapQueues = new ArrayList<>();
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
    Queue<FlowExecution> earliest = findEarliestQueue();
    while (nextArrivalNanos < endNanos
        && (earliest == null || nextArrivalNanos < earliest.element().nextStepNanos)) {
      addArrival();
      earliest = findEarliestQueue();
    }
    FlowExecution execution = earliest == null ? null : earliest.remove();
    if (execution == null || execution.nextStepNanos >= endNanos) {
      return null;
    }
    List<Flow.Step> steps = execution.flow.steps();
    Flow.Step step = steps.get(execution.nextStepIndex++);
    ScheduledStep scheduled =
        new ScheduledStep(
            execution, step, execution.nextStepNanos, execution.nextStepIndex == steps.size());
    if (!scheduled.last()) {
      scheduleNextStep(execution);
    }
    return scheduled;
  }

  private @Nullable Queue<FlowExecution> findEarliestQueue() {
    Queue<FlowExecution> earliest = null;
    for (GapQueue queue : gapQueues) {
      FlowExecution first = queue.executions().peek();
      if (first != null
          && (earliest == null || first.nextStepNanos < earliest.element().nextStepNanos)) {
        earliest = queue.executions();
      }
    }
    return earliest;
  }

  private void scheduleNextStep(FlowExecution execution) {
    long gapNanos = execution.flow.steps().get(execution.nextStepIndex).gap().toNanos();
    execution.nextStepNanos += gapNanos;
    for (GapQueue queue : gapQueues) {
      if (queue.gapNanos() == gapNanos) {
        queue.executions().add(execution);
        return;
      }
    }
    gapQueues.add(new GapQueue(gapNanos, new ArrayDeque<>(List.of(execution))));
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
    scheduleNextStep(
        new FlowExecution(
            flows.get(flowIndex),
            keySpaces.get(flowIndex),
            nextExecutionId++,
            arrivalNanos,
            random.split()));
  }
}
