package io.pomelo.bench.generator;

/** A part of a workload that happens beside its flows, at fixed times. */
interface Scenario extends AutoCloseable {
  /** Creates topics and clients, before the timeline starts. */
  default void setUp() throws InterruptedException {}

  /** Runs on its own thread, which is interrupted at the end of the run. */
  void runScenario() throws InterruptedException;

  /**
   * Returns whether the drain must continue, given that it awaits timers due by {@code dueByMs}.
   */
  default boolean isDraining(long dueByMs) {
    return false;
  }

  /** Called after the drain, unless the run was aborted. */
  default void finishChecks() {}

  /** Called after the scenario's thread has ended, and also after a failed set-up. */
  @Override
  default void close() {}
}
