package io.pomelo.bench.generator;

import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.RunEvent;
import io.pomelo.bench.report.Timeline;
import io.pomelo.bench.workload.TimerPreload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Evicts the local nodes' files from the page cache before each burst and each replay. */
final class EvictionScenario implements Scenario {
  private final RunContext context;
  private final List<Path> directories;
  private final Duration leadTime;

  EvictionScenario(RunContext context, List<Path> directories, Duration leadTime) {
    this.context = context;
    this.directories = directories;
    this.leadTime = leadTime;
  }

  @Override
  public void runScenario() throws InterruptedException {
    Timeline timeline = context.timeline();
    for (Duration readTime : directories.isEmpty() ? Set.<Duration>of() : listColdReadTimes()) {
      // Not before the warm-up, because the preload would fill the cache again.
      timeline.sleepUntil(Math.max(timeline.getStartNanos(), readTime.minus(leadTime).toNanos()));
      context.recordEvent(RunEvent.EVICTION);
      for (Path directory : directories) {
        try {
          context.addCount(CountMetric.BYTE_EVICTED, PageCache.evictDirectory(directory));
        } catch (IOException e) {
          context
              .measurements()
              .recordRunError("cannot evict " + directory + " from the page cache: " + e);
        }
      }
    }
  }

  private Set<Duration> listColdReadTimes() {
    Set<Duration> times = new TreeSet<>();
    TimerPreload preload = context.options().workload.timerPreload();
    if (preload != null) {
      times.add(preload.burstPeriod().start());
    }
    context.options().consumerGroups.stream()
        .flatMap(group -> group.offlinePeriods().stream())
        .forEach(period -> times.add(period.start().plus(period.duration())));
    return times;
  }
}
