package io.pomelo.server.config;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/** Derives a node's default budgets from the machine and the number of nodes that share it. */
public final class DefaultBudgets {
  /** The part of a file system that its nodes use together. */
  public static final int DISK_PERCENT = 80;

  private static final long MAX_MEMORY_BYTES = 4L << 30;
  private static final long MAX_SHARED_DISK_BYTES = 32L << 30;
  private static final int MAX_THREAD_COUNT = 8;
  private static final long GRANULARITY_BYTES = 64L << 20;

  private DefaultBudgets() {}

  /** Leaves half of the memory to the page cache and other processes. */
  public static long computeMemoryBytes(int nodeCount) {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(
        roundDown(machineBytes / 2 / nodeCount), Budgets.MIN_MEMORY_BYTES, MAX_MEMORY_BYTES);
  }

  /** Divides half of the free space, since a local cluster shares its disk with other data. */
  public static long computeSharedDiskBytes(Path directory, int nodeCount) {
    long usableBytes = Volumes.findExistingAncestor(directory).getUsableSpace();
    return Math.clamp(
        roundDown(usableBytes / 2 / nodeCount), Budgets.MIN_DISK_BYTES, MAX_SHARED_DISK_BYTES);
  }

  /**
   * Depends on the file system's size, not its free space, so that a restart does not change it.
   */
  static long computeDiskShareBytes(Path directory, double percent) {
    long totalBytes = Volumes.findExistingAncestor(directory).getTotalSpace();
    return Math.max(roundDown((long) (totalBytes * percent / 100)), Budgets.MIN_DISK_BYTES);
  }

  public static int computeThreadCount(int nodeCount) {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / nodeCount, 1, MAX_THREAD_COUNT);
  }

  private static long roundDown(long byteCount) {
    return byteCount - byteCount % GRANULARITY_BYTES;
  }
}
