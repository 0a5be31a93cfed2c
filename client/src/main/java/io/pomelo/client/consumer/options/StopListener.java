package io.pomelo.client.consumer.options;

import org.jspecify.annotations.Nullable;

/** Closes a consumer. Any thread may call it. */
@FunctionalInterface
public interface StopListener {
  /** The first non-null {@code failure} becomes the result of the consumer's termination. */
  void onStopRequested(@Nullable Throwable failure);
}
