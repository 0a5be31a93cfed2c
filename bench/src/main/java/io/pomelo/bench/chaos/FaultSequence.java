package io.pomelo.bench.chaos;

import io.pomelo.bench.workload.FaultSchedule;
import io.pomelo.bench.workload.FaultSchedule.FaultStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The sequence of faults that a schedule and a seed determine. */
final class FaultSequence {
  /** One fault; {@code seed} chooses its targets. */
  record PlannedFault(FaultStep step, Duration duration, long seed) {}

  private final FaultSchedule schedule;
  private final RandomGenerator random;
  private final List<FaultStep> round = new ArrayList<>();

  private int roundCount;

  FaultSequence(FaultSchedule schedule, long seed) {
    this.schedule = schedule;
    this.random = new SplittableRandom(seed);
  }

  boolean isExhausted() {
    return round.isEmpty() && roundCount == schedule.roundCount();
  }

  PlannedFault drawFault() {
    if (round.isEmpty()) {
      roundCount++;
      round.addAll(schedule.steps());
      if (schedule.order() == FaultSchedule.Order.SHUFFLED) {
        Collections.shuffle(round, random);
      }
    }
    FaultStep step = round.removeFirst();
    long durationMs =
        random.nextLong(step.minDuration().toMillis(), step.maxDuration().toMillis() + 1);
    return new PlannedFault(step, Duration.ofMillis(durationMs), random.nextLong());
  }
}
