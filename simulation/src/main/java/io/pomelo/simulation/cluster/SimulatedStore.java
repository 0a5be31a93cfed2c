package io.pomelo.simulation.cluster;

import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.storage.object.MemoryObjectStore;
import io.pomelo.storage.object.MemoryObjectStore.Fault;
import io.pomelo.storage.object.StoreConnection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * The object store of a run. All requests of one task take effect at one instant, but each can
 * fail.
 */
public final class SimulatedStore {
  private static final long MAX_FAULT_NANOS = 6 * Kernel.SECOND;
  private static final double SUBSTITUTION_SHARE = 0.4;

  private final Kernel kernel;
  private final MemoryObjectStore store = new MemoryObjectStore();
  private final long maxLatencyNanos;
  private long stallEndNanos;

  SimulatedStore(Kernel kernel) {
    this.kernel = kernel;
    maxLatencyNanos =
        kernel.getRandom().nextLogUniform(Kernel.MILLISECOND, 50 * Kernel.MILLISECOND);
  }

  public MemoryObjectStore getStore() {
    return store;
  }

  /**
   * Alternates between working and failing, until {@code endNanos}. While {@code maySubstitute}, a
   * fault can also be an empty store at the same URL.
   */
  public void scheduleFaults(long endNanos, BooleanSupplier maySubstitute) {
    SeededRandom random = kernel.getRandom();
    long pauseNanos = random.nextLong(MAX_FAULT_NANOS);
    long durationNanos = random.nextLogUniform(10 * Kernel.MILLISECOND, MAX_FAULT_NANOS);
    if (kernel.getTimeNanos() + pauseNanos + durationNanos < endNanos) {
      kernel.scheduleEvent(pauseNanos, () -> beginFault(durationNanos, maySubstitute));
      kernel.scheduleEvent(
          pauseNanos + durationNanos,
          () -> {
            store.setFaults(() -> Fault.NONE);
            store.setSubstituted(false);
            kernel.scheduleEvent(random.nextLong(MAX_FAULT_NANOS), store::completeDelayedRequests);
            scheduleFaults(endNanos, maySubstitute);
          });
    }
  }

  StoreConnection createConnection(SimulatedProcess process) {
    Executor threads =
        task ->
            process.scheduleTask(
                Math.max(0, stallEndNanos - kernel.getTimeNanos())
                    + kernel.getRandom().nextLogUniform(100 * Kernel.MICROSECOND, maxLatencyNanos),
                task);
    return new StoreConnection(store, threads, threads);
  }

  private void beginFault(long durationNanos, BooleanSupplier maySubstitute) {
    SeededRandom random = kernel.getRandom();
    if (maySubstitute.getAsBoolean() && random.nextBoolean(SUBSTITUTION_SHARE)) {
      kernel.getTrace().recordEvent("object store", "is substituted");
      store.setSubstituted(true);
      return;
    }
    Fault fault = random.chooseElement(List.of(Fault.values()));
    double share = random.nextBoolean() ? 1 : 0.1;
    kernel
        .getTrace()
        .recordEvent(
            "object store", fault == Fault.NONE ? "stalls" : fault + " for a share of " + share);
    if (fault == Fault.NONE) {
      stallEndNanos = kernel.getTimeNanos() + durationNanos;
    }
    store.setFaults(() -> random.nextBoolean(share) ? fault : Fault.NONE);
  }
}
