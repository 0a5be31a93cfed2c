package io.pomelo.bench.checker;

import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A declared interval in which P4's lateness bound does not apply. It lasts until it is closed, and
 * excuses no other violation.
 */
public final class Outage implements AutoCloseable {
  private final InstantSource clock;
  private final @Nullable String consumerGroup;
  private final long startMs;
  private final AtomicLong endMs = new AtomicLong(Long.MAX_VALUE);

  /** A null {@code consumerGroup} means all of them. */
  Outage(InstantSource clock, @Nullable String consumerGroup) {
    this.clock = clock;
    this.consumerGroup = consumerGroup;
    this.startMs = clock.millis();
  }

  boolean overlapsInterval(String group, long fromMs, long toMs) {
    return (consumerGroup == null || consumerGroup.equals(group))
        && startMs <= toMs
        && endMs.get() >= fromMs;
  }

  @Override
  public void close() {
    endMs.compareAndSet(Long.MAX_VALUE, clock.millis());
  }
}
