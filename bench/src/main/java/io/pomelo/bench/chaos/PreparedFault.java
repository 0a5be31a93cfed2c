package io.pomelo.bench.chaos;

import java.io.IOException;

/**
 * A fault whose targets are chosen and that has not started.
 *
 * @param targets a description of the affected nodes or clients
 */
record PreparedFault(String targets, Starter starter) {
  @FunctionalInterface
  interface Starter {
    /** Starts the fault, and returns the task that ends it. */
    BackgroundTasks.Task startFault() throws IOException;
  }
}
