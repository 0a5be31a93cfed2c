package io.pomelo.simulation.kernel;

import java.io.PrintWriter;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hashes every message, I/O call and log statement of a run with its time, and counts named events.
 */
public final class Trace {
  private final LongSupplier timeNanos;
  private final @Nullable PrintWriter output;
  private final Map<Enum<?>, Long> counts = new LinkedHashMap<>();
  private long hash;

  Trace(LongSupplier timeNanos, @Nullable PrintWriter output) {
    this.timeNanos = timeNanos;
    this.output = output;
  }

  /** Adds an event that is too frequent to print. */
  public void recordValue(long value) {
    hash = Long.rotateLeft((hash ^ value) * 0x9E3779B97F4A7C15L + timeNanos.getAsLong(), 31);
  }

  public void recordEvent(String source, String description) {
    recordValue(31L * source.hashCode() + description.hashCode());
    printLine(source, () -> description);
  }

  public void printLine(String source, Supplier<String> description) {
    if (output != null) {
      output.printf(
          Locale.ROOT,
          "%10.6f %-12s %s%n",
          (double) timeNanos.getAsLong() / Kernel.SECOND,
          source,
          description.get());
    }
  }

  /** Counts a fault, a recovery path or an error code. */
  public void countEvent(Enum<?> event) {
    counts.merge(event, 1L, Long::sum);
  }

  public Map<Enum<?>, Long> getCounts() {
    return Collections.unmodifiableMap(counts);
  }

  public long getHash() {
    return hash;
  }
}
