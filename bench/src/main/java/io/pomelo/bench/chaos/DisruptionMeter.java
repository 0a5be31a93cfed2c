package io.pomelo.bench.chaos;

import io.pomelo.bench.chaos.ChaosReport.FaultReport;
import io.pomelo.bench.generator.CallListener;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Measures how long each fault interrupted sends and deliveries. Thread-safe. */
final class DisruptionMeter implements CallListener {
  /** Calls that start this close to a fault are those that it interrupts. */
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  final CallLatencies acknowledgedSends = new CallLatencies();
  final CallLatencies failedSends = new CallLatencies();
  final CallLatencies deliveries = new CallLatencies();

  @Override
  public void onSendCompleted(long startNanos, boolean acknowledged) {
    (acknowledged ? acknowledgedSends : failedSends).recordCall(startNanos, System.nanoTime());
  }

  @Override
  public void onEventDelivered(long startNanos) {
    deliveries.recordCall(startNanos, System.nanoTime());
  }

  /** Call it after the drain, when the latencies are final. */
  FaultReport measureFault(InjectedFault fault) {
    long fromNanos = fault.startNanos() - MARGIN_NANOS;
    return new FaultReport(
        fault.name(),
        fault.targets(),
        fault.startedAtMs(),
        toMillis(fault.endNanos() - fault.startNanos()),
        toMillis(fault.recoveredNanos() - fault.endNanos()),
        fault.electionCount(),
        fault.failedSendCount(),
        toMillis(computeResumeNanos(fault, acknowledgedSends)),
        toMillis(computeResumeNanos(fault, deliveries)),
        toMillis(acknowledgedSends.findMaxLatencyNanos(fromNanos, fault.observedUntilNanos())),
        toMillis(deliveries.findMaxLatencyNanos(fromNanos, fault.observedUntilNanos())));
  }

  /**
   * Failed sends have no latency, so after a failure the interruption lasts until later calls
   * complete.
   */
  private long computeResumeNanos(InjectedFault fault, CallLatencies latencies) {
    long fromNanos = fault.startNanos() - MARGIN_NANOS;
    long resumeNanos =
        latencies.findMaxLatencyNanos(fromNanos, fault.effectiveNanos() + MARGIN_NANOS);
    OptionalLong lastFailure = failedSends.findLastStart(fromNanos, fault.observedUntilNanos());
    if (fault.failedSendCount() == 0 || lastFailure.isEmpty()) {
      return resumeNanos;
    }
    long completionNanos =
        latencies.findCompletionAfter(lastFailure.getAsLong()).orElse(fault.observedUntilNanos());
    return Math.max(resumeNanos, completionNanos - fault.startNanos());
  }

  private static long toMillis(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(nanos);
  }
}
