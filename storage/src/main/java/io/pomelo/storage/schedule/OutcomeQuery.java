package io.pomelo.storage.schedule;

import java.util.function.Consumer;

/** Asks for the outcome of a timer whose cancellation has been applied. */
record OutcomeQuery(long position, long dueMs, Consumer<CancelOutcome> callback) {}
