package io.pomelo.bench.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Counts every violation and keeps the first descriptions of each type. Thread-safe. */
public final class ViolationLog {
  private static final int MAX_EXAMPLES_PER_TYPE = 5;

  private final Map<ViolationType, Long> counts = new EnumMap<>(ViolationType.class);
  private final Map<ViolationType, List<String>> examples = new EnumMap<>(ViolationType.class);

  private Set<ViolationType> toleratedTypes = Set.of();

  /** Omits {@code types} from the totals. Their own counts and examples are still recorded. */
  public synchronized void setToleratedTypes(Set<ViolationType> types) {
    toleratedTypes = Set.copyOf(types);
  }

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
    return counts.entrySet().stream()
        .filter(entry -> !toleratedTypes.contains(entry.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Returns the part of the total that no declared outage can withdraw. */
  public synchronized long getTotalCountWithoutLateness() {
    return getTotalCount() - counts.getOrDefault(ViolationType.LATE, 0L);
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
