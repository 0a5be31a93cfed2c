package io.pomelo.storage.schedule;

import io.pomelo.protocol.FormatVersion;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;

/**
 * The replicated state that a {@link ScheduleStore} depends on.
 *
 * @param formatVersion supplies the group's {@link FormatVersion}
 * @param isQueuePresent tests the id of a target queue. A deleted queue must never return
 */
public record ScheduleContext(IntSupplier formatVersion, IntPredicate isQueuePresent) {
  /** Returns whether all replicas know overdue and wide buckets, and release dead timers. */
  boolean isVersion2() {
    return formatVersion.getAsInt() >= FormatVersion.V2;
  }
}
