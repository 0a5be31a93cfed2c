package io.pomelo.storage.schedule;

import io.pomelo.protocol.record.GlobalRecordId;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the timers in the bucket of {@code dueMs} that have {@code position} or {@code alias}.
 *
 * @param position negative if only the alias is known
 */
record OutcomeQuery(
    long position,
    @Nullable GlobalRecordId alias,
    long dueMs,
    Consumer<List<TimerHistory>> callback) {}
