package io.pomelo.bench.generator;

import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.Measurements;
import io.pomelo.bench.report.Timeline;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What all threads of a running generator share.
 *
 * @param sendingSuspended set while the checker has no memory for more messages
 * @param failureHandler ends the run with an unexpected exception from any of its threads
 */
record RunContext(
    RunOptions options,
    Timeline timeline,
    Measurements measurements,
    PromiseChecker checker,
    AtomicBoolean sendingSuspended,
    Thread.UncaughtExceptionHandler failureHandler) {

  /** Counts one event at the current time. */
  void countEvent(CountMetric metric) {
    measurements.recordCount(metric, timeline.getNowNanos(), 1);
  }
}
