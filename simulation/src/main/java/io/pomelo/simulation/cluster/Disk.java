package io.pomelo.simulation.cluster;

import io.netty.buffer.Unpooled;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.CrashInjector;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileTreeCopy;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.file.StaleBlocks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One machine's disk: its files, its latency, and the faults that are armed on its I/O calls. */
public final class Disk {
  public static final Path DATA_DIRECTORY = Path.of("/data");

  public static final Path WITNESS_DIRECTORY = Path.of("/witness");

  private static final int FILE_HEADER_BYTES = 48;
  private static final long UNLIMITED_CAPACITY_BYTES = 1L << 40;
  private static final long MAX_WAIT_NANOS = 50 * Kernel.MILLISECOND;

  /** A copy of the data directory, which includes any flipped bits. */
  public record Image(FileTreeCopy files, boolean mayHoldDamage) {}

  /** An I/O error that the simulator caused. */
  static final class InjectedIoException extends IOException {
    private static final long serialVersionUID = 1;

    InjectedIoException(Operation operation, Path path) {
      super("injected failure of " + operation + " on " + path);
    }
  }

  private record ThroughputLimit(long operationsPerSecond, long bytesPerSecond) {}

  private final Kernel kernel;
  private final long maxLatencyNanos;
  private final Runnable onDamaged;
  private final List<MemoryFileSystem.FaultInjector> injectors = new CopyOnWriteArrayList<>();
  private MemoryFileSystem fileSystem;
  private long maxExtraDelayNanos;
  private final List<ThroughputLimit> throughputLimits = new ArrayList<>();
  private long operationCount;
  private long busyUntilNanos;
  private int stallCount;
  private boolean mayHoldDamage;

  Disk(Kernel kernel, long maxLatencyNanos, Runnable onDamaged) {
    this.onDamaged = onDamaged;
    this.kernel = kernel;
    this.maxLatencyNanos = maxLatencyNanos;
    eraseFiles();
  }

  public MemoryFileSystem getFileSystem() {
    return fileSystem;
  }

  /**
   * Returns whether the disk has had a flipped bit or a lost write, or a copy of one, since it was
   * last erased.
   */
  public boolean mayHoldDamage() {
    return mayHoldDamage;
  }

  /** Records that the node fetches a snapshot, which copies any damaged bytes of its sender. */
  void markDamaged() {
    mayHoldDamage = true;
  }

  /** Replaces the disk with an empty one. No process may be running. */
  public void eraseFiles() {
    fileSystem = new MemoryFileSystem();
    fileSystem.setFaultInjector(this::observeOperation);
    mayHoldDamage = false;
  }

  public Image createImage() {
    List<FileTreeCopy> copies = new ArrayList<>();
    runWithoutFaults(() -> copies.add(new FileTreeCopy(fileSystem, DATA_DIRECTORY)));
    return new Image(copies.getFirst(), mayHoldDamage);
  }

  /** See {@link FileTreeCopy#restoreFiles}. No process may be running. */
  public void restoreImage(Image image, boolean isInPlace) {
    fileSystem.setCapacityBytes(UNLIMITED_CAPACITY_BYTES);
    runWithoutFaults(() -> image.files().restoreFiles(fileSystem, isInPlace));
    mayHoldDamage = image.mayHoldDamage();
  }

  /** Deletes the witness files, as when the whole machine is rolled back. */
  public void eraseWitnesses() {
    runWithoutFaults(() -> fileSystem.deleteRecursively(WITNESS_DIRECTORY));
  }

  /** Flips a bit of {@code file}, unless it is empty. */
  public void flipBit(Path file) {
    runWithoutFaults(
        () -> {
          try (FileHandle handle = fileSystem.open(file, OpenMode.READ)) {
            long size = handle.getSize();
            if (size > 0) {
              long offset = drawFlipOffset(size);
              fileSystem.flipBit(file, offset);
              mayHoldDamage = true;
              onDamaged.run();
              kernel
                  .getTrace()
                  .recordEvent("fault", "flipped a bit of " + file + " at offset " + offset);
            }
          }
        });
  }

  /**
   * Undoes the writes of up to {@code maxBlockCount} consecutive blocks of a log segment. Those
   * that hold records and start at {@code minStaleOffset} or later then hold other records, and the
   * rest hold zeros.
   */
  public void loseWrite(Path segment, int maxBlockCount, long minStaleOffset) {
    runWithoutFaults(
        () -> {
          try (FileHandle handle = fileSystem.open(segment, OpenMode.WRITE)) {
            long blockCount = handle.getSize() / Blocks.SIZE;
            long first = blockCount == 0 ? 0 : kernel.getRandom().nextLong(blockCount);
            for (long block = first; block < Math.min(blockCount, first + maxBlockCount); block++) {
              revertBlock(segment, handle, block * Blocks.SIZE, minStaleOffset);
            }
          }
        });
  }

  private void revertBlock(Path segment, FileHandle handle, long offset, long minStaleOffset)
      throws IOException {
    ByteBuffer zeros = ByteBuffer.allocate(Blocks.SIZE);
    ByteBuffer block = ByteBuffer.allocate(Blocks.SIZE);
    handle.readFully(block, offset);
    if (block.flip().equals(zeros)) {
      return;
    }
    boolean isStale =
        offset >= minStaleOffset && StaleBlocks.replaceRecords(Unpooled.wrappedBuffer(block));
    handle.writeFully(isStale ? block : zeros, offset);
    handle.sync();
    mayHoldDamage = true;
    onDamaged.run();
    kernel
        .getTrace()
        .recordEvent(
            "fault",
            "left "
                + (isStale ? "other records" : "zeros")
                + " in "
                + segment
                + " at offset "
                + offset);
  }

  /** Delays each I/O task by up to {@code maxDelayNanos} until the result is run. */
  public Runnable delayTasks(long maxDelayNanos) {
    maxExtraDelayNanos += maxDelayNanos;
    return () -> maxExtraDelayNanos -= maxDelayNanos;
  }

  /** Limits the I/O calls and the bytes of all threads together, until the result is run. */
  public Runnable limitThroughput(long operationsPerSecond, long bytesPerSecond) {
    ThroughputLimit limit = new ThroughputLimit(operationsPerSecond, bytesPerSecond);
    throughputLimits.add(limit);
    return () -> {
      throughputLimits.remove(limit);
      busyUntilNanos = 0;
    };
  }

  /** Completes no I/O task until the result is run. */
  public Runnable stallTasks() {
    stallCount++;
    return () -> stallCount--;
  }

  /** Lets another program take all free space but {@code freeBytes}, until the result is run. */
  public Runnable limitFreeSpace(long freeBytes) {
    fileSystem.setCapacityBytes(fileSystem.getUsedBytes() + freeBytes);
    return () -> fileSystem.setCapacityBytes(UNLIMITED_CAPACITY_BYTES);
  }

  /**
   * Fails one call of {@code operations}, after {@code skippedCount} others. The result disarms it.
   */
  public Runnable armIoError(Set<Operation> operations, int skippedCount) {
    AtomicInteger remainingCount = new AtomicInteger(skippedCount);
    return addInjector(
        (operation, path) -> {
          if (operations.contains(operation) && remainingCount.getAndDecrement() == 0) {
            throw new InjectedIoException(operation, path);
          }
        });
  }

  /** Runs {@code injector} before every I/O call until the result is run. */
  public Runnable addInjector(MemoryFileSystem.FaultInjector injector) {
    injectors.add(injector);
    return () -> injectors.remove(injector);
  }

  /** Returns how long an I/O task must wait before it tries to run again; 0 if it may run. */
  long drawWaitNanos() {
    if (stallCount > 0) {
      return MAX_WAIT_NANOS;
    }
    long busyNanos = busyUntilNanos - kernel.getTimeNanos();
    // The random part decides which of the waiting threads is next.
    return busyNanos <= 0 ? 0 : Math.min(busyNanos, MAX_WAIT_NANOS) + drawLatencyNanos();
  }

  /** Runs {@code task}, whose I/O then keeps a limited disk busy. */
  void runTask(Runnable task) {
    long initialOperationCount = operationCount;
    long initialBytes = fileSystem.getTransferredBytes();
    task.run();
    long taskOperationCount = operationCount - initialOperationCount;
    long taskBytes = fileSystem.getTransferredBytes() - initialBytes;
    for (ThroughputLimit limit : throughputLimits) {
      long costNanos =
          Math.max(
              taskOperationCount * Kernel.SECOND / limit.operationsPerSecond(),
              taskBytes * Kernel.SECOND / limit.bytesPerSecond());
      busyUntilNanos = Math.max(busyUntilNanos, kernel.getTimeNanos() + costNanos);
    }
  }

  long drawLatencyNanos() {
    return kernel.getRandom().nextLong(maxLatencyNanos + maxExtraDelayNanos);
  }

  /** Runs the first few I/O calls of a task that was in progress when its process ended. */
  void runPartially(Runnable task) {
    runWithoutFaults(
        () ->
            new CrashInjector(kernel.getRandom().nextInt(5)).runUntilCrash(fileSystem, task::run));
  }

  /** Files and blocks are mostly padding, so this prefers their first bytes. */
  private long drawFlipOffset(long fileSize) {
    SeededRandom random = kernel.getRandom();
    if (random.nextBoolean()) {
      return random.nextLong(Math.min(FILE_HEADER_BYTES, fileSize));
    }
    long blockOffset = random.nextLong(fileSize) / Blocks.SIZE * Blocks.SIZE;
    return blockOffset
        + random.nextLogUniform(1, Math.min(Blocks.SIZE, fileSize - blockOffset))
        - 1;
  }

  private void runWithoutFaults(StorageExecutors.IoTask task) {
    fileSystem.setFaultInjector(MemoryFileSystem.FaultInjector.NONE);
    try {
      task.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      fileSystem.setFaultInjector(this::observeOperation);
    }
  }

  private void observeOperation(Operation operation, Path path) throws IOException {
    operationCount++;
    String name = path.toString();
    kernel.getTrace().recordValue(31L * name.hashCode() + operation.name().hashCode());
    for (MemoryFileSystem.FaultInjector injector : injectors) {
      injector.beforeOperation(operation, path);
    }
    RecoveryPath reachedPath = findRecoveryPath(operation, name);
    if (reachedPath != null) {
      kernel.getTrace().countEvent(reachedPath);
    }
  }

  private static @Nullable RecoveryPath findRecoveryPath(Operation operation, String path) {
    if (operation == Operation.RENAME && path.contains("checkpoint")) {
      return RecoveryPath.CHECKPOINT_PUBLISHED;
    }
    if (operation == Operation.RENAME && path.endsWith(".log")) {
      return RecoveryPath.SEGMENT_RECYCLED;
    }
    if (operation == Operation.READ && path.endsWith(".segment")) {
      return RecoveryPath.LINKED_SEGMENT_READ;
    }
    if (operation == Operation.WRITE && path.endsWith(".segment")) {
      return RecoveryPath.LINKED_SEGMENT_RECEIVED;
    }
    if (operation == Operation.WRITE && path.endsWith(".queue")) {
      return path.contains("/index/")
          ? RecoveryPath.INDEX_FILE_WRITTEN
          : RecoveryPath.SCHEDULE_FILE_WRITTEN;
    }
    if (operation == Operation.READ && path.endsWith(".queue")) {
      return path.contains("/index/")
          ? RecoveryPath.INDEX_FILE_READ
          : RecoveryPath.SCHEDULE_FILE_READ;
    }
    return null;
  }
}
