package io.pomelo.simulation.kernel;

import org.jspecify.annotations.Nullable;

/** A broken promise or invariant, an unexpected exception, or a lack of progress. */
public final class SimulationFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SimulationFailure(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
