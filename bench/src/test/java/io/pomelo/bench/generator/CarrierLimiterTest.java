package io.pomelo.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;

import javax.management.ObjectName;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

class CarrierLimiterTest {
  private static final class FakeScheduler implements VirtualThreadSchedulerMXBean {
    int parallelism = 16;
    int runnableCount;

    @Override
    public int getParallelism() {
      return parallelism;
    }

    @Override
    public void setParallelism(int size) {
      parallelism = size;
    }

    @Override
    public int getPoolSize() {
      return parallelism;
    }

    @Override
    public int getMountedVirtualThreadCount() {
      return Math.min(runnableCount, parallelism);
    }

    @Override
    public long getQueuedVirtualThreadCount() {
      return Math.max(0, runnableCount - parallelism);
    }

    @Override
    public ObjectName getObjectName() {
      return ObjectName.WILDCARD;
    }
  }

  private final FakeScheduler scheduler = new FakeScheduler();
  private final CarrierLimiter limiter = new CarrierLimiter(scheduler);

  @Test
  void followsTheNumberOfBusyCarriers() {
    assertThat(sampleParallelism(0, 200)).isEqualTo(2);
    assertThat(sampleParallelism(5, 200)).isEqualTo(10);
    assertThat(sampleParallelism(100, 200)).isEqualTo(16);
  }

  @Test
  void doublesTheLimitAtEachSampleOfBacklog() {
    assertThat(sampleParallelism(0, 200)).isEqualTo(2);
    assertThat(sampleParallelism(10_000, 3)).isEqualTo(16);
  }

  @Test
  void restoresTheLimitWhenClosed() {
    assertThat(sampleParallelism(0, 200)).isEqualTo(2);
    limiter.close();

    assertThat(scheduler.parallelism).isEqualTo(16);
  }

  private int sampleParallelism(int runnableCount, int sampleCount) {
    scheduler.runnableCount = runnableCount;
    for (int i = 0; i < sampleCount; i++) {
      limiter.adjustLimit();
    }
    return scheduler.parallelism;
  }
}
