package io.pomelo.simulation.check;

import io.pomelo.server.verify.StorageVerifier;
import io.pomelo.server.verify.VerificationReport;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Disk;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Runs {@code storage verify} on disks, after some crashes and at the end of a run. */
public final class DiskChecker implements ClusterObserver {
  private static final double VERIFIED_START_SHARE = 0.1;
  private static final int RUNNING_CHECK_COUNT = 2;
  private static final Path SCRATCH_DIRECTORY = Path.of("/scratch");
  private static final long REPAIR_CHECK_INTERVAL_NANOS = 5 * Kernel.SECOND;

  /** Covers the longest scrub interval, and a pass over many small files at the lowest rate. */
  private static final long REPAIR_TIMEOUT_NANOS = 600 * Kernel.SECOND;

  private final Kernel kernel;
  private final SimulatedCluster cluster;

  public DiskChecker(Kernel kernel, SimulatedCluster cluster) {
    this.kernel = kernel;
    this.cluster = cluster;
  }

  @Override
  public void onStarting(Machine machine) {
    if (kernel.getRandom().nextBoolean(VERIFIED_START_SHARE)) {
      checkIntactDisk(machine);
    }
  }

  /**
   * Verifies running nodes at random times, which reads every record that their state references.
   */
  public void scheduleChecks(long durationNanos) {
    for (int count = 0; count < RUNNING_CHECK_COUNT; count++) {
      Machine machine = kernel.getRandom().chooseElement(cluster.listMachinesInService());
      kernel.scheduleEvent(
          kernel.getRandom().nextLong(durationNanos), () -> checkIntactDisk(machine));
    }
  }

  private void checkIntactDisk(Machine machine) {
    Disk disk = machine.getDisk();
    if (!disk.mayHoldDamage() && disk.getFileSystem().exists(machine.getConfig().getPlanFile())) {
      checkDisk(machine);
    }
  }

  /**
   * Runs the cluster until no disk holds damage, whether or not a client reads the damaged data.
   */
  public void awaitRepairs() {
    long deadlineNanos = kernel.getTimeNanos() + REPAIR_TIMEOUT_NANOS;
    for (Machine machine : cluster.listMachinesInService()) {
      while (hasUnrepairedDamage(machine)) {
        if (kernel.getTimeNanos() >= deadlineNanos) {
          checkDisk(machine);
        }
        kernel.runFor(REPAIR_CHECK_INTERVAL_NANOS);
      }
    }
  }

  public static boolean hasUnrepairedDamage(Machine machine) {
    return machine.getDisk().mayHoldDamage() && !verifyDisk(machine).isValid();
  }

  public void checkDisk(Machine machine) {
    VerificationReport report = verifyDisk(machine);
    if (!report.isValid()) {
      kernel.failRun("storage verify fails on " + machine + ": " + report.findings().getFirst());
    }
  }

  /** Verifies a copy, so that no fault applies and the node may be running. */
  private static VerificationReport verifyDisk(Machine machine) {
    try {
      MemoryFileSystem copy = new MemoryFileSystem();
      machine.getDisk().createImage().files().restoreFiles(copy, /* isInPlace= */ false);
      return StorageVerifier.verifyDirectory(
          copy, Disk.DATA_DIRECTORY, new MemoryFileSystem(), SCRATCH_DIRECTORY);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot verify the disk of " + machine + ": " + e, e);
    }
  }
}
