package io.pomelo.bench.checker;

import java.time.InstantSource;

/** An {@link OutageInterval} that lasts until it is closed. It excuses only lateness. */
public final class Outage implements AutoCloseable {
  private final InstantSource clock;
  private volatile OutageInterval interval;

  Outage(InstantSource clock, OutageInterval interval) {
    this.clock = clock;
    this.interval = interval;
  }

  OutageInterval getInterval() {
    return interval;
  }

  @Override
  public synchronized void close() {
    interval =
        new OutageInterval(
            interval.consumerGroup(),
            interval.startMs(),
            Math.min(interval.endMs(), clock.millis()));
  }
}
