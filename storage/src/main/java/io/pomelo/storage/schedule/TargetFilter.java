package io.pomelo.storage.schedule;

/** Selects timers by their target queue. The record's position tells the queues of one id apart. */
@FunctionalInterface
public interface TargetFilter {
  boolean test(int queueId, long position);
}
