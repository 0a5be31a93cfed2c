package io.pomelo.storage.schedule;

import java.util.function.Consumer;

/**
 * Asks for the outcome of a timer whose cancellation has been applied.
 *
 * @param needsScan whether the timer's existence is verified even before its due time
 */
record OutcomeQuery(
    long position, long dueMs, boolean needsScan, Consumer<CancelOutcome> callback) {}
