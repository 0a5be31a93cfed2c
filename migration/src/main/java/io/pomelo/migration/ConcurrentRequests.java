package io.pomelo.migration;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Overlaps blocking requests. */
final class ConcurrentRequests {
  private static final int CONCURRENCY = 128;

  private ConcurrentRequests() {}

  /** Runs {@code task} for all items, and throws the first failure. */
  static <T> void runForEach(Collection<T> items, Consumer<T> task) {
    var _ =
        mapEach(
            items,
            item -> {
              task.accept(item);
              return item;
            });
  }

  /** Returns the results of {@code task} in the order of the items, or throws the first failure. */
  static <T, R> List<R> mapEach(Collection<T> items, Function<T, R> task) {
    return items.stream().gather(Gatherers.mapConcurrent(CONCURRENCY, task)).toList();
  }
}
