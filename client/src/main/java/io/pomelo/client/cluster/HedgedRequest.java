package io.pomelo.client.cluster;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks equivalent sources in turn and reports the first response. The next source is asked as soon
 * as the previous one fails or is slow, so a paused node costs little time.
 */
public final class HedgedRequest<T> implements Callback<T> {
  private static final Duration DEFAULT_DELAY = Duration.ofMillis(200);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(25);

  private final ClientRuntime runtime;
  private final List<Consumer<Callback<T>>> sources;
  private final Callback<T> callback;
  private final long delayNanos;
  private final PeriodicTask delayCheck;
  private long lastStartNanos;
  private int startedCount;
  private int failedCount;
  private boolean answered;

  /** Each of {@code sources}, of which there is at least one, sends the request to one node. */
  HedgedRequest(ClientRuntime runtime, List<Consumer<Callback<T>>> sources, Callback<T> callback) {
    this(runtime, sources, DEFAULT_DELAY, callback);
  }

  /** As the other constructor, for a source that counts as slow after {@code delay}. */
  public HedgedRequest(
      ClientRuntime runtime,
      List<Consumer<Callback<T>>> sources,
      Duration delay,
      Callback<T> callback) {
    this.delayNanos = delay.toNanos();
    this.runtime = runtime;
    this.sources = sources;
    this.callback = callback;
    delayCheck = new PeriodicTask(runtime, CHECK_INTERVAL, this::checkDelay);
  }

  public void start() {
    queryNextSource();
  }

  @Override
  public void onResponse(T response) {
    if (!answered) {
      answered = true;
      callback.onResponse(response);
    }
  }

  @Override
  public void onFailure(RequestException failure) {
    failedCount++;
    if (failedCount == sources.size()) {
      callback.onFailure(failure);
    } else {
      queryNextSource();
    }
  }

  private boolean checkDelay() {
    if (runtime.getClock().getMonotonicNanos() - lastStartNanos
        >= delayNanos + delayCheck.getLagAllowanceNanos()) {
      queryNextSource();
    }
    return hasNextSource();
  }

  private boolean hasNextSource() {
    return !answered && startedCount < sources.size();
  }

  private void queryNextSource() {
    if (hasNextSource()) {
      lastStartNanos = runtime.getClock().getMonotonicNanos();
      sources.get(startedCount++).accept(this);
      delayCheck.ensureScheduled();
    }
  }
}
