package io.pomelo.bench.workload;

import io.pomelo.bench.workload.TimerPreload.DuePeriod;
import io.pomelo.bench.workload.Workload.BodySize;
import io.pomelo.protocol.Units;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The schema of a workload file's {@code timers} and {@code producer-restart}. */
final class ScenarioParser {
  private static final DuePeriod DEFAULT_FAR_PERIOD =
      new DuePeriod(Duration.ofMinutes(30), Duration.ofMinutes(30));
  private static final DuePeriod DEFAULT_BURST_PERIOD =
      new DuePeriod(Duration.ZERO, Duration.ofSeconds(1));

  private ScenarioParser() {}

  static @Nullable TimerPreload parseTimerPreload(YamlMapping root) {
    if (!root.hasKey("timers")) {
      return null;
    }
    YamlMapping timers =
        root.getMapping(
            "timers",
            "count",
            "preload-time",
            "size",
            "queues",
            "clients",
            "members",
            "due",
            "burst");
    timers.requireKeys("count", "preload-time");
    long count = timers.getLong("count", 1, 1, TimerPreload.MAX_COUNT);
    YamlMapping burst = timers.getMapping("burst", "count", "at", "spread");
    if (timers.hasKey("burst")) {
      burst.requireKeys("count", "at");
    }
    return new TimerPreload(
        count,
        burst.getLong("count", 0, 1, count),
        timers.getPositiveDuration("preload-time", Duration.ZERO),
        timers.getValue("size", 128, text -> BodySize.checkSize(Units.parseSize(text))),
        timers.getInt("queues", 8, 1, Workload.MAX_QUEUE_COUNT),
        timers.getInt("clients", 1, 1, 64),
        timers.getInt("members", 1, 1, Workload.MAX_MEMBER_COUNT),
        parseDuePeriod(timers.getMapping("due", "at", "spread"), DEFAULT_FAR_PERIOD),
        parseDuePeriod(burst, DEFAULT_BURST_PERIOD));
  }

  static @Nullable ProducerRestart parseProducerRestart(YamlMapping root, List<Flow> flows) {
    if (!root.hasKey("producer-restart")) {
      return null;
    }
    if (flows.stream().noneMatch(Flow::hasTransaction)) {
      throw root.createError("producer-restart", "needs a flow with a transaction step");
    }
    YamlMapping restart =
        root.getMapping("producer-restart", "at", "duration", "clients", "check-stall");
    restart.requireKeys("at", "duration");
    return new ProducerRestart(
        restart.getDuration("at", Duration.ZERO),
        restart.getDuration("duration", Duration.ZERO),
        restart.getInt("clients", 1, 1, Workload.MAX_CLIENT_COUNT),
        restart.getDuration("check-stall", Duration.ZERO));
  }

  private static DuePeriod parseDuePeriod(YamlMapping period, DuePeriod defaults) {
    return new DuePeriod(
        period.getDuration("at", defaults.start()),
        period.getDuration("spread", defaults.spread()));
  }
}
