package io.pomelo.bench.generator;

import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Limits the JVM's carrier threads to about twice the number that are busy. The scheduler wakes
 * every idle carrier for a burst of short tasks, and those wake-ups cost more than the tasks. See
 * journal/client-cost.md.
 */
public final class CarrierLimiter implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MS = 10;
  private static final int SAMPLES_PER_MEAN = 32;
  private static final int MIN_CARRIER_COUNT = 2;

  /** A backlog of some milliseconds, at which the limit doubles without waiting for the mean. */
  private static final int MAX_QUEUED_THREADS_PER_CARRIER = 500;

  private final VirtualThreadSchedulerMXBean scheduler;
  private final int maxCarrierCount;
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("carrier-limiter").daemon().factory());
  private double meanBusyCount;

  CarrierLimiter(VirtualThreadSchedulerMXBean scheduler) {
    this.scheduler = scheduler;
    maxCarrierCount = scheduler.getParallelism();
    meanBusyCount = maxCarrierCount;
  }

  /** Adjusts the limit until the result is closed. It affects all virtual threads of the JVM. */
  public static CarrierLimiter start() {
    CarrierLimiter limiter =
        new CarrierLimiter(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class));
    var _ =
        limiter.sampler.scheduleWithFixedDelay(
            limiter::adjustLimit, 0, SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    return limiter;
  }

  void adjustLimit() {
    int carrierCount = scheduler.getParallelism();
    if (scheduler.getQueuedVirtualThreadCount()
        > (long) MAX_QUEUED_THREADS_PER_CARRIER * carrierCount) {
      meanBusyCount = Math.max(meanBusyCount, carrierCount);
    } else {
      meanBusyCount +=
          (scheduler.getMountedVirtualThreadCount() - meanBusyCount) / SAMPLES_PER_MEAN;
    }
    scheduler.setParallelism(
        (int)
            Math.min(maxCarrierCount, Math.max(MIN_CARRIER_COUNT, Math.round(2 * meanBusyCount))));
  }

  @Override
  public void close() {
    sampler.close();
    scheduler.setParallelism(maxCarrierCount);
  }
}
