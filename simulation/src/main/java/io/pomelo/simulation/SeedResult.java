package io.pomelo.simulation;

import io.pomelo.simulation.kernel.SimulationFailure;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one run.
 *
 * @param traceHash equal for equal runs
 * @param counts how often each fault, recovery path and error response occurred
 * @param failure null if the run passed
 */
public record SeedResult(
    long seed,
    boolean hasGrowth,
    long traceHash,
    long virtualNanos,
    Map<Enum<?>, Long> counts,
    @Nullable Throwable failure) {
  /** Describes the failure, with the command that reproduces it. */
  public String describeFailure() {
    Throwable cause = Objects.requireNonNull(failure);
    return "seed "
        + seed
        + " failed: "
        + (cause instanceof SimulationFailure ? cause.getMessage() : cause.toString())
        + "\n  reproduce with: bin/simulate --first-seed "
        + seed
        + " --seed-count 1 --trace"
        + (hasGrowth ? " --growth" : "");
  }
}
