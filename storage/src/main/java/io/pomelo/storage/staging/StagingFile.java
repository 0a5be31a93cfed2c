package io.pomelo.storage.staging;

import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.queue.QueueStoreContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores pages in the slots of one file. A page is served only if it matches the checksum of its
 * {@link Slot}, so a failed read or a full disk only loses pages, whose records are then read from
 * the log.
 *
 * <p>Methods and callbacks run on the replica thread. Changes run in order on the background
 * executor, so a slot may be reused while its previous write is still queued. Reads run on the cold
 * read executor, where no checkpoint delays them.
 */
final class StagingFile {
  static final int MAX_READ_BYTES = 512 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(StagingFile.class);
  private static final int MAX_RUNNING_READS = 3;

  private final FileSystem fileSystem;
  private final StorageExecutors executors;
  private final Path directory;
  private final Path path;
  private final Path tablePath;
  private final StagingLimits limits;
  private final BodyCache cache;
  private final SlotTable table;
  private final LinkedHashMap<Slot, BodyPage> waitingWrites = new LinkedHashMap<>();
  private final Set<Slot> runningWrites = new HashSet<>();
  private final ArrayDeque<ByteBuffer> idleReadBuffers = new ArrayDeque<>();
  private final AtomicBoolean hasReportedFailure = new AtomicBoolean();
  private int runningReadCount;
  private int fileSlotCount;

  /** Whether an earlier process may have left the files longer than {@code fileSlotCount}. */
  private boolean hasUnusedSuffix;

  // These belong to the background executor.
  private final ByteBuffer writeBuffer;
  private boolean isDirectorySynced;

  StagingFile(QueueStoreContext context, StagingLimits limits, BodyCache cache) {
    fileSystem = context.fileSystem();
    executors = context.executors();
    directory = context.stateDirectory();
    path = directory.resolve("timer-bodies");
    tablePath = directory.resolve("timer-body-slots");
    this.limits = limits;
    this.cache = cache;
    table = new SlotTable(limits.getPageSize());
    writeBuffer = Blocks.allocateAligned(limits.getWritePageCount() * limits.getPageSize());
  }

  /**
   * Returns the slots of an earlier process whose records are below {@code endPosition}. Blocks.
   */
  List<Slot> restoreSlots(long endPosition) throws IOException {
    if (!fileSystem.exists(path) && !fileSystem.exists(tablePath)) {
      return List.of();
    }
    List<Slot> slots = List.of();
    try (FileHandle pages = fileSystem.open(path, OpenMode.READ);
        FileHandle entries = fileSystem.open(tablePath, OpenMode.READ)) {
      long slotCount = Math.min(pages.getSize() / limits.getPageSize(), limits.getMaxSlotCount());
      slots = table.loadSlots(entries, (int) slotCount, endPosition);
    } catch (IOException e) {
      LOGGER.info(
          "Timer bodies that precede the restart will be read from the log: {}", e.toString());
    }
    if (!slots.isEmpty()) {
      LOGGER.info(
          RecoveryEvent.TIMER_BODIES_RESTORED.getMarker(),
          "Restored {} pages of timer bodies from {}",
          slots.size(),
          path);
    }
    fileSlotCount = table.getEndIndex();
    hasUnusedSuffix = true;
    return slots;
  }

  long getDiskBytes() {
    return getFileOffset(fileSlotCount) + SlotTable.computeFileLength(fileSlotCount);
  }

  boolean hasFreeSlot() {
    return table.getUsedCount() < limits.getMaxSlotCount();
  }

  /** Returns the share of the memory budget that waits to be written. */
  double getBacklogShare() {
    return (double) waitingWrites.size() / (double) Math.max(1, limits.getMaxPageCount());
  }

  /** Retains the buffer of {@code page}, which must not change any more. Needs a free slot. */
  Slot writePage(long secondMs, BodyPage page) {
    Slot slot =
        new Slot(
            table.allocateIndex(),
            secondMs,
            page.getHighestPosition(),
            page.getBuffer().writerIndex(),
            page.getRecordCount(),
            page.computeChecksum());
    fileSlotCount = Math.max(fileSlotCount, slot.index() + 1);
    page.getBuffer().retain();
    waitingWrites.put(slot, page);
    submitFullBatch();
    return slot;
  }

  /** Returns whether {@code slot} can be read now. If it awaits its write, this expedites that. */
  boolean tryPrepareRead(Slot slot) {
    if (waitingWrites.containsKey(slot) && runningWrites.isEmpty()) {
      submitWrites();
    }
    return runningReadCount < MAX_RUNNING_READS
        && !waitingWrites.containsKey(slot)
        && !runningWrites.contains(slot);
  }

  /**
   * Reads each of {@code slots} into the corresponding empty page. Their total size must not exceed
   * {@link #MAX_READ_BYTES}. {@code callback} receives the intact pages; the others are released.
   */
  void readPages(List<Slot> slots, List<BodyPage> pages, Consumer<List<BodyPage>> callback) {
    ByteBuffer buffer =
        idleReadBuffers.isEmpty()
            ? Blocks.allocateAligned(MAX_READ_BYTES)
            : idleReadBuffers.remove();
    runningReadCount++;
    List<BodyPage> intactPages = new ArrayList<>();
    submitTask(
        executors.coldRead(),
        IOException.class,
        () -> {
          try (FileHandle handle = openPageFile()) {
            for (int first = 0; first < slots.size(); ) {
              int end = findRunEnd(slots, first);
              handle.readFully(
                  buffer.clear().limit((end - first) * limits.getPageSize()),
                  getFileOffset(slots.get(first).index()));
              for (int offset = 0; first < end; first++, offset += limits.getPageSize()) {
                Slot slot = slots.get(first);
                if (tryRestorePage(slot, buffer.slice(offset, slot.length()), pages.get(first))) {
                  intactPages.add(pages.get(first));
                }
              }
            }
          }
        },
        () -> {
          runningReadCount--;
          idleReadBuffers.add(buffer);
          pages.stream().filter(page -> !intactPages.contains(page)).forEach(cache::releasePage);
          callback.accept(intactPages);
        });
  }

  void freeSlot(Slot slot) {
    table.freeSlot(slot);
    BodyPage unwrittenPage = waitingWrites.remove(slot);
    if (unwrittenPage != null) {
      cache.releaseBuffer(unwrittenPage);
    }
  }

  /** Returns the free slots at the end of the file to the file system, if they are half of it. */
  void shrinkFile() {
    if (hasUnusedSuffix || fileSlotCount > 2 * table.getEndIndex()) {
      hasUnusedSuffix = false;
      truncateFiles();
    }
  }

  /** Makes the pages durable, except for a backlog of writes, and then their table entries. */
  void persistSlots() {
    submitWrites();
    List<SlotTable.Update> updates = table.takeUpdates(fileSlotCount);
    if (!updates.isEmpty()) {
      submitChange(() -> writeTable(updates), () -> {});
    }
  }

  /** Drops the writes that have not started. */
  void cancelWrites() {
    waitingWrites.values().forEach(cache::releaseBuffer);
    waitingWrites.clear();
  }

  private void truncateFiles() {
    int slotCount = table.getEndIndex();
    fileSlotCount = slotCount;
    submitChange(
        () -> {
          try (FileHandle entries = fileSystem.open(tablePath, OpenMode.WRITE);
              FileHandle pages = openPageFile()) {
            entries.truncate(SlotTable.computeFileLength(slotCount));
            pages.truncate(getFileOffset(slotCount));
          }
        },
        () -> {});
  }

  private void submitFullBatch() {
    if (runningWrites.isEmpty() && waitingWrites.size() >= limits.getWritePageCount()) {
      submitWrites();
    }
  }

  private void submitWrites() {
    List<Slot> slots = new ArrayList<>();
    List<BodyPage> pages = new ArrayList<>();
    while (slots.size() < limits.getWritePageCount() && !waitingWrites.isEmpty()) {
      Map.Entry<Slot, BodyPage> write = waitingWrites.pollFirstEntry();
      slots.add(write.getKey());
      pages.add(write.getValue());
      table.addEntry(write.getKey());
    }
    if (slots.isEmpty()) {
      return;
    }
    runningWrites.addAll(slots);
    // Views of their own, because the replica thread may read the same buffers meanwhile.
    List<ByteBuffer> contents = pages.stream().map(page -> page.getBuffer().nioBuffer()).toList();
    submitChange(
        () -> writePages(slots, contents),
        () -> {
          slots.forEach(runningWrites::remove);
          pages.forEach(cache::releaseBuffer);
          submitFullBatch();
        });
  }

  /** Makes one write for each run of adjacent slots. Blocks. */
  private void writePages(List<Slot> slots, List<ByteBuffer> contents) throws IOException {
    try (FileHandle handle = openPageFile()) {
      for (int first = 0; first < slots.size(); ) {
        int end = findRunEnd(slots, first);
        writeBuffer.clear();
        for (int i = first; i < end; i++) {
          writeBuffer.position((i - first) * limits.getPageSize()).put(contents.get(i));
        }
        handle.writeFully(
            writeBuffer.position(0).limit((end - first) * limits.getPageSize()),
            getFileOffset(slots.get(first).index()));
        first = end;
      }
    }
  }

  private void writeTable(List<SlotTable.Update> updates) throws IOException {
    try (FileHandle pages = openPageFile();
        FileHandle entries = fileSystem.open(tablePath, OpenMode.WRITE)) {
      pages.sync();
      for (SlotTable.Update update : updates) {
        entries.writeFully(update.blocks(), update.fileOffset());
      }
      entries.sync();
    }
    if (!isDirectorySynced) {
      fileSystem.syncDirectory(directory);
      isDirectorySynced = true;
    }
  }

  private boolean tryRestorePage(Slot slot, ByteBuffer content, BodyPage page) {
    page.restoreRecords(content, slot.recordCount());
    boolean isIntact = page.computeChecksum() == slot.checksum();
    if (!isIntact) {
      // After a crash this is no damage: the slot may have been reused since the table's update.
      LOGGER.debug("Slot {} of {} does not match its checksum", slot.index(), path);
    }
    return isIntact;
  }

  private static int findRunEnd(List<Slot> slots, int first) {
    int end = first + 1;
    while (end < slots.size() && slots.get(end).index() == slots.get(end - 1).index() + 1) {
      end++;
    }
    return end;
  }

  /** Buffered writes would reach the device in bursts, and delay log syncs. */
  private FileHandle openPageFile() throws IOException {
    return fileSystem.open(path, OpenMode.DIRECT_WRITE);
  }

  private void submitChange(StorageExecutors.IoTask change, Runnable onFinished) {
    submitTask(executors.background(), DiskFullException.class, change, onFinished);
  }

  /** A failure of another type than {@code toleratedType} is rethrown on the replica thread. */
  private void submitTask(
      Executor executor,
      Class<? extends IOException> toleratedType,
      StorageExecutors.IoTask task,
      Runnable onFinished) {
    executors.executeIo(
        executor,
        () -> {
          try {
            task.run();
          } catch (IOException e) {
            if (!toleratedType.isInstance(e)) {
              throw e;
            }
            if (!hasReportedFailure.getAndSet(true)) {
              LOGGER.warn("Some timer bodies will be read from the log: {}", e.getMessage());
            }
          } finally {
            executors.replica().execute(onFinished);
          }
        });
  }

  private long getFileOffset(int slotIndex) {
    return (long) slotIndex * limits.getPageSize();
  }
}
