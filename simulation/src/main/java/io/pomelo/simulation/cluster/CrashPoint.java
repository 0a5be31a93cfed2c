package io.pomelo.simulation.cluster;

import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.kernel.Trace;
import io.pomelo.storage.file.CrashInjector;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import java.nio.file.Path;
import java.util.Set;

/** A crash that waits for one I/O call of a machine, in a running node or in its recovery. */
final class CrashPoint implements MemoryFileSystem.FaultInjector {
  private final Machine machine;
  private final Set<Operation> operations;
  private final CrashInjector countdown;
  private final Runnable crash;
  private final Runnable removal;

  CrashPoint(Machine machine, Set<Operation> operations, int skippedCount, Runnable crash) {
    this.machine = machine;
    this.operations = operations;
    this.crash = crash;
    countdown = new CrashInjector(skippedCount);
    removal = machine.getDisk().addInjector(this);
  }

  void disarm() {
    removal.run();
  }

  /** From the crash point on, every call throws until the task's stack has unwound. */
  @Override
  public void beforeOperation(Operation operation, Path path) {
    boolean hadCrashed = countdown.hasCrashed();
    try {
      if (hadCrashed || operations.contains(operation)) {
        countdown.beforeOperation(operation, path);
      }
    } finally {
      if (!hadCrashed && countdown.hasCrashed()) {
        beginCrash(operation, path);
      }
    }
  }

  private void beginCrash(Operation operation, Path path) {
    SimulatedProcess process = machine.findInstance().orElseThrow().getProcess();
    Trace trace = process.getKernel().getTrace();
    trace.recordEvent(machine.toString(), "crashes before " + operation + " of " + path);
    trace.countEvent(
        machine.findReplicas().isPresent()
            ? RecoveryPath.CRASH_AT_IO_CALL
            : RecoveryPath.CRASH_DURING_RECOVERY);
    process.terminate();
    process
        .getKernel()
        .scheduleEvent(
            0,
            () -> {
              disarm();
              crash.run();
            });
  }
}
