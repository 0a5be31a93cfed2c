package io.pomelo.bench.chaos;

/**
 * What the injector observed of one fault. Times are {@link System#nanoTime}.
 *
 * @param effectiveNanos when the fault had certainly taken effect
 * @param endNanos when its removal began
 * @param recoveredNanos when the replicas and the consumer groups had recovered
 * @param observedUntilNanos shortly before the end of the gap after that
 */
record InjectedFault(
    String name,
    String targets,
    long startedAtMs,
    long startNanos,
    long effectiveNanos,
    long endNanos,
    long recoveredNanos,
    long observedUntilNanos,
    long electionCount,
    long failedSendCount) {}
