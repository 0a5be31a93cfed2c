package io.pomelo.storage.schedule;

/**
 * The timers of one bucket that one command published or dropped.
 *
 * @param lastRelativeDueMs the due time of the last one, relative to the bucket's start
 * @param lastOffset the offset of the last one in the schedule queue
 */
record FiredRange(int timerCount, int lastRelativeDueMs, long lastOffset) {}
