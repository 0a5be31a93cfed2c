package io.pomelo.bench.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts every violation and keeps the first descriptions of each type. Thread-safe. */
public final class ViolationLog {
  private static final int MAX_EXAMPLES_PER_TYPE = 5;

  private final Map<ViolationType, Long> counts = new EnumMap<>(ViolationType.class);
  private final Map<ViolationType, List<String>> examples = new EnumMap<>(ViolationType.class);

  synchronized void addViolation(ViolationType type, String description) {
    if (counts.merge(type, 1L, Long::sum) <= MAX_EXAMPLES_PER_TYPE) {
      addExample(type, description);
    }
  }

  /** Replaces the count and the examples of {@code type}. */
  synchronized void replaceViolations(ViolationType type, long count, Stream<String> descriptions) {
    counts.compute(type, (_, _) -> count == 0 ? null : count);
    examples.remove(type);
    descriptions.limit(MAX_EXAMPLES_PER_TYPE).forEach(description -> addExample(type, description));
  }

  public synchronized long getTotalCount() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  public synchronized Map<ViolationType, Long> getCounts() {
    return new EnumMap<>(counts);
  }

  public synchronized List<String> getExamples() {
    return examples.values().stream().flatMap(List::stream).toList();
  }

  private void addExample(ViolationType type, String description) {
    examples
        .computeIfAbsent(type, _ -> new ArrayList<>())
        .add(type.getPromise() + " " + type + ": " + description);
  }
}
