package io.pomelo.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.WriteQueue;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.checkpoint.CheckpointStore;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.log.LinkedSegment;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.log.SegmentLayout;
import io.pomelo.storage.repair.RepairableStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The compacted files of one replica. They hold every live record that starts below the
 * <i>boundary</i>, so the state needs no log there.
 *
 * <p>A change becomes durable with the next checkpoint, and a replaced file is deleted when neither
 * retained checkpoint references it. Recovery from either checkpoint therefore finds every record
 * that was live at that checkpoint. Belongs to the replica thread, and only the constructor blocks.
 */
public final class CompactedStore {
  /** A link takes at most as long as a copy of the reciprocal share of its segment. */
  static final int LINK_COST_DIVISOR = 4;

  private final FileSystem fileSystem;
  private final Path directory;
  private final ByteBufAllocator allocator;
  private final WriteQueue writes;
  private final RecordReader recordReader;
  private final CompactedRepair repair;
  private final Set<CompactedFile> damagedFiles = new HashSet<>();
  private final NavigableMap<Long, CompactedFile> filesByPosition = new TreeMap<>();
  private final Map<CompactedFile, Integer> readCounts = new HashMap<>();

  /** The files in use that this store has linked, and whose segments the log may still have. */
  private final Deque<CompactedFile> sharedFiles = new ArrayDeque<>();

  // A replaced file moves through these lists, one step with each checkpoint.
  private final List<CompactedFile> retiredFiles = new ArrayList<>();
  private List<CompactedFile> protectedFiles;
  private final List<CompactedFile> deletableFiles = new ArrayList<>();

  private long boundary;
  private long checkpointPosition;
  private long olderCheckpointPosition;
  private long minLinkPosition;
  private long nextFileId;
  private long diskBytes;
  private long sharedBytes;
  private long linkedBytes;
  private long writtenBytes;
  private long retiredDiskBytes;
  private long capturedCount;
  private long publishedCount;

  /** The value of {@link #publishedCount} at which both checkpoints include the latest change. */
  private long requiredCount;

  private boolean isDeletionPaused;
  private volatile boolean isClosed;

  /** Restores the store from {@code checkpoint}, without opening its files. */
  public CompactedStore(
      Path stateDirectory,
      Checkpoint checkpoint,
      RecordReader logReader,
      FileSystem fileSystem,
      StorageExecutors executors,
      ByteBufAllocator allocator)
      throws IOException {
    this.fileSystem = fileSystem;
    this.allocator = allocator;
    directory = stateDirectory.resolve("compacted");
    writes = new WriteQueue(executors, executors.background());
    CompactionSection section = CompactionSection.readFrom(checkpoint);
    boundary = section.boundary();
    checkpointPosition = section.checkpointPosition();
    olderCheckpointPosition = section.olderCheckpointPosition();
    nextFileId = section.nextFileId();
    protectedFiles = section.retiredFiles();
    retiredDiskBytes = sumLengths(protectedFiles);
    requiredCount = protectedFiles.isEmpty() ? 0 : 1;
    recordReader = new ReadThroughReader(this, logReader, fileSystem, executors, allocator);
    repair = new CompactedRepair(this, fileSystem, executors);
    addFiles(section.files());
    fileSystem.createDirectories(directory);
    submitWrite(() -> deleteOrphans(section), () -> {});
  }

  /** Returns a reader of all live records, compacted or not. */
  public RecordReader getRecordReader() {
    return recordReader;
  }

  public RepairableStore getRepairableStore() {
    return repair;
  }

  /** Returns whether a file waits for a compaction pass that replaces it. */
  public boolean hasDamagedFiles() {
    return !damagedFiles.isEmpty();
  }

  public long getBoundary() {
    return boundary;
  }

  /** Returns a position below which both retained checkpoints have applied every command. */
  public long getOlderCheckpointPosition() {
    return olderCheckpointPosition;
  }

  /** Returns the size of the files in use. */
  public long getDiskBytes() {
    return diskBytes;
  }

  /**
   * Returns the part of {@link #getDiskBytes} that also belongs to the log from {@code
   * logStartPosition}. It omits the links from before this store's construction.
   */
  public long getSharedBytes(long logStartPosition) {
    while (!sharedFiles.isEmpty() && sharedFiles.getFirst().firstPosition() < logStartPosition) {
      sharedBytes -= sharedFiles.removeFirst().length();
    }
    return sharedBytes;
  }

  /** Returns a counter of the bytes that this store has copied, also for unfinished files. */
  public long getWrittenBytes() {
    return writtenBytes;
  }

  /** As {@link #getWrittenBytes}, but each link counts as a short copy. */
  public long getProgressBytes() {
    return writtenBytes + linkedBytes / LINK_COST_DIVISOR;
  }

  /** Returns the size of each file's records, by the position of its first one. */
  public NavigableMap<Long, Long> listRecordBytes() {
    NavigableMap<Long, Long> recordBytes = new TreeMap<>();
    filesByPosition.forEach((position, file) -> recordBytes.put(position, file.recordBytes()));
    return recordBytes;
  }

  /** Returns the size of the files that await deletion. */
  public long getRetiredDiskBytes() {
    return retiredDiskBytes;
  }

  /** Returns whether a change frees its space only after a further checkpoint. */
  public boolean needsCheckpoint() {
    return publishedCount < requiredCount;
  }

  /** Keeps all replaced files while {@code isPaused}, because a snapshot may still include them. */
  public void setDeletionPaused(boolean isPaused) {
    isDeletionPaused = isPaused;
    deleteUnpinnedFiles();
  }

  /** Captures the file list. Every command below {@code appliedPosition} has been applied. */
  public void captureCheckpoint(CheckpointBuilder builder, long appliedPosition) {
    CompactionSection section =
        new CompactionSection(
            boundary,
            Math.max(checkpointPosition, appliedPosition),
            checkpointPosition,
            nextFileId,
            listFiles(),
            List.copyOf(retiredFiles));
    retiredFiles.clear();
    long captureNumber = ++capturedCount;
    builder.addSection(
        CompactionSection.NAME,
        references -> {
          section.files().forEach(file -> references.addFile(resolveFile(file), file.length()));
          ByteBuf content = Unpooled.buffer();
          section.encode(content);
          return content;
        });
    builder.onPublished(
        () -> {
          publishedCount = captureNumber;
          checkpointPosition = section.checkpointPosition();
          olderCheckpointPosition = section.olderCheckpointPosition();
          deletableFiles.addAll(protectedFiles);
          protectedFiles = section.retiredFiles();
          deleteUnpinnedFiles();
        });
  }

  /** Abandons the writes that have not started. */
  public void close() {
    isClosed = true;
  }

  List<CompactedFile> listFiles() {
    return List.copyOf(filesByPosition.values());
  }

  /** Returns the only file that can hold a record at {@code position}. */
  @Nullable CompactedFile findFile(long position) {
    Map.Entry<Long, CompactedFile> floor = filesByPosition.floorEntry(position);
    return floor == null ? null : floor.getValue();
  }

  /** Returns the first file that starts above {@code position}. */
  @Nullable CompactedFile findNextFile(long position) {
    Map.Entry<Long, CompactedFile> next = filesByPosition.higherEntry(position);
    return next == null ? null : next.getValue();
  }

  void reportDamage(CorruptionException failure) {
    filesByPosition.values().stream()
        .filter(file -> resolveFile(file).equals(failure.getFile()))
        .forEach(damagedFiles::add);
  }

  boolean isDamaged(CompactedFile file) {
    return damagedFiles.contains(file);
  }

  /** May be called on any thread. */
  Path resolveFile(CompactedFile file) {
    return directory.resolve(file.getName());
  }

  /**
   * Returns null unless {@code file} is linked. It does no I/O, and may be called on any thread.
   */
  @Nullable LinkedSegment openSegment(CompactedFile file) {
    SegmentLayout layout = file.segment();
    return layout == null
        ? null
        : new LinkedSegment(fileSystem, resolveFile(file), layout, allocator);
  }

  /** Returns the position below which segments are copied, because a link has failed. */
  long getMinLinkPosition() {
    return Math.max(boundary, minLinkPosition);
  }

  void preventLinksBelow(long position) {
    minLinkPosition = Math.max(minLinkPosition, position);
  }

  /**
   * Durably creates the linked {@code file} in the background. {@code onFinished} receives null, or
   * the reason why the file must be deleted.
   */
  void linkFile(CompactedFile file, Path segmentFile, Consumer<@Nullable IOException> onFinished) {
    AtomicReference<@Nullable IOException> failure = new AtomicReference<>();
    Path link = resolveFile(file);
    linkedBytes += file.length();
    submitWrite(
        () -> {
          // The task is repeated after a lack of space.
          fileSystem.delete(link);
          try {
            fileSystem.createLink(link, segmentFile);
            // Only this count keeps the log from reusing the file.
            if (fileSystem.countLinks(segmentFile) < 2) {
              throw new IOException("the file system reports no second link to " + segmentFile);
            }
          } catch (DiskFullException e) {
            throw e;
          } catch (IOException e) {
            failure.set(e);
            return;
          }
          fileSystem.syncDirectory(directory);
        },
        () -> onFinished.accept(failure.get()));
  }

  long allocateFileId() {
    return nextFileId++;
  }

  /** Delays the deletion of {@code files} until the result has been run. */
  Runnable pinFiles(Collection<CompactedFile> files) {
    files.forEach(file -> readCounts.merge(file, 1, Integer::sum));
    return () -> {
      files.forEach(
          file -> readCounts.computeIfPresent(file, (_, count) -> count == 1 ? null : count - 1));
      deleteUnpinnedFiles();
    };
  }

  /**
   * Durably writes part of a new file in the background. {@code content} is a heap buffer that
   * needs no release.
   */
  void writeFile(long fileId, long offset, ByteBuf content, Runnable onDurable) {
    writtenBytes += content.readableBytes();
    submitWrite(
        () -> {
          try (FileHandle handle =
              fileSystem.open(
                  directory.resolve(CompactedFile.formatName(fileId)), OpenMode.WRITE)) {
            handle.writeFully(content.nioBuffer(), offset);
            handle.sync();
          }
          if (offset == 0) {
            fileSystem.syncDirectory(directory);
          }
        },
        onDurable);
  }

  /** The deletion need not be durable, because recovery repeats it. */
  void deleteFile(String name) {
    submitWrite(() -> fileSystem.delete(directory.resolve(name)), () -> {});
  }

  /** Makes the durable {@code newFiles} the only source of the records in {@code range}. */
  void replaceRange(PositionRange range, List<CompactedFile> newFiles) {
    if (range.start() > boundary) {
      throw new IllegalArgumentException(range + " starts above the boundary " + boundary);
    }
    Collection<CompactedFile> oldFiles =
        filesByPosition.subMap(range.start(), range.end()).values();
    diskBytes -= sumLengths(oldFiles);
    retiredDiskBytes += sumLengths(oldFiles);
    retiredFiles.addAll(oldFiles);
    oldFiles.forEach(damagedFiles::remove);
    sharedFiles.removeAll(oldFiles);
    newFiles.stream().filter(CompactedFile::isLinked).forEach(sharedFiles::add);
    sharedBytes = sumLengths(sharedFiles);
    oldFiles.clear();
    addFiles(newFiles);
    boundary = Math.max(boundary, range.end());
    requiredCount = capturedCount + CheckpointStore.RETAINED_COUNT;
  }

  private void addFiles(List<CompactedFile> files) {
    files.forEach(file -> filesByPosition.put(file.firstPosition(), file));
    diskBytes += sumLengths(files);
  }

  private void deleteUnpinnedFiles() {
    for (Iterator<CompactedFile> files = deletableFiles.iterator(); files.hasNext(); ) {
      CompactedFile file = files.next();
      if (!isDeletionPaused && !readCounts.containsKey(file)) {
        files.remove();
        retiredDiskBytes -= file.length();
        deleteFile(file.getName());
      }
    }
  }

  private void deleteOrphans(CompactionSection section) throws IOException {
    Set<String> names = new LinkedHashSet<>(fileSystem.listNames(directory));
    section.files().forEach(file -> names.remove(file.getName()));
    section.retiredFiles().forEach(file -> names.remove(file.getName()));
    for (String name : names) {
      fileSystem.delete(directory.resolve(name));
    }
  }

  private void submitWrite(StorageExecutors.IoTask write, Runnable onSuccess) {
    writes.submitTask(
        () -> {
          if (!isClosed) {
            write.run();
          }
        },
        () -> {
          if (!isClosed) {
            onSuccess.run();
          }
        });
  }

  private static long sumLengths(Collection<CompactedFile> files) {
    return files.stream().mapToLong(CompactedFile::length).sum();
  }
}
