package io.pomelo.bench.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts every violation and keeps the first descriptions of each type. Thread-safe. */
public final class ViolationLog {
  private static final int MAX_EXAMPLES_PER_TYPE = 5;

  private final Map<ViolationType, Long> counts = new EnumMap<>(ViolationType.class);
  private final List<String> examples = new ArrayList<>();

  synchronized void addViolation(ViolationType type, String description) {
    if (counts.merge(type, 1L, Long::sum) <= MAX_EXAMPLES_PER_TYPE) {
      examples.add(type.getPromise() + " " + type + ": " + description);
    }
  }

  public synchronized long getTotalCount() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  public synchronized Map<ViolationType, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
