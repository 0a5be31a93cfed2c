package io.pomelo.bench.workload;

import io.pomelo.bench.workload.FaultSchedule.FaultStep;
import io.pomelo.protocol.Units;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** The schema of a workload file's {@code faults}. */
final class FaultScheduleParser {
  private static final String DEFAULT_RESOURCE = "default-faults";
  private static final String[] KEYS = {"gap", "order", "rounds", "disk-iops", "steps"};
  private static final List<FaultKind> CLIENT_KINDS =
      Arrays.stream(FaultKind.values()).filter(FaultKind::isClientFault).toList();

  private FaultScheduleParser() {}

  static FaultSchedule parseSchedule(YamlMapping root) {
    YamlMapping faults = root.hasKey("faults") ? root.getMapping("faults", KEYS) : readDefault();
    return new FaultSchedule(
        faults.getDuration("gap", Duration.ofSeconds(2)),
        faults.getEnum("order", List.of(FaultSchedule.Order.values())),
        faults.getInt("rounds", Integer.MAX_VALUE, 1, Integer.MAX_VALUE),
        faults.getInt("disk-iops", 0, 0, Integer.MAX_VALUE),
        faults
            .getMappings("steps", 1, "kind", "target", "with", "growth", "duration", "max-duration")
            .stream()
            .map(FaultScheduleParser::parseStep)
            .toList());
  }

  private static FaultStep parseStep(YamlMapping step) {
    step.requireKeys("kind");
    FaultKind kind = step.getEnum("kind", List.of(FaultKind.values()));
    for (String key : List.of("target", "with")) {
      if (kind.isClientFault() && step.hasKey(key)) {
        throw step.createError(
            key, "applies only to node faults, not to " + YamlMapping.formatEnum(kind));
      }
    }
    Duration minDuration = step.getDuration("duration", Duration.ZERO);
    Duration maxDuration = step.getDuration("max-duration", minDuration);
    if (maxDuration.compareTo(minDuration) < 0) {
      throw step.createError(
          "max-duration", "must not be below the duration " + Units.formatDuration(minDuration));
    }
    return new FaultStep(
        kind,
        kind.isClientFault() ? null : step.getEnum("target", kind.listTargets()),
        step.hasKey("with") ? step.getEnum("with", CLIENT_KINDS) : null,
        step.hasKey("growth") ? step.getEnum("growth", List.of(GrowthOperation.values())) : null,
        minDuration,
        maxDuration);
  }

  private static YamlMapping readDefault() {
    return YamlMapping.parseDocument(
        DEFAULT_RESOURCE, WorkloadFiles.readResource(DEFAULT_RESOURCE), KEYS);
  }
}
