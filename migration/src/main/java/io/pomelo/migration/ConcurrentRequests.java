package io.pomelo.migration;

import java.util.Collection;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Overlaps blocking requests. */
final class ConcurrentRequests {
  private static final int CONCURRENCY = 128;

  private ConcurrentRequests() {}

  /** Runs {@code task} for all items, and throws the first failure. */
  static <T> void runForEach(Collection<T> items, Consumer<T> task) {
    var _ =
        items.stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENCY,
                    item -> {
                      task.accept(item);
                      return item;
                    }))
            .toList();
  }
}
