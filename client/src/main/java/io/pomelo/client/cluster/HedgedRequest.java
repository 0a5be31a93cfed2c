package io.pomelo.client.cluster;

import io.pomelo.client.runtime.ClientRuntime;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks equivalent sources in turn and reports the first response. The next source is asked as soon
 * as the previous one fails or is slow, so a paused node costs little time.
 */
final class HedgedRequest<T> implements Callback<T> {
  private static final Duration HEDGE_DELAY = Duration.ofMillis(200);

  private final ClientRuntime runtime;
  private final List<Consumer<Callback<T>>> sources;
  private final Callback<T> callback;
  private int startedCount;
  private int failedCount;
  private boolean answered;

  /** Each of {@code sources}, of which there is at least one, sends the request to one node. */
  HedgedRequest(ClientRuntime runtime, List<Consumer<Callback<T>>> sources, Callback<T> callback) {
    this.runtime = runtime;
    this.sources = sources;
    this.callback = callback;
  }

  void start() {
    querySource(0);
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
      querySource(startedCount);
    }
  }

  private void querySource(int index) {
    if (!answered && index == startedCount && index < sources.size()) {
      startedCount++;
      sources.get(index).accept(this);
      runtime.schedule(HEDGE_DELAY, () -> querySource(index + 1));
    }
  }
}
