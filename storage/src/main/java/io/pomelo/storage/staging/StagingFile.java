package io.pomelo.storage.staging;

import io.pomelo.protocol.Checksums;
import io.pomelo.storage.CorruptionException;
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
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Swaps pages out to the slots of one file. The file is never synced and is deleted at start-up.
 * Checksums stay in memory, so a lost or damaged write cannot go unnoticed. A failure only loses
 * pages, whose records are then read from the log.
 *
 * <p>Methods and callbacks run on the replica thread. All I/O runs in order on the background
 * executor, so a slot may be reused while its previous read or write is still queued.
 */
final class StagingFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagingFile.class);
  private static final String FILE_NAME = "timer-bodies";
  private static final int MAX_PAGES_PER_WRITE = 8;

  /** A page in the file. */
  record Slot(int index, int length, int recordCount, int checksum) {}

  private record Transfer(Slot slot, BodyPage page) {}

  private interface FileTask {
    void run(FileHandle handle, ByteBuffer pageBuffer) throws IOException;
  }

  private final FileSystem fileSystem;
  private final StorageExecutors executors;
  private final Path path;
  private final StagingLimits limits;
  private final BodyCache cache;
  private final BitSet usedSlots = new BitSet();
  private final ArrayDeque<Transfer> waitingWrites = new ArrayDeque<>();
  private int usedSlotCount;
  private int fileSlotCount;

  /** No slot below this one is free. */
  private int searchStartIndex;

  private boolean isWriting;

  // These belong to the background executor.
  private final ByteBuffer alignedBuffer;
  private boolean hasReportedFailure;

  StagingFile(QueueStoreContext context, StagingLimits limits, BodyCache cache) throws IOException {
    fileSystem = context.fileSystem();
    executors = context.executors();
    path = context.stateDirectory().resolve(FILE_NAME);
    this.limits = limits;
    this.cache = cache;
    alignedBuffer = Blocks.allocateAligned(MAX_PAGES_PER_WRITE * limits.getPageSize());
    if (fileSystem.exists(path)) {
      executors.executeIo(executors.background(), () -> fileSystem.delete(path));
    }
  }

  long getDiskBytes() {
    return getFileOffset(fileSlotCount);
  }

  /**
   * Returns how close the file is to refusing pages, which it does from 1 on. That is the share of
   * its size limit in use, or how far waiting writes have grown from a quarter toward half of the
   * memory.
   */
  double getUsedShare() {
    double backlogShare =
        4.0 * waitingWrites.size() / (double) Math.max(1, limits.getMaxPageCount()) - 1;
    return limits.getMaxSlotCount() == 0
        ? 1
        : Math.max(backlogShare, (double) usedSlotCount / limits.getMaxSlotCount());
  }

  /** Takes ownership of {@code page}. The used share must be below 1. */
  Slot writePage(BodyPage page) {
    int index = usedSlots.nextClearBit(searchStartIndex);
    usedSlots.set(index);
    usedSlotCount++;
    searchStartIndex = index + 1;
    fileSlotCount = Math.max(fileSlotCount, index + 1);
    Slot slot =
        new Slot(
            index, page.getBuffer().writerIndex(), page.getRecordCount(), computeChecksum(page));
    waitingWrites.add(new Transfer(slot, page));
    if (!isWriting) {
      submitWrites();
    }
    return slot;
  }

  /**
   * Reads each of {@code slots} into the corresponding empty page, and frees it. {@code callback}
   * receives the intact pages; the others are released.
   */
  void readPages(List<Slot> slots, List<BodyPage> pages, Consumer<List<BodyPage>> callback) {
    while (!waitingWrites.isEmpty()) {
      submitWrites();
    }
    slots.forEach(this::freeSlot);
    List<BodyPage> intactPages = new ArrayList<>();
    submitTask(
        (handle, buffer) -> {
          for (int i = 0; i < slots.size(); i++) {
            Slot slot = slots.get(i);
            handle.readFully(
                buffer.clear().limit(limits.getPageSize()), getFileOffset(slot.index()));
            pages.get(i).restoreRecords(buffer.flip().limit(slot.length()), slot.recordCount());
            if (computeChecksum(pages.get(i)) == slot.checksum()) {
              intactPages.add(pages.get(i));
            } else {
              reportFailure(
                  new CorruptionException(
                      path, getFileOffset(slot.index()), "the page does not match its checksum"));
            }
          }
        },
        () -> {
          pages.stream().filter(page -> !intactPages.contains(page)).forEach(cache::releasePage);
          callback.accept(intactPages);
        });
  }

  void freeSlot(Slot slot) {
    usedSlots.clear(slot.index());
    usedSlotCount--;
    searchStartIndex = Math.min(searchStartIndex, slot.index());
  }

  /** Returns the free slots at the end of the file to the file system, if they are half of it. */
  void shrinkFile() {
    if (fileSlotCount > 2 * usedSlots.length() && waitingWrites.isEmpty()) {
      fileSlotCount = usedSlots.length();
      long size = getDiskBytes();
      submitTask((handle, _) -> handle.truncate(size), () -> {});
    }
  }

  /** Drops the writes that have not started. */
  void cancelWrites() {
    waitingWrites.forEach(write -> cache.releasePage(write.page()));
    waitingWrites.clear();
  }

  private void submitWrites() {
    List<Transfer> writes = new ArrayList<>();
    while (writes.size() < MAX_PAGES_PER_WRITE && !waitingWrites.isEmpty()) {
      writes.add(waitingWrites.remove());
    }
    isWriting = !writes.isEmpty();
    if (isWriting) {
      submitTask(
          (handle, buffer) -> writePages(writes, handle, buffer),
          () -> {
            writes.forEach(write -> cache.releasePage(write.page()));
            submitWrites();
          });
    }
  }

  /** Makes one write for each run of adjacent slots. Blocks. */
  private void writePages(List<Transfer> writes, FileHandle handle, ByteBuffer buffer)
      throws IOException {
    int runLength = 0;
    for (int i = 0; i < writes.size(); i++) {
      Slot slot = writes.get(i).slot();
      writes
          .get(i)
          .page()
          .getBuffer()
          .getBytes(0, buffer.clear().slice(runLength++ * limits.getPageSize(), slot.length()));
      if (i + 1 == writes.size() || writes.get(i + 1).slot().index() != slot.index() + 1) {
        handle.writeFully(
            buffer.limit(runLength * limits.getPageSize()),
            getFileOffset(slot.index() + 1 - runLength));
        runLength = 0;
      }
    }
  }

  private void submitTask(FileTask task, Runnable onFinished) {
    executors.executeIo(
        executors.background(),
        () -> {
          // Buffered writes would reach the device in bursts, and delay log syncs.
          try (FileHandle handle = fileSystem.open(path, OpenMode.DIRECT_WRITE)) {
            task.run(handle, alignedBuffer);
          } catch (IOException e) {
            reportFailure(e);
          }
        },
        onFinished);
  }

  private void reportFailure(IOException failure) {
    if (!hasReportedFailure) {
      hasReportedFailure = true;
      LOGGER.warn("Some timer bodies will be read from the log: {}", failure.getMessage());
    }
  }

  private long getFileOffset(int slotIndex) {
    return (long) slotIndex * limits.getPageSize();
  }

  private static int computeChecksum(BodyPage page) {
    return Checksums.computeCrc32c(page.getBuffer(), 0, page.getBuffer().writerIndex());
  }
}
