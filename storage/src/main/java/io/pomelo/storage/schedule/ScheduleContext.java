package io.pomelo.storage.schedule;

import io.pomelo.protocol.FormatVersion;
import java.util.function.IntSupplier;

/**
 * The replicated state that a {@link ScheduleStore} depends on.
 *
 * @param formatVersion supplies the group's {@link FormatVersion}
 * @param isQueuePresent tests whether a timer's queue exists. A deleted queue must never return
 */
public record ScheduleContext(IntSupplier formatVersion, TargetFilter isQueuePresent) {
  /** Returns whether all replicas know overdue and wide buckets, and release dead timers. */
  boolean isVersion2() {
    return formatVersion.getAsInt() >= FormatVersion.V2;
  }

  /** Returns whether all replicas split a sparse past bucket into overdue ones. */
  boolean isVersion3() {
    return formatVersion.getAsInt() >= FormatVersion.V3;
  }
}
