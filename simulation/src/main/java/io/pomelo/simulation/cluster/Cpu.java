package io.pomelo.simulation.cluster;

import io.pomelo.simulation.kernel.Kernel;

/**
 * The processor of a node's replica thread. Its work is the bytes that the thread applies, receives
 * from clients and sends to them. Without a limit, work takes no time.
 */
public final class Cpu {
  private static final long UNLIMITED = 0;

  private final Kernel kernel;
  private long bytesPerSecond = UNLIMITED;
  private long busyUntilNanos;

  Cpu(Kernel kernel) {
    this.kernel = kernel;
  }

  /** Limits the work until the result is run. */
  public Runnable limitThroughput(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
    return () -> bytesPerSecond = UNLIMITED;
  }

  void recordWork(long byteCount) {
    if (bytesPerSecond != UNLIMITED) {
      busyUntilNanos =
          Math.max(busyUntilNanos, kernel.getTimeNanos())
              + byteCount * Kernel.SECOND / bytesPerSecond;
    }
  }

  /** Returns how long the work so far still occupies the thread. */
  long getBusyNanos() {
    return Math.max(0, busyUntilNanos - kernel.getTimeNanos());
  }
}
