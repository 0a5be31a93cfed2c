package io.pomelo.bench.generator;

import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.checker.SendOutcome;
import io.pomelo.bench.driver.DriverProducer.SendReceipt;
import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.Measurements;
import io.pomelo.bench.report.Timeline;
import java.util.concurrent.ThreadFactory;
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
    addCount(metric, 1);
  }

  void addCount(CountMetric metric, long count) {
    measurements.recordCount(metric, timeline.getNowNanos(), count);
  }

  /** Marks the current time in the report. */
  void recordEvent(String name) {
    measurements.recordEvent(name, timeline.getNowNanos());
  }

  void recordFailedSend(SendReceipt receipt, long scheduledNanos) {
    CountMetric metric =
        receipt.outcome() == SendOutcome.REFUSED ? CountMetric.REFUSED : CountMetric.UNKNOWN;
    measurements.recordCount(metric, scheduledNanos, 1);
    measurements.recordSendError(String.valueOf(receipt.error()));
  }

  /** Returns a factory of platform threads whose failure ends the run. */
  ThreadFactory createThreadFactory(String namePrefix) {
    return Thread.ofPlatform()
        .name(namePrefix, 0)
        .daemon()
        .uncaughtExceptionHandler(failureHandler)
        .factory();
  }
}
