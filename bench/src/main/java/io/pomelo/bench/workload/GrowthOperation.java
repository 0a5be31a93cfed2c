package io.pomelo.bench.workload;

/**
 * The operations that a fault of a {@link FaultSchedule} can interrupt.
 * docs/contributors/testing.md describes them.
 */
public enum GrowthOperation {
  DOUBLE_QUEUES,
  ADD_GROUP,
  REMOVE_GROUP
}
