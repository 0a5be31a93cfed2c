package io.pomelo.rocketmq.consumer;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Ends the wait of long polls. Those with equal timeouts expire in arrival order, so nothing is
 * sorted.
 */
final class PullTimeouts {
  private static final Duration RESOLUTION = Duration.ofMillis(100);

  private final Map<Long, SequencedSet<Pull>> pullsByTimeout = new HashMap<>();
  private final ClientRuntime runtime;
  private final Consumer<Pull> timeoutHandler;
  private final PeriodicTask expiryTask;

  PullTimeouts(ClientRuntime runtime, Consumer<Pull> timeoutHandler) {
    this.runtime = runtime;
    this.timeoutHandler = timeoutHandler;
    expiryTask = new PeriodicTask(runtime, RESOLUTION, this::expirePulls);
  }

  /** Has no effect on a pull that was already added. */
  void addPull(Pull pull) {
    pullsByTimeout.computeIfAbsent(getKey(pull), _ -> new LinkedHashSet<>()).add(pull);
    expiryTask.ensureScheduled();
  }

  void removePull(Pull pull) {
    Set<Pull> pulls = pullsByTimeout.get(getKey(pull));
    if (pulls != null) {
      pulls.remove(pull);
    }
  }

  boolean hasExpired(Pull pull) {
    return runtime.getClock().getMonotonicNanos() - pull.getArrivalNanos()
        >= TimeUnit.MILLISECONDS.toNanos(pull.getWaitMs());
  }

  private static long getKey(Pull pull) {
    return pull.getWaitMs() / RESOLUTION.toMillis();
  }

  private boolean expirePulls() {
    for (SequencedSet<Pull> pulls : List.copyOf(pullsByTimeout.values())) {
      while (!pulls.isEmpty() && hasExpired(pulls.getFirst())) {
        timeoutHandler.accept(pulls.removeFirst());
      }
    }
    pullsByTimeout.values().removeIf(Set::isEmpty);
    return !pullsByTimeout.isEmpty();
  }
}
