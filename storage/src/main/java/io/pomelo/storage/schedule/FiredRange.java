package io.pomelo.storage.schedule;

/**
 * The timers of one bucket that one command published or dropped.
 *
 * @param publishedCount those that were not cancelled
 * @param lastRelativeDueMs the due time of the last one, relative to the bucket's start
 * @param lastOffset the offset of the last one in the schedule queue
 */
record FiredRange(int timerCount, int publishedCount, int lastRelativeDueMs, long lastOffset) {}
